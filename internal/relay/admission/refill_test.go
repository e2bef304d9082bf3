package admission

import (
	"fmt"
	"testing"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// fullCluster is a testCluster in which a queue stands and nobody leaves.
type fullCluster struct {
	*testCluster
	renditions map[string][]int // of the viewers, by relay
}

func (c *fullCluster) release(id string) (rendition int) {
	last := len(c.renditions[id]) - 1
	rendition, c.renditions[id] = c.renditions[id][last], c.renditions[id][:last]
	c.relays[id].ReleaseViewer(Reservation{}.Reprice(testCosts, rendition, rendition))
	return rendition
}

func (c *fullCluster) attach(id string, client Client, rendition int) bool {
	id, decision := c.join(id, ViewerRequest{Client: client, Stream: "star", Costs: testCosts, Requested: rendition, Current: rendition})
	if decision.Action == Admit {
		c.renditions[id] = append(c.renditions[id], rendition)
	}
	return decision.Action == Admit
}

// run offers newcomers at every relay, and follows the handoffs. The loads are exchanged once a second.
func (c *fullCluster) run(seconds int) {
	for tick := range 4 * seconds {
		for index := range len(c.relays) {
			id := fmt.Sprint("edge-", index)
			for range 100 {
				c.attach(id, Client{}, c.random.IntN(3))
			}
			for surplus := c.relays[id].GetViewerSurplus(); surplus > 0; {
				rendition := c.renditions[id][len(c.renditions[id])-1]
				target, found := c.relays[id].PickViewerTarget(wire.HandoffRebalance, testCosts[rendition])
				if !found || !c.attach(target, Client{Resume: true, Handoff: wire.HandoffRebalance}, rendition) {
					break
				}
				surplus -= testCosts[c.release(id)]
			}
		}
		if tick%4 == 3 {
			c.tick()
			continue
		}
		c.now = c.now.Add(TickInterval)
		for _, relay := range c.relays {
			relay.Tick(c.now)
		}
	}
}

func TestReserveIsWholeForEachOfManyFailures(t *testing.T) {
	for seed := range uint64(8) {
		c := &fullCluster{testCluster: newTestCluster(12, seed)}
		c.renditions = c.fill()
		c.run(4)
		for failure := range 8 {
			// Even seeds restart the relay after 0 to 7 s. Odd ones only lose its connections.
			id := fmt.Sprint("edge-", c.random.IntN(12))
			failed := c.relays[id]
			failed.SetAccepting(false)
			for len(c.renditions[id]) > 0 {
				if !c.attach(failed.PickFallbacks()[0], Client{Resume: true}, c.release(id)) {
					t.Fatalf("seed %d: a viewer of failure %d could not resume", seed, failure)
				}
			}
			if seed%2 == 0 {
				c.run(failure)
				c.relays[id] = NewController(*c.view.Nodes[id], Settings{}, seed)
				c.relays[id].SetView(c.view)
				c.tick()
			}
			c.relays[id].accepting = seed%2 == 1
			c.relays[id].SetAccepting(true)
			c.run(15)
			for id, relay := range c.relays {
				if reserved := relay.GetReserved(); reserved > relay.limits.smallStream+2*testCosts[2] || reserved < 0.7*testRate {
					t.Fatalf("seed %d: %s has reserved %.0f after failure %d, expected about %.0f", seed, id, reserved, failure, relay.limits.viewer)
				}
			}
		}
	}
}

func TestSilentPeerGetsOnlyViewersThatMustLeave(t *testing.T) {
	c := newTestCluster(2, 1).relays["edge-0"]
	for _, test := range []struct {
		silentIDs []string
		reason    wire.HandoffReason
		isFound   bool
	}{{nil, wire.HandoffDrain, true}, {[]string{"edge-1"}, wire.HandoffDrain, false}, {[]string{"edge-1"}, wire.HandoffUpstreamLost, true}} {
		c.SetSilentPeers(test.silentIDs)
		if _, isFound := c.PickViewerTarget(test.reason, 1000); isFound != test.isFound {
			t.Errorf("%+v: isFound is %v", test, isFound)
		}
	}
}
