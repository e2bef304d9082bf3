package hls

import (
	"fmt"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// reloadTimeout ends a blocking reload with the unchanged playlist, before a player takes the silence for a
	// failure. With the 503 that the specification suggests, hls.js would give up while the broadcaster is reconnecting.
	reloadTimeout = 1300 * time.Millisecond
	// partReloadTimeout replaces it in a Low-Latency playlist, for which hls.js waits only 800 ms.
	partReloadTimeout = 650 * time.Millisecond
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
	// maxHopCount is above admission's longest chain of redirects.
	maxHopCount = 8
)

// exchange is a request from its arrival until its answer, on any transport. Nothing here blocks.
type exchange struct {
	request
	isHead     bool
	session    *session // kept for a connection's next request
	receivedAt instant
	// While there is no answer, call answer again when waitsFor is replaced or at deadline.
	waitsFor *snapshot
	deadline instant
}

// begin returns the answer to r, or nil if e must wait.
func (s *Server) begin(e *exchange, r request, isHead bool, now instant) *response {
	current := e.session
	*e = (exchange{request: r, isHead: isHead, receivedAt: now})
	if r.kind == resourceSteering {
		e.session = current
		return s.answerSteering(&r, now)
	}
	if !current.matches(&r) {
		var err error
		if current, err = s.acquireSession(&r, now); err != nil {
			return newClientError(wire.CodeUnauthorized, err)
		}
	}
	e.session = current
	if r.kind == resourcePlaylist && r.variantIndex > current.claim.requested {
		return newClientError(wire.CodeBadRequest, fmt.Errorf("variant %d is above the session's highest, %d", r.variantIndex, current.claim.requested))
	}
	current.activeAt.Store(int64(now))
	current.cancelledAt.Store(0)
	if r.kind == resourcePlaylist && now-instant(current.listedAt.Swap(int64(now))) > reservationTimeout {
		s.takeOverPlaylists(current, r.holders, now)
	}
	return s.answer(e, now)
}

// answer returns nil if e must wait.
func (s *Server) answer(e *exchange, now instant) (answer *response) {
	e.waitsFor = e.session.feed.current.Load()
	if e.kind == resourcePlaylist {
		answer = s.answerPlaylist(e, now)
	} else {
		answer = s.answerMedia(e, now)
	}
	if answer != nil && !e.session.chargeBudget(now, answer.getWireSize()) {
		return overBudgetResponse
	}
	return answer
}

// mayWait reports whether less than timeout has passed and the feed can still change.
func (e *exchange) mayWait(now instant, timeout time.Duration) bool {
	e.deadline = e.receivedAt + timeout
	return now < e.deadline && !e.waitsFor.isEnded
}

// hasPosition reports whether the playlist has the segment or the part that e blocks for.
func (e *exchange) hasPosition() bool {
	current := e.waitsFor
	number := current.items[len(current.items)-1].Listed.Media
	if e.blockPart == 0 || !e.session.claim.hasParts {
		return e.blockNumber <= number
	}
	// A part beyond the end of its segment stands for the first part of the next.
	if last := current.items[len(current.items)-1]; e.blockNumber == number && e.blockPart > len(last.Parts) && len(last.Parts) > 0 {
		return current.open != nil
	}
	return e.blockNumber <= number || e.blockNumber == number+1 && current.open != nil && e.blockPart <= len(current.open.Parts)
}

func (s *Server) answerPlaylist(e *exchange, now instant) *response {
	current, items := e.session, e.waitsFor.items
	if current.goneAt.Load() != 0 {
		return goneResponse
	}
	// After a change of ladder, the stream may advance only in a rendition that is not pulled yet.
	p := current.placement.Load()
	rendition := current.claim.getAnchor().FindRendition(e.waitsFor.ladder, min(e.variantIndex, p.Ceiling))
	firstSequence := segment.Sequence(s.getStore(current.feed, rendition, now).firstSequence.Load())
	timeout := reloadTimeout
	if current.claim.hasParts && e.blockPart > 0 {
		timeout = partReloadTimeout
	}
	if len(items) > 0 && !e.hasPosition() && e.mayWait(now, timeout) {
		if last := items[len(items)-1].Listed.Media; e.blockNumber > last+maxBlockAhead {
			return newRefusalResponse(&wire.Refusal{Code: wire.CodeBadRequest, Message: fmt.Sprintf("_HLS_msn is %d, more than %d beyond the last segment, %d", e.blockNumber, maxBlockAhead, last)})
		}
		return nil
	}
	if (len(items) == 0 || firstSequence == 0 && !current.hasListed.Load()) && e.mayWait(now, mediaTimeout) {
		return nil
	} else if len(items) == 0 && e.waitsFor.isEnded {
		return newResponse(PlaylistType, []byte(playlist.Header+"#EXT-X-ENDLIST\n"))
	} else if len(items) == 0 {
		return newUnavailableResponse("the broadcast has no segment yet")
	}

	current.mutex.Lock()
	defer current.mutex.Unlock()
	if !current.hasListed.Load() && e.segmentRelay != "" && time.Since(current.claim.issuedAt) < maxJoinAge && !e.chooseFirstNumber(p, now) {
		return nil
	}
	for len(items) > 1 && (items[0].Listed.Media < current.firstNumber || isBefore(items[0], firstSequence)) {
		items = items[1:]
	}
	m := playlist.Media{Items: items, IsEnded: e.waitsFor.isEnded, Variant: e.variantIndex, Anchor: current.claim.getAnchor(), Quirk: current.claim.quirk}
	if current.claim.hasParts {
		m.HasParts, m.Open = true, e.waitsFor.open
	}
	current.hasListed.Store(true)
	m.Legs = current.route.Commit(e.waitsFor.items, m.Open, p.Destination)
	isShared := len(items) == len(e.waitsFor.items) && m.IsRelative()
	if answer := e.waitsFor.shared.Load(); isShared && answer != nil {
		return answer
	}
	answer := newResponse(PlaylistType, m.Append(make([]byte, 0, 256+len(items)*(40+len(p.BaseURL)))))
	if isShared {
		e.waitsFor.shared.Store(answer)
	}
	return answer
}

// isBefore reports whether i is of the same epoch as first and precedes it. An earlier epoch's rendition may have had another index.
func isBefore(i *playlist.Item, first segment.Sequence) bool {
	return i.Name.Sequence.Epoch() == first.Epoch() && i.Name.Sequence < first
}

// chooseFirstNumber makes a newcomer's playlist start at a keyframe, and returns false if it must wait for one. It needs session.mutex.
func (e *exchange) chooseFirstNumber(p *placement, now instant) bool {
	items := e.waitsFor.items
	index, isFound := playlist.FindJoinStart(items)
	timeout := keyframeTimeout
	if !e.session.claim.canFailOver {
		timeout = basicKeyframeTimeout
	}
	if !isFound && e.mayWait(now, timeout) {
		e.session.activeAt.Store(int64(now))
		e.session.listedAt.Store(int64(now))
		e.session.fetchedAt.Store(int64(now))
		return false
	}
	// Another relay may have just begun to pull the stream, and then has only what upstream had cached.
	if isFound && !p.isHere() {
		index = max(index, len(items)-playlist.StartCount)
	}
	e.session.firstNumber = items[index].Listed.Media
	return true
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
		if refusal := s.checkPlacement(e, now); refusal != nil {
			return refusal
		}
	}
	answer, mayArrive := s.getStore(current.feed, e.variantIndex, now).findMedia(e.name)
	switch {
	case answer == nil && mayArrive && e.mayWait(now, mediaTimeout):
		return nil
	case answer == nil:
		return newUnavailableResponse("this relay does not have %s", e.name.Append(nil))
	case !isInit:
		s.metrics.segments.Inc()
	}
	if current.isCDN {
		return newResponseWithCaching(cacheableHeader, MediaType, answer.body)
	}
	return answer
}

// findVariant returns the lowest variant that carries the requested rendition or a higher one. ok is false if the session may not have it.
func (e *exchange) findVariant() (index int, ok bool) {
	c, current := e.session.claim, e.waitsFor
	if e.session.isCDN {
		return c.requested, true
	} else if e.name.Sequence.Epoch() != current.status.Broadcast.Epoch {
		return 0, true // its ladder is not known here, and the budget still applies
	}
	for index <= c.requested && c.getAnchor().FindRendition(current.ladder, index) < e.variantIndex {
		index++
	}
	return index, index <= c.requested
}

// checkPlacement returns nil if the session's reservation here covers e, and otherwise a redirect or a refusal.
func (s *Server) checkPlacement(e *exchange, now instant) *response {
	current := e.session
	variantIndex, isPermitted := e.findVariant()
	if !isPermitted {
		return newClientError(wire.CodeBadRequest, fmt.Errorf("rendition %d is above the session's highest", e.variantIndex))
	}
	p := current.placement.Load()
	// A request that was redirected here is decided anew, or two relays could keep naming each other.
	isForwarded := p.node != nil && e.hopCount == 0
	if !isForwarded && (!p.isReserved || variantIndex > p.Ceiling || current.fetchedAt.Load() == 0) {
		s.mutex.Lock()
		s.reserveOnUse(current, variantIndex, e.hopCount, now)
		s.mutex.Unlock()
		p = current.placement.Load()
	}
	switch {
	case p.isReserved:
		current.fetchedAt.Store(int64(now))
		if current.isCDN && current.getBudgetDebt(now) > budgetBurst/3 {
			s.mutex.Lock()
			s.addCopy(current, now)
			s.mutex.Unlock()
		}
		return nil
	case p.node == nil || e.hopCount >= maxHopCount:
		return newUnavailableResponse("no relay has capacity for the session")
	}
	return newRedirect(p.BaseURL + strconv.Itoa(e.variantIndex) + "/" + string(e.name.Append(nil)) + "?hops=" + strconv.Itoa(e.hopCount+1))
}
