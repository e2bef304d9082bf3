package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// rewindTimeout is how long a viewer without a cursor waits for older segments from upstream.
	rewindTimeout = 200 * time.Millisecond
	// A viewer whose segment expires within repeatedSkipDistance segments of a gap is skipped to the newest one. Its relay
	// cannot keep up, and a backlog that stays just below timing.MaxSegmentAge would take a full link a long time to clear.
	repeatedSkipDistance = 10
	// A viewer that cannot keep up skips a segment that ended maxOverloadedAge ago, if a later one starts with a keyframe.
	// It must miss some segments anyway, and the others then arrive on time.
	maxOverloadedAge = 300 * time.Millisecond
)

// cursor is a viewer's position in its stream. It alone decides what a viewer
// is sent next, which is why order and gap marks hold whatever arrives from upstream.
type cursor struct {
	sequence segment.Sequence // last sent or skipped; 0 before the first segment
	afterGap segment.Sequence // the first segment sent after the latest gap; 0 if none
	// afterSlowGap is the same for the gaps that its own backlog has caused.
	afterSlowGap segment.Sequence
	// firstEpoch is the lowest that the viewer may be sent. In an earlier one, its index may name another rendition.
	firstEpoch uint32
	// partCount parts of the next sequence have been sent. They are of partRendition, and end with partChecksum.
	partCount     int
	partChecksum  uint32
	partRendition uint8
	hasParts      bool      // the viewer is sent parts; otherwise its window has only complete segments
	joinedAt      time.Time // when the viewer entered its current rendition here
	isResumed     bool      // it was admitted earlier, elsewhere, so even without a sequence it is owed all that is still on time
	isSlow        bool      // its socket has been full since its last segment
	hasBacklog    bool      // its socket holds segments that it has not received
	isStarted     bool      // it has been sent a segment by this relay
	// transferTime is delivery.Exchange.ForecastSegment.
	transferTime time.Duration
}

// step is the media that a viewer is sent next.
type step struct {
	entry     *live.Entry // nil if there is nothing now
	firstPart int         // of entry; the earlier ones have been sent
	gap       segment.Gap // precedes entry if its Reason is set
	retryAt   time.Time   // set if entry is held back by a hole
}

// getArrival returns when entry became available to this viewer.
func (c *cursor) getArrival(entry *live.Entry) time.Time {
	if c.hasParts {
		return entry.GetPartArrival(0)
	}
	return entry.ArrivedAt
}

// canContinue reports whether entry, which is of the next sequence, has further parts after the same bytes as were sent.
func (c *cursor) canContinue(entry *live.Entry) bool {
	return c.partCount < len(entry.Boundaries) && entry.Rendition == c.partRendition && entry.Boundaries[c.partCount-1].Checksum == c.partChecksum
}

func (c *cursor) selectNext(window live.Window, now time.Time) step {
	if c.firstEpoch != 0 && len(window) > 0 && window[0].Sequence.Epoch() < c.firstEpoch {
		window = window[window.FindAfter(segment.NewSequence(c.firstEpoch, 0)-1):]
	}
	index, newest := window.FindAfter(c.sequence), len(window)-1
	if c.sequence == 0 && c.isResumed {
		if deadline := c.joinedAt.Add(rewindTimeout); now.Before(deadline) {
			return step{retryAt: deadline}
		}
	} else if c.sequence == 0 {
		// Start at the newest segment as of joining; every later one is owed.
		for index < newest && !c.getArrival(window[index+1]).After(c.joinedAt) {
			index++
		}
		if c.hasParts && index <= newest {
			index = window[:index+1].FindKeyframe(c.joinedAt)
		}
		for index <= newest && c.joinedAt.Sub(window[index].EndedAt) > timing.MaxFirstSegmentAge {
			index++
		}
	}
	if c.partCount > 0 && index <= newest && window[index].Sequence == c.sequence+1 && !c.canContinue(window[index]) {
		index++
	}
	if index > newest {
		return step{}
	}
	reason := segment.GapSource
	if !c.isStarted {
		reason = segment.GapUnavailable
	}
	isExpired, skipsToNewest := false, c.isSlow || c.afterGap != 0 && c.sequence < c.afterGap+repeatedSkipDistance
	for index < newest && (now.Sub(window[index].EndedAt) > timing.MaxSegmentAge || isExpired && skipsToNewest) {
		index, isExpired, reason = index+1, true, segment.GapUnavailable
	}
	isSlow := c.isSlow
	if c.partCount == 0 && c.shouldSkip(now.Sub(window[index].EndedAt)) {
		if offset := findLastKeyframe(window[index:]); offset > 0 {
			index, isSlow = index+offset, true
		}
	}
	entry := window[index]
	if c.sequence == 0 || entry.Sequence == c.sequence+1 {
		return step{entry: entry, firstPart: c.partCount}
	}
	isRestart := entry.Sequence.Epoch() != c.sequence.Epoch()
	switch {
	case isRestart:
		reason = segment.GapRestart
	case isSlow:
		reason = segment.GapSlowConsumer
	}
	// Wait only for a predecessor that could still arrive, and only while waiting does not make entry late.
	lacksPredecessor := entry.Sequence.Index() > 0 && (index == 0 || window[index-1].Sequence != entry.Sequence-1 || !window[index-1].IsComplete)
	deadline := c.getArrival(entry)
	if deadline.Before(c.joinedAt) {
		deadline = c.joinedAt
	}
	deadline = deadline.Add(live.HoleTimeout)
	if lacksPredecessor && !isSlow && now.Before(deadline) && now.Sub(entry.EndedAt) < timing.MaxSegmentAge-live.HoleTimeout {
		return step{retryAt: deadline}
	}
	return step{entry: entry, gap: segment.Gap{First: c.sequence + 1, Last: entry.Sequence - 1, Reason: reason}}
}

// isOverloaded reports whether the viewer's connection has lately been too slow for its rendition, and still is behind.
func (c *cursor) isOverloaded() bool { return c.hasBacklog && c.hasRecentSlowGap() }

func (c *cursor) hasRecentSlowGap() bool {
	return c.afterSlowGap != 0 && c.sequence < c.afterSlowGap+repeatedSkipDistance
}

// shouldSkip reports whether a later keyframe should replace a segment that ended age ago.
func (c *cursor) shouldSkip(age time.Duration) bool {
	isForecastLate := c.transferTime > 0 && age+c.transferTime > timing.MaxSegmentAge
	return isForecastLate || c.isOverloaded() && age > maxOverloadedAge
}

// findLastKeyframe returns the index of the last entry that starts with a keyframe, or -1.
func findLastKeyframe(window live.Window) int {
	index := len(window) - 1
	for index >= 0 && !window[index].Independent {
		index--
	}
	return index
}

// skipTo returns the gap up to the last sequence of a broadcast that is over. Its Reason is 0 if nothing is owed.
func (c *cursor) skipTo(last segment.Sequence) (gap segment.Gap) {
	if c.partCount > 0 {
		last = max(last, c.sequence+1)
	}
	if c.sequence != 0 && c.sequence < last {
		gap, c.sequence, c.partCount = segment.Gap{First: c.sequence + 1, Last: last, Reason: segment.GapSource}, last, 0
	}
	return gap
}

// advance records that entry's parts before endPart have been sent, and reports whether that completes the segment.
func (c *cursor) advance(entry *live.Entry, endPart int) (isComplete bool) {
	if c.isStarted && entry.Sequence > c.sequence+1 {
		c.afterGap = entry.Sequence
		if c.isSlow || c.isOverloaded() || c.transferTime > 0 {
			c.afterSlowGap = entry.Sequence
		}
	}
	c.sequence, c.partCount, c.isSlow, c.isStarted = entry.Sequence, 0, false, true
	if isComplete = entry.IsComplete && endPart == len(entry.Boundaries); !isComplete {
		c.sequence, c.partCount, c.partRendition, c.partChecksum = entry.Sequence-1, endPart, entry.Rendition, entry.Boundaries[endPart-1].Checksum
	}
	return isComplete
}
