package live

import (
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// subscriber is the Sink of one remote subscription.
type subscriber struct {
	server *Server
	peer   *Peer
	flow
	serial        uint64 // order of creation on this server
	slot          *slotState
	token         uint64 // as the subscriber has named it
	mayUseReserve bool   // see wire.Subscribe
	stream        *Stream
	subscription  *Subscription

	// Guarded by the stream's mutex.
	renditions  []segment.Rendition
	requests    [segment.MaxRenditions]struct{ isActive, hasParts bool }
	rate        int64
	outsideRate int64 // the requested part of rate, if the peer is outside the site
	hasIncrease bool  // see Server.ShedIncreases
	holds       [segment.MaxRenditions]hold
	awaited     segment.RenditionSet // whose reservation the stream's sources have yet to answer
}

// handleRequestLocked reserves before it sends: the cached segments that a request gets at once would delay every other
// stream on a link that has no capacity for it, even if ShedIncreases then ended the subscription.
func (p *subscriber) handleRequestLocked(request wire.Request) {
	if isLarge := p.reserveRequest(request); isLarge && p.server.shedIfExcessLocked(p, p.server.options.GetIncreaseExcess) {
		return
	}
	if request.Cancel {
		p.subscription.Cancel(request.Rendition)
	} else if request.Parts {
		p.subscription.addRequest(request.Rendition, Cursor{After: request.After, PartCount: request.PartCount}, p)
	} else {
		p.subscription.Request(request.Rendition, request.After)
	}
}

// reserveRequest reports whether request has raised the rate by more than ServerOptions.LargeRate.
func (p *subscriber) reserveRequest(request wire.Request) (isLarge bool) {
	stream := p.subscription.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	p.requests[request.Rendition].isActive, p.requests[request.Rendition].hasParts = !request.Cancel, request.Parts
	previous := p.rate
	p.updateRate()
	p.redeemHold(request.Rendition)
	return p.server.isLargeIncrease(p.rate - previous)
}

// updateRate reserves the requested renditions. Admitted viewers wait for no reservation, so before their
// first request it reserves the lowest, or simultaneous subscriptions would all look free.
func (p *subscriber) updateRate() {
	rate := 0.0
	for index, rendition := range p.renditions {
		if request := p.requests[index]; request.isActive {
			rate += budget.ComputeSubscriptionCost(rendition.Bitrate, request.hasParts)
		}
	}
	p.setOutsideRate(int64(rate))
	if rate == 0 && p.mayUseReserve && len(p.renditions) > 0 {
		rate = budget.ComputeSubscriptionCost(p.renditions[0].Bitrate, false)
	}
	p.setRate(int64(rate))
}

func (p *subscriber) setRate(rate int64) {
	total := &p.server.leasedRate
	if p.slot.ID == "" {
		total = &p.server.directRate
	}
	if p.server.isLargeIncrease(rate - p.rate) {
		p.markIncrease()
	}
	total.Add(rate - p.rate)
	p.peer.backlog.rate.Add(rate - p.rate)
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
	p.updateRate()
	if previous > 0 && p.rate > previous {
		p.markIncrease()
	}
	p.peer.backlog.sendStatus(&p.flow, status)
}

// HandleSegment implements Sink.
func (p *subscriber) HandleSegment(entry *Entry) { p.HandleParts(entry, 0) }

// HandleParts implements PartSink.
func (p *subscriber) HandleParts(entry *Entry, firstPart int) {
	audience, isUrgent := int(p.subscription.audience.Load()), p.requests[entry.Rendition].hasParts
	p.peer.backlog.sendDelivery(&p.flow, entry, firstPart, audience, isUrgent)
	if !entry.IsComplete {
		return
	}
	entry.sendCount++
	for count, highest := int64(entry.sendCount), &p.server.maxSendCount; ; {
		if previous := highest.Load(); count <= previous || highest.CompareAndSwap(previous, count) {
			return
		}
	}
}
