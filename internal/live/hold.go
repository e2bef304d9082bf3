package live

import (
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// holdStep is the resolution of a hold's expiry.
	holdStep      = 250 * time.Millisecond
	holdStepCount = int64(timing.ReservationHoldTime/holdStep) + 2
	// burstTime is the time in which a source should have sent the cached segments that a request starts with. Other
	// media waits behind them, so it is below timing.LinkStalenessLimit.
	burstTime = 350 * time.Millisecond
)

// Claim is a wire.Reserve as ServerOptions.AdmitClaim sees it. Rates are wire bytes per second.
type Claim struct {
	Rate float64
	// HeldRate is held for earlier claims whose requests have yet to come. BurstRate is that of their cached segments,
	// and of those of the latest requests.
	HeldRate, BurstRate float64
	// ViewerCount is the audience that the copy can be expected to serve.
	ViewerCount   int
	IsOutsideSite bool
}

// hold is capacity that a Server keeps for one rendition of one subscription, up to the start of step.
type hold struct {
	step            int64
	rate, burstRate int64
}

// holdTable sums the holds by the step at which they expire, so none needs a timer. Its mutex is taken last.
type holdTable struct {
	mutex sync.Mutex
	epoch time.Time // of the steps
	sums  [holdStepCount]hold
}

func (t *holdTable) getStepLocked(now time.Time) int64 {
	if t.epoch.IsZero() {
		t.epoch = now
	}
	return int64(now.Sub(t.epoch) / holdStep)
}

// replace releases *current, and sets it to a hold of rate and burstRate for duration.
func (t *holdTable) replace(current *hold, rate, burstRate int64, duration time.Duration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sum := &t.sums[current.step%holdStepCount]; sum.step == current.step {
		sum.rate -= current.rate
		sum.burstRate -= current.burstRate
	}
	*current = hold{step: t.getStepLocked(now) + int64(duration/holdStep) + 1, rate: rate, burstRate: burstRate}
	sum := &t.sums[current.step%holdStepCount]
	if sum.step != current.step {
		*sum = hold{step: current.step}
	}
	sum.rate += rate
	sum.burstRate += burstRate
}

func (t *holdTable) sumHolds(now time.Time) (rate, burstRate float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	step := t.getStepLocked(now)
	for _, sum := range t.sums {
		if sum.step > step {
			rate += float64(sum.rate)
			burstRate += float64(sum.burstRate)
		}
	}
	return rate, burstRate
}

// handleReserveLocked answers request once this server and its own sources hold capacity for it.
func (p *subscriber) handleReserveLocked(request wire.Reserve) {
	s, stream, now := p.server, p.stream, p.server.table.Now()
	claim := p.openClaim(request, now)
	answer := wire.AnswerGranted
	if claim.Rate > 0 && s.options.AdmitClaim != nil {
		answer = s.options.AdmitClaim(claim, s.getLoadLocked())
	}

	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	renditions := segment.RenditionSet(1) << request.Rendition
	if p.awaited |= renditions; answer != wire.AnswerGranted {
		p.sendAnswer(renditions, answer)
		return
	}
	cachedTime := timing.NominalSegmentDuration
	if request.NeedsCache {
		cachedTime = timing.Retention
	}
	burstRate := claim.Rate * cachedTime.Seconds() / burstTime.Seconds()
	s.holds.replace(&p.holds[request.Rendition], int64(claim.Rate), int64(burstRate), timing.ReservationHoldTime, now)
	upstream := Reservation{Renditions: renditions, ViewerCount: request.ViewerCount, NeedsCache: request.NeedsCache}
	if isGranted, isRefused := stream.reserveLocked(upstream, now); isGranted || isRefused {
		p.HandleReservation(renditions, isGranted)
	}
}

// openClaim releases an earlier hold of the same rendition. The Rate is 0 if request would add nothing.
func (p *subscriber) openClaim(request wire.Reserve, now time.Time) Claim {
	stream := p.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	claim := Claim{IsOutsideSite: p.peer.isOutsideSite()}
	if index := int(request.Rendition); index < len(p.renditions) && !p.requests[index].isActive {
		claim.Rate = budget.ComputeSubscriptionCost(p.renditions[index].Bitrate, false)
	}
	if request.ViewerCount > 0 {
		claim.ViewerCount = max(request.ViewerCount, stream.GetRemoteAudience()/len(stream.subscriptions))
	}
	p.releaseHolds(1<<request.Rendition, now)
	claim.HeldRate, claim.BurstRate = p.server.holds.sumHolds(now)
	return claim
}

// HandleReservation implements ReservationSink.
func (p *subscriber) HandleReservation(renditions segment.RenditionSet, isGranted bool) {
	if isGranted {
		p.sendAnswer(renditions, wire.AnswerGranted)
	} else {
		p.sendAnswer(renditions, wire.AnswerUpstreamFull)
	}
}

func (p *subscriber) sendAnswer(renditions segment.RenditionSet, answer wire.ReservationAnswer) {
	answered := p.awaited & renditions
	if p.awaited &^= answered; answer != wire.AnswerGranted {
		p.releaseHolds(answered, p.server.table.Now())
	}
	for index := range segment.MaxRenditions {
		if answered.Has(index) {
			p.peer.link.Send(wire.Reservation{ID: p.id, Rendition: uint8(index), Answer: answer})
		}
	}
}

// releaseHolds and redeemHold need the stream's mutex while the subscription is open.
func (p *subscriber) releaseHolds(renditions segment.RenditionSet, now time.Time) {
	for index := range p.holds {
		if renditions.Has(index) && p.holds[index].burstRate > 0 {
			p.server.holds.replace(&p.holds[index], 0, 0, 0, now)
		}
	}
}

// redeemHold follows the request of rendition, whose rate is promised from now on. Its cached segments still count.
func (p *subscriber) redeemHold(rendition uint8) {
	if held := &p.holds[rendition]; held.rate > 0 {
		p.server.holds.replace(held, 0, held.burstRate, burstTime, p.server.table.Now())
	}
}
