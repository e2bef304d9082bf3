package hls

import (
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A feed, a viewer's session and a CDN's URL each belong to one show of their stream.

// maxEpochLead is how far a ticket's epoch may be ahead of a relay's status. A ticket has only its low bits.
const maxEpochLead = 1024

var (
	showEndedResponse          = newRefusalResponse(&wire.Refusal{Code: wire.CodeEnded, Message: "the show of this URL is over"})
	emptyFinalPlaylistResponse = newResponse(PlaylistType, []byte(playlist.Header+"#EXT-X-ENDLIST\n"))
)

// isLaterShow reports whether next is of a later show than previous. The ID of a show is above every epoch of the earlier ones.
func isLaterShow(next, previous *wire.Status) bool {
	epoch := previous.Broadcast.Epoch
	if next.Show == 0 {
		return previous.State == wire.StateEnded && next.Broadcast.Epoch > epoch
	}
	return epoch != 0 && next.Show > epoch
}

// hasEpoch reports whether epoch is of the feed's show. The live cache may also have another's segments. It needs f.mutex.
func (f *feed) hasEpoch(epoch uint32) bool {
	return epoch >= f.status.Show && epoch <= f.status.Broadcast.Epoch
}

// precedesShow reports whether the session is known to have begun before the show of status.
func (c claim) precedesShow(status *wire.Status) bool {
	highest := status.Broadcast.Epoch + maxEpochLead
	return c.epoch != 0 && status.Show != 0 && uint32(uint16(highest)-c.epoch) > highest-status.Show
}

// needsSuccessor reports whether e must be answered from a new feed, since its own cannot list the broadcast that is on
// air. A player of an earlier show keeps its feed, for the last segments and the end.
func (e *exchange) needsSuccessor() bool {
	successor := e.waitsFor.successor
	if successor == nil || e.isCDN {
		return successor != nil
	}
	return e.kind != resourceMedia && (!e.session.hasListed.Load() || !isLaterShow(successor, &e.waitsFor.status))
}
