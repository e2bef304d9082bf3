package live

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// A backlog is catch-up, and may use only what live media leaves of a link. One that the link does not clear
// quickly would keep a shared queue full and every stream late, so the least watched streams give theirs up.
// Sizes are in media time.
const (
	// The link's rate is measured over drainWindow, and is slow below minDrainFactor times that of its subscriptions.
	drainWindow    = 300 * time.Millisecond
	minDrainFactor = 1.5
	// On a slow link, a backlog is trimmed to trimmedBacklog once it exceeds maxBacklog, or has exceeded
	// standingBacklog for maxStandingTime.
	maxBacklog      = 1200 * time.Millisecond
	standingBacklog = timing.LinkStalenessLimit
	maxStandingTime = 2 * time.Second
	trimmedBacklog  = 200 * time.Millisecond
	// A flow that has lost maxTrimCount segments is not trimmed for trimMemory, and goes ahead by protectionLead.
	// The cost of a short fault is thus spread over many streams. A longer one ends the exemption for all alike.
	protectionLead = 2 * time.Second
	maxTrimCount   = 2
	trimMemory     = 8 * time.Second
	// A flow's second loss is a segment of minRepeatedTrimAge, since the one in the socket may arrive late too.
	minRepeatedTrimAge = 1700 * time.Millisecond
	// sparedAudienceFactor keeps the trim from a sale when the long tail is protected.
	sparedAudienceFactor = 8
)

// drainMeter measures a link that has a backlog.
type drainMeter struct {
	startedAt, refilledAt time.Time
	sentSize              int
	standingSince         time.Time // zero while the backlog is small
}

func (f *flow) recordLoss(now time.Time) {
	if now.Sub(f.trimmedAt) > trimMemory {
		f.trimCount = 0
	}
	f.trimCount++
	f.trimmedAt = now
}

// recordSequence counts what the stream has lost before this link.
func (f *flow) recordSequence(sequence segment.Sequence, now time.Time) {
	if f.newest.Epoch() == sequence.Epoch() {
		for lost := f.newest + 1; lost < min(sequence, f.newest+1+maxTrimCount); lost++ {
			f.recordLoss(now)
		}
	}
	f.newest = max(f.newest, sequence)
}

func (f *flow) hasLost(now time.Time) bool { return now.Sub(f.trimmedAt) <= trimMemory }

func (f *flow) isProtected(now time.Time) bool { return f.trimCount >= maxTrimCount && f.hasLost(now) }

// updateLeadLocked moves the frames that f has queued when its protection begins or ends.
func (b *backlog) updateLeadLocked(f *flow, now time.Time) {
	if isProtected := f.isProtected(now); isProtected != f.hasLead {
		if f.hasLead = isProtected; f.queuedCount > 0 {
			heap.Init(&b.frames)
		}
	}
}

// convertToSize returns the bytes of duration of all the link's subscriptions.
func (b *backlog) convertToSize(duration time.Duration) int {
	return int(float64(b.rate.Load()) * duration.Seconds())
}

// isTrimDueLocked is called whenever the link has written. A stall says nothing of the link's rate afterwards.
func (b *backlog) isTrimDueLocked(now time.Time) bool {
	m := &b.drain
	if now.Sub(m.refilledAt) > timing.LinkStalenessLimit {
		m.startedAt, m.sentSize = now, 0
	}
	m.refilledAt = now
	if b.size <= b.convertToSize(standingBacklog) {
		m.standingSince = time.Time{}
	} else if m.standingSince.IsZero() {
		m.standingSince = now
	}
	elapsed := now.Sub(m.startedAt)
	if elapsed < drainWindow {
		return false
	}
	isSlow := float64(m.sentSize) < minDrainFactor*float64(b.convertToSize(elapsed))
	m.startedAt, m.sentSize = now, 0
	isStanding := !m.standingSince.IsZero() && (b.isPacedLocked(now) || now.Sub(m.standingSince) >= maxStandingTime)
	return isSlow && (isStanding || b.size > b.convertToSize(maxBacklog))
}

// trimLocked drops the oldest segments of the flows with the fewest viewers per byte. It spares the flow with the
// largest audience, and those with sparedAudienceFactor times the median.
func (b *backlog) trimLocked(now time.Time) {
	slices.SortFunc(b.frames, func(x, y *outgoing) int {
		return cmp.Or(cmp.Compare(x.flow.audience, y.flow.audience), cmp.Compare(x.flow.id, y.flow.id))
	})
	top := b.frames[len(b.frames)-1].flow
	sparedAudience := sparedAudienceFactor * max(b.frames[len(b.frames)/2].flow.audience, 1)
	slices.SortFunc(b.frames, func(x, y *outgoing) int {
		return cmp.Or(
			cmp.Compare(x.flow.priority, y.flow.priority),
			cmp.Compare(x.flow.id, y.flow.id),
			cmp.Compare(x.serial, y.serial),
		)
	})
	var previous *flow
	var droppedThrough segment.Sequence // of previous
	b.frames = slices.DeleteFunc(b.frames, func(frame *outgoing) bool {
		f := frame.flow
		if f != previous {
			previous, droppedThrough = f, 0
		}
		if frame.entry == nil {
			return false
		}
		isSpared := f == top || f.audience >= sparedAudience || f.isProtected(now) && f.trimCount == maxTrimCount
		isSpared = isSpared || f.hasLost(now) && now.Sub(frame.entry.EndedAt) < minRepeatedTrimAge
		mayTrim := !isSpared && b.size > b.convertToSize(trimmedBacklog)
		if frame.entry.Sequence > droppedThrough && mayTrim && !f.isClosed {
			droppedThrough = frame.entry.Sequence
			f.recordLoss(now)
		}
		isDropped := f.isClosed || frame.entry.Sequence <= droppedThrough
		if isDropped {
			b.releaseLocked(frame)
		}
		f.hasLead = f.isProtected(now)
		return isDropped
	})
	heap.Init(&b.frames)
}
