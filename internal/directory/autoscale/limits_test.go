package autoscale_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
)

func TestOnlyALastingFallOfTheLimitsOrdersInstances(t *testing.T) {
	const demand = ownedCapacity / 2
	for fallSeconds, expectsLaunch := range map[float64]bool{2: false, 4: false, 6: true} {
		c := newCluster(t, reactive, makeBehavior(100, 60))
		c.runFor(30, demand)
		launchCount := c.actionCounts[autoscale.Launch]
		c.afterReports = func() {
			for _, observed := range c.state.Observe().Relays {
				c.state.UpdateRelay(observed.ID, func(relay *autoscale.Relay) { relay.Limit /= 100 })
			}
		}
		c.runFor(fallSeconds, demand)
		c.afterReports = nil
		c.runFor(10, demand)
		if count := c.actionCounts[autoscale.Launch] - launchCount; count > 0 != expectsLaunch {
			t.Errorf("%d launches after a fall of %g s, expected any: %t", count, fallSeconds, expectsLaunch)
		}
	}
}
