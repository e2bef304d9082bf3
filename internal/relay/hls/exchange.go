package hls

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// reloadTimeout ends a blocking reload with 503. It outlasts the wait for filler, so an absent broadcaster causes none.
	reloadTimeout = 6 * time.Second
	// mediaTimeout bounds the wait for a segment that is listed and has not arrived here, and for a stream's first playlist.
	mediaTimeout = 3 * time.Second
	// keyframeTimeout covers x264's default interval of 250 frames at 30 frames/s, and is below hls.js's timeout of 10 s.
	keyframeTimeout = 9 * time.Second
	// basicKeyframeTimeout covers two, since a scene cut can put one inside a segment. Chrome's player waits, and fails without a keyframe.
	basicKeyframeTimeout = 2 * keyframeTimeout
	// maxJoinAge is the age of a ticket above which a session's first playlist at a relay is not the player's first.
	maxJoinAge = 30 * time.Second
	// maxBlockAhead is how far beyond its last segment a playlist may be requested.
	maxBlockAhead = 2
	// shortSegmentDuration bounds how many numbers a stream can have taken in a given time.
	shortSegmentDuration = 500 * time.Millisecond
	// maxHopCount is above admission's longest chain of redirects.
	maxHopCount = 8
	// maxForwardingTime bounds for how long a session depends on a relay that only redirects its segments.
	maxForwardingTime = 10 * time.Second
	// staleHintTime is how long after a player's failover the load hints may still list the holder that has failed.
	staleHintTime = 5 * time.Second
)

// exchange is a request from its arrival until its answer, on any transport. Nothing here blocks.
type exchange struct {
	request
	isHead     bool
	session    *session // kept for a connection's next request
	receivedAt instant
	// isAwaitingCapacity is set by awaitPlacement.
	isAwaitingCapacity bool
	// isTakeover is set from takeOverPlaylists until awaitVerdict has decided.
	isTakeover bool
	// While there is no answer, call answer again when waitsFor is replaced or at deadline.
	waitsFor *snapshot
	deadline instant
	start    startEpoch // see updateStartEpoch
}

// begin returns the answer to r, or nil if e must wait.
func (s *Server) begin(e *exchange, r request, isHead bool, now instant) *response {
	current := e.session
	*e = (exchange{request: r, isHead: isHead, receivedAt: now})
	if r.kind == resourceSteering && !r.isCDN {
		e.session = current
		return s.answerSteering(&r, now)
	}
	if r.kind == resourceChallenge {
		s.cdnPeers.checkNonce(r.peer, r.nonce, now)
		return challengeResponse
	}
	if !current.matches(&r) {
		var err error
		if current, err = s.acquireSession(&e.request, now); err != nil {
			return refuseTicket(err)
		}
	}
	e.session = current
	if r.isCDN {
		current.activeAt.Store(int64(now))
		return s.answer(e, now)
	}
	if r.kind == resourcePlaylist && r.variantIndex > current.claim.requested {
		return newClientError(wire.CodeBadRequest, fmt.Errorf("variant %d is above the session's highest, %d", r.variantIndex, current.claim.requested))
	}
	if r.kind == resourcePlaylist && s.mayMissUpgrade(current.claim, now) {
		return newUnavailableResponse("this relay has just started, and does not know the session's rendition yet")
	}
	current.activeAt.Store(int64(now))
	current.cancelledAt.Store(0)
	if r.kind == resourcePlaylist && current.claim.isDistant {
		current.listedVariant.Store(int32(r.variantIndex))
	}
	if r.kind == resourcePlaylist && now-instant(current.listedAt.Swap(int64(now))) > reservationTimeout {
		s.takeOverPlaylists(e, now)
	}
	return s.answer(e, now)
}

// answer returns nil if e must wait.
func (s *Server) answer(e *exchange, now instant) (answer *response) {
	e.waitsFor = e.session.feed.current.Load()
	s.updateStartEpoch(e)
	switch {
	case s.mayLagSession(e):
		answer = e.awaitStatus(now)
	case e.needsSuccessor() || s.needsEndedShow(e):
		s.discardSession(e.session)
		return s.begin(e, e.request, e.isHead, now)
	case e.waitsFor.isExpired || e.precedesShow():
		if e.kind != resourcePlaylist || e.isCDN {
			answer = showEndedResponse
		} else if e.session.hasListed.Load() {
			answer = emptyFinalPlaylistResponse
		} else {
			answer = e.answerMissedEnd()
		}
	case e.isCDN:
		answer = s.answerCDN(e, now)
	case s.awaitVerdict(e, now):
	case e.kind == resourcePlaylist:
		if answer = s.answerPlaylist(e, now); answer == nil {
			answer = e.limitSilence(now)
		}
	case e.kind == resourceMultivariant:
		answer = s.answerMultivariant(e, now)
	default:
		if answer = s.answerMedia(e, now); answer == nil {
			answer = e.limitPartSilence(now)
		}
	}
	if answer != nil && !e.chargeBudget(answer, now) {
		return overBudgetResponse
	}
	return answer
}

// mayWait reports whether less than timeout has passed and the feed can still change.
func (e *exchange) mayWait(now instant, timeout time.Duration) bool {
	e.deadline = e.receivedAt + timeout
	return now < e.deadline && !e.waitsFor.isEnded
}

func (s *Server) answerMedia(e *exchange, now instant) *response {
	current, isInit := e.session, e.name.Kind == playlist.KindInit
	if !isInit && !e.isHead && !e.waitsFor.isEnded {
		if e.waitsFor.status.State == wire.StatePending || current.feed.getBroadcast() == nil {
			s.getStore(current.feed, e.variantIndex, now)
			if e.mayWait(now, mediaTimeout) {
				return nil
			}
		}
		if refusal, isPlaced := s.awaitPlacement(e, now); !isPlaced {
			return refusal
		}
	} else if !isInit && !e.isHead {
		s.reserveAfterEnd(e, now)
	}
	v, deadline := s.getStore(current.feed, e.variantIndex, now), e.receivedAt+mediaTimeout
	answer, mayArrive := v.findMedia(e.name, false)
	if answer == nil && !isInit {
		deadline = limitDeadline(*v.segments.Load(), e.name.Sequence, deadline)
	}
	switch {
	case answer == nil && mayArrive && e.mayWait(now, deadline-e.receivedAt):
		return nil
	case answer == nil:
		return newUnavailableResponse("this relay does not have %s", e.name.Append(nil))
	case !isInit:
		s.metrics.segments.Inc()
	}
	return answer
}

// reserveAfterEnd reserves for the rest of a final playlist. It never redirects, since no other relay can get those segments.
func (s *Server) reserveAfterEnd(e *exchange, now instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p := e.session.placement.Load(); !p.isReserved && !e.session.isRemoved.Load() {
		s.tryReserve(e.session, p.Ceiling, admission.Client{Pinned: true}, now)
	}
}

// limitPartSilence is limitSilence for a part. It refuses the request, which for a preload hint is no failure.
func (e *exchange) limitPartSilence(now instant) *response {
	if e.name.Kind != playlist.KindPart || e.waitsFor.status.Broadcast.Format == segment.FormatFMP4 {
		return nil
	}
	if e.deadline = min(e.deadline, e.receivedAt+recheckInterval); now-e.receivedAt < recheckInterval {
		return nil
	}
	return newUnavailableResponse("%s has not arrived within %v", e.name.Append(nil), recheckInterval)
}

// findVariant returns the lowest variant that carries the requested rendition or a higher one. ok is false if the session may not have it.
func (e *exchange) findVariant() (index int, ok bool) {
	c, current := e.session.claim, e.waitsFor
	if e.name.Sequence.Epoch() != current.status.Broadcast.Epoch {
		return 0, true // its ladder is not known here, and the budget still applies
	}
	for index <= c.requested && c.getAnchor().FindRendition(current.ladder, index) < e.variantIndex {
		index++
	}
	return index, index <= c.requested
}

// redirectToHolder sends e back to the relay that listed it here, which then places the session anew and lists
// its segments there. It returns nil if that relay is not usable.
func (s *Server) redirectToHolder(e *exchange, now instant) *response {
	holders := s.getRelayIndex().findUsable(e.segmentRelay, &s.Self)
	if e.holders != "" || len(holders) == 0 {
		return nil
	}
	e.session.forwardedSince.Store(int64(now))
	e.leftRelay = s.Admission.GetTag()
	return e.redirectMedia(formatSessionURL(holders[0].GetResumeURL(), e.stream, sessionName{ticket: e.ticket}))
}

// checkPlacement returns nil if the session's reservation here covers e, and otherwise a redirect or a refusal.
func (s *Server) checkPlacement(e *exchange, now instant) *response {
	current := e.session
	variantIndex, isPermitted := e.findVariant()
	if !isPermitted {
		return newClientError(wire.CodeBadRequest, fmt.Errorf("rendition %d is above the session's highest", e.variantIndex))
	}
	p := current.placement.Load()
	if e.isInline && p.isReserved {
		return nil
	} else if e.isInline {
		return noCapacityResponse
	}
	isForwarded := p.node != nil && current.keepsTarget(e.name, e.hopCount) && s.isUsableTarget(p.node)
	if isForwarded && e.hopCount == 0 && now-instant(current.forwardedSince.Load()) > maxForwardingTime {
		if redirect := s.redirectToHolder(e, now); redirect != nil {
			return redirect
		}
	}
	if !isForwarded && (!p.isReserved || variantIndex > p.Ceiling || current.fetchedAt.Load() == 0) {
		client := admission.Client{Hops: e.hopCount}
		if e.leftRelay == 0 && s.Now().Sub(current.startedAt) < staleHintTime {
			e.leftRelay = s.getRelayIndex().findPreviousHolder(e.holders, &s.Self)
			client.MayHaveLeftCloud = e.leftRelay != 0
		}
		client.Previous = e.leftRelay
		s.mutex.Lock()
		s.reserveOnUse(current, variantIndex, client, now)
		s.mutex.Unlock()
		p = current.placement.Load()
	}
	switch {
	case p.isReserved:
		current.fetchedAt.Store(int64(now))
		return nil
	case p.node == nil || e.hopCount >= maxHopCount:
		return noCapacityResponse
	}
	current.mutex.Lock()
	current.redirected, current.redirectedHopCount = e.name, e.hopCount
	current.isTargetUntried = !isForwarded
	current.mutex.Unlock()
	return e.redirectMedia(p.BaseURL)
}

func (e *exchange) redirectMedia(baseURL string) *response {
	location := fmt.Sprintf("%s%d/%s?hops=%d", baseURL, e.variantIndex, e.name.Append(nil), e.hopCount+1)
	if e.leftRelay != 0 {
		location += fmt.Sprint("&left=", e.leftRelay)
	}
	return delivery.NewRedirect(location)
}
