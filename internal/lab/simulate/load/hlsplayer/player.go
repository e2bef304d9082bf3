package hlsplayer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

const (
	never = time.Duration(math.MaxInt64)
	// silenceTimeout is how long a request may receive nothing.
	silenceTimeout = 1500 * time.Millisecond
	// retryDelay follows the failure of every entry or every variant.
	retryDelay = 250 * time.Millisecond
	// penaltyDuration is how long steering passes over a variant that failed.
	penaltyDuration = 30 * time.Second
	// maxFailedRounds over all variants make the player load the entry URL again, as its app would.
	maxFailedRounds = 3
	maxRedirects    = 10
	maxPlaylistSize = 1 << 20
	// startDistance is the number of segments from the playlist's end at which playback starts.
	startDistance = 3
)

// Config describes one player.
type Config struct {
	// Entries holds the URL of the multivariant playlist at each entry relay.
	Entries []*url.URL
	// UseSteering makes the player follow content steering and keep a queue ticket.
	UseSteering bool
	// RetryInterval, if positive, replaces every retry hint.
	RetryInterval time.Duration
}

// Player is one viewer's session. It is not safe for concurrent use.
type Player struct {
	config   Config
	driver   Driver
	observer Observer

	// request is the playlist or segment being loaded. While it is nil, the next one starts at nextRequestAt.
	request       *Request
	nextRequestAt time.Duration
	// steering is nil between steering requests.
	steering       *Request
	steeringURL    *url.URL
	nextSteeringAt time.Duration

	entryIndex int
	ticket     string
	// variants is empty until the multivariant playlist has loaded.
	variants     []variant
	variantIndex int
	failures     failureRound

	// playlist is the latest of the selected variant, which came from playlistURL. Its segments start at position.
	playlist    mediaPlaylist
	playlistURL *url.URL
	reloadAt    time.Duration
	// position is the number of the next segment, and -1 before the first playlist.
	position    int64
	isAfterMark bool
	isAdmitted  bool
	// segmentRelay is "" before the admission, and after a failed download.
	segmentRelay string
}

// failureRound describes the errors since the last complete segment or multivariant playlist.
type failureRound struct {
	count, goneCount int
	// refusingRelay answered a playlist request with an error status other than 404 and 410.
	refusingRelay string
	hasHint       bool
}

// New returns a player that makes its first request in the first Advance.
func New(config Config, driver Driver, observer Observer) *Player {
	return &Player{config: config, driver: driver, observer: observer, position: -1, nextSteeringAt: never}
}

// GetRelay returns the base URL of the relay of the segments, or "".
func (p *Player) GetRelay() string { return p.segmentRelay }

// GetDeadline returns when to call Advance. Any other call may change it.
func (p *Player) GetDeadline() time.Duration {
	return min(p.getDeadline(p.request, p.nextRequestAt), p.getDeadline(p.steering, p.nextSteeringAt))
}

func (p *Player) getDeadline(running *Request, nextStartAt time.Duration) time.Duration {
	if running == nil {
		return nextStartAt
	}
	return p.driver.GetLastInput(running) + silenceTimeout
}

// Advance acts on the deadlines up to now.
func (p *Player) Advance(now time.Duration) {
	for _, running := range []*Request{p.request, p.steering} {
		if running != nil && p.getDeadline(running, never) <= now {
			p.HandleFailure(now, running)
		}
	}
	p.startDueRequests(now)
}

// Stop closes every request. No event follows.
func (p *Player) Stop() {
	p.closeRequest(p.request)
	p.closeRequest(p.steering)
	p.nextRequestAt, p.nextSteeringAt = never, never
}

func (p *Player) end() {
	p.Stop()
	p.observer.OnEnd()
}

func (p *Player) startRequest(address *url.URL, kind requestKind) *Request {
	request := &Request{URL: address, kind: kind}
	p.driver.Open(request)
	return request
}

// closeRequest reports whether request was running.
func (p *Player) closeRequest(request *Request) bool {
	switch request {
	case nil:
		return false
	case p.request:
		p.request = nil
	case p.steering:
		p.steering = nil
	default:
		return false
	}
	p.driver.Close(request)
	return true
}

func (p *Player) startDueRequests(now time.Duration) {
	if p.request == nil && p.nextRequestAt <= now {
		p.startNextRequest(now)
	}
	if p.steering == nil && p.nextSteeringAt <= now {
		p.requestSteering()
	}
}

func (p *Player) startNextRequest(now time.Duration) {
	for len(p.playlist.segments) > 0 && p.playlist.segments[0].isGap {
		p.passSegment()
	}
	switch {
	case len(p.variants) == 0:
		p.request = p.startRequest(addParameter(p.config.Entries[p.entryIndex], "ticket", p.ticket), kindMultivariant)
	case len(p.playlist.segments) > 0:
		p.requestSegment()
	case p.playlist.isEnded:
		p.end()
	case p.playlist.canBlockReload && p.position >= 0:
		p.request = p.startRequest(addParameter(p.variants[p.variantIndex].url, "_HLS_msn", strconv.FormatInt(p.position, 10)), kindMedia)
	case now < p.reloadAt:
		p.nextRequestAt = p.reloadAt
	default:
		p.request = p.startRequest(p.variants[p.variantIndex].url, kindMedia)
	}
}

// addParameter returns address unchanged if value is empty.
func addParameter(address *url.URL, name, value string) *url.URL {
	extended := *address
	if value != "" && extended.RawQuery != "" {
		extended.RawQuery += "&"
	}
	if value != "" {
		extended.RawQuery += name + "=" + url.QueryEscape(value)
	}
	return &extended
}

// HandleResponse reports the head of a response.
func (p *Player) HandleResponse(now time.Duration, request *Request, response Response) {
	if response.Status == http.StatusOK || !p.closeRequest(request) {
		return
	}
	target, err := request.URL.Parse(response.Location)
	switch {
	case response.Status/100 == 3 && err == nil && request.redirectCount < maxRedirects:
		redirected := p.startRequest(target, request.kind)
		redirected.redirectCount = request.redirectCount + 1
		if request.kind == kindSteering {
			p.steering = redirected
		} else {
			p.request = redirected
		}
	case request.kind == kindMultivariant:
		p.handleRefusal(now, request, response)
	default:
		p.handleError(now, request, response)
	}
	p.startDueRequests(now)
}

// HandleBody passes on bytes of a 200 response. It does not retain data.
func (p *Player) HandleBody(now time.Duration, request *Request, data []byte, isLast bool) {
	if request.kind != kindSegment {
		request.body = append(request.body, data...)
	} else if sequence, isOwn := p.playlist.segments[0].getSequence(); isOwn {
		p.observer.OnPayload(sequence, request.size, data)
	}
	request.size += len(data)
	if len(request.body) > maxPlaylistSize {
		p.HandleFailure(now, request)
	} else if isLast && p.closeRequest(request) {
		if err := p.completeRequest(now, request); err != nil {
			p.handleError(now, request, Response{})
		}
		p.startDueRequests(now)
	}
}

// HandleFailure reports that the request's connection failed.
func (p *Player) HandleFailure(now time.Duration, request *Request) {
	if p.closeRequest(request) {
		p.handleError(now, request, Response{})
		p.startDueRequests(now)
	}
}

func (p *Player) completeRequest(now time.Duration, request *Request) error {
	switch request.kind {
	case kindMultivariant:
		return p.handleMultivariant(now, request.URL, string(request.body))
	case kindMedia:
		return p.handleMedia(now, request.URL, string(request.body))
	case kindSteering:
		return p.handleSteering(now, request.URL, request.body)
	}
	listed := p.passSegment()
	if sequence, isOwn := listed.getSequence(); isOwn {
		p.observer.OnSegment(sequence, request.size, listed.capturedAt, p.isAfterMark)
		p.isAfterMark = false
	}
	p.failures = failureRound{}
	p.reportDependencies()
	return nil
}

func (p *Player) handleMultivariant(now time.Duration, base *url.URL, text string) error {
	playlist, err := parseMultivariant(base, text)
	if err != nil {
		return err
	}
	p.variants, p.variantIndex, p.ticket, p.failures = playlist.variants, 0, "", failureRound{}
	if p.config.UseSteering && playlist.steeringURL != nil {
		p.variantIndex = max(0, slices.IndexFunc(p.variants, func(v variant) bool { return v.pathway == playlist.initialPathway }))
		p.steeringURL, p.nextSteeringAt = playlist.steeringURL, now
	}
	return nil
}

func (p *Player) handleMedia(now time.Duration, base *url.URL, text string) error {
	playlist, err := parseMedia(text)
	if err != nil {
		return err
	}
	endNumber := playlist.firstNumber + int64(len(playlist.segments))
	if p.position < 0 && len(playlist.segments) > 0 {
		p.position = max(playlist.firstNumber, endNumber-startDistance)
	} else if p.position >= 0 && playlist.firstNumber > p.position {
		p.end()
		return nil
	}
	ownIndex := slices.IndexFunc(playlist.segments, func(s listedSegment) bool { _, isOwn := s.getSequence(); return isOwn })
	if !p.isAdmitted && ownIndex >= 0 {
		address, err := base.Parse(playlist.segments[ownIndex].uri)
		if err != nil {
			return fmt.Errorf("segment URI: %w", err)
		}
		p.isAdmitted = true
		p.setSegmentRelay(address)
	}
	playlist.segments = playlist.segments[max(0, min(p.position, endNumber)-playlist.firstNumber):]
	if len(playlist.segments) == 0 && playlist.canBlockReload && p.playlist.canBlockReload {
		p.nextRequestAt = now + retryDelay // the server did not block
	}
	p.playlist, p.playlistURL, p.reloadAt = playlist, base, now+playlist.targetDuration
	p.reportDependencies()
	return nil
}

func (p *Player) requestSegment() {
	listed := p.playlist.segments[0]
	address, err := p.playlistURL.Parse(listed.uri)
	if err != nil {
		p.end()
		return
	}
	if _, isOwn := listed.getSequence(); isOwn {
		p.setSegmentRelay(address)
	}
	p.request = p.startRequest(address, kindSegment)
}

func (p *Player) setSegmentRelay(address *url.URL) {
	if relay := GetRelay(address); relay != p.segmentRelay {
		p.segmentRelay = relay
		p.observer.OnAccept(relay)
	}
}

// passSegment moves the position past the first listed segment, and returns it.
func (p *Player) passSegment() listedSegment {
	passed := p.playlist.segments[0]
	p.playlist.segments, p.position = p.playlist.segments[1:], p.position+1
	p.isAfterMark = p.isAfterMark || passed.isAfterDiscontinuity || passed.isGap
	return passed
}

func (p *Player) reportDependencies() {
	if !p.isAdmitted {
		return
	}
	// OnAccept has reported the relay of the segments.
	relays := []string{GetRelay(p.variants[p.variantIndex].url)}
	for _, listed := range p.playlist.segments {
		if address, err := p.playlistURL.Parse(listed.uri); err == nil && !listed.isGap && GetRelay(address) != p.segmentRelay {
			relays = append(relays, GetRelay(address))
		}
	}
	p.observer.OnDependencies(relays)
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
	p.observer.OnRefusal(GetRelay(request.URL), delay > 0)
	p.nextRequestAt = now + cmp.Or(p.config.RetryInterval, max(delay, retryDelay))
}

// handleError selects the next entry or variant. response is zero unless the server answered with an error status.
func (p *Player) handleError(now time.Duration, request *Request, response Response) {
	if request.kind == kindSteering {
		p.nextSteeringAt = now + steeringRetryDelay
		return
	}
	failures := &p.failures
	failures.count++
	if request.kind == kindMultivariant {
		p.entryIndex = (p.entryIndex + 1) % len(p.config.Entries)
		if failures.count%len(p.config.Entries) == 0 {
			p.nextRequestAt = now + retryDelay
		}
		return
	}
	switch {
	case response.Status == http.StatusNotFound || response.Status == http.StatusGone:
		failures.goneCount++
	case response.Status != 0 && request.kind == kindMedia:
		failures.refusingRelay, failures.hasHint = GetRelay(request.URL), response.RetryAfter > 0
	}
	if request.kind == kindSegment && p.segmentRelay != "" {
		p.segmentRelay = ""
		p.observer.OnDisconnect()
	}
	p.variants[p.variantIndex].penalizedUntil = now + penaltyDuration
	p.variantIndex, p.playlist, p.reloadAt = (p.variantIndex+1)%len(p.variants), mediaPlaylist{}, 0
	if failures.count%len(p.variants) == 0 {
		p.endFailureRound(now)
	}
}

// endFailureRound follows an error of every variant.
func (p *Player) endFailureRound(now time.Duration) {
	failures := p.failures
	switch p.nextRequestAt = now + retryDelay; {
	case failures.goneCount > 0 && p.isAdmitted:
		p.end()
		return
	case failures.refusingRelay != "":
		p.observer.OnRefusal(failures.refusingRelay, failures.hasHint)
	case failures.count < maxFailedRounds*len(p.variants):
		return
	}
	p.closeRequest(p.steering)
	p.observer.OnDependencies(nil)
	p.variants, p.failures, p.nextSteeringAt, p.segmentRelay = nil, failureRound{}, never, ""
	if !p.isAdmitted {
		p.position = -1
	}
}
