package directory_test

import (
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestOneOriginHoldsAHallOfAShardUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	// Leases do not expire while most nodes are silent.
	cluster.startRelay("edge-1", topology.TierEdge)
	cluster.startRelay("edge-2", topology.TierEdge)
	startOrigin := func(id string) *testNode {
		settings := cluster.describeRelay(id, "")
		settings.Origin = config.Origin{Hall: "a"}
		return cluster.startNode(settings)
	}
	holder, rival := startOrigin("first"), startOrigin("second")
	waitUntil(t, "an origin is refused", func() bool { return len(holder.runError)+len(rival.runError) > 0 })
	if len(holder.runError) > 0 {
		holder, rival = rival, holder
	}
	if err := <-rival.runError; err == nil || !strings.Contains(err.Error(), "node remove "+holder.settings.ID) {
		t.Fatalf("error is %v, expected it to name %s", err, holder.settings.ID)
	}
	waitUntil(t, "the holder is activated", holder.IsActivated)
	holder.stop()
	holder = startOrigin(holder.settings.ID)
	waitUntil(t, "the holder is activated after a restart", holder.IsActivated)
	holder.stop()
	waitUntil(t, "the holder is removed", func() bool { return cluster.admin.RemoveNode(t.Context(), holder.settings.ID) == nil })
	waitUntil(t, "the other origin is activated", startOrigin(rival.settings.ID).IsActivated)
}
