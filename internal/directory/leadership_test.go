package directory_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestLeaderThatNoNodeReachesIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, config.Directory{})
	cluster.waitUntilCaughtUp()
	settings, isolated := cluster.describeRelay("c0", topology.TierCentral), cluster.findLeader()
	settings.Replicas = nil
	for _, replica := range cluster.replicas {
		if replica != isolated {
			settings.Replicas = append(settings.Replicas, replica.nodeProxy.address)
		}
	}
	waitUntil(t, "the relay is activated", cluster.startNode(settings).IsActivated)
}
