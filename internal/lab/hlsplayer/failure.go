package hlsplayer

import (
	"cmp"
	"encoding/json"
	"net/http"
	"time"
)

// failureRound describes the errors since the last complete segment or multivariant playlist.
type failureRound struct {
	count, goneCount int
	// refusingRelay answered a playlist request with an error status other than 404 and 410.
	refusingRelay string
	hasHint       bool
}

// handleRefusal waits for the hint of a refused join, and then asks the same entry again.
func (p *Player) handleRefusal(now time.Duration, request *Request, response Response) {
	var refusal struct {
		Ticket       string `json:"ticket"`
		RetryAfterMs int64  `json:"retry_after_ms"`
	}
	delay := response.RetryAfter
	if p.config.UseSteering && json.Unmarshal(response.Body, &refusal) == nil {
		p.ticket, delay = refusal.Ticket, cmp.Or(time.Duration(refusal.RetryAfterMs)*time.Millisecond, delay)
	}
	p.observer.OnRefusal(request.Relay, delay > 0)
	p.nextLoadAt = now + cmp.Or(p.config.RetryInterval, max(delay, retryDelay))
}

// handleError selects the next entry or variant. response is zero unless the server answered with an error status.
func (p *Player) handleError(now time.Duration, request *Request, response Response) {
	p.observer.OnError(request.URL, response.Status)
	if request.kind == kindSteering {
		p.nextSteeringAt = now + steeringRetryDelay
		return
	}
	if response.Status != 0 && request.kind == kindPart && p.next == p.playlist.getLiveEdge() {
		p.refusedHint = request.media.uri // a server may withdraw a hint; the next playlist tells
		return
	}
	failures := &p.failures
	failures.count++
	if request.kind == kindMultivariant {
		p.entryIndex = (p.entryIndex + 1) % len(p.config.Entries)
		if failures.count%len(p.config.Entries) == 0 {
			p.nextLoadAt = now + retryDelay
		}
		return
	}
	switch {
	case response.Status == http.StatusNotFound || response.Status == http.StatusGone:
		failures.goneCount++
	case response.Status != 0 && request.kind == kindMedia:
		failures.refusingRelay, failures.hasHint = request.Relay, response.RetryAfter > 0
	}
	// It discards its playlist, and so depends on no relay until it has another.
	p.setDependencies(nil)
	if p.segmentRelay != "" {
		p.segmentRelay = ""
		p.observer.OnDisconnect()
	}
	p.variants[p.variantIndex].penalizedUntil = now + penaltyDuration
	p.variantIndex = (p.variantIndex + 1) % len(p.variants)
	p.closeRequest(p.loading)
	p.closeRequest(p.fetching)
	p.playlist, p.reloadAt = &mediaPlaylist{}, 0
	if failures.count%len(p.variants) == 0 {
		p.endFailureRound(now)
	}
}

// endFailureRound follows an error of every variant.
func (p *Player) endFailureRound(now time.Duration) {
	failures := p.failures
	switch p.nextLoadAt = now + retryDelay; {
	case failures.goneCount > 0 && p.isAdmitted:
		p.end("every variant has failed, and one is gone")
		return
	case failures.refusingRelay != "":
		p.observer.OnRefusal(failures.refusingRelay, failures.hasHint)
	case failures.count < maxFailedRounds*len(p.variants):
		return
	}
	p.closeRequest(p.steering)
	p.variants, p.failures, p.nextSteeringAt = nil, failureRound{}, never
	if !p.isAdmitted {
		p.next = position{number: -1}
	}
}
