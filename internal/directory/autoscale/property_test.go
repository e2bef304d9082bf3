package autoscale_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

// staleLeader is a deposed planner with the snapshot and the actions that it had when it paused.
type staleLeader struct {
	planner     *autoscale.Planner
	observation autoscale.Observation
	inventory   autoscale.Inventory
	actions     []autoscale.Action
}

// runFaults applies random demand and faults. Deposed leaders wake at random and
// their changes all commit, which is more than a real directory would allow.
func runFaults(c *cluster, random *rand.Rand, stepCount int) {
	var pending []autoscale.Action
	var staleLeaders []staleLeader
	inventory := c.getInventory()
	happens := func(probability float64) bool { return random.Float64() < probability }
	for range stepCount {
		c.advanceRelays()
		relays, instances := c.state.Observe().Relays, c.ledger.ListInstances()
		switch {
		case happens(0.01):
			c.demand = random.Float64() * 2 * surgeDemand
		case happens(0.02):
			c.silent[relays[random.IntN(len(relays))].ID] = true
		case happens(0.01):
			clear(c.silent)
		case happens(0.005) && len(instances) > 0:
			c.ledger.SetState(instances[random.IntN(len(instances))].ID, provider.Dead)
		case happens(0.002) && len(instances) > 0:
			// The provider deletes an instance by itself.
			c.ledger.Terminate(instances[random.IntN(len(instances))].ID, c.elapsed)
		case happens(0.01):
			staleLeaders = append(staleLeaders, staleLeader{c.planner, c.state.Observe(), inventory, pending})
			pending, inventory = nil, autoscale.Inventory{}
			c.changeLeader()
		case happens(0.008) && len(staleLeaders) > 0:
			stale := staleLeaders[0]
			staleLeaders = staleLeaders[1:]
			for _, planInventory := range []autoscale.Inventory{stale.inventory, c.getInventory(), c.getInventory()} {
				for _, action := range append(stale.actions, stale.planner.Plan(c.getTime(), stale.observation, planInventory)...) {
					stale.planner.CompleteAction(c.getTime(), action, c.performAction(action))
				}
				stale.actions = nil
			}
		}
		if happens(0.3) {
			inventory = c.getInventory()
		}
		var delayed []autoscale.Action
		for _, action := range append(pending, c.planner.Plan(c.getTime(), c.state.Observe(), inventory)...) {
			switch {
			case happens(0.5):
				delayed = append(delayed, action)
			case happens(0.1):
				c.planner.CompleteAction(c.getTime(), action, errors.New("request lost"))
			case happens(0.1):
				c.planner.CompleteAction(c.getTime(), action, errors.Join(c.performAction(action), errors.New("response lost")))
			default:
				c.planner.CompleteAction(c.getTime(), action, c.performAction(action))
			}
		}
		pending = delayed
	}
	for _, action := range pending {
		c.planner.CompleteAction(c.getTime(), action, c.performAction(action))
	}
	clear(c.silent)
}

// TestRandomFaults checks safety at every termination (see cluster.Terminate)
// and, once the faults stop, that demand is met and that nothing leaks.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			behavior := makeBehavior(12+random.IntN(20), 40+random.IntN(50), failedBoot, 40+random.IntN(50), 5, 90)
			refusalStart := time.Duration(random.IntN(400)) * time.Second
			behavior.Refusals = []provider.Interval{{From: refusalStart, To: refusalStart + 45*time.Second}}
			c := newCluster(t, autoscale.Settings{}, behavior)
			for index := range random.IntN(4) {
				c.ledger.AddInitial(fmt.Sprint("initial-", index))
			}
			opens := time.Duration(random.IntN(400))
			c.addSale(opens, opens+100, random.IntN(20000))

			runFaults(c, random, 1200)
			c.runFor(300, surgeDemand)
			c.requireCapacity(surgeDemand)
			c.runFor(120, baseDemand)
			c.requireInstanceCount(0, 0)
			for _, relay := range c.state.Observe().Relays {
				if autoscale.IsLaunchedID(relay.ID) {
					t.Errorf("the record of %s remains in phase %q", relay.ID, relay.Phase)
				}
			}
		})
	}
}
