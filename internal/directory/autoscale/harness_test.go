package autoscale_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/memorystate"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

const (
	// Every test viewer requests a rate of 1, and every relay admits relayLimit.
	relayLimit = 900.0
	edgeCount  = 10
	// ownedCapacity is the demand that the edges serve alone.
	ownedCapacity = relayLimit * edgeCount
	drainTime     = 5 * time.Second
)

var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// cluster is a fluid model of the relays, the directory and the provider. It
// fails the test when an instance that may have clients is terminated.
type cluster struct {
	t        *testing.T
	settings autoscale.Settings
	state    memorystate.State
	ledger   *provider.Ledger
	planner  *autoscale.Planner
	elapsed  time.Duration

	// isThrottled, if set, is asked at each launch.
	isThrottled func() bool

	// isInventoryPartial hides every instance from the planner, as a provider host that has never answered does.
	isInventoryPartial bool

	isAudienceUnknown bool

	// isListPending withholds every list from the planner.
	isListPending bool

	// listingDelay is the age from which the provider lists an instance.
	listingDelay time.Duration

	// tickDelay is added to the planner's time.
	tickDelay time.Duration

	// afterReports, if set, is called before each plan.
	afterReports func()

	demand       float64
	silent       map[string]bool
	drainElapsed map[string]time.Duration
	leaderCount  int
	actionCounts map[autoscale.ActionKind]int
}

func newCluster(t *testing.T, settings autoscale.Settings, behavior provider.Behavior) *cluster {
	settings.InstanceRate, settings.Quota = 1000, behavior.Quota
	c := &cluster{
		t: t, settings: settings, ledger: provider.NewLedger(behavior),
		silent: map[string]bool{}, drainElapsed: map[string]time.Duration{}, actionCounts: map[autoscale.ActionKind]int{},
	}
	for index := range edgeCount {
		if err := c.state.Activate(fmt.Sprint("edge-", index), false); err != nil {
			t.Fatal(err)
		}
	}
	c.changeLeader()
	return c
}

func makeBehavior(quota int, bootSeconds ...int) provider.Behavior {
	behavior := provider.Behavior{Quota: quota}
	for _, seconds := range bootSeconds {
		behavior.BootDelays = append(behavior.BootDelays, max(provider.NeverBoots, time.Duration(seconds)*time.Second))
	}
	return behavior
}

func (c *cluster) changeLeader() {
	c.leaderCount++
	c.planner = autoscale.NewPlanner(c.settings, fmt.Sprint(c.leaderCount))
}

func (c *cluster) getTime() time.Time { return startTime.Add(c.elapsed + c.tickDelay) }

func (c *cluster) Launch(_ context.Context, id string) error {
	if c.isThrottled != nil && c.isThrottled() {
		return provider.ErrThrottled
	}
	_, _, err := c.ledger.Launch(id, c.elapsed)
	return err
}

func (c *cluster) List(context.Context) ([]provider.Instance, error) {
	return c.ledger.ListInstances(), nil
}

func (c *cluster) Terminate(_ context.Context, id string) error {
	instances, phase := c.ledger.ListInstances(), c.state.GetPhase(id)
	running := slices.Contains(instances, provider.Instance{ID: id, State: provider.Running})
	mayActivate := phase == autoscale.Ordered || (phase == "" && !autoscale.IsLaunchedID(id))
	if running && (phase == autoscale.Active || phase == autoscale.Draining || mayActivate) {
		c.t.Fatalf("at %v, running instance %s was terminated in phase %q", c.elapsed, id, phase)
	}
	c.ledger.Terminate(id, c.elapsed)
	return nil
}

// advanceRelays boots and seals instances and spreads the demand evenly.
func (c *cluster) advanceRelays() {
	c.elapsed += autoscale.PlanInterval
	for _, entry := range c.ledger.Entries() {
		if entry.Terminated || entry.State == provider.Dead {
			c.silent[entry.ID] = true
		}
		booted := entry.BootDelay != provider.NeverBoots && c.elapsed >= entry.LaunchedAt+entry.BootDelay
		if booted && !c.silent[entry.ID] && c.ledger.SetState(entry.ID, provider.Running) {
			_ = c.state.Activate(entry.ID, true) // fails when already active, or barred
		}
	}
	activeCount := float64(c.countRelays(autoscale.Active))
	for _, observed := range c.state.Observe().Relays {
		c.state.UpdateRelay(observed.ID, func(relay *autoscale.Relay) {
			if c.silent[relay.ID] || relay.Phase == autoscale.Ordered || relay.Phase == autoscale.Barred {
				relay.ReportAge += autoscale.PlanInterval
				return
			}
			relay.Reported, relay.ReportAge, relay.Load = true, 0, autoscale.Load{Limit: relayLimit}
			if relay.Phase == autoscale.Active {
				reserved := min(relayLimit, c.demand/activeCount)
				relay.Reserved, relay.ViewerReserved, relay.ViewerCount = reserved, reserved, int(reserved)
				relay.Queued = c.demand/activeCount - reserved
			}
		})
		if observed.Phase != autoscale.Draining || c.silent[observed.ID] {
			delete(c.drainElapsed, observed.ID)
		} else if c.drainElapsed[observed.ID] += autoscale.PlanInterval; c.drainElapsed[observed.ID] >= drainTime {
			_ = c.state.Seal(observed.ID) // fails when the drain was just cancelled
		}
	}
}

func (c *cluster) countRelays(phase autoscale.Phase) (count int) {
	for _, relay := range c.state.Observe().Relays {
		if relay.Phase == phase && !c.silent[relay.ID] {
			count++
		}
	}
	return count
}

func (c *cluster) getInventory() autoscale.Inventory {
	if c.isInventoryPartial || c.isListPending {
		return autoscale.Inventory{IsPartial: c.isInventoryPartial}
	}
	instances := c.ledger.ListInstances()
	for _, entry := range c.ledger.Entries() {
		if c.elapsed-entry.LaunchedAt < c.listingDelay {
			isEntry := func(listed provider.Instance) bool { return listed.ID == entry.ID }
			instances = slices.DeleteFunc(instances, isEntry)
		}
	}
	return autoscale.Inventory{Instances: instances, ListedAt: c.getTime()}
}

func (c *cluster) performAction(action autoscale.Action) error {
	c.actionCounts[action.Kind]++
	return autoscale.PerformAction(c.t.Context(), &c.state, c, action)
}

// runFor holds demand for the given number of seconds.
func (c *cluster) runFor(seconds, demand float64) {
	c.demand = demand
	for range int(seconds / autoscale.PlanInterval.Seconds()) {
		c.advanceRelays()
		if c.afterReports != nil {
			c.afterReports()
		}
		observation := c.state.Observe()
		observation.IsAudienceUnknown = c.isAudienceUnknown
		for _, action := range c.planner.Plan(c.getTime(), observation, c.getInventory()) {
			c.planner.CompleteAction(c.getTime(), action, c.performAction(action))
		}
	}
}

func (c *cluster) requireInstanceCount(minimum, maximum int) {
	c.t.Helper()
	if count := len(c.ledger.ListInstances()); count < minimum || count > maximum {
		c.t.Fatalf("at %v, %d instances exist, expected %d to %d", c.elapsed, count, minimum, maximum)
	}
}

func (c *cluster) requireCapacity(demand float64) {
	c.t.Helper()
	if capacity := float64(c.countRelays(autoscale.Active)) * relayLimit; capacity < demand {
		c.t.Fatalf("at %v, capacity is %v, expected at least %v", c.elapsed, capacity, demand)
	}
}

func (c *cluster) addSale(opensSecond, endsSecond time.Duration, expectedViewers int) {
	c.state.SetSales(append(c.state.Observe().Sales, autoscale.Sale{
		Stream: "sale", Opens: startTime.Add(opensSecond * time.Second), Ends: startTime.Add(endsSecond * time.Second),
		ExpectedViewers: expectedViewers,
	}))
}
