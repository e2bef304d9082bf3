package ingest

import (
	"fmt"
	"math"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// epochRange is the epochs of one grant. They all belong to one broadcaster, and any successor's are higher.
type epochRange struct{ first, last uint32 }

// isLaterEpoch reports whether a is not the first epoch of its grant.
func (a *attachment) isLaterEpoch() bool {
	return a.grant.first != 0 && a.broadcast.Epoch > a.grant.first
}

// followsEndOfGrant reports whether an earlier epoch of a's grant has ended, which fences the later ones.
func (a *attachment) followsEndOfGrant() bool {
	return a.isLaterEpoch() && a.grant.first <= a.stream.endedEpoch && a.stream.endedEpoch < a.broadcast.Epoch
}

// followsEndOfShow reports whether a's grant only lets an expired token continue a show, and that has ended.
func (a *attachment) followsEndOfShow() bool {
	return a.continuedEpoch != 0 && a.continuedEpoch <= a.stream.endedEpoch && a.stream.endedEpoch < a.grant.first
}

// undoesTakeover reports whether another broadcaster has followed the epoch that a continues. None can come between
// two epochs of one grant.
func (a *attachment) undoesTakeover() bool {
	return a.isEarly() && !a.isLaterEpoch() && a.ladder.Continues < a.stream.lowestEpoch
}

// canSkipAir reports whether a, a backfill, may store an epoch that has not been on air: its grant has been admitted.
func (a *attachment) canSkipAir() bool {
	return a.isLaterEpoch() && a.grant.first <= a.stream.lowestEpoch
}

// checkGrantEndLocked reports whether backfill waits for a read of the index, which stops it if an end of its grant has
// fenced its epoch. checkEpoch decides that only until a higher epoch is on air.
func (h *Hall) checkGrantEndLocked(backfill *attachment) bool {
	stream, epoch := backfill.stream, backfill.broadcast.Epoch
	if !backfill.isLaterEpoch() || epoch >= stream.lowestEpoch || backfill.isGrantEndChecked {
		return false
	}
	backfill.isGrantEndChecked = true
	h.options.Store.ReadIndex(func(index Index) {
		isStored, hasEndMarker := readGrantEnd(index, stream.id, backfill.grant.first, epoch)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		switch {
		case backfill.state != attachmentOpening:
		case !isStored && (hasEndMarker || backfill.followsEndOfGrant()):
			h.fence(backfill, fmt.Sprintf("an end of its grant has fenced epoch %d of stream %q", epoch, stream.name))
		default:
			h.decideOpenLocked(backfill)
		}
	})
	return true
}

// readGrantEnd reports whether epoch has a record, or else whether the broadcaster has ended the last stored epoch
// from firstEpoch up to it.
func readGrantEnd(index Index, stream store.StreamID, firstEpoch, epoch uint32) (isStored, hasEndMarker bool) {
	floor, _, _ := index.FindFloor(history.NewKey(stream, epoch, math.MaxUint32)) // an error fails the store
	storedEpoch := segment.Sequence(floor).Epoch()
	if storedEpoch == epoch || storedEpoch < firstEpoch {
		return storedEpoch == epoch, false
	}
	markers, _ := index.List(history.NewKey(stream, storedEpoch, history.EndIndex).Range(), 1)
	return false, len(markers) > 0
}
