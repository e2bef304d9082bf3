package hls

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A feed, a viewer's session and a CDN's URL each belong to one show of their stream.

// maxAnchorCount bounds ladderHistory, since a broadcaster chooses its renditions' names.
const maxAnchorCount = 256

var (
	showEndedResponse          = newRefusalResponse(&wire.Refusal{Code: wire.CodeEnded, Message: "the show of this URL is over"})
	emptyFinalPlaylistResponse = newResponse(PlaylistType, []byte(playlist.Header+"#EXT-X-ENDLIST\n"))
)

// isLaterShow reports whether next is of a later show than previous.
func isLaterShow(next, previous *wire.Status) bool {
	epoch := previous.Broadcast.Epoch
	if next.Show == 0 {
		return previous.State == wire.StateEnded && next.Broadcast.Epoch > epoch
	}
	return next.FollowsShowOf(epoch)
}

// hasEpoch reports whether epoch is of the feed's show. The live cache may also have another's segments. It needs f.mutex.
func (f *feed) hasEpoch(epoch uint32) bool {
	return !f.status.FollowsShowOf(epoch) && epoch <= f.status.Broadcast.Epoch
}

// ladderHistory is what a feed knows of its show's ladders.
type ladderHistory struct {
	anchors        []playlist.Anchor // of every rendition; only appended to
	hasMissedEpoch bool              // the show may have had others
}

// recordLadders adds those of status, which follows a status of previousEpoch, or 0.
func (h *ladderHistory) recordLadders(status *wire.Status, previousEpoch uint32) {
	nextEpoch := max(previousEpoch+1, status.Show)
	for _, broadcast := range []*segment.Broadcast{&status.Previous, &status.Broadcast} {
		h.hasMissedEpoch = h.hasMissedEpoch || broadcast.Epoch > nextEpoch
		nextEpoch = max(nextEpoch, broadcast.Epoch+1)
		if len(h.anchors) > maxAnchorCount {
			h.anchors, h.hasMissedEpoch = nil, true
		}
		for variant, hash := range playlist.NewLadder(broadcast.Renditions) {
			if anchor := (playlist.Anchor{Variant: variant, Hash: hash}); !slices.Contains(h.anchors, anchor) {
				h.anchors = append(h.anchors, anchor)
			}
		}
	}
}

// precedesShow reports whether e's session is new here, and is known to have begun before the show of its feed.
func (e *exchange) precedesShow() bool {
	status := &e.waitsFor.status
	hasReplacedShow := status.Previous.Epoch != 0 && status.Previous.Epoch < status.Show // whose viewers continue
	if hasReplacedShow || e.session.hasBeenServed() {
		return false
	}
	if index := e.findShowEnd(); index >= 0 && index < len(e.waitsFor.showEnds)-1 { // a status off air names no show
		return true
	}
	return status.Show != 0 && e.start.isAtMost(status.Show-1)
}

// findShowEnd returns the index in the feed's showEnds of the first that is not before the session's start, or -1.
func (e *exchange) findShowEnd() int {
	return slices.IndexFunc(e.waitsFor.showEnds, func(end wire.ShowEnd) bool {
		return e.start.isAtMost(end.LastSequence.Epoch())
	})
}

// answerMissedEnd returns the final playlist of a show of which this relay has no segment. It lists the last ones as gaps.
func (e *exchange) answerMissedEnd() *response {
	c, index := e.session.claim, e.findShowEnd()
	if index < 0 || !c.canFailOver { // a basic player may not know EXT-X-GAP
		return emptyFinalPlaylistResponse
	}
	end := e.waitsFor.showEnds[index]
	m := playlist.Media{
		Style:   playlist.Style{Variant: e.variantIndex, Anchor: c.getAnchor(), Reload: c.getReload()},
		Items:   playlist.ListFinalGaps(e.findFirstGapNumber(), playlist.Numbers{Media: end.Number, Discontinuity: end.Discontinuity}, end.LastSequence, end.EndTime),
		IsEnded: true, Legs: []playlist.Leg{{Destination: playlist.Destination{Ceiling: e.variantIndex}}},
	}
	if len(m.Items) == 0 {
		return emptyFinalPlaylistResponse
	}
	return newResponse(PlaylistType, m.Append(nil))
}

// needsSuccessor reports whether e must be answered from a new feed, since its own cannot list the broadcast that is on
// air. A player of an earlier show keeps its feed, for the last segments and the end.
func (e *exchange) needsSuccessor() bool {
	successor := e.waitsFor.successor
	if successor == nil || e.isCDN {
		return successor != nil
	}
	if e.start.epoch == successor.Broadcast.Epoch && e.start.epoch > e.waitsFor.status.Broadcast.Epoch {
		return true // the session came here before the status of its epoch
	}
	isOfShow := e.session.hasListed.Load() || e.start.isAtMost(e.waitsFor.status.Broadcast.Epoch)
	return e.kind != resourceMedia && (!isOfShow || !isLaterShow(successor, &e.waitsFor.status))
}
