package admission

import (
	"time"
)

// MaxWriteLag is how long a segment may wait for its turn before joins are suspended. A full link needs 1 s.
const MaxWriteLag = 1250 * time.Millisecond

const (
	// A link is congested when lateness grows by congestedGrowth of a segment per
	// segment, beyond chance, or when it has already reached congestedLateness.
	congestedGrowth   = 0.12
	congestedLateness = 0.7
	minStandardErrors = 4.5
	minSampleCount    = 20
	sampleDecay       = 0.6  // per observation, once there are enough samples
	congestedKept     = 0.45 // of the reserved rate
	// A lag this long for overloadedTime means that the CPU cannot keep up.
	overloadedLag  = 1800 * time.Millisecond
	overloadedTime = 3 * time.Second
	overloadedKept = 0.9

	cutSettleTime    = 2500 * time.Millisecond
	recoveryDelay    = 10 * time.Second
	recoverySpeed    = 0.04 // of the configured rate, per second
	minLinkRateShare = 0.05
	// minIsolatedShare of the link must have been in use for an isolation to say anything about its rate.
	minIsolatedShare = 0.15
	// A longer interval between observations means that the process was paused, and that they are void.
	maxObservationGap = time.Second
)

// SelectLinkEvidence returns the part of delivery that says something about this relay's link. Node links carry more
// per connection than viewers do, and so suffer first. Where they are most of the load and nodeLinksLate is false,
// late viewers have slow paths of their own.
func (c *Controller) SelectLinkEvidence(delivery Delivery, nodeLinksLate bool) Delivery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !nodeLinksLate && c.viewerRate < c.getReserved()/2 {
		return Delivery{WriteLag: delivery.WriteLag}
	}
	return delivery
}

// LinkEstimator notices a link or CPU that carries less than is configured. It
// cuts the rate at once and restores it slowly.
type LinkEstimator struct {
	configuredRate, rate float64
	accumulated          Delivery
	observedAt, cutAt    time.Time
	onTimeAt             time.Time // when the lag was last below overloadedLag
	ignoreUntil          time.Time

	resumedAt           time.Time // from the latest pause
	isolatedAt          time.Time
	reservedAtIsolation float64
}

// NewLinkEstimator returns an estimator that starts at configuredRate.
func NewLinkEstimator(configuredRate float64) *LinkEstimator {
	return &LinkEstimator{configuredRate: configuredRate, rate: configuredRate}
}

// ObserveIsolation notices a link so slow that the relay is cut off from its
// upstreams or subscribers. It loses its load, and then looks healthy because it is idle; it must
// refill slowly. A relay whose viewers had nowhere to go is not at fault.
func (e *LinkEstimator) ObserveIsolation(now time.Time, isolated bool, reserved float64) {
	// A process that was paused has lost its peers and its load too, whatever its link can carry.
	if now.Sub(e.observedAt) > maxObservationGap {
		e.resumedAt = now
	}
	if now.Sub(e.resumedAt) < cutSettleTime {
		e.reservedAtIsolation = 0
		return
	}
	if now.Sub(e.isolatedAt) > cutSettleTime {
		e.reservedAtIsolation = 0
	}
	if isolated {
		e.isolatedAt, e.reservedAtIsolation = now, max(e.reservedAtIsolation, reserved)
	}
	if reserved < e.reservedAtIsolation/2 && e.reservedAtIsolation > minIsolatedShare*e.rate {
		e.reservedAtIsolation = 0
		e.cut(now, congestedKept, reserved)
	}
}

func (e *LinkEstimator) cut(now time.Time, kept, reserved float64) {
	e.rate = max(kept*min(reserved/fillShare, e.rate), minLinkRateShare*e.configuredRate)
	e.cutAt, e.ignoreUntil = now, now.Add(cutSettleTime)
}

// Observe returns the rate to admit and pace by, given the rate reserved now.
func (e *LinkEstimator) Observe(now time.Time, delivery Delivery, reserved float64) float64 {
	elapsed := now.Sub(e.observedAt)
	e.observedAt = now
	if elapsed > maxObservationGap {
		e.ignoreUntil = now.Add(cutSettleTime)
	}
	ignored := isAdmissionDisabled || now.Before(e.ignoreUntil)
	if ignored || delivery.WriteLag < overloadedLag {
		e.onTimeAt = now
	}
	if ignored {
		e.accumulated = Delivery{}
		return e.rate
	}
	kept := 1.0
	if now.Sub(e.onTimeAt) > overloadedTime {
		kept = overloadedKept
	}
	if e.accumulated.Add(delivery); e.accumulated.SampleCount >= minSampleCount {
		seen := e.accumulated
		if impairedShare, _ := seen.summarizePaths(); impairedShare >= 0 && seen.isCongested() {
			kept = congestedKept
		}
		e.accumulated = Delivery{
			SampleCount: sampleDecay * seen.SampleCount, Lateness: sampleDecay * seen.Lateness,
			Growth: sampleDecay * seen.Growth, SquaredGrowth: sampleDecay * seen.SquaredGrowth,
		}
	}
	if kept < 1 {
		e.cut(now, kept, reserved)
	} else if now.Sub(e.cutAt) > recoveryDelay {
		e.rate = min(e.rate+recoverySpeed*e.configuredRate*elapsed.Seconds(), e.configuredRate)
	}
	return e.rate
}
