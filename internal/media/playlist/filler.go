package playlist

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// isReplacedByFiller decides a segment that starts before the end of the filler. One that is too old is left out. So is
// one whose date says so, for a while: an encoder's relay needs time to tell a pause from a backlog, and to state it.
func (w *Window) isReplacedByFiller(next *Item, now time.Duration) bool {
	last := w.getLast()
	w.overlappedAt = cmp.Or(w.overlappedAt, now)
	isDatedEarlier := next.CaptureTime.Before(last.CaptureTime.Add(last.Duration))
	return now-next.EndedAt > timing.MaxSegmentAge || isDatedEarlier && now-w.overlappedAt < pauseTimeout
}

// computeGapTo returns the decode time from the end of i to the start of next.
func (i *Item) computeGapTo(next *Item) time.Duration {
	return next.StartTime - i.StartTime - i.Duration
}

// countFreeNumbers returns the filler that would give next its source number, or 0 if that exceeds limit or is too late.
func (w *Window) countFreeNumbers(next *Item, limit uint64) time.Duration {
	if count := next.Source.Media - w.getLast().Listed.Media - 1; count <= limit { // a fall wraps around
		return time.Duration(count)
	}
	return 0
}

// bridgeTimelines lists short filler before a discontinuity: players have waited out the gap, and would stay behind by it.
func (w *Window) bridgeTimelines(next *Item) {
	// The source has left a number for each second, which longer filler has not taken.
	last := w.getLast()
	fillerSeconds := uint64((last.Name.Offset + last.Name.Duration + w.fillerInterval - 1) / time.Second)
	unusedCount := fillerSeconds - min(last.Listed.Media-last.Source.Media, fillerSeconds)
	// Filler began as much later as the last segment arrived.
	unusedCount += uint64(min(max(last.ArrivedAt-last.EndedAt, 0), timing.Retention).Round(time.Second) / time.Second)
	count := w.countFreeNumbers(next, maxBridgeCount+unusedCount)
	// A date may be less than a second before the end of the previous segment.
	available := next.CaptureTime.Sub(last.CaptureTime) - last.Duration + time.Second/2
	for range count {
		w.appendFiller(min(max(available/count, minLastDuration), shortBridgeDuration))
	}
}

// canBridgeHole reports whether the numbers before that of next suffice for filler up to its start.
func (w *Window) canBridgeHole(next *Item) bool {
	last := w.getLast()
	coverable := w.countFreeNumbers(next, maxHoleFillerCount) * timing.MaxSegmentDuration
	return w.hasDiverged || next.Source.Media > last.Listed.Media && last.computeGapTo(next) <= max(coverable, timelineTolerance)
}

// bridgeHole lists filler up to the start of next, on the same timeline.
func (w *Window) bridgeHole(next *Item) {
	gap := w.getLast().computeGapTo(next)
	if gap <= timelineTolerance || gap > maxBridgedGap {
		return
	}
	minCount := (gap + timing.MaxSegmentDuration - 1) / timing.MaxSegmentDuration
	count := max(min(w.countFreeNumbers(next, maxHoleFillerCount), gap/minLastDuration), minCount)
	for range count {
		w.appendFiller(gap / count)
	}
}

// closeOpen turns an abandoned segment into filler that keeps its parts, and reports whether there was one.
func (w *Window) closeOpen() bool {
	if w.open == nil {
		return false
	}
	w.appendFiller(0)
	return true
}

// appendFiller lists filler of duration. If it takes the number of an abandoned segment, it begins with that one's
// parts, and is otherwise what a window without parts lists.
func (w *Window) appendFiller(duration time.Duration) {
	open := w.open
	if open != nil && (open.IsOpaque || open.Duration > duration) {
		duration = open.Duration
	}
	filler := newFiller(w.getLast(), duration)
	if open != nil {
		filler.Parts, filler.PartSequence, filler.Independent = ExtendParts(open.Parts, duration, true), open.PartSequence, open.Independent
		w.open, w.lastSequence = nil, open.Name.Sequence
	}
	w.listed = append(w.listed, filler)
}

func (w *Window) appendDueFiller() {
	w.appendFiller(w.fillerInterval)
	w.fillerAt += w.fillerInterval
}

// appendOverdueFiller gives a window that starts during an interruption the filler that others have listed by now.
// A cached segment arrived later here than there. Unless it had expired, the stream may only be late, so its successor is awaited.
func (w *Window) appendOverdueFiller(now time.Duration) {
	if last := w.getLast(); last.ArrivedAt-last.EndedAt > timing.Retention || now-last.ArrivedAt > backlogAge {
		for w.fillerAt = last.EndedAt + fillerTimeout; now >= w.fillerAt; {
			w.appendDueFiller()
		}
	}
}

// markMissingEnd ends the playlist with filler if its last segment is not the stream's. A last one that is too
// short to be listed gets a date range instead: filler would end most recorded clips with an earlier picture.
func (w *Window) markMissingEnd() {
	if !w.closeOpen() && !w.getLast().IsFiller() && w.lastSequence+segment.Sequence(len(w.pending)) < w.finalSequence {
		w.appendDueFiller()
	} else if len(w.pending) > 0 {
		marked := *w.getLast()
		marked.omittedDuration = w.pending[0].Duration
		w.listed = append(slices.Clip(w.listed[:len(w.listed)-1]), &marked)
	}
}

func newFiller(last *Item, duration time.Duration) *Item {
	duration = max(duration.Round(time.Millisecond), time.Millisecond)
	return numberItem(&Item{
		Name: Name{
			Kind: KindFiller, Sequence: last.Name.Sequence, Shift: last.Name.Shift,
			Offset: last.Name.Offset + last.Name.Duration, Duration: duration,
		},
		Source: last.Source, CaptureTime: last.CaptureTime.Add(last.Duration), StartTime: last.StartTime + last.Duration, Duration: duration,
		Independent: true, Ladder: last.Ladder, IsOpaque: last.IsOpaque, EndedAt: last.EndedAt, ArrivedAt: last.ArrivedAt,
	}, last, false)
}
