package live

import (
	"container/heap"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A link's queue holds windowTime of its subscriptions' rate, or minWindow bytes. That covers one spaced write.
	windowTime = 2 * timing.LinkWriteSpacing
	minWindow  = 4 << 10
	// leadPerDoubling is by how much a subscription overtakes another of twice its rate. Twice the viewers count
	// triple, so that a sale never waits behind the long tail.
	leadPerDoubling = 250 * time.Millisecond
)

// ComputePriority returns the rank of a stream with audience viewers that costs rate bytes per second.
func ComputePriority(audience int, rate float64) float64 { return float64(audience) / max(rate, 1) }

// flow is one subscription's state in its link's backlog. backlog.mutex guards it.
type flow struct {
	id          uint64
	isClosed    bool
	queuedCount int
	lastDueAt   time.Time
	queuedSize  int
	priority    float64 // see ComputePriority
	audience    int
	trimCount   int  // segments dropped, the latest at trimmedAt
	hasLead     bool // of protectionLead
	trimmedAt   time.Time
	newest      segment.Sequence
}

// outgoing is a delivery, or without an entry a status that must follow the subscription's earlier deliveries.
type outgoing struct {
	flow      *flow
	entry     *Entry
	firstPart int
	status    *wire.Status

	size            int // of the payload
	queuedAt, dueAt time.Time
	serial          uint64
}

func (o *outgoing) getTurn() time.Time {
	if o.flow.hasLead {
		return o.dueAt.Add(-protectionLead)
	}
	return o.dueAt
}

// outgoingHeap implements heap.Interface, with the earliest getTurn first.
type outgoingHeap []*outgoing

func (h outgoingHeap) Len() int       { return len(h) }
func (h outgoingHeap) Swap(i, j int)  { h[i], h[j] = h[j], h[i] }
func (h *outgoingHeap) Push(item any) { *h = append(*h, item.(*outgoing)) }

func (h outgoingHeap) Less(i, j int) bool {
	if order := h[i].getTurn().Compare(h[j].getTurn()); order != 0 {
		return order < 0
	}
	return h[i].serial < h[j].serial
}

func (h *outgoingHeap) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return item
}

// backlog implements link.Backlog. It holds the media that one link has no room for, so that heartbeats and answers go
// first, streams go by deadline and audience, and nothing is sent that is too late or no longer subscribed to.
type backlog struct {
	link Link
	now  func() time.Time
	rate atomic.Int64 // of the link's subscriptions

	mutex      sync.Mutex // taken after a stream's mutex
	frames     outgoingHeap
	size       int // of the open flows' frames
	pacedUntil time.Time
	pacedRate  int64
	credit     int // bytes that a paced link may send, as of creditedAt
	creditedAt time.Time
	drain      drainMeter
	lastSerial uint64
	prefix     []byte
}

// GetWindow implements link.Backlog.
func (b *backlog) GetWindow() int {
	return max(b.convertToSize(windowTime), minWindow)
}

// GetDelay implements link.Backlog.
func (b *backlog) GetDelay() (delay time.Duration) {
	now := b.now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, frame := range b.frames {
		if !frame.flow.isClosed {
			delay = max(delay, now.Sub(frame.queuedAt))
		}
	}
	return delay
}

func (b *backlog) hasRoom() bool { return b.link.GetQueueSize() < b.GetWindow() }

func (b *backlog) hasRoomLocked(now time.Time) bool { return b.hasRoom() && b.hasCreditLocked(now) }

// sendDelivery sends entry's parts from firstPart on. Unless isUrgent, the link may wait for more to write.
func (b *backlog) sendDelivery(f *flow, entry *Entry, firstPart, audience int, rate float64, isUrgent bool) {
	now := b.now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	f.recordSequence(entry.Sequence, now)
	if len(b.frames) == 0 && b.hasRoomLocked(now) {
		b.writeDeliveryLocked(f, entry, firstPart, isUrgent, now)
		return
	}
	priority := ComputePriority(audience, rate)
	lead := time.Duration(math.Log2(priority*float64(audience*audience)) * float64(leadPerDoubling))
	b.updateLeadLocked(f, now)
	f.priority, f.audience = priority, audience
	b.pushLocked(&outgoing{
		flow: f, entry: entry, firstPart: firstPart, size: len(entry.Payload) - entry.GetStart(firstPart).Size,
		queuedAt: now, dueAt: entry.EndedAt.Add(-lead),
	})
	if b.isPacedLocked(now) && b.hasRoom() { // no write is under way that would call Refill
		b.refillLocked(now)
	}
}

func (b *backlog) sendStatus(f *flow, status wire.Status) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if f.queuedCount == 0 {
		b.link.Send(wire.StreamStatus{ID: f.id, Status: status})
	} else {
		b.pushLocked(&outgoing{flow: f, status: &status, queuedAt: b.now()})
	}
}

// closeFlow drops what f has queued.
func (b *backlog) closeFlow(f *flow) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	f.isClosed = true
	b.size -= f.queuedSize
}

// pushLocked keeps the frames of one flow in order.
func (b *backlog) pushLocked(frame *outgoing) {
	f := frame.flow
	if f.queuedCount > 0 && frame.dueAt.Before(f.lastDueAt) {
		frame.dueAt = f.lastDueAt
	}
	f.lastDueAt = frame.dueAt
	if len(b.frames) == 0 {
		b.drain = drainMeter{}
	}
	f.queuedCount++
	f.queuedSize += frame.size
	b.size += frame.size
	b.lastSerial++
	frame.serial = b.lastSerial
	heap.Push(&b.frames, frame)
}

// releaseLocked accounts for a frame that leaves the heap.
func (b *backlog) releaseLocked(frame *outgoing) {
	frame.flow.queuedCount--
	frame.flow.queuedSize -= frame.size
	if !frame.flow.isClosed {
		b.size -= frame.size
	}
}

// Refill implements link.Backlog.
func (b *backlog) Refill() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.frames) > 0 {
		b.refillLocked(b.now())
	}
}

func (b *backlog) refillLocked(now time.Time) {
	if b.isTrimDueLocked(now) {
		b.trimLocked(now)
	}
	for len(b.frames) > 0 && b.hasRoomLocked(now) {
		frame := heap.Pop(&b.frames).(*outgoing)
		b.releaseLocked(frame)
		switch f := frame.flow; {
		case f.isClosed:
		case frame.entry == nil:
			b.link.Send(wire.StreamStatus{ID: f.id, Status: *frame.status})
		case frame.isExpired(now):
			f.recordLoss(now)
			b.updateLeadLocked(f, now)
		default:
			b.drain.sentSize += frame.size
			b.writeDeliveryLocked(f, frame.entry, frame.firstPart, true, now)
		}
	}
}

// isExpired is false on a link that keeps up, since a failover's catch-up is old and may still be on time.
func (o *outgoing) isExpired(now time.Time) bool {
	return now.Sub(o.entry.EndedAt) > timing.MaxBacklogAge && now.Sub(o.queuedAt) > timing.LinkStalenessLimit
}

func (b *backlog) writeDeliveryLocked(f *flow, entry *Entry, firstPart int, isUrgent bool, now time.Time) {
	delivery := wire.NewDelivery(f.id, now.Sub(entry.EndedAt), &entry.Prefix, firstPart)
	b.prefix = delivery.AppendPrefix(b.prefix[:0])
	b.credit -= len(delivery.Segment.Payload)
	if isUrgent {
		b.link.SendWithPayload(b.prefix, delivery.Segment.Payload)
	} else {
		b.link.SendPartsSpaced(b.prefix, delivery.Segment.Payload)
	}
}
