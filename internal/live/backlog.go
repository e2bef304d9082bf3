package live

import (
	"container/heap"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A link's queue holds windowTime of its subscriptions' rate, or minWindow bytes. That covers one spaced write.
	windowTime = 2 * timing.LinkWriteSpacing
	minWindow  = 4 << 10
)

// backlog implements link.Backlog. It holds the media that one link has no room for, so that heartbeats and answers go
// first, streams go by audience and deadline, and nothing is sent that is too late or no longer subscribed to.
type backlog struct {
	link     Link
	now      func() time.Time
	sentSize *atomic.Int64 // if set, it counts the wire bytes of the deliveries
	gate     *priorityGate // nil within the site
	rate     atomic.Int64  // of the link's subscriptions

	mutex      sync.Mutex // taken after a stream's mutex
	flows      flowHeap   // those that have frames
	pacer      pacer
	refilledAt time.Time
	lateSince  time.Time // see trimIfDueLocked
	prefix     []byte
}

// GetWindow implements link.Backlog.
func (b *backlog) GetWindow() int {
	return max(int(float64(b.rate.Load())*windowTime.Seconds()), minWindow)
}

// GetRate implements link.Backlog.
func (b *backlog) GetRate() float64 { return float64(b.rate.Load()) }

// GetDelay implements link.Backlog.
func (b *backlog) GetDelay() time.Duration {
	now := b.now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.getDelayLocked(now)
}

func (b *backlog) getDelayLocked(now time.Time) (delay time.Duration) {
	for _, f := range b.flows {
		delay = max(delay, now.Sub(f.frames[0].queuedAt))
	}
	return delay
}

func (b *backlog) hasRoomLocked(now time.Time) bool {
	return b.link.GetQueueSize() < b.GetWindow() && b.pacer.hasCredit(float64(b.rate.Load()), now)
}

// sendDelivery sends entry's parts from firstPart on. Unless isUrgent, the link may wait for more to write.
func (b *backlog) sendDelivery(f *flow, entry *Entry, firstPart, audience int, isUrgent bool) {
	now := b.now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	frame := outgoing{entry: entry, firstPart: firstPart, queuedAt: now}
	f.recordArrival(entry.Sequence, now)
	if len(b.flows) == 0 {
		b.lateSince = now
		if b.hasRoomLocked(now) && !b.gate.holdsBack(computePopularity(audience)) {
			b.writeDeliveryLocked(f, frame, isUrgent, now)
			return
		}
	}
	if f.frames = append(f.frames, frame); len(f.frames) == 1 {
		f.popularity = computePopularity(audience)
		heap.Push(&b.flows, f)
	}
	b.sendQueuedLocked(now) // on a paced link, no write may be under way that would call Refill
}

func (b *backlog) writeStatus(f *flow, status *wire.Status) {
	if omitted := status.Broadcast.Omitted; len(omitted) > 0 {
		b.link.Send(wire.StreamOmitted{ID: f.id, Renditions: omitted})
	}
	b.link.Send(wire.StreamStatus{ID: f.id, Status: *status})
}

func (b *backlog) sendStatus(f *flow, status wire.Status) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(f.frames) == 0 {
		b.writeStatus(f, &status)
	} else {
		f.frames = append(f.frames, outgoing{status: &status, queuedAt: b.now()})
	}
}

// closeFlow drops what f has queued.
func (b *backlog) closeFlow(f *flow) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(f.frames) > 0 {
		heap.Remove(&b.flows, f.heapIndex)
		f.frames = nil
	}
}

// Refill implements link.Backlog.
func (b *backlog) Refill() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.flows) > 0 {
		now := b.now()
		b.shortenFlowsLocked(func(f *flow) { b.dropExpiredLocked(f, now) })
		delay := b.getDelayLocked(now)
		b.pacer.observeDelay(delay, now)
		b.trimIfDueLocked(delay, now)
		b.refilledAt = now
		b.sendQueuedLocked(now)
	}
}

// shortenFlowsLocked calls shorten, which may remove frames, for each flow that has any.
func (b *backlog) shortenFlowsLocked(shorten func(*flow)) {
	b.flows = slices.DeleteFunc(b.flows, func(f *flow) bool {
		shorten(f)
		return len(f.frames) == 0
	})
	for index, f := range b.flows {
		f.heapIndex = index
	}
	heap.Init(&b.flows)
}

// dropExpiredLocked bounds the queue of a flow that more popular ones leave no capacity.
func (b *backlog) dropExpiredLocked(f *flow, now time.Time) {
	for len(f.frames) > 0 && (f.frames[0].entry == nil || f.frames[0].isExpired(now)) {
		b.sendFirstLocked(f, now)
	}
}

func (b *backlog) sendQueuedLocked(now time.Time) {
	for len(b.flows) > 0 && b.hasRoomLocked(now) && !b.gate.holdsBack(b.flows[0].popularity) {
		f := b.flows[0]
		if b.sendFirstLocked(f, now); len(f.frames) == 0 {
			heap.Pop(&b.flows)
		} else {
			heap.Fix(&b.flows, 0)
		}
	}
}

// sendFirstLocked removes the first frame of f, and sends it unless it has expired. The caller restores the heap.
func (b *backlog) sendFirstLocked(f *flow, now time.Time) {
	frame := f.frames[0]
	f.frames = slices.Delete(f.frames, 0, 1)
	switch {
	case frame.entry == nil:
		b.writeStatus(f, frame.status)
	case frame.isExpired(now):
		f.lostAt = now
	default:
		b.writeDeliveryLocked(f, frame, true, now)
	}
}

func (b *backlog) writeDeliveryLocked(f *flow, frame outgoing, isUrgent bool, now time.Time) {
	delivery := wire.NewDelivery(f.id, now.Sub(frame.entry.EndedAt), &frame.entry.Prefix, frame.firstPart)
	b.prefix = delivery.AppendPrefix(b.prefix[:0])
	b.pacer.credit -= float64(len(delivery.Segment.Payload))
	if b.sentSize != nil {
		b.sentSize.Add(int64(budget.GetWireSize(len(b.prefix) + len(delivery.Segment.Payload))))
	}
	if isUrgent {
		b.link.SendWithPayload(b.prefix, delivery.Segment.Payload)
	} else {
		b.link.SendPartsSpaced(b.prefix, delivery.Segment.Payload)
	}
}
