package admission

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// newPausedGateway returns a relay that has just paused with the sellers of the hot stream "star" and of "tail".
func newPausedGateway() (*testCluster, *Controller) {
	c := newTestCluster(3, 1)
	for _, id := range []string{"edge-0", "edge-1"} {
		central := *c.view.Nodes[id]
		central.Tier = topology.TierCentral
		c.view.Nodes[id], c.relays[id] = &central, NewController(central, Settings{}, 1)
		c.relays[id].SetAccepting(true)
	}
	c.view.HotStreams = map[string][]topology.Slot{"star": {{ID: "extra"}}}
	for _, relay := range c.relays {
		relay.SetView(c.view)
	}
	c.tick()
	gateway := c.relays["edge-0"]
	for _, stream := range []string{"star", "tail"} {
		gateway.AdmitBroadcaster(c.now, Client{Stream: stream, Pinned: true}, 1000, namedSession(stream))
	}
	for range 8 {
		c.now = c.now.Add(TickInterval)
		c.relays["edge-1"].Tick(c.now, &c.evidence)
	}
	c.tick()
	return c, gateway
}

func TestGatewayWithAFaultDeclinesSellersThatCanGoElsewhere(t *testing.T) {
	c, gateway := newPausedGateway()
	expectAction := func(stream string, reason wire.HandoffReason, expected Action) {
		t.Helper()
		client := Client{Stream: stream, Resume: true, Handoff: reason}
		if action := gateway.AdmitBroadcaster(c.now, client, 1000, nil).Action; action != expected {
			t.Errorf("the seller of %s with handoff %q got action %d, expected %d", stream, reason, action, expected)
		}
	}
	expectAction("tail", wire.HandoffUpstreamLost, Decline)
	expectAction("tail", "", Admit)
	for range healthscore.BasePenalty / TickInterval {
		c.tick()
	}
	expectAction("star", wire.HandoffUpstreamLost, Admit)
	expectAction("star", wire.HandoffRebalance, Decline)
	expectAction("tail", wire.HandoffRebalance, Admit)
	for range time.Minute / TickInterval {
		c.tick()
	}
	expectAction("star", wire.HandoffRebalance, Admit)
}

func TestOnlyAHotSellerLeavesAGatewayAfterItsFirstFault(t *testing.T) {
	c, gateway := newPausedGateway()
	expected := Move{namedSession("star"), wire.Handoff{URL: "edge-1", Reason: wire.HandoffRebalance}}
	if moves := gateway.PlanMoves(c.now, false); len(moves) != 1 || moves[0] != expected {
		t.Errorf("moves = %v, expected %v", moves, expected)
	}
}
