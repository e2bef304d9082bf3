package ledger

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// Viewers are falling behind when lateness grows by congestedGrowth of a segment per
	// segment, beyond chance, or when it has already reached congestedLateness.
	congestedGrowth   = 0.12
	congestedLateness = 0.7
	// A link that was filled gradually has a standing queue instead: lateness stays at queuedLateness or more, and a
	// segment takes queuedDelay longer than the probes' baseline.
	queuedLateness    = 0.3
	queuedDelay       = 600 * time.Millisecond
	minStandardErrors = 4.5
	minSampleCount    = 20
	sampleDecay       = 0.6 // per observation, once there are enough samples
	// The cause is this relay's link if minImpairedShare of the viewers' paths are impaired.
	minImpairedShare = 0.65
	// Fewer than minViewerCount viewers can all have slow paths of their own, however many samples they give.
	minViewerCount = 4
	// While the node links show no queue, the viewers' paths or a late broadcaster are the likelier cause. But a fair
	// queue lets heartbeats pass, so the link is still cut once paths that used to keep up are behind for declineTime.
	declineTime = 5 * time.Second
	// The link is suspect for impairmentTime after suspectShare of one tick's paths were impaired. That precedes a cut.
	suspectShare = 0.25
	// A cut keeps catchUpFactor of the rate that was delivered, so that the backlog drains.
	catchUpFactor = 0.85

	minLinkRateShare = 0.05
	// Each round of probes without queueing raises the rate: by firstStepShare of the configured rate,
	// and then by twice the previous step. Five rounds restore it from the lowest.
	firstStepShare = 0.031
	// While the rate is cut, the probes' baseline is measured again every maxHoldTime, since the paths may have changed.
	maxHoldTime = time.Minute

	// While the rate is cut, pacing allows for catching up, and for refusals and handshakes, which do not shrink.
	pacingHeadroom = 1.1
	controlShare   = 0.08
)

// linkEvidence is what a relay saw of its link during one tick.
type linkEvidence struct {
	Delivery
	isIsolated    bool
	areLinksClear bool // see Evidence
	hasFewViewers bool // see minViewerCount
	// isVoid says that the process was paused or short of CPU, which makes viewers and peers late on any link.
	isVoid               bool
	reserved, viewerRate float64
}

// linkEstimator notices a link that carries less than is configured. It cuts the rate to what was delivered, and raises
// it while the link does not queue.
type linkEstimator struct {
	configuredRate, rate, pacingRate float64

	accumulated              Delivery
	ignoreUntil, congestedAt time.Time
	cutAt, suspectAt         time.Time
	declinedAt               time.Time // see declineTime; zero while there is no decline
	probe                    linkProbe
	step                     float64 // of the next raise
}

func newLinkEstimator(configuredRate float64) *linkEstimator {
	return &linkEstimator{configuredRate: configuredRate, rate: configuredRate, pacingRate: PaceShare * configuredRate}
}

// observe returns the rate to admit by, and sets the pacing rate.
func (e *linkEstimator) observe(now time.Time, evidence *linkEvidence) float64 {
	if impairedShare, deliveredShare := evidence.summarizePaths(); impairedShare >= suspectShare && deliveredShare < 1 {
		e.suspectAt = now
	}
	if evidence.isVoid {
		e.ignoreUntil = now.Add(timing.SteadyTime)
	}
	if now.Before(e.ignoreUntil) {
		e.accumulated, e.congestedAt, e.declinedAt = Delivery{}, time.Time{}, time.Time{}
		e.probe.startRound(now)
	} else if keptShare := e.judgeDelivery(now, evidence); keptShare < 1 {
		e.rate = max(keptShare*min(evidence.reserved/FillShare, e.rate), minLinkRateShare*e.configuredRate)
		e.cutAt, e.ignoreUntil = now, now.Add(timing.SteadyTime)
		e.probe.calibratesAt = now.Add(maxHoldTime)
		e.step = firstStepShare * e.configuredRate
	} else if delay, isOver := e.probe.observe(now, &evidence.Delivery, e.rate < e.configuredRate); isOver {
		e.applyProbe(evidence.reserved, delay)
	}

	// Clients that cannot be moved are still served, so pacing stays above what is reserved.
	pacingRate := pacingHeadroom*max(e.rate, evidence.reserved) + controlShare*e.configuredRate
	if e.probe.isCalibrating && e.rate < e.configuredRate {
		pacingRate = pacingHeadroom * max(evidence.reserved, minLinkRateShare*e.configuredRate)
	} else if isProbing := !now.Add(TickInterval).Before(e.ignoreUntil); isProbing {
		pacingRate = max(pacingRate, probeFactor*e.rate)
	}
	e.pacingRate = PaceShare * min(pacingRate, e.configuredRate)
	return e.rate
}

// ExcuseLink undoes the cuts of the relay's own link rate, since a link that it shares has made its viewers late.
func (l *Ledger) ExcuseLink(now time.Time) {
	l.link.rate, l.link.ignoreUntil = l.link.configuredRate, now.Add(timing.SteadyTime)
}

// applyProbe follows a round of probes whose deliveries took delay longer than usual.
func (e *linkEstimator) applyProbe(reserved float64, delay time.Duration) {
	if delay > queueingTime/2 {
		e.step = firstStepShare * e.configuredRate
	}
	if delay > queueingTime {
		// A cut is rough. This keeps newcomers from what the link does not have, and moves nobody.
		e.rate = min(e.rate, max(reserved/FillShare, minLinkRateShare*e.configuredRate))
		return
	}
	e.rate = min(e.rate+e.step, probeFactor*e.rate, e.configuredRate)
	e.step = min(2*e.step, e.configuredRate)
}

// judgeDelivery returns the share of the reserved rate to keep, by what the viewers received.
func (e *linkEstimator) judgeDelivery(now time.Time, evidence *linkEvidence) float64 {
	// Node links carry more per connection than viewers do, and so suffer first. Where they are
	// most of the load and on time, late viewers have slow paths of their own.
	if !evidence.isIsolated && evidence.viewerRate < evidence.reserved/2 {
		return 1
	}
	e.accumulated.addScaled(&evidence.Delivery, 1)
	if e.accumulated.SampleCount < minSampleCount {
		return 1
	}
	seen := e.accumulated
	e.accumulated = Delivery{}
	e.accumulated.addScaled(&seen, sampleDecay)
	impairedShare, deliveredShare := seen.summarizePaths()
	if seen.isCongested() || seen.hasStandingQueue(e.probe.baseline) {
		e.congestedAt = now
	}
	// Lateness grows at once, and may have stopped growing by the time that most paths have been impaired.
	isFallingBehind := now.Sub(e.congestedAt) < impairmentTime
	isShort := impairedShare >= minImpairedShare && isFallingBehind && deliveredShare <= 1-congestedGrowth
	if !isShort || seen.getProvenShare() < minImpairedShare {
		e.declinedAt = time.Time{}
	} else if e.declinedAt.IsZero() {
		e.declinedAt = now
	}
	hasDeclined := !e.declinedAt.IsZero() && now.Sub(e.declinedAt) >= declineTime
	if !isShort || evidence.hasFewViewers || evidence.areLinksClear && !hasDeclined {
		return 1
	}
	return catchUpFactor * deliveredShare
}
