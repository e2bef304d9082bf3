package hls

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// After these intervals, which exceed most segments and parts, a blocked reload shows that its player is still there,
// and learns whether its session was sent away.
const (
	recheckInterval     = 1300 * time.Millisecond
	partRecheckInterval = 650 * time.Millisecond
)

// sharedKey is all that a media playlist depends on, beside its snapshot, if its segments are at its own relay.
type sharedKey struct {
	playlist.Style
	ceiling, itemCount int
	first, open        *playlist.Item
}

// getReload returns the kind of the session's playlists.
func (c claim) getReload() playlist.Reload {
	switch {
	case c.isOverflow: // every variant must have the same EXT-X-SERVER-CONTROL as the CDN's
		return playlist.ReloadPolling
	case c.hasParts:
		return playlist.ReloadParts
	}
	return playlist.ReloadBlocking
}

// hasPosition reports whether the playlist, which is not empty, has the segment or the part that e blocks for.
func (e *exchange) hasPosition(items []*playlist.Item, open *playlist.Item) bool {
	last := items[len(items)-1]
	switch number := last.Listed.Media; {
	case e.blockPart == 0 || !e.session.claim.hasParts:
		return e.blockNumber <= number
	case e.blockNumber == number && len(last.Parts) > 0 && e.blockPart > len(last.Parts):
		return open != nil // a part beyond the end of its segment stands for the first part of the next
	case e.blockNumber == number+1:
		return open != nil && e.blockPart <= len(open.Parts)
	default:
		return e.blockNumber <= number
	}
}

// refuseDistantReload answers a reload that blocks for a number over maxBlockAhead beyond the item last. That is no
// error of the player if another relay can have listed the numbers between since last was captured.
func refuseDistantReload(number uint64, last *playlist.Item, now instant) *response {
	const format = "_HLS_msn is %d, more than %d beyond the last segment, %d"
	message := fmt.Sprintf(format, number, maxBlockAhead, last.Listed.Media)
	laterCount := uint64(max(now-last.EndedAt, 0) / shortSegmentDuration)
	if number <= max(last.Listed.Media, last.Source.Media)+maxBlockAhead+laterCount {
		return newUnavailableResponse("this relay is behind: %s", message)
	}
	return newRefusalResponse(&wire.Refusal{Code: wire.CodeBadRequest, Message: message, RetryAfterMillis: 1000})
}

// refuseBlockedReload returns nil while e may wait for its position.
func (e *exchange) refuseBlockedReload(now instant) *response {
	items := e.waitsFor.items
	if last := items[len(items)-1]; e.blockNumber > last.Listed.Media+maxBlockAhead {
		return refuseDistantReload(e.blockNumber, last, now)
	}
	if !e.mayWait(now, reloadTimeout) {
		return newUnavailableResponse("segment %d has not arrived within %v", e.blockNumber, reloadTimeout)
	}
	e.keepSession(now)
	e.deadline = min(e.deadline, now+recheckInterval)
	if e.session.claim.hasParts {
		e.deadline = min(e.deadline, now+partRecheckInterval)
	}
	return nil
}

// limitSilence returns nil, or a redirect to its own URL for a playlist request that has waited for recheckInterval. That keeps
// the player here if the relay has yet to hear of the stream, as in a cut of the site, when no other would do better.
// And a program that reads another format has no timeouts from the HLS specification, and takes silence for a failure.
func (e *exchange) limitSilence(now instant) *response {
	status := &e.waitsFor.status
	if status.Broadcast.Format == segment.FormatFMP4 || status.State == wire.StateUnknown && len(e.waitsFor.items) == 0 {
		return nil
	}
	if e.deadline = min(e.deadline, e.receivedAt+recheckInterval); now-e.receivedAt < recheckInterval {
		return nil
	}
	query := url.Values{}
	if e.blockNumber > 0 {
		query.Set("_HLS_msn", strconv.FormatUint(e.blockNumber, 10))
	}
	if e.blockPart > 0 {
		query.Set("_HLS_part", strconv.Itoa(e.blockPart-1))
	}
	if e.findsKeyframe {
		query.Set("start", "any")
	}
	return delivery.NewRedirect((&url.URL{Path: playlist.FileName, RawQuery: query.Encode()}).String())
}

// isAtKeyframe reports whether the first segment that the player has not been shown starts with a keyframe.
// It needs session.mutex.
func (e *exchange) isAtKeyframe() bool {
	items := e.waitsFor.items
	if open := e.waitsFor.open; open != nil && e.session.claim.hasParts {
		items = append(items, open) // GetItems has clipped them
	}
	index := slices.IndexFunc(items, func(i *playlist.Item) bool { return !e.session.route.HasListed(i) })
	return index >= 0 && items[index].Independent
}

// keepSession counts a request that waits for the stream as the player's activity.
func (e *exchange) keepSession(now instant) {
	e.session.activeAt.Store(int64(now))
	e.session.listedAt.Store(int64(now))
}

// answerEmptyPlaylist returns nil while e may wait for the first segment.
func (e *exchange) answerEmptyPlaylist(now instant) *response {
	switch {
	case e.waitsFor.isEnded:
		return e.answerMissedEnd()
	case e.mayWait(now, mediaTimeout):
		return nil
	}
	return newUnavailableResponse("the broadcast has no segment yet")
}

// getUsablePlacement first moves a session whose segments are at a relay that is draining or has failed. That relay
// seals at once unless the player has already reached it, so no further URI may name it.
func (s *Server) getUsablePlacement(current *session, now instant) *placement {
	if p := current.placement.Load(); p.node == nil || s.isUsableTarget(p.node) {
		return p
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.placement.Load().node != nil && !current.isRemoved.Load() {
		s.leaveRelay(current, now)
	}
	return current.placement.Load()
}

func (s *Server) answerPlaylist(e *exchange, now instant) *response {
	current, version := e.session, e.waitsFor
	isSentAway := current.goneAt.Load() != 0
	if isSentAway && s.isDraining.Load() {
		return goneResponse
	}
	isSealed := !current.hasListed.Load() && s.Admission.IsSealed() // the session's entry prevents a later seal
	if isSentAway || isSealed || current.feed.isShed.Load() {
		return unfedResponse
	}
	if current.claim.isOverflow && !current.hasListed.Load() {
		if len(version.ladder) == 0 && e.mayWait(now, mediaTimeout) {
			return nil
		}
		s.mutex.Lock()
		isPlaced := len(version.ladder) > 0 && s.tryReturn(current, &version.status.Broadcast, now)
		s.mutex.Unlock()
		if !isPlaced {
			return goneResponse
		}
	}
	p := s.getUsablePlacement(current, now)
	// After a change of ladder, the stream may advance only in a rendition that is not pulled yet.
	rendition := current.claim.getAnchor().FindRendition(version.ladder, min(e.variantIndex, p.Ceiling))
	pulled := s.getStore(current.feed, rendition, now)
	s.pullPreviousRendition(e, min(e.variantIndex, p.Ceiling), now)
	version = current.feed.current.Load() // has the inventory of a store that is new
	e.waitsFor = version
	if version.hasDiverged && e.hasOtherPathway() {
		return s.leaveDivergedFeed(current)
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.awaitedSince == 0 {
		current.awaitedSince = s.findWaitStart(e)
	}
	c, destination := current.claim, p.Destination
	if current.isTargetUntried { // it may have just failed, and a listed URI cannot be changed
		destination.BaseURL = ""
	}
	style := playlist.Style{Variant: e.variantIndex, Anchor: c.getAnchor(), Quirk: c.quirk, Reload: c.getReload()}
	legs := current.route.Preview(version.items, destination)
	items, open, gapCount := version.listItems(rendition, func(i *playlist.Item) int { return style.FindRendition(i, legs) })
	if len(items) == 0 || len(items) == gapCount && !current.hasListed.Load() {
		return e.answerEmptyPlaylist(now)
	}
	if len(items) <= gapCount && len(items) < len(version.items) && e.mayWait(now, timing.HoleTimeout) {
		return nil // the first segments of a new store are due
	}
	openNumber := items[len(items)-1].Listed.Media + 1
	current.firstPartedNumber = min(current.firstPartedNumber, openNumber+1)
	if !current.claim.hasParts || openNumber < current.firstPartedNumber {
		open = nil
	}
	if !version.isEnded && !e.hasPosition(items, open) {
		return e.refuseBlockedReload(now)
	}
	if current.leavesBy.Load() != 0 && e.isAtKeyframe() {
		current.goneAt.Store(int64(now))
		return goneResponse
	}
	if s.isNewcomer(e) && !e.chooseFirstNumber(items[gapCount:], p, pulled, now) {
		return nil
	}
	isFirst := !current.hasListed.Swap(true)
	if isFirst && c.isOverflow { // its return may have begun with a segment, which took the reservation
		s.metrics.upgrades.Inc()
	}
	if isFirst {
		current.firstNumber = max(current.firstNumber, min(e.findFirstGapNumber(), items[min(gapCount, len(items)-1)].Listed.Media))
	}
	if !c.canFailOver { // it may not know EXT-X-GAP
		items = items[min(gapCount, len(items)-1):]
	} else if isFirst { // its position is that at which it began to wait
		items = playlist.ExtendLeadingGaps(items, now-current.awaitedSince)
	}
	if c.quirk == playlist.QuirkStartsBlindly && !version.isEnded {
		// It appends the last segment again whenever a playlist has no newer one.
		if current.route.HasListed(items[len(items)-1]) && e.mayWait(now, reloadTimeout) {
			e.keepSession(now)
			return nil
		}
		items = current.route.LimitGrowth(items)
	}
	m := playlist.Media{
		Style: style, Items: trimItems(items, current.firstNumber), IsEnded: version.isEnded, IsMissing: version.isMissing,
		Open: open, FirstPartedNumber: current.firstPartedNumber,
	}
	m.Legs = current.route.Commit(items, m.Open, destination)
	render := func() *response {
		const headerSize, itemSize = 256, 40
		return newResponse(PlaylistType, m.Append(make([]byte, 0, headerSize+len(m.Items)*(itemSize+len(p.BaseURL)))))
	}
	if len(m.Legs) > 1 || m.Legs[0].BaseURL != "" || m.FirstPartedNumber > m.Items[0].Listed.Media {
		return render()
	}
	return version.share(sharedKey{m.Style, min(m.Legs[0].Ceiling, m.Variant), len(m.Items), m.Items[0], m.Open}, render)
}

// findWaitStart returns since when e's player may have had no playlist. In a cut of the site, it has also waited at other relays.
func (s *Server) findWaitStart(e *exchange) instant {
	if since := instant(s.isolatedSince.Load()); since != 0 && !s.isNewcomer(e) {
		return min(max(since, s.convertTime(e.session.claim.issuedAt)), e.receivedAt)
	}
	return e.receivedAt
}

// hasOtherPathway reports whether the player may take its position in e's playlist to another relay or to the CDN.
func (e *exchange) hasOtherPathway() bool {
	return e.session.claim.isOverflow || strings.Contains(e.holders, holderSeparator)
}

// leaveDivergedFeed removes a session whose player must not see its feed's numbers. The session's next request, at any
// relay, gets a feed with the source's numbers.
func (s *Server) leaveDivergedFeed(current *session) *response {
	current.goneAt.Store(int64(s.getInstant()))
	s.discardSession(current)
	if current.hasListed.Load() {
		return goneResponse
	}
	return newUnavailableResponse("this relay is restarting the stream's playlist")
}

// isNewcomer reports whether e asks for its player's first playlist. A player that can fail over may have begun at
// another relay.
func (s *Server) isNewcomer(e *exchange) bool {
	c, maxAge := e.session.claim, maxJoinAge
	if c.canFailOver {
		maxAge = reservationTimeout
	}
	return !e.session.hasListed.Load() && e.segmentRelay != "" && e.receivedAt-s.convertTime(c.issuedAt) < maxAge
}

// trimItems leaves out the items before firstNumber, but not the last.
func trimItems(items []*playlist.Item, firstNumber uint64) []*playlist.Item {
	for len(items) > 1 && items[0].Listed.Media < firstNumber {
		items = items[1:]
	}
	return items
}

// chooseFirstNumber makes a newcomer's playlist start at a keyframe, and returns false if it must wait for one,
// or for its start. It needs session.mutex.
func (e *exchange) chooseFirstNumber(items []*playlist.Item, p *placement, pulled *store, now instant) bool {
	index, isFound := playlist.FindJoinStart(items)
	if e.findsKeyframe {
		index, isFound = playlist.FindKeyframeStart(items)
	}
	timeout := keyframeTimeout
	if !e.session.claim.canFailOver {
		timeout = basicKeyframeTimeout
	}
	// Another relay may have just begun to pull the stream, and then has only what upstream had cached.
	if isFound && !p.isHere() && !e.findsKeyframe {
		index = max(index, len(items)-playlist.StartCount)
	}
	isFetchable := isFound && (p.isHere() || !e.hasUncachedItem(items[index:], now))
	if !isFetchable && e.mayWait(now, timeout) || isFound && e.mayWaitForStart(items, pulled, now) {
		e.keepSession(now)
		if !e.isInline {
			e.session.fetchedAt.Store(int64(now))
		}
		return false
	}
	e.session.firstNumber = items[index].Listed.Media
	return true
}

// hasUncachedItem reports whether items has one from before an interruption that upstream no longer sends, or soon will not.
// It sends those at any age only while the interruption lasts.
func (e *exchange) hasUncachedItem(items []*playlist.Item, now instant) bool {
	status := &e.waitsFor.status
	return status.State == wire.StateLive && slices.ContainsFunc(items, func(i *playlist.Item) bool {
		isBeforeInterruption := i.IsFiller() || i.Name.Sequence.Epoch() < status.Broadcast.Epoch
		return isBeforeInterruption && !i.IsOpaque && now-i.EndedAt > timing.Retention-timing.HoleTimeout
	})
}
