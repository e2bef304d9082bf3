package live

import (
	"container/heap"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// A flow is not trimmed beyond maxLossCount segments, including those that it has lost upstream.
// The count restarts after timing.Retention without a loss.
const maxLossCount = 2

// lossCounter counts the segments that a flow has recently lost.
type lossCounter struct {
	count  int
	lostAt time.Time
	newest segment.Sequence // the highest that has arrived
	// droppedThrough is the highest that was dropped. Its other renditions and parts add no loss.
	droppedThrough segment.Sequence
}

func (c *lossCounter) getCount(now time.Time) int {
	if now.Sub(c.lostAt) > timing.Retention {
		return 0
	}
	return c.count
}

func (c *lossCounter) addLosses(count int, now time.Time) {
	c.count = c.getCount(now) + count
	c.lostAt = now
}

// recordArrival counts the segments that are missing before sequence.
func (c *lossCounter) recordArrival(sequence segment.Sequence, now time.Time) {
	if c.newest.Epoch() == sequence.Epoch() && sequence > c.newest+1 {
		c.addLosses(int(sequence-c.newest-1), now)
	}
	c.newest = max(c.newest, sequence)
}

func (c *lossCounter) recordDrop(sequence segment.Sequence, now time.Time) {
	if sequence > c.droppedThrough {
		c.droppedThrough = sequence
		c.addLosses(1, now)
	}
}

// tryTrim reports whether the flow may lose sequence, and counts it if so.
func (c *lossCounter) tryTrim(sequence segment.Sequence, now time.Time) bool {
	if c.getCount(now) < maxLossCount {
		c.recordDrop(sequence, now)
	}
	return sequence <= c.droppedThrough
}

// isTrimDueLocked gives a link that is late by itself timing.LinkTimeout to catch up, from the end of a stall.
func (b *backlog) isTrimDueLocked(now time.Time) bool {
	wasStalled := now.Sub(b.refilledAt) > timing.LinkStalenessLimit
	isLate := b.getDelayLocked(now) > timing.LinkStalenessLimit
	if wasStalled || !isLate {
		b.lateSince = now
	}
	isLasting := now.Sub(b.lateSince) >= timing.LinkTimeout
	return isLate && (isLasting || b.pacer.isActive(now))
}

// trimLocked drops the backlog of the long tail, which continues at the live edge. A shared link has no capacity for
// that catch-up: it would keep the queue full and every stream late.
func (b *backlog) trimLocked(now time.Time) {
	flows := b.flows
	b.flows = nil
	for _, f := range flows {
		if f.popularity == 0 {
			f.trim(now)
		}
		if len(f.frames) > 0 {
			heap.Push(&b.flows, f)
		}
	}
}

// trim drops at most one segment of f for each second that it has begun to wait.
func (f *flow) trim(now time.Time) {
	oldest := f.frames[0]
	if oldest.entry == nil {
		return
	}
	last := oldest.entry.Sequence + segment.Sequence(now.Sub(oldest.queuedAt)/timing.NominalSegmentDuration)
	f.frames = slices.DeleteFunc(f.frames, func(frame outgoing) bool {
		return frame.entry != nil && frame.entry.Sequence <= last && f.losses.tryTrim(frame.entry.Sequence, now)
	})
}
