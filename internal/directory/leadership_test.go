package directory_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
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

// startRelayBehindProxy returns an activated relay, and its only path to the first replica.
func (c *testCluster) startRelayBehindProxy(id string) (*testNode, *proxy) {
	path, settings := newProxy(c.t), c.describeRelay(id, topology.TierCentral)
	path.target.Store(&c.addresses[0])
	settings.Replicas = []string{path.address}
	relay := c.startNode(settings)
	waitUntil(c.t, id+" is activated", relay.IsActivated)
	return relay, path
}

func TestDuplicateWaitsForFirstLeaseOfNewLeader(t *testing.T) {
	cluster, _ := startShop(t)
	_, path := cluster.startRelayBehindProxy("twin")
	cluster.replicas[0].stop()
	second := cluster.startRelay("twin", topology.TierCentral)
	path.blocked.Store(true)
	start := time.Now()
	cluster.startReplica(cluster.replicas[0])
	waitUntil(t, "the second process is activated", second.IsActivated)
	if waited := time.Since(start); waited < leader.FirstLeaseDuration {
		t.Errorf("the second process displaced the first after %v, expected at least %v", waited, leader.FirstLeaseDuration)
	}
}

func TestRestartDoesNotWaitForFirstLeaseOfNewLeader(t *testing.T) {
	cluster, _ := startShop(t)
	settings := cluster.describeRelay("restarted", topology.TierCentral)
	requirePromptActivation(t, cluster, settings, settings)
}

func TestRestartAtTheSameAddressNeedsNoBootLog(t *testing.T) {
	cluster, _ := startShop(t)
	settings := cluster.describeRelay("restarted", topology.TierCentral)
	settings.Listen, settings.Advertise = ":7000", "127.0.0.1:7000"
	rebooted := settings
	rebooted.DataDirectory = t.TempDir()
	requirePromptActivation(t, cluster, settings, rebooted)
}

// Like a node behind NAT after a reboot, the new process has neither proof that the recorded one has exited.
func TestNodeIsNotDownWhileItsActivationIsDeferred(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	first := cluster.startRelay("rebooted", topology.TierCentral)
	waitUntil(t, "the first process is activated", first.IsActivated)
	cluster.replicas[0].stop()
	first.stop()
	cluster.startReplica(cluster.replicas[0])
	second := cluster.startRelay("rebooted", topology.TierCentral)
	for ; !second.IsActivated(); time.Sleep(100 * time.Millisecond) {
		for _, problem := range cluster.getStatus().Problems {
			if problem.Node == "rebooted" {
				t.Fatalf("the status has %+v", problem)
			}
		}
	}
}

// requirePromptActivation replaces the process of settings by that of nextSettings while the only replica restarts.
func requirePromptActivation(t *testing.T, cluster *testCluster, settings, nextSettings config.Node) {
	first := cluster.startNode(settings)
	waitUntil(t, "the first process is activated", first.IsActivated)
	cluster.replicas[0].stop()
	first.stop()
	start := time.Now()
	cluster.startReplica(cluster.replicas[0])
	waitUntil(t, "the second process is activated", cluster.startNode(nextSettings).IsActivated)
	if waited := time.Since(start); waited >= leader.FirstLeaseDuration {
		t.Errorf("the restarted node was activated after %v, expected less than %v", waited, leader.FirstLeaseDuration)
	}
}

func TestUndrainNeedsTheRelaysConfirmation(t *testing.T) {
	cluster, _ := startShop(t)
	_, path := cluster.startRelayBehindProxy("silent")
	cluster.requireAnswer(http.StatusOK, cluster.fetchRequestID(), "POST /v1/nodes/silent/drain")
	path.blocked.Store(true)
	cluster.requireAnswer(http.StatusServiceUnavailable, cluster.fetchRequestID(), "POST /v1/nodes/silent/undrain")
}

func TestNewProcessRegistersAfterRunningOnesInRestore(t *testing.T) {
	cluster, _ := startShop(t)
	checkpoint := cluster.fetchCheckpoint()
	start := time.Now()
	cluster.restoreDirectory(checkpoint)
	cluster.startOrigin("a", 0)
	waitUntil(t, "the origin has a record", func() bool { return cluster.getStatus().Tiers["origin"].NodeCount == 1 })
	if waited := time.Since(start); waited < 2*time.Second {
		t.Errorf("a new process took the ID after %v, expected that a running one has 2 s to claim it", waited)
	}
}

func TestReplicaRestartsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, config.Directory{})
	cluster.waitUntilCaughtUp()
	cluster.replicas[0].stop()
	cluster.restartReplica(cluster.replicas[1], cluster.replicas[1].settings.DataDirectory)
	if cluster.findLeader() == cluster.replicas[0] {
		t.Error("the stopped replica is named as the leader")
	}
}

func TestNodeFindsALeaderThatHasMoved(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, config.Directory{})
	cluster.waitUntilCaughtUp()
	settings := cluster.describeRelay("outdated", topology.TierEdge)
	settings.Replicas = slices.Clone(settings.Replicas)
	settings.Replicas[slices.Index(cluster.replicas, cluster.findLeader())], _ = reserveAddresses(t) // nothing listens there
	cluster.startRelay("first", topology.TierEdge)                                                   // so that the leader has as many callers as its followers
	waitUntil(t, "the relay is activated", cluster.startNode(settings).IsActivated)
}
