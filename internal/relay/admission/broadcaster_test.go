package admission

import (
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestDisplacedBroadcasterTriesACentralRelayFirst(t *testing.T) {
	const centralID = "edge-1"
	c := newTestCluster(6, 1)
	c.view.Nodes[centralID].Tier = topology.TierCentral
	relay := NewController(*c.view.Nodes["edge-0"], Settings{}, 1)
	relay.SetView(c.view)
	c.relays["edge-0"] = relay
	c.tick()
	for range 100 {
		urls := relay.PickGatewayFallbacks()
		if urls[0] != centralID || slices.Contains(urls[1:], centralID) {
			t.Fatalf("fallbacks = %q, expected %q at index 0 only", urls, centralID)
		}
		if url := relay.drawSellerTarget(wire.HandoffOverload, testRates[0]).PublicURL; url != centralID {
			t.Fatalf("target of an overload handoff = %q, expected %q", url, centralID)
		}
	}
}
