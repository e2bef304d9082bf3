package admission

import "time"

// MaxWriteLag is how long a segment may wait for its turn before joins are suspended. A full link needs 1 s.
const MaxWriteLag = 1250 * time.Millisecond

const (
	// A link is congested when this share of at least minProbeCount deliveries was late.
	congestedShare = 0.15
	minProbeCount  = 20
	congestedKept  = 0.45 // of the reserved rate
	// A lag this long for overloadedTime means that the CPU cannot keep up.
	overloadedLag  = 1800 * time.Millisecond
	overloadedTime = 3 * time.Second
	overloadedKept = 0.9

	cutSettleTime    = 2500 * time.Millisecond
	recoveryDelay    = 10 * time.Second
	recoverySpeed    = 0.04 // of the configured rate, per second
	minLinkRateShare = 0.05
	// A longer interval between observations means that the process was paused, and that they are void.
	maxObservationGap = time.Second
)

// Delivery is what the fan-out observed since the previous observation.
type Delivery struct {
	ProbeCount int           // deliveries checked
	LateCount  int           // those that were late although the viewer was reachable and reading
	WriteLag   time.Duration // longest wait of a segment for its turn
}

// Add merges other into d.
func (d *Delivery) Add(other Delivery) {
	d.ProbeCount += other.ProbeCount
	d.LateCount += other.LateCount
	d.WriteLag = max(d.WriteLag, other.WriteLag)
}

// LinkEstimator notices a link or CPU that carries less than is configured. It
// cuts the rate at once and restores it slowly.
type LinkEstimator struct {
	configuredRate, rate float64
	accumulated          Delivery
	observedAt, cutAt    time.Time
	punctualAt           time.Time // when the lag was last below overloadedLag
	ignoreUntil          time.Time
}

// NewLinkEstimator returns an estimator that starts at configuredRate.
func NewLinkEstimator(configuredRate float64) *LinkEstimator {
	return &LinkEstimator{configuredRate: configuredRate, rate: configuredRate}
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
		e.punctualAt = now
	}
	if ignored {
		e.accumulated = Delivery{}
		return e.rate
	}
	kept := 1.0
	if now.Sub(e.punctualAt) > overloadedTime {
		kept = overloadedKept
	}
	if e.accumulated.Add(delivery); e.accumulated.ProbeCount >= minProbeCount {
		if float64(e.accumulated.LateCount) > congestedShare*float64(e.accumulated.ProbeCount) {
			kept = congestedKept
		}
		e.accumulated = Delivery{}
	}
	if kept < 1 {
		e.rate = max(kept*min(reserved/fillShare, e.rate), minLinkRateShare*e.configuredRate)
		e.cutAt, e.ignoreUntil = now, now.Add(cutSettleTime)
	} else if now.Sub(e.cutAt) > recoveryDelay {
		e.rate = min(e.rate+recoverySpeed*e.configuredRate*elapsed.Seconds(), e.configuredRate)
	}
	return e.rate
}
