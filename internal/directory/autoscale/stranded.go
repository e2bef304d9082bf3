package autoscale

import (
	"slices"
	"time"
)

const (
	// A queue stands once it has lasted standingQueueTime.
	standingQueueTime = 10 * time.Second
	// strandedLifetime is how long capacity counts as stranded after the queue has gone. An instance that serves the
	// queue would otherwise be returned at once.
	strandedLifetime = 5 * time.Minute
)

// strandedCapacity finds free capacity of the owned relays that waiting clients cannot use, such as remainders that
// are smaller than one viewer. The sums of limits and loads cannot show it; a queue that stands beside it does.
type strandedCapacity struct {
	// unusedRates has the capacity that was free beside a queue, and confirmed its minimum over standingQueueTime.
	unusedRates, confirmed history
}

// addObservation returns the stranded rate. lacksInstances says that the queue is explained by instances on their way.
func (s *strandedCapacity) addObservation(now time.Time, t totals, lacksInstances bool) float64 {
	unusedRate := 0.0
	// An instance needs its copies over the same link.
	isSiteLinkFull := slices.ContainsFunc(t.fixedRelays, func(relay Relay) bool { return relay.IsSiteLinkFull })
	if t.hasQueue() && !lacksInstances && !isSiteLinkFull {
		for _, relay := range t.fixedRelays {
			unusedRate += max(relay.Limit-relay.Reserved, 0)
		}
	}
	if len(s.unusedRates) == 0 {
		s.unusedRates.addSample(now, 0, standingQueueTime) // a new leader has not seen the queue stand
	}
	s.unusedRates.addSample(now, unusedRate, standingQueueTime)
	s.confirmed.addSample(now, s.unusedRates.getMinimum(), strandedLifetime)
	return s.confirmed.getMaximumSince(now.Add(-strandedLifetime))
}
