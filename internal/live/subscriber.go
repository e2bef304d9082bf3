package live

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// deliveryOverhead covers a Delivery's prefix and one TLS record.
const deliveryOverhead = wire.SegmentOverhead + 35

// subscriber is the Sink of one remote subscription.
type subscriber struct {
	server       *Server
	conn         *link.Conn
	id           uint64
	peers        map[uint64]*subscriber // of the same connection; guarded by server.mutex
	slot         *slotState
	subscription *Subscription

	// Guarded by the stream's mutex.
	renditions  []segment.Rendition
	requested   [segment.MaxRenditions]bool
	rate        int64
	hasIncrease bool // see Server.ShedIncreases
	prefix      []byte
}

func (p *subscriber) handleRequest(request wire.Request) {
	if request.Cancel {
		p.subscription.Cancel(request.Rendition)
	} else {
		p.subscription.Request(request.Rendition, request.After)
	}
	stream := p.subscription.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	p.requested[request.Rendition] = !request.Cancel
	p.updateRate()
}

// updateRate reserves the requested renditions. Before the first request it
// reserves the lowest, so that simultaneous subscriptions cannot all look free.
func (p *subscriber) updateRate() {
	rate := 0.0
	for index, rendition := range p.renditions {
		if p.requested[index] || index == 0 && p.requested == [segment.MaxRenditions]bool{} {
			rate += computeDeliveryRate(rendition)
		}
	}
	p.setRate(int64(rate))
}

func computeDeliveryRate(rendition segment.Rendition) float64 {
	return budget.GetWireRate(rendition.Bitrate, 1, deliveryOverhead)
}

func (p *subscriber) setRate(rate int64) {
	total := &p.server.leasedRate
	if p.slot.ID == "" {
		total = &p.server.directRate
	}
	if large := p.server.options.LargeRate; large > 0 && float64(rate-p.rate) > large {
		p.markIncrease()
	}
	total.Add(rate - p.rate)
	p.rate = rate
}

func (p *subscriber) markIncrease() {
	p.hasIncrease = true
	p.server.hasIncreases.Store(true)
}

func (p *subscriber) takeIncrease() (hadIncrease bool) {
	stream := p.subscription.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	hadIncrease, p.hasIncrease = p.hasIncrease, false
	return hadIncrease
}

// HandleStatus implements Sink.
func (p *subscriber) HandleStatus(status wire.Status) {
	p.renditions = nil
	if status.State.IsOnAir() {
		p.renditions = status.Broadcast.Renditions
	}
	previous := p.rate
	if p.updateRate(); previous > 0 && p.rate > previous {
		p.markIncrease()
	}
	p.conn.Send(wire.StreamStatus{ID: p.id, Status: status})
}

// HandleSegment implements Sink.
func (p *subscriber) HandleSegment(entry *Entry) {
	delivery := wire.Delivery{ID: p.id, Age: time.Since(entry.EndedAt), Segment: entry.Segment}
	p.prefix = delivery.AppendPrefix(p.prefix[:0])
	p.conn.SendParts(p.prefix, entry.Payload)
	entry.sendCount++
	for count, highest := int64(entry.sendCount), &p.server.maxSendCount; ; {
		if previous := highest.Load(); count <= previous || highest.CompareAndSwap(previous, count) {
			return
		}
	}
}
