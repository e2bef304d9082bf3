package replay

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestOnlyThePresentPeerConfirmsACachedView(t *testing.T) {
	view := &topology.View{ShardCount: 2, Nodes: map[string]*topology.Node{
		"a0": {ID: "a0", Role: topology.RoleOrigin, Hall: "a"},
		"b0": {ID: "b0", Role: topology.RoleOrigin, Hall: "b"},
		"b1": {ID: "b1", Role: topology.RoleOrigin, Hall: "b", Shard: 1},
	}}
	for _, peerID := range []string{"b0", "b1", "a0", "replaced", ""} {
		if actual := arePeers(view, "a0", peerID); actual != (peerID == "b0") || arePeers(view, peerID, "a0") != actual {
			t.Errorf("arePeers of a0 and %q is %t", peerID, actual)
		}
	}
}
