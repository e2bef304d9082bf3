package hls

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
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
func (e *exchange) hasPosition() bool {
	last, open := e.waitsFor.items[len(e.waitsFor.items)-1], e.waitsFor.open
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

// refuseBlockedReload returns nil while e may wait for its position.
func (e *exchange) refuseBlockedReload(now instant) *response {
	items := e.waitsFor.items
	if last := items[len(items)-1].Listed.Media; e.blockNumber > last+maxBlockAhead {
		const format = "_HLS_msn is %d, more than %d beyond the last segment, %d"
		message := fmt.Sprintf(format, e.blockNumber, maxBlockAhead, last)
		return newRefusalResponse(&wire.Refusal{Code: wire.CodeBadRequest, Message: message})
	}
	if !e.mayWait(now, reloadTimeout) {
		return newUnavailableResponse("segment %d has not arrived within %v", e.blockNumber, reloadTimeout)
	}
	e.keepSession(now)
	// A program that reads another format has no timeouts from the HLS specification, and takes silence for a failure.
	if items[0].IsOpaque && now-e.receivedAt >= recheckInterval {
		return newRedirect(e.formatReloadURI())
	}
	e.deadline = min(e.deadline, now+recheckInterval)
	if items[0].IsOpaque {
		e.deadline = min(e.deadline, e.receivedAt+recheckInterval)
	}
	if e.session.claim.hasParts {
		e.deadline = min(e.deadline, now+partRecheckInterval)
	}
	return nil
}

// formatReloadURI returns the relative URI of e's blocking reload.
func (e *exchange) formatReloadURI() string {
	uri := fmt.Sprintf("%s?_HLS_msn=%d", playlist.FileName, e.blockNumber)
	if e.blockPart > 0 {
		uri += fmt.Sprintf("&_HLS_part=%d", e.blockPart-1)
	}
	return uri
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
		return newResponse(PlaylistType, []byte(playlist.Header+"#EXT-X-ENDLIST\n"))
	case e.mayWait(now, mediaTimeout):
		return nil
	}
	return newUnavailableResponse("the broadcast has no segment yet")
}

func (s *Server) answerPlaylist(e *exchange, now instant) *response {
	current, version := e.session, e.waitsFor
	if current.goneAt.Load() != 0 {
		return goneResponse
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
	// After a change of ladder, the stream may advance only in a rendition that is not pulled yet.
	p := current.placement.Load()
	rendition := current.claim.getAnchor().FindRendition(version.ladder, min(e.variantIndex, p.Ceiling))
	firstSequence := segment.Sequence(s.getStore(current.feed, rendition, now).firstSequence.Load())
	switch {
	case len(version.items) == 0:
		return e.answerEmptyPlaylist(now)
	case !version.isEnded && !e.hasPosition():
		return e.refuseBlockedReload(now)
	case firstSequence == 0 && !current.hasListed.Load() && e.mayWait(now, mediaTimeout):
		return nil
	}

	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.leavesBy.Load() != 0 && e.isAtKeyframe() {
		current.goneAt.Store(int64(now))
		return goneResponse
	}
	isRecent := s.Now().Sub(current.claim.issuedAt) < maxJoinAge
	isNewcomer := isRecent && !current.hasListed.Load() && e.segmentRelay != ""
	if isNewcomer && !e.chooseFirstNumber(p, now) {
		return nil
	}
	current.hasListed.Store(true)
	c := current.claim
	items := version.items
	if c.quirk == playlist.QuirkStartsBlindly && !version.isEnded {
		// It appends the last segment again whenever a playlist has no newer one.
		if current.route.HasListed(items[len(items)-1]) && e.mayWait(now, reloadTimeout) {
			e.keepSession(now)
			return nil
		}
		items = current.route.LimitGrowth(items)
	}
	m := playlist.Media{
		Style: playlist.Style{Variant: e.variantIndex, Anchor: c.getAnchor(), Quirk: c.quirk, Reload: c.getReload()},
		Items: trimItems(items, current.firstNumber, firstSequence), IsEnded: version.isEnded,
	}
	if c.hasParts {
		m.Open = version.open
	}
	m.Legs = current.route.Commit(items, m.Open, p.Destination)
	render := func() *response {
		const headerSize, itemSize = 256, 40
		return newResponse(PlaylistType, m.Append(make([]byte, 0, headerSize+len(m.Items)*(itemSize+len(p.BaseURL)))))
	}
	if len(m.Legs) > 1 || m.Legs[0].BaseURL != "" || len(items) < len(version.items) {
		return render()
	}
	return version.share(sharedKey{m.Style, min(m.Legs[0].Ceiling, m.Variant), len(m.Items)}, render)
}

// trimItems leaves out the items before firstNumber, and those of firstSequence's epoch before it, which the
// rendition's store lacks. An earlier epoch's rendition may have had another index.
func trimItems(items []*playlist.Item, firstNumber uint64, firstSequence segment.Sequence) []*playlist.Item {
	for len(items) > 1 {
		sequence := items[0].Name.Sequence
		isMissing := sequence.Epoch() == firstSequence.Epoch() && sequence < firstSequence
		if items[0].Listed.Media >= firstNumber && !isMissing {
			break
		}
		items = items[1:]
	}
	return items
}

// chooseFirstNumber makes a newcomer's playlist start at a keyframe, and returns false if it must wait for one.
// It needs session.mutex.
func (e *exchange) chooseFirstNumber(p *placement, now instant) bool {
	items := e.waitsFor.items
	index, isFound := playlist.FindJoinStart(items)
	if e.findsKeyframe {
		index, isFound = playlist.FindKeyframeStart(items)
	}
	timeout := keyframeTimeout
	if !e.session.claim.canFailOver {
		timeout = basicKeyframeTimeout
	}
	if !isFound && e.mayWait(now, timeout) {
		e.keepSession(now)
		e.session.fetchedAt.Store(int64(now))
		return false
	}
	// Another relay may have just begun to pull the stream, and then has only what upstream had cached.
	if isFound && !p.isHere() && !e.findsKeyframe {
		index = max(index, len(items)-playlist.StartCount)
	}
	e.session.firstNumber = items[index].Listed.Media
	return true
}
