package origin

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
)

type unreachableDirectory struct{ CheckpointSource }

func (unreachableDirectory) IsActivated() bool { return false }

func TestOriginsAreRefusedUntilTheCachedViewTimesOut(t *testing.T) {
	start := time.Unix(0, 0)
	o := &Origin{checkpoints: &checkpointDriver{source: unreachableDirectory{}}, peerTrust: peerTrust{startedAt: start, isOpen: make(chan struct{})}}
	for _, elapsed := range []time.Duration{0, cachedViewTimeout - 1, cachedViewTimeout, time.Hour} {
		o.updatePeerTrust(start.Add(elapsed))
		isRefused := o.refusesReader(&link.Conn{PeerRole: topology.RoleOrigin})
		if isRefused != (elapsed < cachedViewTimeout) || o.refusesReader(&link.Conn{PeerRole: topology.RoleAdmin}) {
			t.Errorf("after %v, an origin is refused: %t", elapsed, isRefused)
		}
	}
}

type cachedDirectory struct {
	Directory
	view *topology.View
}

func (d cachedDirectory) GetView() *topology.View { return d.view }

func TestCachedViewIsNotTrustedOnceAnotherPeerHasConnected(t *testing.T) {
	start := time.Unix(0, 0)
	view := &topology.View{ShardCount: 1, Nodes: map[string]*topology.Node{"cached": {ID: "cached", Role: topology.RoleOrigin, Hall: "b"}}}
	for _, clientID := range []string{"cached", "replacement"} {
		o := &Origin{
			node: topology.Node{Hall: "a"}, directory: cachedDirectory{view: view},
			checkpoints: &checkpointDriver{source: unreachableDirectory{}}, peerTrust: peerTrust{startedAt: start, isOpen: make(chan struct{})},
		}
		o.observeRepairClient(clientID)
		if o.updatePeerTrust(start.Add(time.Hour)); o.trustsPeers() != (clientID == "cached") {
			t.Errorf("after a connection from %q, the cached view is trusted: %t", clientID, o.trustsPeers())
		}
	}
}
