package autoscale_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

const (
	baseDemand = 2000.0
	// surgeDemand exceeds the edges by 8 instances.
	surgeDemand = ownedCapacity + 8*relayLimit
	failedBoot  = -1
)

var reactive = autoscale.Settings{DisableForecast: true}

func TestSurgeIsOrderedInOneStepAndReturned(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40, 90, 60))
	c.runFor(30, baseDemand)
	c.requireInstanceCount(0, 0)
	c.runFor(1, surgeDemand)
	c.requireInstanceCount(9, 13)
	status := c.planner.Status()
	if !strings.Contains(status.LastAction, "present demand") || len(status.Booting) != len(c.ledger.ListInstances()) {
		t.Errorf("status is %+v, expected a launch for present demand and every instance booting", status)
	}
	sorted := slices.IsSortedFunc(status.Booting, func(a, b autoscale.BootingInstance) int { return cmp.Compare(a.ReadyIn, b.ReadyIn) })
	if first := status.Booting[0].ReadyIn; !sorted || first < 35*time.Second || first > 45*time.Second {
		t.Errorf("arrivals are %v, expected ascending times from about 40 s", status.Booting)
	}
	c.runFor(90, surgeDemand)
	c.requireCapacity(surgeDemand + relayLimit)
	c.runFor(60, baseDemand)
	c.requireInstanceCount(0, 0)
}

func TestForecastOvershootIsCancelled(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(100, 60))
	c.runFor(30, baseDemand)
	c.runFor(1, surgeDemand)
	c.requireInstanceCount(20, 100)
	c.runFor(15, surgeDemand)
	c.requireInstanceCount(9, 16)
}

func TestSustainedGrowthIsServedWithoutShortage(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(40, 40, 55, 70))
	for demand := baseDemand; demand < surgeDemand; demand += 40 {
		c.runFor(1, demand)
		c.requireCapacity(demand)
	}
}

func TestTwoStepsAreNotSustainedGrowth(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(100, 90))
	rampTo := func(seconds int, demand float64) {
		for step := (demand - c.demand) / float64(seconds); seconds > 0; seconds-- {
			c.runFor(1, c.demand+step)
		}
	}
	rampTo(8, baseDemand)
	c.runFor(4, baseDemand)
	rampTo(15, surgeDemand)
	launchCount := c.actionCounts[autoscale.Launch]
	c.runFor(30, surgeDemand)
	if count := c.actionCounts[autoscale.Launch] - launchCount; count > 0 {
		t.Errorf("%d instances were launched after demand had stopped growing", count)
	}
}

func TestFailoverIsNotABurst(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(40, 40))
	c.runFor(60, 0.8*ownedCapacity)
	c.silent["edge-0"] = true
	c.runFor(30, c.demand)
	if count := c.actionCounts[autoscale.Launch]; count > 0 {
		t.Errorf("%d instances were launched although the remaining edges have capacity", count)
	}
}

func TestSteadyDemandCausesNoChurn(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(40, 40, 90, 60))
	c.runFor(200, surgeDemand)
	clear(c.actionCounts)
	for index := range 300 {
		c.runFor(1, surgeDemand*(1+0.002*float64(index%5)))
	}
	if len(c.actionCounts) > 0 {
		t.Errorf("actions are %v, expected none", c.actionCounts)
	}
}

func TestRefusedAndFailedLaunchesAreReplaced(t *testing.T) {
	behavior := makeBehavior(10, 50, failedBoot, 45)
	behavior.Refusals = []provider.Interval{{From: 0, To: 60 * time.Second}}
	c := newCluster(t, reactive, behavior)
	c.runFor(59, surgeDemand)
	if count := c.actionCounts[autoscale.Launch]; count > 10+59 {
		t.Errorf("%d launches in 59 s of refusals, expected one batch and at most one probe a second", count)
	}
	c.runFor(5, surgeDemand)
	c.requireInstanceCount(10, 10)
	c.runFor(160, surgeDemand)
	c.requireCapacity(surgeDemand)
}

func TestBootsSlowerThanAssumedStillComplete(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(10, 240))
	c.runFor(245, surgeDemand)
	c.requireCapacity(surgeDemand)
}

func TestCalendarOrdersOneBootAheadAndLapses(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(40, 90, failedBoot, 50, 70, 60, 80))
	c.addSale(300, 3600, 12000)
	c.addSale(300, 3600, 12000) // a duplicate entry must not double the order
	c.runFor(190, baseDemand)
	c.requireInstanceCount(0, 0)
	c.runFor(110, baseDemand)
	c.requireCapacity(baseDemand + 12000*1.2)
	c.requireInstanceCount(8, 14)
	c.runFor(160, baseDemand)
	c.requireInstanceCount(0, 0)

	disabled := newCluster(t, autoscale.Settings{DisableCalendar: true}, makeBehavior(40, 50))
	disabled.addSale(60, 200, 12000)
	disabled.runFor(100, baseDemand)
	disabled.requireInstanceCount(0, 0)
}

func TestSecondWaveCancelsOnlyAutomaticDrains(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40))
	c.runFor(100, surgeDemand)
	for c.countRelays(autoscale.Draining) == 0 {
		c.runFor(0.5, baseDemand)
	}
	relays := c.state.Observe().Relays
	manual := relays[slices.IndexFunc(relays, func(r autoscale.Relay) bool { return r.Phase == autoscale.Draining })].ID
	c.state.UpdateRelay(manual, func(relay *autoscale.Relay) { relay.AutomaticDrain = false })
	c.runFor(1, 2*surgeDemand)
	if count := c.countRelays(autoscale.Draining); count != 1 || c.state.GetPhase(manual) != autoscale.Draining {
		t.Errorf("%d relays are draining, expected only the operator's drain of %s", count, manual)
	}
}

func TestNoScaleInWithoutFreshReports(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40))
	c.runFor(100, surgeDemand)
	for index := range edgeCount {
		c.silent[fmt.Sprint("edge-", index)] = true
	}
	clear(c.actionCounts)
	c.runFor(300, 0)
	if len(c.actionCounts) > 0 {
		t.Errorf("actions are %v, expected none", c.actionCounts)
	}
}

func TestSilentInstanceIsTerminatedOnlyWhenDead(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40))
	c.runFor(100, surgeDemand)
	id := c.ledger.ListInstances()[0].ID
	c.silent[id] = true
	c.runFor(900, baseDemand)
	c.requireInstanceCount(1, 1)
	c.ledger.SetState(id, provider.Dead)
	c.runFor(2, baseDemand)
	c.requireInstanceCount(0, 0)
	if phase := c.state.GetPhase(id); phase != "" {
		t.Errorf("the record of %s has phase %q, expected it to be removed", id, phase)
	}
}

func TestInitialInstancesAreAdopted(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(40, 40))
	c.ledger.AddInitial("initial")
	c.ledger.AddInitial("unregistered")
	c.silent["unregistered"] = true
	if err := c.state.Activate("unlisted", true); err != nil {
		t.Fatal(err)
	}
	c.runFor(80, 0)
	c.requireInstanceCount(2, 2)
	c.runFor(900, 0)
	if instances := c.ledger.ListInstances(); len(instances) != 1 || instances[0].ID != "unregistered" {
		t.Errorf("instances are %v, expected only the one that never registered", instances)
	}
	if phase := c.state.GetPhase("unlisted"); phase != autoscale.Active {
		t.Errorf("a cloud relay that the provider does not list has phase %q, expected it to stay active", phase)
	}
}

func TestSaleOfUnknownBitrateKeepsIdleInstancesUntilItLapses(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(40, 40))
	c.ledger.AddInitial("initial")
	c.addSale(150, 3600, 12000)
	c.runFor(150, 0)
	c.requireInstanceCount(1, 1)
	c.runFor(200, 0)
	c.requireInstanceCount(0, 0)
}

func TestNewLeaderNeitherDoublesNorLeaksInstances(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 60))
	c.runFor(10, surgeDemand)
	orderedCount := len(c.ledger.ListInstances())
	if err := c.Launch(t.Context(), "auto-orphan-1"); err != nil {
		t.Fatal(err)
	}
	c.changeLeader()
	c.runFor(10, surgeDemand)
	c.requireInstanceCount(orderedCount, orderedCount)
	if count := len(c.ledger.Entries()); count != orderedCount+1 {
		t.Errorf("%d instances were launched, expected %d and the orphan", count, orderedCount)
	}
}

// EC2 takes a burst of 5 launches, and then 2 a second.
func TestThrottledOrderIsKeptAndSentAtTheProvidersRate(t *testing.T) {
	const demand, orderedCount = ownedCapacity + 48*relayLimit, 60
	c := newCluster(t, reactive, makeBehavior(orderedCount, 60))
	acceptedCount := 0
	c.isThrottled = func() bool {
		if acceptedCount >= 5+int(2*(c.elapsed-autoscale.PlanInterval).Seconds()) {
			return true
		}
		acceptedCount++
		return false
	}
	c.runFor(28.5, demand)
	c.requireInstanceCount(orderedCount, orderedCount)
	if barCount, callCount := c.actionCounts[autoscale.Bar], c.actionCounts[autoscale.Launch]; barCount > 0 || callCount > 4*orderedCount {
		t.Errorf("%d instances were barred and %d launches tried, expected 0 and at most %d", barCount, callCount, 4*orderedCount)
	}
	c.runFor(60, demand)
	c.requireCapacity(demand)
}

func TestThrottledOrderIsCancelledWhenDemandFalls(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 60))
	c.isThrottled = func() bool { return true }
	c.runFor(200, surgeDemand)
	c.runFor(30, baseDemand)
	if count := c.countRelays(autoscale.Ordered); count > 0 {
		t.Errorf("%d instances are still ordered", count)
	}
}

func TestNewLeaderKeepsTheReplacementsOfSilentInstances(t *testing.T) {
	const demand = ownedCapacity + 4*relayLimit
	c := newCluster(t, autoscale.Settings{}, makeBehavior(30, 40))
	c.runFor(120, demand)
	for _, instance := range c.ledger.ListInstances() {
		c.silent[instance.ID] = true
		c.state.UpdateRelay(instance.ID, func(relay *autoscale.Relay) { relay.LeaseExpired = true })
	}
	c.runFor(15, demand)
	c.changeLeader()
	for id := range c.silent {
		c.state.UpdateRelay(id, func(relay *autoscale.Relay) { relay.Reported = false })
	}
	c.runFor(10, demand)
	for _, booting := range c.planner.Status().Booting {
		if c.silent[booting.ID] {
			t.Errorf("the silent instance %s is listed as booting", booting.ID)
		}
	}
	c.runFor(30, demand)
	c.requireCapacity(demand)
}

func TestUnconfirmedDirectoryLeavesUnrecordedInstancesRunning(t *testing.T) {
	planner := autoscale.NewPlanner(autoscale.Settings{InstanceRate: 1000, Quota: 3}, "new")
	inventory := autoscale.Inventory{Instances: []provider.Instance{{ID: "auto-old-1", State: provider.Running}}, ListedAt: startTime}
	if actions := planner.Plan(startTime, autoscale.Observation{IsUnconfirmed: true}, inventory); len(actions) != 0 {
		t.Fatalf("before the confirmation the actions are %+v, expected none", actions)
	}
	if actions := planner.Plan(startTime, autoscale.Observation{}, inventory); len(actions) != 1 || actions[0].Kind != autoscale.Bar {
		t.Errorf("after the confirmation the actions are %+v, expected one bar", actions)
	}
}

func TestSilentFleetIsReplacedAtOnceWhileOwnedRelaysReport(t *testing.T) {
	c := newCluster(t, autoscale.Settings{}, makeBehavior(40, 40))
	c.addSale(150, 3600, 2*ownedCapacity)
	c.runFor(140, baseDemand)
	for _, instance := range c.ledger.ListInstances() {
		c.silent[instance.ID] = true
	}
	c.runFor(6, baseDemand)
	if count := c.countRelays(autoscale.Ordered); count < c.planner.Status().TargetCount {
		t.Errorf("6 s after %d instances fell silent, %d are ordered, expected %d", len(c.silent), count, c.planner.Status().TargetCount)
	}
}

func TestNewLeaderScalesWhileAProviderHostIsDown(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40))
	c.runFor(30, baseDemand)
	c.runFor(5, ownedCapacity+relayLimit)
	earlier := c.ledger.ListInstances()
	c.changeLeader()
	c.isInventoryPartial = true
	c.runFor(45, surgeDemand)
	c.requireCapacity(surgeDemand)
	for _, instance := range earlier {
		if phase := c.state.GetPhase(instance.ID); phase != autoscale.Barred {
			t.Errorf("the unlisted order %s has phase %q, expected it barred and not launched again", instance.ID, phase)
		}
	}
	if count := c.actionCounts[autoscale.Remove]; count > 0 {
		t.Errorf("%d records were removed without a complete list", count)
	}
	c.isInventoryPartial = false
	c.runFor(60, baseDemand)
	c.requireInstanceCount(0, 0)
}

func TestNewLeaderDoesNotOrderForAnOpenSalesAudienceAgain(t *testing.T) {
	const audience = 12000
	c := newCluster(t, reactive, makeBehavior(60, 20))
	setKnownAudience := func(count int) {
		sales := c.state.Observe().Sales
		sales[0].CurrentViewers, c.isAudienceUnknown = count, count < audience
		c.state.SetSales(sales)
	}
	c.addSale(100, 3600, audience)
	c.runFor(100, baseDemand)
	setKnownAudience(audience)
	c.runFor(30, baseDemand+audience)
	expected := len(c.ledger.Entries())
	c.changeLeader()
	for second := 1; second <= 4; second++ {
		setKnownAudience(audience * second / 4)
		c.runFor(1, baseDemand+audience)
	}
	if count := len(c.ledger.Entries()); count != expected {
		t.Errorf("%d instances were launched, expected the earlier leader's %d", count, expected)
	}
}

func TestShortTermsLaunchOnceWithoutAListOrCompleteReports(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40))
	c.isListPending = true
	for index := range edgeCount / 2 {
		c.silent[fmt.Sprint("edge-", index)] = true
	}
	for range 10 {
		c.changeLeader()
		c.runFor(2, surgeDemand)
		c.requireInstanceCount(14, 20) // the reporting edges lack 13 instances
	}
	if count := c.actionCounts[autoscale.Bar]; count > 0 {
		t.Errorf("%d boots of earlier leaders were cancelled without a list", count)
	}
}

func TestAdoptedInstanceMakesANewLeaderWaitForTheList(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40))
	c.isListPending = true
	if err := c.state.Activate("manual-1", true); err != nil {
		t.Fatal(err)
	}
	c.runFor(10, surgeDemand)
	c.requireInstanceCount(0, 0)
}

func TestInstancesThatAreListedMinutesLateServeAndAreReturned(t *testing.T) {
	c := newCluster(t, reactive, makeBehavior(40, 40, 60, 80))
	c.listingDelay = 4 * time.Minute
	c.runFor(85, surgeDemand)
	c.requireCapacity(surgeDemand)
	if count := c.actionCounts[autoscale.Launch]; count > 13 {
		t.Errorf("%d instances were launched, expected one order of at most 13", count)
	}
	c.runFor(60, baseDemand)
	c.requireInstanceCount(0, 0)
}
