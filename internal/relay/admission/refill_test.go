package admission

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// fullCluster is a testCluster in which a queue stands and nobody leaves.
type fullCluster struct {
	*testCluster
	moveCount int
}

// testViewer follows each handoff at once.
type testViewer struct {
	cluster   *fullCluster
	relay     *Controller
	entry     *ledger.Entry
	rendition int
}

func (v *testViewer) CanMove(wire.HandoffReason) bool { return true }

func (v *testViewer) Move(handoff wire.Handoff) {
	if v.cluster.attach(handoff.URL, Client{Resume: true, Handoff: handoff.Reason}, v.rendition) != nil {
		v.relay.Release(v.entry)
		v.cluster.moveCount++
	}
}

// attach returns nil unless the viewer is admitted.
func (c *fullCluster) attach(id string, client Client, rendition int) *testViewer {
	request := ViewerRequest{Client: forStar(client), Rates: testRates, Requested: rendition, Current: rendition}
	id, decision := c.join(id, request)
	if failed := c.relays[id]; !failed.accepting && client.Resume && client.Handoff == "" {
		// Stale hints have led to the failed relay itself, after which a client takes its next fallback.
		id, decision = c.join(failed.PickFallbacks()[1], request)
	}
	if decision.Action != Admit {
		return nil
	}
	viewer := &testViewer{c, c.relays[id], decision.Entry, rendition}
	viewer.relay.SetSession(viewer.entry, viewer)
	return viewer
}

// run offers newcomers at every relay, and follows the handoffs. The loads are exchanged once a second.
func (c *fullCluster) run(seconds int) {
	for tick := range 4 * seconds {
		for index := range len(c.relays) {
			id := fmt.Sprint("edge-", index)
			for range 100 {
				c.attach(id, Client{}, c.random.IntN(3))
			}
			for _, move := range c.relays[id].PlanMoves(c.now, false) {
				move.Session.Move(move.Handoff)
			}
		}
		if tick%4 == 3 {
			c.tick()
			continue
		}
		c.now = c.now.Add(TickInterval)
		for _, relay := range c.relays {
			relay.Tick(c.now, &c.evidence)
		}
	}
}

func TestReserveIsWholeForEachOfManyFailures(t *testing.T) {
	for seed := range uint64(8) {
		c := &fullCluster{testCluster: newTestCluster(12, seed)}
		c.run(14)
		for failure := range 8 {
			// Even seeds restart the relay after 0 to 7 s. Odd ones only lose its connections.
			id := fmt.Sprint("edge-", c.random.IntN(12))
			failed := c.relays[id]
			failed.SetAccepting(false)
			for _, entry := range slices.Collect(failed.ledger.ListViewers()) {
				failed.Release(entry)
				if c.attach(failed.PickFallbacks()[0], Client{Resume: true}, entry.Session.(*testViewer).rendition) == nil {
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
				if reserved := relay.GetReserved(); reserved > relay.getLimit(ledger.PriorityNewcomer)+2*testRates[2] || reserved < 0.7*testRate {
					t.Fatalf("seed %d: %s has reserved %.0f after failure %d, expected about %.0f", seed, id, reserved, failure, relay.getLimit(ledger.PriorityCrowd))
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

func TestSuddenLossLeavesOutTheTurnover(t *testing.T) {
	var r refill
	runTicks := func(count int, releasedRate, admittedRate float64) {
		for range count {
			r.advance()
			r.releases[r.position], r.admissions[r.position] = releasedRate, admittedRate
		}
	}
	expectLoss := func(expected float64) {
		t.Helper()
		if loss := r.getSuddenLoss(); loss != expected {
			t.Fatalf("the sudden loss is %v, expected %v", loss, expected)
		}
	}
	runTicks(releaseHoldTicks, 10, 10) // a new loss counts although it is replaced
	expectLoss(10 * releaseHoldTicks)
	runTicks(releaseHoldTicks, 10, 10)
	expectLoss(0)
	runTicks(1, 110, 10)
	expectLoss(100)
	runTicks(releaseHoldTicks, 0, 0)
	runTicks(1, 100, 0) // the previous loss does not hide this one
	expectLoss(100)
}
