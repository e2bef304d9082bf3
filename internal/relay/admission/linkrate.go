package admission

import "time"

const (
	// A link is congested when this share of at least minProbeCount sockets has
	// not delivered what was written a while ago. Slow viewers alone stay far below it.
	congestedShare = 0.3
	minProbeCount  = 12
	// maxWriteLag is how long a segment may wait for its turn. A full link needs 1 s.
	maxWriteLag = 1600 * time.Millisecond

	cutSettleTime    = 1500 * time.Millisecond
	recoveryDelay    = 10 * time.Second
	recoverySpeed    = 0.04 // of the configured rate, per second
	minLinkRateShare = 0.05
	// A longer interval between observations means that the process was paused, and that they are void.
	maxObservationGap = time.Second
)

// Delivery is what the fan-out observed since the previous observation.
type Delivery struct {
	ProbeCount, BackloggedCount    int
	WrittenBytes, UndeliveredBytes int           // of the probed segments
	WriteLag                       time.Duration // longest wait of a segment for its turn
}

// LinkEstimator notices a link or CPU that carries less than is configured.
type LinkEstimator struct {
	configuredRate, rate float64
	accumulated          Delivery
	observedAt, cutAt    time.Time
	ignoreUntil          time.Time
}

// NewLinkEstimator returns an estimator that starts at configuredRate.
func NewLinkEstimator(configuredRate float64) *LinkEstimator {
	return &LinkEstimator{configuredRate: configuredRate, rate: configuredRate}
}

// Add merges other into d.
func (d *Delivery) Add(other Delivery) {
	d.ProbeCount += other.ProbeCount
	d.BackloggedCount += other.BackloggedCount
	d.WrittenBytes += other.WrittenBytes
	d.UndeliveredBytes += other.UndeliveredBytes
	d.WriteLag = max(d.WriteLag, other.WriteLag)
}

// Observe returns the rate to admit and pace by, given the rate reserved now.
func (e *LinkEstimator) Observe(now time.Time, delivery Delivery, reserved float64) float64 {
	elapsed := now.Sub(e.observedAt)
	e.observedAt = now
	if elapsed > maxObservationGap {
		e.ignoreUntil = now.Add(cutSettleTime)
	}
	if isAdmissionDisabled || now.Before(e.ignoreUntil) {
		e.accumulated = Delivery{}
		return e.rate
	}
	e.accumulated.Add(delivery)
	seen, kept := e.accumulated, 1.0
	if seen.ProbeCount >= minProbeCount {
		e.accumulated = Delivery{}
		if float64(seen.BackloggedCount) > congestedShare*float64(seen.ProbeCount) {
			delivered := 1 - float64(seen.UndeliveredBytes)/float64(max(seen.WrittenBytes, 1))
			kept = min(max(0.8*delivered, 0.3), 0.5)
		}
	}
	e.accumulated.WriteLag = 0
	// Right after a cut, the lag is the cut's own doing.
	if seen.WriteLag > maxWriteLag && now.Sub(e.cutAt) > 3*cutSettleTime {
		kept = min(kept, 0.9)
	}
	if kept < 1 {
		e.rate = max(kept*min(reserved/fillShare, e.rate), minLinkRateShare*e.configuredRate)
		e.cutAt, e.ignoreUntil = now, now.Add(cutSettleTime)
	} else if now.Sub(e.cutAt) > recoveryDelay {
		e.rate = min(e.rate+recoverySpeed*e.configuredRate*elapsed.Seconds(), e.configuredRate)
	}
	return e.rate
}
