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
	maxQueueShares = [purposeCount]float64{0.6, 0.72, 0.76, 0.79}
	// maxRateShares are the shares of a known rate that may be reserved.
	maxRateShares = [purposeCount]float64{0.85, 0.88, 0.93, 0.96}
)

const (
	// A QueueShare describes the load between minEvidenceAge and maxEvidenceAge before it.
	minEvidenceAge = time.Second
	maxEvidenceAge = 3 * time.Second
	copyHoldTime   = 20 * time.Second
	peakHoldTime   = 3 * time.Second
	// minQueueShare is the resolution of the measurement. It bounds each step to under five times the burst.
	minQueueShare = 0.15
	// A load without bursts rises in steps of these shares of itself, or of Config.RelayRate, over the QueueShare.
	smoothLoadShare = 1.0 / 40
	minBurstShare   = 1.0 / 25

	// Copies for the long tail may fill tailCopyShare of a known rate, and those for a crowd crowdCopyShare.
	tailCopyShare  = 0.86
	crowdCopyShare = 0.92
	// Otherwise they may make the link queue for these shares of the time. That is predicted only from
	// minCopyQueueShare on: the estimate is too low before, and the copies cannot wait for it to rise.
	tailCopyQueueShare  = 0.78
	crowdCopyQueueShare = 0.84
	minCopyQueueShare   = 0.5
	// The copies are near their limit from limitedCopyShare of it, unless it is predicted from under limitedQueueShare.
	limitedCopyShare  = 0.75
	limitedQueueShare = 0.7
	// With a smaller step than minCopyBurstShare gives, short sessions would leave faster than copies are granted.
	minCopyBurstShare = 0.4

	// Fewer late copies than minLateShare may be those of one slow edge.
	minLateShare = 0.05
	// A QueueShare below quietQueueShare shows spare capacity.
	quietQueueShare = 0.35
	// Above it the estimate rises by at most maxKnownGrowth in a second.
	maxKnownGrowth = 0.06
	// The viewers' limits fall to 0 over viewerYieldTime of saturation.
	viewerYieldTime = 8 * time.Second
	// After shortageTime of it, copies that take over shortCopyShare of what it delivers leave no rate for its backlog.
	shortageTime   = 2 * time.Second
	shortCopyShare = 0.97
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
	// TailCopyLimit bounds the copies when one is added for a single viewer, and CrowdCopyLimit when it is for a crowd.
	// They are +Inf while an undeclared link is far from full.
	TailCopyLimit, CrowdCopyLimit float64
	// IsKnown is false while Estimate is only as high as the present load proves, and would rise with the load.
	IsKnown bool
	// IsSaturated says that the link queues all the time.
	IsSaturated bool
	// AreCopiesLimited says that the copies are near their limit.
	AreCopiesLimited bool
	// AreCopiesShort says that it has for shortageTime, and that the copies alone have exceeded what it delivers.
	AreCopiesShort bool
	// ExcessCopyShare of the copies must end.
	ExcessCopyShare float64

	recordingStep recordingStep
}

// NewUnlimitedBudget returns the budget of a relay whose viewers do not cross the link.
func NewUnlimitedBudget() Budget {
	unlimited := Budget{Estimate: math.Inf(1), TailCopyLimit: math.Inf(1), CrowdCopyLimit: math.Inf(1)}
	for purpose := range unlimited.ViewerLimits {
		unlimited.ViewerLimits[purpose] = math.Inf(1)
	}
	return unlimited
}

// pastUse is the load at one Observe.
type pastUse struct {
	at                                   time.Time
	rate, sentRate, burstRate, largeRate float64
	recordingRate                        float64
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
	estimate       float64 // by the latest QueueShare
	ceiling        ceiling
	areCopiesShort bool
	peakCopyRate   float64
	peakCopyAt     time.Time
}

// Observe returns the budget after use, which is the whole site's. With isAfterCut, a queue is the backlog of a cut,
// and says nothing about the link's rate.
func (e *Estimator) Observe(now time.Time, use topology.SiteLinkUse, isAfterCut bool) Budget {
	copyRate := float64(use.CopyRate)
	latest := pastUse{
		at: now, rate: copyRate + float64(use.ViewerRate), sentRate: float64(use.SentRate),
		burstRate: float64(use.BurstRate), largeRate: float64(max(use.LargeRate, use.BurstRate)),
		recordingRate: float64(use.RecordingRate),
	}
	past := e.recordUse(now, latest)
	queueShare := getQueueShare(use)
	isSlow := e.ceiling.updateSlowness(latest)
	if !use.IsMeasured {
		queueShare = 0
	} else if isAfterCut && !isSlow {
		queueShare = min(queueShare, maxQueueShares[PurposeKeep])
	}

	elapsed := min(now.Sub(e.observedAt), minEvidenceAge)
	e.observedAt = now
	e.peakQueueShare -= (e.peakQueueShare - queueShare) * elapsed.Seconds() / peakHoldTime.Seconds()
	e.peakQueueShare = max(e.peakQueueShare, queueShare)

	budget := NewUnlimitedBudget()
	budget.IsSaturated = e.ceiling.update(latest, past, elapsed, queueShare)
	if e.DeclaredRate == 0 && use.IsMeasured {
		e.limitByQueueShare(&budget, past, elapsed)
		budget.recordingStep = e.planRecordingStep(past)
	}
	if e.DeclaredRate > 0 {
		budget.limitByRate(e.DeclaredRate, e.DeclaredRate)
	}
	if e.ceiling.rate > 0 {
		budget.limitByRate(e.ceiling.getViewerRate(), e.ceiling.getCopyRate())
	}
	isLimitReliable := e.DeclaredRate > 0 || e.ceiling.rate > 0 || e.peakQueueShare >= limitedQueueShare
	budget.AreCopiesLimited = isLimitReliable && copyRate >= limitedCopyShare*budget.TailCopyLimit
	e.judgeShortage(&budget, copyRate, latest)
	expectedCopyRate := e.expectCopyRate(copyRate, now)
	// A saturated link delivers less than it is sent, and the copies that it ends must not make room for viewers.
	keptShare := 1.0
	if budget.IsSaturated {
		keptShare = max(1-now.Sub(e.ceiling.queuedAt).Seconds()/viewerYieldTime.Seconds(), 0)
	}
	for purpose, limit := range budget.ViewerLimits {
		budget.ViewerLimits[purpose] = keptShare * max(limit-expectedCopyRate, 0)
	}
	return budget
}

// getQueueShare returns 1 for a link that is full although it does not always queue. The network divides it equally
// among the connections, so the busiest ones fall behind first, and their media waits in the parents.
func getQueueShare(use topology.SiteLinkUse) float64 {
	areCopiesLate := use.LateRate > 0 && float64(use.LateRate) >= minLateShare*float64(use.CopyRate)
	if areCopiesLate && use.QueueShare > maxQueueShares[PurposeLastResort] {
		return 1
	}
	return use.QueueShare
}

// expectCopyRate returns the highest recent copyRate. The copies of failed relays return with them, and the viewers
// that those relays have displaced must not take that rate meanwhile.
func (e *Estimator) expectCopyRate(copyRate float64, now time.Time) float64 {
	if copyRate >= e.peakCopyRate || now.Sub(e.peakCopyAt) > copyHoldTime {
		e.peakCopyRate, e.peakCopyAt = copyRate, now
	}
	return e.peakCopyRate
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

// judgeShortage ends copies only on a saturated link, and by what that delivers: their viewers were admitted. They end
// down to the long tail's limit, and none is added meanwhile, which leaves the link a spare rate for its backlog.
func (e *Estimator) judgeShortage(budget *Budget, copyRate float64, latest pastUse) {
	if !budget.IsSaturated {
		e.areCopiesShort = false
		return
	}
	budget.CrowdCopyLimit = budget.TailCopyLimit
	if e.ceiling.hasQueuedFor(shortageTime, latest) && copyRate > shortCopyShare*e.ceiling.rate {
		e.areCopiesShort, budget.ExcessCopyShare = true, 1-tailCopyShare*e.ceiling.rate/copyRate
	}
	budget.AreCopiesShort = e.areCopiesShort
	budget.AreCopiesLimited = budget.AreCopiesLimited || e.areCopiesShort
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
		budget.TailCopyLimit = past.rate + copyBurstRate*(tailCopyQueueShare/queueShare-1)
		budget.CrowdCopyLimit = past.rate + copyBurstRate*(crowdCopyQueueShare/queueShare-1)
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
	b.TailCopyLimit = min(b.TailCopyLimit, tailCopyShare*rateForCopies)
	b.CrowdCopyLimit = min(b.CrowdCopyLimit, crowdCopyShare*rateForCopies)
	if rate < b.Estimate {
		b.Estimate, b.IsKnown = rate, true
	}
	for purpose, share := range maxRateShares {
		b.ViewerLimits[purpose] = min(b.ViewerLimits[purpose], share*rate)
	}
}
