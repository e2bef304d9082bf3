package autoscale_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
)

// runRamp changes the demand linearly to demand within the given number of seconds.
func (c *cluster) runRamp(seconds, demand float64) {
	stepSeconds := autoscale.PlanInterval.Seconds()
	step := (demand - c.demand) * stepSeconds / seconds
	for range int(seconds / stepSeconds) {
		c.runFor(stepSeconds, c.demand+step)
	}
}

func TestSurgeIsOrderedBeforeItExceedsTheOwnedRelays(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(100, 60))
	c.runFor(60, baseDemand)
	c.runRamp(5, baseDemand+(surgeDemand-baseDemand)/3)
	if c.demand >= ownedCapacity {
		t.Fatalf("demand is %v after a third of the surge, expected it within the owned capacity", c.demand)
	}
	c.requireInstanceCount(10, 20)
}

func TestSurgeThatEndsEarlyIsCancelled(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(100, 60))
	c.runFor(60, baseDemand)
	c.runRamp(5, 0.8*ownedCapacity)
	c.requireInstanceCount(10, 25)
	c.runFor(8, c.demand)
	c.requireInstanceCount(0, 0)
}

func TestSlowestBootsAreNotAwaited(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(100, 58, 44, 86, 40, 71, 90, 52, 65, 47, 78))
	const demand = ownedCapacity + 38*relayLimit
	c.runFor(30, baseDemand)
	c.runFor(79, demand)
	c.requireCapacity(demand + relayLimit)
}

func TestVaryingOwnedCapacityCancelsNoBoot(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(100, 60))
	c.runFor(30, surgeDemand)
	planCount := 0
	c.afterReports = func() {
		if planCount++; planCount%2 == 0 {
			return
		}
		for _, id := range []string{"edge-0", "edge-1", "edge-2", "edge-3", "edge-4"} {
			c.state.UpdateRelay(id, func(relay *autoscale.Relay) { relay.Limit = 0 })
		}
	}
	c.runFor(25, surgeDemand)
	if count := c.actionCounts[autoscale.Bar]; count > 0 {
		t.Errorf("%d boots were cancelled between two orders of the same size", count)
	}
}

func TestStandingQueueIsServedAlthoughTheSumsShowFreeCapacity(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(10, 40))
	const demand = 0.9 * ownedCapacity
	c.afterReports = func() {
		if c.countRelays(autoscale.Active) == edgeCount {
			c.state.UpdateRelay("edge-0", func(relay *autoscale.Relay) {
				relay.Reserved, relay.Queued = 0, relay.Reserved
			})
		}
	}
	c.runFor(9, demand)
	c.requireInstanceCount(0, 0)
	c.runFor(45, demand)
	c.requireCapacity(ownedCapacity + relayLimit)
	c.runFor(120, demand)
	c.requireCapacity(ownedCapacity + relayLimit)
	c.afterReports = nil
	c.runFor(40, baseDemand)
	c.requireInstanceCount(0, 0)
}

func TestTimerJitterDoesNotChangeTheForecast(t *testing.T) {
	var targetCounts [2][]int
	for index, jitter := range []time.Duration{0, time.Millisecond} {
		c := newCluster(t, autoscale.Settings{}, makeBehavior(100, 60))
		c.afterReports = func() {
			c.tickDelay = jitter * (c.elapsed / autoscale.PlanInterval % 3)
			targetCounts[index] = append(targetCounts[index], c.planner.Status().TargetCount)
		}
		c.runFor(60, baseDemand)
		c.runRamp(15, surgeDemand)
	}
	for index, expected := range targetCounts[0] {
		if actual := targetCounts[1][index]; actual < expected-1 || actual > expected+1 {
			t.Fatalf("the target of plan %d is %d with jitter, expected %d", index, actual, expected)
		}
	}
}

func TestQueueBehindAFullSiteLinkOrdersNothing(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(10, 40))
	c.afterReports = func() {
		c.state.UpdateRelay("edge-0", func(relay *autoscale.Relay) {
			relay.Reserved, relay.Queued, relay.IsSiteLinkFull = 0, relay.Reserved, true
		})
	}
	c.runFor(60, 0.9*ownedCapacity)
	c.requireInstanceCount(0, 0)
}
