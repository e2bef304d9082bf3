package live

import (
	"container/heap"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// maxPacedDelay is the backlog that a paced link clears within maxPaceTime, and that leaves its segments on time.
	maxPacedDelay = 1500 * time.Millisecond
	// lossMemory covers the time in which a paced link's backlog is long.
	lossMemory = 8 * time.Second
)

// recordArrival notes whether the stream has lost segments upstream before sequence.
func (f *flow) recordArrival(sequence segment.Sequence, now time.Time) {
	if f.newest.Epoch() == sequence.Epoch() && sequence > f.newest+1 {
		f.lostAt = now
	}
	f.newest = max(f.newest, sequence)
}

// isTrimDueLocked gives a link that is late by itself timing.LinkTimeout to catch up, from the end of a stall.
func (b *backlog) isTrimDueLocked(delay time.Duration, now time.Time) bool {
	wasStalled := now.Sub(b.refilledAt) > timing.LinkStalenessLimit
	if wasStalled || delay <= timing.LinkStalenessLimit {
		b.lateSince = now
	}
	if b.pacer.isActive(now) {
		return delay > maxPacedDelay
	}
	return now.Sub(b.lateSince) >= timing.LinkTimeout
}

// trimLocked shortens the backlog at the expense of the long tail.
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

// trim drops the oldest segment of f if that is late. It spares a flow that has lost a segment within
// lossMemory, here or upstream, so that the losses of one fault do not add up along the path.
func (f *flow) trim(now time.Time) {
	oldest := f.frames[0]
	isLate := oldest.entry != nil && now.Sub(oldest.queuedAt) > timing.LinkStalenessLimit
	if !isLate || now.Sub(f.lostAt) <= lossMemory {
		return
	}
	f.lostAt = now
	f.frames = slices.DeleteFunc(f.frames, func(frame outgoing) bool {
		return frame.entry != nil && frame.entry.Sequence == oldest.entry.Sequence
	})
}
