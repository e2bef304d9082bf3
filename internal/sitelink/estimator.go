// Package sitelink keeps one budget for the link that the whole site shares. Copies for relays outside the site come
// first. What they leave goes to the central relays' own viewers, and of those to displaced viewers before newcomers.
//
// Every central relay runs an Estimator on the sums that the directory returns, so a new leader needs no state. The
// package is pure: callers pass the time. Rates are wire bytes per second.
package sitelink

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Purpose says how far a viewer may fill the link.
type Purpose uint8

// Each purpose has a higher limit than the previous one.
const (
	PurposeNewcomer   Purpose = iota // a new viewer, an upgrade, or a viewer that can stay where it is
	PurposeKeep                      // viewers above its limit leave for other relays ahead of their queues
	PurposeResume                    // a viewer that has lost its relay
	PurposeLastResort                // the same, with nowhere else to go; viewers above its limit leave at once
	purposeCount
)

var (
	// maxQueueShares are the shares of the time in which the link may queue.
	maxQueueShares = [purposeCount]float64{0.6, 0.72, 0.8, 0.85}
	// maxRateShares are the shares of a known rate that may be reserved.
	maxRateShares = [purposeCount]float64{0.85, 0.88, 0.93, 0.96}
)

const (
	// A QueueShare describes the load between minEvidenceAge and maxEvidenceAge before it.
	minEvidenceAge = time.Second
	maxEvidenceAge = 3 * time.Second
	peakHoldTime   = 3 * time.Second
	// minQueueShare is the resolution of the measurement. It bounds each step to under five times the burst.
	minQueueShare = 0.15
	// A load without bursts rises in steps of these shares of itself, or of Config.RelayRate, over the QueueShare.
	smoothLoadShare = 1.0 / 40
	minBurstShare   = 1.0 / 25

	// maxCopyShare of a known rate is open to the copies of the long tail.
	maxCopyShare = 0.93
	// Otherwise they may make the link queue for maxCopyQueueShare of the time. That is predicted only from
	// minCopyQueueShare on: the estimate is too low before, and the copies cannot wait for it to rise.
	maxCopyQueueShare = 0.85
	minCopyQueueShare = 0.7
	// With a smaller step than minCopyBurstShare gives, short sessions would leave faster than copies are granted.
	minCopyBurstShare = 0.4

	// A QueueShare below quietQueueShare shows spare capacity.
	quietQueueShare = 0.35
	// Above it the estimate rises by at most maxKnownGrowth in a second.
	maxKnownGrowth = 0.06
	// The link is saturated once its QueueShare has been saturatedQueueShare for saturationTime.
	saturatedQueueShare = 0.95
	saturationTime      = 500 * time.Millisecond
	// The viewers' limits fall to 0 over viewerYieldTime of saturation.
	viewerYieldTime = 8 * time.Second
	shortageTime    = 2 * time.Second
	// The ceiling rises with the square of the time without a queue: by 5% in 4 s, and by 100% in doublingTime. For
	// viewers that time doubles, up to maxRelapseCount times, whenever the link is saturated again within relapseFactor of the same
	// rate. The ceiling is forgotten after maxDoublingCount of them.
	doublingTime     = 18 * time.Second
	maxRelapseCount  = 3
	relapseFactor    = 1.3
	maxDoublingCount = 3
)

// Config is what is known of the link without measurement.
type Config struct {
	// DeclaredRate is the operator's figure, or 0.
	DeclaredRate float64
	// RelayRate is the rate of one central relay's own link. Displaced viewers count on that much while the site's
	// link is quiet.
	RelayRate float64
}

// Budget is the limits of the whole site.
type Budget struct {
	// Estimate is the link's rate. It is +Inf if nothing is declared and no relay outside the site measures it.
	Estimate float64
	// ViewerLimits are what the copies leave to the central relays' viewers, by Purpose.
	ViewerLimits [purposeCount]float64
	// CopyLimit bounds the copies; see Share.HasCapacityForCopy. It is +Inf while an undeclared link is far from full.
	CopyLimit float64
	// IsKnown is false while Estimate is only as high as the present load proves, and would rise with the load.
	IsKnown bool
	// IsSaturated says that the link queues all the time.
	IsSaturated bool
	// AreCopiesShort says that it has for shortageTime, and that the copies alone exceed their limit.
	AreCopiesShort bool
}

// NewUnlimitedBudget returns the budget of a relay whose viewers do not cross the link.
func NewUnlimitedBudget() Budget {
	unlimited := Budget{Estimate: math.Inf(1), CopyLimit: math.Inf(1)}
	for purpose := range unlimited.ViewerLimits {
		unlimited.ViewerLimits[purpose] = math.Inf(1)
	}
	return unlimited
}

// pastUse is the load at one Observe.
type pastUse struct {
	at                                   time.Time
	rate, sentRate, burstRate, largeRate float64
}

// Estimator derives a Budget from the link's load and queue.
//
// A stream's segment leaves for all of its receivers at once, and the link queues until that burst has passed. The
// share of the time in which it queues is therefore the burst's rate over the capacity that the other streams leave.
// That gives the capacity long before the link is full. A load without bursts gives no such warning, so it rises in
// small steps, and the rate at which the link was last saturated stays as a ceiling.
type Estimator struct {
	Config

	history    []pastUse // oldest first
	observedAt time.Time
	// peakQueueShare follows a rise at once. Admitted viewers stay, so one low reading would add load for good.
	peakQueueShare float64
	estimate       float64   // by the latest QueueShare
	queuedAt       time.Time // since when the QueueShare has been saturatedQueueShare, or zero
	// saturatedRate is what the link delivered in the latest saturation, or 0. quietTime has passed without a queue since.
	saturatedRate float64
	quietTime     time.Duration
	relapseCount  int
}

// Observe returns the budget after use, which is the whole site's. With isAfterCut, a queue is the backlog of a cut,
// and says nothing about the link's rate.
func (e *Estimator) Observe(now time.Time, use topology.SiteLinkUse, isAfterCut bool) Budget {
	copyRate := float64(use.CopyRate)
	past := e.recordUse(now, pastUse{
		at: now, rate: copyRate + float64(use.ViewerRate), sentRate: float64(use.SentRate),
		burstRate: float64(use.BurstRate), largeRate: float64(max(use.LargeRate, use.BurstRate)),
	})
	queueShare := use.QueueShare
	if !use.IsMeasured {
		queueShare = 0
	} else if isAfterCut {
		queueShare = min(queueShare, maxQueueShares[PurposeKeep])
	}

	elapsed := min(now.Sub(e.observedAt), minEvidenceAge)
	e.observedAt = now
	e.peakQueueShare -= (e.peakQueueShare - queueShare) * elapsed.Seconds() / peakHoldTime.Seconds()
	e.peakQueueShare = max(e.peakQueueShare, queueShare)

	budget := NewUnlimitedBudget()
	budget.IsSaturated = e.updateCeiling(now, elapsed, past.sentRate, queueShare)
	if e.DeclaredRate == 0 && use.IsMeasured {
		e.limitByQueueShare(&budget, past, elapsed)
	}
	if e.DeclaredRate > 0 {
		budget.limitByRate(e.DeclaredRate, e.DeclaredRate)
	}
	if e.saturatedRate > 0 {
		budget.limitByRate(e.getCeiling(e.relapseCount), e.getCeiling(0))
	}
	budget.AreCopiesShort = budget.IsSaturated && now.Sub(e.queuedAt) >= shortageTime && copyRate > budget.CopyLimit
	// A saturated link delivers less than it is sent, and the copies that it ends must not make room for viewers.
	keptShare := 1.0
	if budget.IsSaturated {
		keptShare = max(1-now.Sub(e.queuedAt).Seconds()/viewerYieldTime.Seconds(), 0)
	}
	for purpose, limit := range budget.ViewerLimits {
		budget.ViewerLimits[purpose] = keptShare * max(limit-copyRate, 0)
	}
	return budget
}

// recordUse returns the mean load of the time that the latest QueueShare describes.
func (e *Estimator) recordUse(now time.Time, latest pastUse) (mean pastUse) {
	e.history = slices.DeleteFunc(e.history, func(old pastUse) bool { return now.Sub(old.at) > maxEvidenceAge })
	e.history = append(e.history, latest)
	count := max(slices.IndexFunc(e.history, func(old pastUse) bool { return now.Sub(old.at) < minEvidenceAge }), 1)
	for _, old := range e.history[:count] {
		mean.rate += old.rate / float64(count)
		mean.sentRate += old.sentRate / float64(count)
		mean.largeRate += old.largeRate / float64(count)
		mean.burstRate += old.burstRate / float64(count)
	}
	return mean
}

// updateCeiling reports whether the link is saturated, and then takes the rate that it delivers for its own.
func (e *Estimator) updateCeiling(now time.Time, elapsed time.Duration, rate, queueShare float64) (isSaturated bool) {
	if queueShare < saturatedQueueShare {
		e.queuedAt = time.Time{}
	} else if e.queuedAt.IsZero() {
		e.queuedAt = now
	}
	isSaturated = !e.queuedAt.IsZero() && now.Sub(e.queuedAt) >= saturationTime
	switch {
	case isSaturated:
		e.recordSaturation(rate)
	case queueShare < quietQueueShare && rate > e.saturatedRate: // the link has become faster
		e.saturatedRate = 0
	case queueShare < maxQueueShares[PurposeLastResort]:
		if e.quietTime += elapsed; e.countDoublingTimes(e.relapseCount) >= maxDoublingCount {
			e.saturatedRate = 0
		}
	}
	return isSaturated
}

func (e *Estimator) recordSaturation(rate float64) {
	switch isSameRate := max(rate, e.saturatedRate) < relapseFactor*min(rate, e.saturatedRate); {
	case e.saturatedRate > 0 && e.quietTime == 0: // the same saturation
	case isSameRate:
		e.relapseCount = min(e.relapseCount+1, maxRelapseCount)
	default:
		e.relapseCount = 0
	}
	e.saturatedRate, e.quietTime = rate, 0
}

func (e *Estimator) countDoublingTimes(relapseCount int) float64 {
	return e.quietTime.Seconds() / (doublingTime << relapseCount).Seconds()
}

// getCeiling returns 0 if there is none.
func (e *Estimator) getCeiling(relapseCount int) float64 {
	count := e.countDoublingTimes(relapseCount)
	return e.saturatedRate * (1 + count*count)
}

// limitByQueueShare lets the burst grow until the link would queue for each purpose's share of the time.
func (e *Estimator) limitByQueueShare(budget *Budget, past pastUse, elapsed time.Duration) {
	queueShare := e.peakQueueShare
	// The other large streams have one parent each, whose own link can hide their bursts. The more the link queues,
	// the more of them are part of that.
	burstRate := past.burstRate + queueShare*(past.largeRate-past.burstRate)
	burstRate = max(burstRate, smoothLoadShare*past.rate, minBurstShare*e.RelayRate)
	capacity := burstRate / max(queueShare, minQueueShare)
	otherRate := past.rate - burstRate
	if budget.IsKnown = queueShare >= quietQueueShare; budget.IsKnown && e.estimate > 0 {
		// The QueueShare understates a sudden load, whose connections first wait for their retransmissions.
		maxCapacity := e.estimate*(1+maxKnownGrowth*elapsed.Seconds()) - otherRate
		capacity = min(capacity, max(maxCapacity, burstRate/maxQueueShares[PurposeKeep]))
	}
	budget.Estimate = otherRate + capacity
	e.estimate = budget.Estimate
	for purpose, share := range maxQueueShares {
		budget.ViewerLimits[purpose] = otherRate + share*capacity
	}
	if queueShare >= minCopyQueueShare {
		copyBurstRate := max(burstRate, minCopyBurstShare*past.rate)
		budget.CopyLimit = past.rate + copyBurstRate*(maxCopyQueueShare/queueShare-1)
	}
	if budget.IsKnown {
		return
	}
	budget.Estimate = max(budget.Estimate, e.RelayRate)
	for purpose := PurposeKeep; purpose < purposeCount; purpose++ {
		budget.ViewerLimits[purpose] = max(budget.ViewerLimits[purpose], maxRateShares[purpose]*e.RelayRate)
	}
}

// limitByRate takes the link's rate for the viewers, and rateForCopies, which is no lower.
func (b *Budget) limitByRate(rate, rateForCopies float64) {
	b.CopyLimit = min(b.CopyLimit, maxCopyShare*rateForCopies)
	if rate < b.Estimate {
		b.Estimate, b.IsKnown = rate, true
	}
	for purpose, share := range maxRateShares {
		b.ViewerLimits[purpose] = min(b.ViewerLimits[purpose], share*rate)
	}
}
