package admission

import "time"

// MaxWriteLag is how long a segment may wait for its turn before joins are suspended. A full link needs 1 s.
const MaxWriteLag = 1250 * time.Millisecond

const (
	// Viewers are falling behind when lateness grows by congestedGrowth of a segment per
	// segment, beyond chance, or when it has already reached congestedLateness.
	congestedGrowth   = 0.12
	congestedLateness = 0.7
	minStandardErrors = 4.5
	minSampleCount    = 20
	sampleDecay       = 0.6 // per observation, once there are enough samples
	// The cause is this relay's link if minImpairedShare of the viewers' paths are impaired.
	minImpairedShare = 0.65
	// A cut keeps catchUpFactor of the rate that was delivered, so that the backlog drains, and at most maxKeptShare of the reserved rate.
	catchUpFactor = 0.85
	maxKeptShare  = 0.8

	evidenceHoldoff  = 2500 * time.Millisecond
	minLinkRateShare = 0.05
	// Without a probe's result, the rate grows by recoveryRate of the configured rate per second, from recoveryDelay after a cut.
	// Probes that find the link still slow suspend that until maxRecoveryDelay, since their baseline may be out of date.
	recoveryRate     = 0.04
	recoveryDelay    = 10 * time.Second
	maxRecoveryDelay = time.Minute
	// A cut within probeTrustTime of a probe's raise ends probing until the rate is restored: a policer passes bursts at any rate.
	probeTrustTime = 5 * time.Second
	// idleGrowth is the factor per round of probes whose writes are smooth and do not queue.
	idleGrowth = 1.25

	// minIsolatedShare of the link must have been in use for an isolation to say anything about its rate.
	minIsolatedShare = 0.15
	// One isolation may be a partition or a peer's fault. A second within isolationMemory, once the load
	// has returned, points to the link, and keeps isolatedKeptShare of what is still reserved.
	isolationMemory   = 30 * time.Second
	isolatedKeptShare = 0.45
)

// LinkEvidence is what a relay saw of its link during one tick.
type LinkEvidence struct {
	Delivery
	// IsIsolated: the relay reaches no upstream, or most of its subscribers hear it late.
	IsIsolated bool
	// IsVoid: the process was paused or late for lack of CPU, which makes viewers and peers late on any link.
	IsVoid               bool
	Reserved, ViewerRate float64
	// BurstSize is the most wire bytes that were written back to back, at PacingRate.
	BurstSize, PacingRate float64
}

// LinkEstimator notices a link that carries less than is configured. It cuts the rate at once, and restores what probes confirm.
type LinkEstimator struct {
	configuredRate, rate     float64
	accumulated              Delivery
	observedAt, cutAt        time.Time
	ignoreUntil, congestedAt time.Time

	probe                        linkProbe
	isProbing, isProbeDistrusted bool
	raisedAt, queueingAt         time.Time // by a probe's result

	isolatedAt, emptiedAt time.Time // emptiedAt: when an isolation last cost half of the load
	reservedAtIsolation   float64
	isSameIsolation       bool // the isolation of emptiedAt has not ended
}

// NewLinkEstimator returns an estimator that starts at configuredRate.
func NewLinkEstimator(configuredRate float64) *LinkEstimator {
	return &LinkEstimator{configuredRate: configuredRate, rate: configuredRate}
}

// Observe returns the rate to admit and pace by.
func (e *LinkEstimator) Observe(now time.Time, evidence *LinkEvidence) float64 {
	elapsed := min(now.Sub(e.observedAt), time.Second)
	e.observedAt = now
	if evidence.IsVoid || isAdmissionDisabled {
		e.ignoreUntil = now.Add(evidenceHoldoff)
	}
	if now.Before(e.ignoreUntil) {
		e.accumulated, e.reservedAtIsolation, e.congestedAt = Delivery{}, 0, time.Time{}
		e.probe.startRound(now)
	} else if byDelivery, byIsolation := e.judgeDelivery(now, evidence), e.judgeIsolation(now, evidence); min(byDelivery, byIsolation) < 1 {
		e.rate = max(min(byDelivery, byIsolation)*min(evidence.Reserved/fillShare, e.rate), minLinkRateShare*e.configuredRate)
		e.cutAt, e.ignoreUntil = now, now.Add(evidenceHoldoff)
		e.isProbeDistrusted = e.isProbeDistrusted || now.Sub(e.raisedAt) < probeTrustTime
		// Probes measure the outbound link by its viewers. The cause of an isolation may be the inbound one.
		e.isProbing = byIsolation == 1 && evidence.ViewerRate >= evidence.Reserved/2 && !e.isProbeDistrusted
	} else {
		e.applyProbe(now, evidence.Reserved, e.probe.observe(now, evidence, e.rate < e.configuredRate))
	}
	if now.Sub(e.cutAt) > recoveryDelay && now.Sub(e.queueingAt) > 2*probeRoundTime {
		e.rate += recoveryRate * e.configuredRate * elapsed.Seconds()
	}
	if e.rate >= e.configuredRate {
		e.rate, e.isProbing, e.isProbeDistrusted = e.configuredRate, false, false
	}
	return e.rate
}

func (e *LinkEstimator) applyProbe(now time.Time, reserved float64, result probeResult) {
	if !e.isProbing {
		return
	}
	if result.isIdle {
		result.rate = idleGrowth * e.rate
	}
	if result.rate > e.rate {
		e.rate, e.raisedAt = result.rate, now
	}
	if result.isQueueing && now.Sub(e.cutAt) < maxRecoveryDelay {
		// A cut is rough. This keeps newcomers from what the link does not have, and moves nobody.
		e.rate, e.queueingAt = min(e.rate, max(result.likelyRate, reserved/fillShare, minLinkRateShare*e.configuredRate)), now
	}
}

// GetProbeRate returns the least pacing rate that the probes need, or 0.
func (e *LinkEstimator) GetProbeRate() float64 {
	if !e.isProbing || e.observedAt.Add(TickInterval).Before(e.ignoreUntil) {
		return 0
	}
	return probeFactor * e.rate
}

// judgeDelivery returns the share of the reserved rate to keep, by what the viewers received.
func (e *LinkEstimator) judgeDelivery(now time.Time, evidence *LinkEvidence) float64 {
	// Node links carry more per connection than viewers do, and so suffer first. Where they are
	// most of the load and on time, late viewers have slow paths of their own.
	if !evidence.IsIsolated && evidence.ViewerRate < evidence.Reserved/2 {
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
	if seen.isCongested() {
		e.congestedAt = now
	}
	// Lateness grows at once, and may have stopped growing by the time that most paths have been impaired.
	if impairedShare < minImpairedShare || now.Sub(e.congestedAt) >= impairmentTime || deliveredShare > 1-congestedGrowth {
		return 1
	}
	return min(catchUpFactor*deliveredShare, maxKeptShare)
}

// judgeIsolation is judgeDelivery for a link so slow that the relay is cut off from its upstreams or subscribers. It loses
// its load, and then looks healthy because it is idle. A relay whose viewers had nowhere to go is not at fault.
func (e *LinkEstimator) judgeIsolation(now time.Time, evidence *LinkEvidence) float64 {
	if now.Sub(e.isolatedAt) > evidenceHoldoff {
		e.reservedAtIsolation = 0
	}
	if evidence.IsIsolated {
		e.isolatedAt, e.reservedAtIsolation = now, max(e.reservedAtIsolation, evidence.Reserved)
	} else if now.Sub(e.isolatedAt) > evidenceHoldoff {
		e.isSameIsolation = false
	}
	if evidence.Reserved >= e.reservedAtIsolation/2 || e.reservedAtIsolation <= minIsolatedShare*e.rate || e.isSameIsolation {
		return 1
	}
	isRepeated := now.Sub(e.emptiedAt) < isolationMemory
	e.reservedAtIsolation, e.emptiedAt, e.isSameIsolation = 0, now, true
	if isRepeated {
		return isolatedKeptShare
	}
	return 1
}
