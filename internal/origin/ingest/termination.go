package ingest

import (
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// showSearchSpan epochs after that of a backfill are searched for the end of its show.
const showSearchSpan = 64 * auth.EpochRangeSize

// deferBackfillLocked reports whether the answer to opened waits: until the hall knows the operator's ends, and then
// for checkShowLocked and checkGrantEndLocked.
func (h *Hall) deferBackfillLocked(opened *attachment) bool {
	if !opened.isBackfill {
		return false
	}
	if !slices.Contains(h.backfills, opened) {
		h.backfills = append(h.backfills, opened)
	}
	stream := opened.stream
	bannedEpoch, isConfirmed := h.options.GetBannedEpoch(stream.name)
	if opened.awaitsCheckpoint = !isConfirmed && !h.options.IsPeerReachable(); opened.awaitsCheckpoint {
		return true
	}
	h.table.refuseBackfills(stream, bannedEpoch)
	return h.checkShowLocked(opened) || h.checkGrantEndLocked(opened)
}

// reviewBackfillsLocked applies the operator's latest orders to every backfill.
func (h *Hall) reviewBackfillsLocked() {
	h.backfills = slices.DeleteFunc(h.backfills, func(a *attachment) bool { return a.state == attachmentStopped })
	for _, backfill := range h.backfills {
		if backfill.state == attachmentOpening && backfill.awaitsCheckpoint {
			h.decideOpenLocked(backfill)
		} else if backfill.state == attachmentAccepted {
			bannedEpoch, _ := h.options.GetBannedEpoch(backfill.stream.name)
			h.table.refuseBackfills(backfill.stream, bannedEpoch)
			h.checkShowLocked(backfill)
			h.stopDeletedLocked(backfill)
		}
	}
}

// stopDeletedLocked stops a if an operator has deleted its show, and reports whether that is so.
func (h *Hall) stopDeletedLocked(a *attachment) bool {
	isDeleted := h.options.IsDeleted != nil && h.options.IsDeleted(history.NewKey(a.stream.id, a.broadcast.Epoch, 0))
	if isDeleted {
		h.stopAttachmentLocked(a, wire.OpenTerminated, "an operator has deleted the show")
	}
	return isDeleted
}

// checkShowLocked reports whether an operator's end may concern backfill and has not been checked. It then reads the
// index, and stops backfill unless its show had ended before.
func (h *Hall) checkShowLocked(backfill *attachment) bool {
	stream, epoch := backfill.stream, backfill.broadcast.Epoch
	endedEpoch := h.findEndedEpoch(stream.name)
	if endedEpoch < epoch || endedEpoch <= backfill.checkedEpoch {
		return false
	}
	backfill.checkedEpoch = endedEpoch
	h.options.Store.ReadIndex(func(index Index) {
		isEarlierShow := backfill.grant.last < endedEpoch && h.hasShowEndedBefore(index, stream.id, epoch, endedEpoch)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if !isEarlierShow && backfill.state != attachmentStopped {
			h.fence(backfill, describeFence(stream, epoch))
		} else if backfill.state == attachmentOpening {
			h.decideOpenLocked(backfill)
		}
	})
	return true
}

// hasShowEndedBefore reports whether the show of epoch had ended, and not by an operator, before endedEpoch began.
func (h *Hall) hasShowEndedBefore(index Index, stream store.StreamID, epoch, endedEpoch uint32) (hasEnded bool) {
	// Epochs are visited in descending order, so the end that is nearest to epoch decides.
	for next := epoch + min(endedEpoch-epoch, showSearchSpan); next >= epoch; next-- {
		floor, _, err := index.FindFloor(history.NewKey(stream, next, math.MaxUint32))
		if next = segment.Sequence(floor).Epoch(); err != nil || next < epoch {
			break
		}
		keys := store.Range{Stream: stream, First: history.NewKey(stream, next, history.TerminationIndex).Sequence}
		keys.Last = history.NewKey(stream, next, history.DescriptionIndex).Sequence
		entries, _ := index.List(keys, int(keys.Last-keys.First+1)) // an error fails the store
		for _, listed := range entries {
			switch uint32(listed.Key.Sequence) {
			case history.TerminationIndex:
				hasEnded = false
			case history.EndIndex:
				hasEnded = next < endedEpoch
			case history.DescriptionIndex:
				if record, err := h.options.Store.Read(listed); err == nil {
					_, show, _ := history.DecodeDescription(record)
					hasEnded = hasEnded || show > epoch
				}
			}
		}
	}
	return hasEnded
}
