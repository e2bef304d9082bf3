package live

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// maxPacedDelay is the backlog that a paced link clears within maxPaceTime, and that leaves its segments on time.
	maxPacedDelay = 1500 * time.Millisecond
	// minPacedTrimInterval keeps the losses of one cut from adding up along the path.
	minPacedTrimInterval = 8 * time.Second
	// minTrimInterval spreads the losses on a link that is too slow over the long tail.
	minTrimInterval = timing.Retention
)

// recordArrival notes whether the stream has lost segments upstream before sequence.
func (f *flow) recordArrival(sequence segment.Sequence, now time.Time) {
	if f.newest.Epoch() == sequence.Epoch() && sequence > f.newest+1 {
		f.lostAt = now
	}
	f.newest = max(f.newest, sequence)
}

// trimIfDueLocked gives a link that is late by itself timing.LinkTimeout to catch up, from the end of a stall.
// One that waits for its pacer has the capacity to catch up, and is trimmed only while its backlog is long.
func (b *backlog) trimIfDueLocked(delay time.Duration, now time.Time) {
	wasStalled := now.Sub(b.refilledAt) > timing.LinkStalenessLimit
	isWaitingForPacer := b.pacer.isActive(now) && b.pacer.credit < 0
	if wasStalled || isWaitingForPacer || delay <= timing.LinkStalenessLimit {
		b.lateSince = now
	}
	if now.Sub(b.lateSince) >= timing.LinkTimeout {
		b.trimLocked(minTrimInterval, now)
	} else if b.pacer.isActive(now) && delay > maxPacedDelay {
		b.trimLocked(minPacedTrimInterval, now)
	}
}

// trimLocked drops the oldest segment of each late flow of the long tail.
// It spares a flow that has lost one within minInterval, here or upstream.
func (b *backlog) trimLocked(minInterval time.Duration, now time.Time) {
	b.shortenFlowsLocked(func(f *flow) {
		if f.popularity == 0 && now.Sub(f.lostAt) > minInterval {
			f.dropLateSegment(now)
		}
	})
}

func (f *flow) dropLateSegment(now time.Time) {
	oldest := f.frames[0]
	if oldest.entry == nil || now.Sub(oldest.queuedAt) <= timing.LinkStalenessLimit {
		return
	}
	f.lostAt = now
	f.frames = slices.DeleteFunc(f.frames, func(frame outgoing) bool {
		return frame.entry != nil && frame.entry.Sequence == oldest.entry.Sequence
	})
}
