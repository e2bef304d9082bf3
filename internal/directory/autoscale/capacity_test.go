package autoscale_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// useSmallEdges gives each edge a tenth of an instance's link, and each relay the limit that the failover reserve leaves.
// It returns the sum of the active relays' limits, which follows the simulation.
func (c *cluster) useSmallEdges() (capacity *float64) {
	capacity = new(float64)
	linkRates := map[bool]float64{false: c.settings.InstanceRate / 10, true: c.settings.InstanceRate}
	c.afterReports = func() {
		relays, totalRate, largestRate := c.state.Observe().Relays, 0.0, 0.0
		for _, relay := range relays {
			if relay.Phase == autoscale.Active {
				totalRate, largestRate = totalRate+linkRates[relay.Cloud], max(largestRate, linkRates[relay.Cloud])
			}
		}
		share := ledger.FillShare - ledger.ComputeReserveShare(largestRate, totalRate, ledger.DefaultReserveFactor)
		*capacity = share * totalRate
		for _, observed := range relays {
			c.state.UpdateRelay(observed.ID, func(relay *autoscale.Relay) {
				relay.LinkRate = linkRates[relay.Cloud]
				relay.Limit = share * linkRates[relay.Cloud]
			})
		}
	}
	return capacity
}

func TestSaleGetsItsCapacityFromLargeInstancesAndKeepsIt(t *testing.T) {
	for expectedViewers := 700; expectedViewers < 4000; expectedViewers += 100 {
		c := newCluster(t, autoscale.Settings{}, makeBehavior(20, 60))
		capacity := c.useSmallEdges()
		c.addSale(100, 1000, expectedViewers)
		sales := c.state.Observe().Sales
		sales[0].HighestRate = 1
		c.state.SetSales(sales)
		c.runFor(100, 0)
		if expected := 1.3 * float64(expectedViewers); *capacity < expected {
			t.Errorf("a sale of %d viewers opens with capacity for %.0f, expected %.0f", expectedViewers, *capacity, expected)
		}
		launchCount := c.actionCounts[autoscale.Launch]
		c.runFor(100, 0)
		if *capacity < 1.3*float64(expectedViewers) || c.actionCounts[autoscale.Launch] != launchCount {
			t.Errorf("a sale of %d viewers has capacity for %.0f after the actions %v", expectedViewers, *capacity, c.actionCounts)
		}
	}
}

func TestReportedLinkRateCorrectsALowSetting(t *testing.T) {
	var activeCounts []int
	for _, configuredRate := range []float64{1000, 100} {
		c := newCluster(t, autoscale.Settings{DisableForecast: true}, makeBehavior(200, 10))
		c.useSmallEdges()
		c.runFor(60, 1000)
		c.settings.InstanceRate = configuredRate
		c.changeLeader()
		c.runFor(10, 6000) // until the first order boots, only the setting tells its rate
		launchCount := c.actionCounts[autoscale.Launch]
		if c.runFor(290, 6000); c.actionCounts[autoscale.Launch] != launchCount {
			t.Errorf("%d instances were launched with a configured rate of %g, expected only the first %d", c.actionCounts[autoscale.Launch], configuredRate, launchCount)
		}
		activeCounts = append(activeCounts, c.countRelays(autoscale.Active))
	}
	if activeCounts[1] != activeCounts[0] {
		t.Errorf("%d relays remain with a tenth of the instances' link rate configured, expected %d", activeCounts[1], activeCounts[0])
	}
}

func TestLargerRunningInstanceDoesNotShrinkAnOrder(t *testing.T) {
	c := newCluster(t, autoscale.Settings{DisableForecast: true}, makeBehavior(200, 10))
	c.useSmallEdges()
	c.runFor(60, 1000)
	c.settings.InstanceRate = 100
	c.changeLeader()
	launchCount := c.actionCounts[autoscale.Launch]
	c.runFor(9, 4000)
	if count := c.actionCounts[autoscale.Launch] - launchCount; count < 20 {
		t.Errorf("%d instances with a rate of 100 were ordered for a lack of over 2,000", count)
	}
}

// useLinks gives the relays the limits that admission derives from the links. Every fixed relay has edgeRate, except
// the first, which has firstTier and firstRate. Another resource limits an instance to instanceShare of its limit.
func (c *cluster) useLinks(firstTier topology.Tier, firstRate, edgeRate, instanceShare float64) (capacity *float64) {
	capacity = new(float64)
	c.afterReports = func() {
		relays := slices.DeleteFunc(c.state.Observe().Relays, func(relay autoscale.Relay) bool { return relay.Phase != autoscale.Active })
		slices.SortFunc(relays, func(a, b autoscale.Relay) int { return strings.Compare(a.ID, b.ID) })
		firstIndex := slices.IndexFunc(relays, func(relay autoscale.Relay) bool { return !relay.Cloud })
		describeRelay := func(index int) (tier topology.Tier, linkRate, share float64) {
			if relays[index].Cloud {
				return topology.TierCloud, c.settings.InstanceRate, instanceShare
			} else if index == firstIndex {
				return firstTier, firstRate, 1
			}
			return topology.TierEdge, edgeRate, 1
		}
		var links ledger.Links
		for index := range relays {
			tier, linkRate, _ := describeRelay(index)
			links.Add(tier, linkRate, 1)
		}
		*capacity = 0
		for index, observed := range relays {
			tier, linkRate, share := describeRelay(index)
			share *= ledger.GetShares(tier, links.ComputeFleet(ledger.DefaultReserveFactor))[ledger.PriorityCrowd]
			limit := min(share*linkRate, links.ComputeMaxViewerRate(tier, linkRate, ledger.DefaultReserveFactor))
			*capacity += limit
			c.state.UpdateRelay(observed.ID, func(relay *autoscale.Relay) {
				relay.Central, relay.LinkRate, relay.Limit = tier == topology.TierCentral, linkRate, limit
			})
		}
	}
	return capacity
}

func TestUnevenClusterGetsItsCapacityAndKeepsIt(t *testing.T) {
	for _, test := range []struct {
		name                                 string
		firstTier                            topology.Tier
		firstShare, edgeShare, instanceShare float64 // of an instance's link
	}{
		{"large instance", topology.TierEdge, 0.02, 0.02, 1},
		{"large edge", topology.TierEdge, 2, 0.02, 1},
		{"large central relay", topology.TierCentral, 10, 0.05, 1},
		{"instances with little CPU", topology.TierEdge, 0.2, 0.2, 0.3},
	} {
		for expectedViewers := 100; expectedViewers < 2000; expectedViewers += 300 {
			c := newCluster(t, autoscale.Settings{}, makeBehavior(20, 5))
			rate := c.settings.InstanceRate
			capacity := c.useLinks(test.firstTier, test.firstShare*rate, test.edgeShare*rate, test.instanceShare)
			c.addSale(100, 1000, expectedViewers)
			sales := c.state.Observe().Sales
			sales[0].HighestRate = 1
			c.state.SetSales(sales)
			c.runFor(100, 0)
			if expected := 1.3 * float64(expectedViewers); *capacity < expected {
				t.Errorf("%s: a sale of %d viewers opens with capacity for %.0f, expected %.0f", test.name, expectedViewers, *capacity, expected)
			}
			launchCount := c.actionCounts[autoscale.Launch]
			c.runFor(100, 0)
			if *capacity < 1.3*float64(expectedViewers) || c.actionCounts[autoscale.Launch] != launchCount {
				t.Errorf("%s: a sale of %d viewers has capacity for %.0f after the actions %v", test.name, expectedViewers, *capacity, c.actionCounts)
			}
		}
	}
}

func TestNoInstanceIsOrderedIfTheQuotaWouldLowerTheCapacity(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(2, 5))
	c.afterReports = func() {
		for _, observed := range c.state.Observe().Relays {
			c.state.UpdateRelay(observed.ID, func(relay *autoscale.Relay) {
				relay.Central, relay.LinkRate, relay.Limit = true, 100*c.settings.InstanceRate, 40*c.settings.InstanceRate
				relay.Queued = 50 * c.settings.InstanceRate
			})
		}
	}
	c.runFor(4, 0)
	if count := c.actionCounts[autoscale.Launch]; count != 0 {
		t.Errorf("%d instances were launched, each of which limits every central relay to its own rate", count)
	}
}

func TestInstancesThatLowerTheCapacityAreDrained(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(2, 5))
	c.runFor(10, 2*ownedCapacity)
	c.requireInstanceCount(2, 2)
	c.afterReports = func() { // the instances turn out to be small beside the owned relays
		for _, observed := range c.state.Observe().Relays {
			c.state.UpdateRelay(observed.ID, func(relay *autoscale.Relay) {
				if relay.LinkRate = c.settings.InstanceRate; !relay.Cloud {
					relay.Central, relay.LinkRate, relay.Limit = true, 100*c.settings.InstanceRate, 40*c.settings.InstanceRate
					relay.Queued = 100 * c.settings.InstanceRate
				}
			})
		}
	}
	c.runFor(60, 0)
	c.requireInstanceCount(0, 0)
}

func TestInstanceWithoutRecordDoesNotDelayItsReplacement(t *testing.T) {
	c := newCluster(t, autoscale.Settings{DisableForecast: true}, makeBehavior(5, -1))
	if err := c.Launch(t.Context(), "auto-lost-1"); err != nil {
		t.Fatal(err)
	}
	for range 15 * time.Second / autoscale.PlanInterval {
		c.advanceRelays()
		for _, action := range c.planner.Plan(c.getTime(), c.state.Observe(), c.getInventory()) {
			c.planner.CompleteAction(c.getTime(), action, errors.New("a restored directory bars no instance without a record"))
		}
		if booting := c.planner.Status().Booting; c.elapsed > 11*time.Second && len(booting) > 0 {
			t.Fatalf("after %v, %+v counts as booting", c.elapsed, booting)
		}
	}
}

func TestDomainReserveIsRentedBesideDemandAndReturned(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(20, 10))

	reserve := 3.0 * relayLimit
	c.afterReports = func() {
		c.state.UpdateRelay(c.state.Observe().Relays[0].ID, func(relay *autoscale.Relay) { relay.DomainReserve = reserve })
	}
	c.runFor(120, 0.9*ownedCapacity)
	c.requireCapacity(0.9*ownedCapacity + reserve)
	reserve = 0
	c.runFor(120, 0.9*ownedCapacity)
	c.requireInstanceCount(0, 0)
}
