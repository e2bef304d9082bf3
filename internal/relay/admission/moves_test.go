package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// namedSession ignores its handoffs.
type namedSession string

func (namedSession) CanMove(wire.HandoffReason) bool { return true }
func (namedSession) Move(wire.Handoff)               {}

func (c *testCluster) addViewer(id string, name namedSession, kind ledger.Kind, rate float64) {
	c.relays[id].SetSession(c.relays[id].Open(c.now, "star", ledger.Cost{Kind: kind, Rate: rate}), name)
}

// runMoves returns the sessions that edge-0 first asks to move within duration, and when.
func (c *testCluster) runMoves(duration time.Duration) (moves []Move, elapsed time.Duration) {
	for ; len(moves) == 0 && elapsed < duration; elapsed += TickInterval {
		c.tick()
		moves = c.relays["edge-0"].PlanMoves(c.now, false)
	}
	return moves, elapsed
}

func TestBalanceMovesTheOldestNativeViewerAndNoneThatIsNew(t *testing.T) {
	c := newTestCluster(6, 1)
	c.addViewer("edge-0", "stock player", ledger.KindHLS, 0.01*testRate)
	c.addViewer("edge-0", "oldest", ledger.KindViewer, 0.05*testRate)
	c.tick()
	c.addViewer("edge-0", "newer", ledger.KindViewer, c.relays["edge-0"].getLimit(ledger.PriorityKeep)-0.02*testRate)
	moves, elapsed := c.runMoves(time.Minute)
	if len(moves) != 1 || moves[0].Session != namedSession("oldest") || elapsed < 5*time.Second {
		t.Fatalf("got the moves %v after %v, expected that of the oldest viewer after at least 5 s", moves, elapsed)
	}
}

func TestOverloadMovesAViewerAtOnce(t *testing.T) {
	c := newTestCluster(6, 1)
	for range 100 {
		c.addViewer("edge-0", "new", ledger.KindHLS, 0.01*testRate)
	}
	if moves, _ := c.runMoves(TickInterval); len(moves) == 0 || moves[0].Handoff.Reason != wire.HandoffOverload {
		t.Fatalf("got the moves %v, expected some for overload", moves)
	}
}

func TestOverloadMovesViewersWithinTheRackOnlyIfNoOtherHasCapacity(t *testing.T) {
	for _, rackSize := range []int{4, 6} {
		c := newSpreadCluster(6, func(index int, node *topology.Node) { node.Rack = fmt.Sprint(index / rackSize) })
		for range 100 {
			c.addViewer("edge-0", "new", ledger.KindViewer, 0.01*testRate)
		}
		moves, _ := c.runMoves(TickInterval)
		if len(moves) == 0 {
			t.Errorf("with racks of %d, no viewer moved", rackSize)
		}
		for _, move := range moves {
			if rack := c.view.Nodes[move.Handoff.URL].Rack; rackSize < 6 && rack == "0" {
				t.Errorf("a viewer moved to %s in the own rack", move.Handoff.URL)
			}
		}
	}
}

func TestEncodersSellerStaysAtItsEdge(t *testing.T) {
	for _, hasEncoder := range []bool{false, true} {
		c := newTestCluster(3, 1)
		central := *c.view.Nodes["edge-1"]
		central.Tier = topology.TierCentral
		c.view.Nodes[central.ID] = &central
		edge := c.relays["edge-0"]
		edge.SetView(c.view)
		if hasEncoder {
			edge.AdmitEncoder(c.now, "shop")
		}
		edge.AdmitBroadcaster(c.now, Client{Stream: "shop", Pinned: true}, 1000, namedSession("shop"))
		if moves, _ := c.runMoves(10 * time.Second); len(moves) == 0 != hasEncoder {
			t.Errorf("with hasEncoder %v, got the moves %v", hasEncoder, moves)
		}
	}
}

func TestCentralRelayAcceptsOnlyHandoffsThatItWillKeep(t *testing.T) {
	c := newTestCluster(3, 1)
	self := *c.view.Nodes["edge-0"]
	self.Tier = topology.TierCentral
	central := NewController(self, Settings{}, 1)
	central.SetView(c.view)
	central.SetAccepting(true)
	client := Client{Stream: "star", Resume: true, Handoff: wire.HandoffOverload}
	for central.AdmitViewer(c.now, &ViewerRequest{Client: client, Rates: testRates}).Action == Admit {
	}
	if surplus := central.getViewerSurplus(); central.GetReserved() == 0 || surplus.rate > 0 {
		t.Fatalf("it accepted %.0f, and would shed %.0f", central.GetReserved(), surplus.rate)
	}
}

func TestLateRelayAdvertisesNoCapacityForNewcomers(t *testing.T) {
	c := newTestCluster(2, 1)
	c.evidence.Delivery.WriteLag = 2 * time.Second
	c.tick()
	var report topology.Report
	if c.relays["edge-0"].FillReport(&report); report.Free+report.Spare+report.Refill > 0 || report.ReserveFree == 0 {
		t.Fatalf("report = %+v, expected capacity for resumes only", report)
	}
}

func TestSubscriptionsThatEndAreExpectedBack(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	relay.SetSubscriptions(10, 0.5*testRate)
	c.tick()
	before := relay.GetFree(ledger.PrioritySeller)
	relay.SetSubscriptions(0, 0)
	c.runMoves(5 * time.Second)
	during := relay.GetFree(ledger.PrioritySeller)
	c.runMoves(6 * time.Second)
	if after := relay.GetFree(ledger.PrioritySeller); during > before+1 || after < before+0.49*testRate {
		t.Fatalf("%.0f was free, then %.0f and %.0f; expected a rise only after 10 s", before, during, after)
	}
}

func TestRelayDeclinesMovesUntilItIsSteadyAfterAPause(t *testing.T) {
	t.Run("short", func(t *testing.T) { checkMovesAfterPause(t, 500*time.Millisecond, timing.SteadyTime) })
	t.Run("long", func(t *testing.T) { checkMovesAfterPause(t, 2*time.Second, healthscore.BasePenalty) })
}

func checkMovesAfterPause(t *testing.T, pause, recoveryTime time.Duration) {
	c := newTestCluster(2, 1)
	relay := c.relays["edge-0"]
	checkAdmissions := func(phase string, isSteady bool) {
		for reason, isExpected := range map[wire.HandoffReason]bool{
			"": true, wire.HandoffUpstreamLost: true,
			wire.HandoffDrain: isSteady, wire.HandoffOverload: isSteady, wire.HandoffRebalance: isSteady,
		} {
			client := forStar(Client{Resume: true, Handoff: reason})
			viewer := relay.AdmitViewer(c.now, &ViewerRequest{Client: client, Rates: testRates})
			seller := relay.AdmitBroadcaster(c.now, client, 1000, nil)
			if (viewer.Action == Admit) != isExpected || (seller.Action == Admit) != isExpected {
				t.Errorf("%s, handoff %q: got actions %d and %d, expected admission %v",
					phase, reason, viewer.Action, seller.Action, isExpected)
			}
		}
	}
	c.now = c.now.Add(pause + TickInterval)
	checkAdmissions("before the first tick", false)
	c.now = c.now.Add(-TickInterval) // which tick adds again
	c.tick()
	checkAdmissions("after the first tick", false)
	var report topology.Report
	if relay.FillReport(&report); report.ReserveFree+report.Refill+report.Spare > 0 {
		t.Errorf("report = %+v, expected no capacity for moves", report)
	}
	c.runMoves(recoveryTime)
	checkAdmissions("after recoveryTime", true)
}

func TestLostViewerTriesTheCentralTierAfterTwoHandoffs(t *testing.T) {
	c := newTestCluster(2, 1)
	central := *c.view.Nodes["edge-1"]
	central.ID, central.PublicURL, central.Tier = "central", "central", topology.TierCentral
	c.view.Nodes[central.ID] = &central
	relay := c.relays["edge-0"]
	relay.SetView(c.view)
	relay.SetLoads(&topology.Loads{ReceivedAt: c.now, Relays: []topology.RelayLoad{
		{NodeID: "edge-1", ReserveFree: testRate}, {NodeID: "central", ReserveFree: testRate},
	}})
	for handoffCount, expected := range []string{"edge-1", "edge-1", "central", "edge-1"} {
		if url, _ := relay.PickLostViewerTarget(handoffCount); url != expected {
			t.Errorf("after %d handoffs the target is %q, expected %q", handoffCount, url, expected)
		}
	}
}

func TestHandoffForOverloadIsRedirectedOnlyToKnownCapacity(t *testing.T) {
	c := newTestCluster(3, 1)
	request := ViewerRequest{Client: forStar(Client{Resume: true, Handoff: wire.HandoffOverload}), Rates: testRates}
	c.relays["edge-0"].SetAccepting(false)
	c.tick()
	if _, decision := c.join("edge-0", request); decision.Action != Admit {
		t.Errorf("action with capacity elsewhere is %d, expected Admit", decision.Action)
	}
	for _, relay := range c.relays {
		relay.SetAccepting(false)
	}
	c.tick()
	if decision := c.relays["edge-0"].AdmitViewer(c.now, &request); decision.Action != Decline {
		t.Errorf("action without capacity elsewhere is %d, expected Decline", decision.Action)
	}
}
