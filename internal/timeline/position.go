package timeline

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// choosePosition decides a segment that follows w.last, and whose capture began at startedAt.
func (w *Writer) choosePosition(next *Header, startedAt time.Time) (position Position, skippedCount uint32) {
	position = w.entries.Locate(next)
	hasEntry := w.entries.FindEntry(next.Sequence) != nil
	if w.last == nil {
		if !hasEntry && position.Discontinuity > maxFirstDiscontinuity {
			position.Discontinuity = getFirstDiscontinuity(next.Sequence.Epoch())
		}
		return position, 0
	}
	previous := w.locate(w.last)
	switch {
	case hasEntry || w.last.Sequence.Epoch() == next.Sequence.Epoch():
	case w.last.isContinuedBy(next):
		position = previous
		position.Number = w.carryNumber(next)
	case position.Discontinuity-previous.Discontinuity-1 >= maxProposedStep: // a fall wraps around
		position.Discontinuity = previous.Discontinuity + 1
	}
	if next.IsOpaque {
		return position, 0
	}
	if position.Discontinuity != previous.Discontinuity {
		return w.startTimeline(next, position, startedAt), 0
	}
	position, skippedCount = w.closeSkip(next, position)
	position = w.adoptStatedPause(next, position, startedAt)
	position = w.leaveRoomForFiller(next, position, startedAt)
	mediaGap, captureGap := w.last.measureGapsTo(next)
	listedGap := mediaGap + position.TimeShift - previous.TimeShift
	// This shift makes the date continue the timestamps. Capture times may run ahead of those, but not behind.
	if shift := max(previous.DateShift+listedGap-captureGap, 0); (shift - position.DateShift).Abs() > dateTolerance {
		position.DateShift = shift.Truncate(time.Millisecond)
	}
	return position, skippedCount
}

// carryNumber returns the number of next if it is of the same input as w.last.
func (w *Writer) carryNumber(next *Header) uint64 {
	return w.locate(w.last).Number + next.Numbers.Sequence - w.last.Numbers.Sequence
}

// chooseFirstNumber is for a new decode timeline that begins at startedAt. It leaves a number for each second.
func (w *Writer) chooseFirstNumber(startedAt time.Time) uint64 {
	silence := max(startedAt.Sub(w.base.endedAt), 0)
	if w.last.isLive {
		silence += takeoverMargin
	}
	return max(w.locate(w.last).Number+1, w.locate(w.base).Number+uint64(silence/time.Second))
}

// startTimeline completes the position of a segment that follows a discontinuity.
func (w *Writer) startTimeline(next *Header, position Position, startedAt time.Time) Position {
	previous, base, silence := w.locate(w.last), w.locate(w.base), startedAt.Sub(w.base.endedAt)
	// Filler continues until the segment arrives, which for a backlog is long after its capture.
	fillerCount := w.base.countFiller(max(silence+timing.MaxSegmentDuration, w.chunkAt.Sub(w.base.endedAt)))
	lowest, chosen := max(previous.Number, base.Number+fillerCount)+1, w.chooseFirstNumber(startedAt)
	isListable := func(number uint64) bool { return number >= lowest && number <= max(chosen, lowest)+maxSpareCount }
	carried := w.carryNumber(next) + uint64(max(next.Pause-w.last.Pause, 0)/time.Second)
	if w.IsContinuation && isListable(carried) {
		position.Number = carried
	} else if !isListable(position.Number) {
		position.Number = max(chosen, lowest)
	}
	_, gapAfterLast := w.last.measureGapsTo(next)
	_, gapAfterBase := w.base.measureGapsTo(next)
	// A relay waits for the numbers before next as for a hole, in which the first filler can fall due. Each other
	// number takes short filler.
	freeCount := position.Number - base.Number - 1
	dueCount := max(fillerCount, min(w.base.countFiller(silence+timing.MaxSegmentDuration+timing.HoleTimeout), 1))
	dueCount = min(dueCount, freeCount)
	fillerDuration := time.Duration(dueCount) * GetFillerDuration(w.base.Duration)
	fillerDuration += time.Duration(freeCount-dueCount) * Tolerance
	overlap := max(previous.DateShift-gapAfterLast, base.DateShift+fillerDuration-gapAfterBase)
	if overlap > dateTolerance {
		position.DateShift = max(overlap, base.DateShift+silence-gapAfterBase).Truncate(time.Millisecond)
	}
	return position
}

// closeSkip takes out the segments before next that were captured in less time than they last: those with which an
// encoder has caught up. One filler marks them.
func (w *Writer) closeSkip(next *Header, position Position) (closed Position, skippedCount uint32) {
	previous := w.locate(w.last)
	mediaGap, captureGap := w.last.measureGapsTo(next)
	isSkip := position.Number > previous.Number+1 && position.TimeShift == previous.TimeShift &&
		captureGap >= -dateTolerance && mediaGap-captureGap > dateTolerance
	skippedCount = uint32(next.Sequence - max(w.last.Sequence+1, segment.NewSequence(next.Sequence.Epoch(), 0)))
	if !isSkip {
		return position, 0
	}
	gap := max(captureGap, ShortFillerDuration)
	position.Number = min(position.Number, previous.Number+1+uint64((gap+time.Second-1)/time.Second))
	position.TimeShift += (gap - mediaGap).Round(time.Millisecond)
	return position, skippedCount
}

// adoptStatedPause follows a rise of the payload's pause, as relays of release 0001eadc do, if the input was silent for
// about that long and no entry has allowed for it yet.
func (w *Writer) adoptStatedPause(next *Header, position Position, startedAt time.Time) Position {
	rise, proposal := next.Pause-w.last.Pause, next.getProposal()
	isPlausible := rise > 0 && rise <= startedAt.Sub(w.base.endedAt)+FillerTimeout
	if isPlausible && next.Independent && proposal.Number > position.Number {
		addedCount := min(proposal.Number-position.Number, uint64(rise/time.Second))
		position.Number += addedCount
		position.TimeShift += time.Duration(addedCount) * time.Second
	}
	return position
}

// leaveRoomForFiller moves a keyframe behind the filler that relays have listed during a pause of the input.
func (w *Writer) leaveRoomForFiller(next *Header, position Position, startedAt time.Time) Position {
	silence := startedAt.Sub(w.base.endedAt)
	mediaGap, captureGap := w.base.measureGapsTo(next)
	isPauseStated := captureGap-mediaGap >= time.Second
	mayBeBacklog := !isPauseStated && w.chunkAt.Sub(w.silenceEndedAt) < backlogWindow
	if !next.Independent || silence < minPause || mayBeBacklog {
		return position
	}
	freeCount, freeTime := w.measureRoom(next, position)
	fillerDuration := GetFillerDuration(w.base.Duration)
	fillerCount := w.base.countFiller(silence + timing.MaxSegmentDuration + arrivalMargin)
	fillerTime := time.Duration(w.base.countFiller(silence+timing.MaxSegmentDuration)) * fillerDuration
	if freeCount >= fillerCount && freeTime >= fillerTime-Tolerance {
		return position
	}
	neededCount := max(uint64((silence-fillerLag).Round(fillerDuration)/fillerDuration), fillerCount)
	// Short segments take more numbers than time, so the time can be what is missing.
	addedCount := neededCount - min(freeCount, uint64(max(freeTime+Tolerance, 0)/fillerDuration))
	addedTime := time.Duration(addedCount) * fillerDuration
	if next.Sequence == w.last.Sequence+1 { // the timestamps may have advanced through the pause
		statedGap, _ := w.last.measureGapsTo(next)
		addedTime = max(addedTime-max(statedGap, 0), 0)
	}
	position.Number += addedCount
	position.TimeShift += addedTime.Round(time.Millisecond)
	return position
}
