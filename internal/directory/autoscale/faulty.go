package autoscale

import "time"

// drainFaultyInstances returns the instances that keep failing their clients. They do not count as serving, so others
// are ordered in their place. The health scores bound their share of the tier.
func (p *Planner) drainFaultyInstances(now time.Time, faulty []*instance) {
	for _, i := range faulty {
		if i.getPhase() == Active && p.startAction(now, i, Drain, "it keeps failing its clients") {
			i.drainStartedAt = now
		}
	}
}
