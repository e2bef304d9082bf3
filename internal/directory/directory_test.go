package directory_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func requireStatusCode(t *testing.T, err error, expected int) {
	t.Helper()
	if refusal, ok := errors.AsType[*admin.Error](err); !ok || refusal.StatusCode != expected {
		t.Fatalf("error %v, expected status %d", err, expected)
	}
}

func TestRelayIsPlacedDrainedSealedAndReturns(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, config.Directory{})
	edge, leaving := cluster.startRelay("edge", topology.TierEdge), cluster.startRelay("c0", topology.TierCentral)
	cluster.startRelay("c1", topology.TierCentral)
	silent := cluster.startRelay("c2", topology.TierCentral)
	cluster.startOrigin("a", 0)
	if cluster.getStatus().Ready {
		t.Fatal("ready without an origin in hall b")
	}
	cluster.startOrigin("b", 0)
	waitUntil(t, "the cluster is ready and balanced", func() bool {
		return cluster.getStatus().Ready && edge.IsActivated() && edge.countSlots("edge") == 0 && len(edge.GetLoads().Relays) == 4 &&
			min(edge.countSlots("c0"), edge.countSlots("c1"), edge.countSlots("c2")) == 170
	})

	for _, replica := range cluster.replicas { // two of them forward
		node, err := cluster.newReplicaClient(replica).DrainNode(t.Context(), "c0")
		if err != nil || node.State != admin.StateDraining {
			t.Fatalf("drain through %s: %+v, error %v", replica.settings.ID, node, err)
		}
	}
	waitUntil(t, "the draining relay has no slot", func() bool { return edge.countSlots("c0") == 0 })
	leaving.report.Store(&topology.Report{Sealed: true, Free: math.NaN()})
	waitUntil(t, "the relay is sealed", func() bool { return edge.getRecord("c0").State == topology.StateSealed })
	_, err := cluster.admin.UndrainNode(t.Context(), "c0")
	requireStatusCode(t, err, http.StatusConflict)

	sealedIncarnation := edge.getRecord("c0").Incarnation
	leaving.stop()
	cluster.startNode(leaving.settings)
	silent.stop()
	waitUntil(t, "the restarted relay has replaced the silent one", func() bool {
		record := edge.getRecord("c0")
		return record.IsUsable() && record.Incarnation > sealedIncarnation && edge.countSlots("c0") == 256 && !edge.getRecord("c2").Alive
	})
	requireStatusCode(t, cluster.admin.RemoveNode(t.Context(), "c1"), http.StatusConflict)
	requireNoError(t, cluster.admin.RemoveNode(t.Context(), "c2"))
	waitUntil(t, "the removed relay has left the view", func() bool { return edge.getRecord("c2").ID == "" })
}

func TestSealedCloudInstanceCannotRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	cloud := cluster.startRelay("initial-0", topology.TierCloud)
	requireNoError(t, cloud.RequestDrain(t.Context()))
	cloud.report.Store(&topology.Report{Sealed: true})
	waitUntil(t, "the instance is sealed", func() bool { return cloud.getRecord("initial-0").State == topology.StateSealed })
	cloud.stop()
	restarted := cluster.startNode(cloud.settings)
	waitUntil(t, "the activation is decided", func() bool { return restarted.IsActivated() || len(restarted.runError) > 0 })
	if restarted.IsActivated() || !strings.Contains(fmt.Sprint(<-restarted.runError), "sealed") {
		t.Fatal("expected a refusal that names the seal")
	}
}

func TestSecondProcessWithSameIDWaitsForTheFirstToStop(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	first := cluster.startRelay("twin", topology.TierCentral)
	waitUntil(t, "the first process is activated", first.IsActivated)
	second := cluster.startRelay("twin", topology.TierCentral)
	cluster.waitForDuplicate("twin")
	if !first.IsActivated() || second.IsActivated() {
		t.Fatal("the second process has displaced the first")
	}
	first.stop()
	waitUntil(t, "the second process is activated", second.IsActivated)
}

func TestDisplacedProcessDoesNotActivateAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	path := newProxy(t)
	path.target.Store(&cluster.addresses[0])
	settings := cluster.describeRelay("twin", topology.TierCentral)
	settings.Replicas = []string{path.address}
	first := cluster.startNode(settings)
	waitUntil(t, "the first process is activated", first.IsActivated)
	path.blocked.Store(true)
	second := cluster.startRelay("twin", topology.TierCentral)
	waitUntil(t, "the second process is activated", second.IsActivated)
	path.blocked.Store(false)
	cluster.startRelay("witness", topology.TierEdge)
	waitUntil(t, "the first process has sent another heartbeat", func() bool { return first.getRecord("witness").Alive })
	if first.IsActivated() || !second.IsActivated() {
		t.Fatal("the displaced process activated again")
	}
	cluster.waitForDuplicate("twin")
}

func (c *testCluster) waitForDuplicate(id string) {
	waitUntil(c.t, "the status names the second process", func() bool {
		return slices.ContainsFunc(c.getStatus().Problems, func(problem admin.Problem) bool {
			return problem.Kind == string(topology.FaultDuplicateNode) && problem.Node == id
		})
	})
}

func TestStreamsAreReportedSpreadEndedAndRevoked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{ShardCount: 2})
	ctx, keys := t.Context(), cluster.loadKeys(topology.RoleRelay)
	relay, origin := cluster.startRelay("c0", topology.TierCentral), cluster.startOrigin("a", 0)
	cluster.startRelay("c1", topology.TierCentral)
	cluster.startRelay("c2", topology.TierCentral)
	for expected := uint32(1); expected <= 2; expected++ {
		if epoch, err := relay.openEpoch(ctx, keys, "star"); err != nil || epoch != expected {
			t.Fatalf("epoch %d, error %v; expected epoch %d", epoch, err, expected)
		}
	}
	if _, err := relay.OpenBroadcast(ctx, "<b>/\n", cluster.signPublishToken(time.Now())); err == nil || !strings.Contains(err.Error(), "stream name") {
		t.Fatalf("error %v, expected a refusal of the stream name", err)
	}
	origin.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "star", Epoch: 2}, {Stream: "other", Epoch: 1}}})
	relay.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "star", Viewers: 70, ParentRate: 4e7}}})
	waitUntil(t, "the hot stream has a third holder", func() bool {
		stream, _ := cluster.admin.GetStream(ctx, "star")
		return stream.Open && stream.ViewerCount == 70 && len(stream.Holders) == 3 && len(relay.GetView().GetSlots("star")) == 3
	})
	if page, err := cluster.admin.ListStreams(ctx, "", 1); err != nil || len(page.Streams) != 1 || page.Next != "other" {
		t.Fatalf("page %+v, error %v; expected only stream other", page, err)
	}
	if top, err := cluster.admin.ListTopStreams(ctx, 1); err != nil || len(top) != 1 || top[0].Name != "star" {
		t.Fatalf("top streams %+v, error %v; expected star", top, err)
	}

	stream, err := cluster.admin.EndStream(ctx, "star", true)
	requireNoError(t, err)
	waitUntil(t, "the origin sees the termination", func() bool { return origin.GetView().Terminated["star"] == 2 })
	if _, err := relay.OpenBroadcast(ctx, "star", cluster.signPublishToken(stream.RevokedAt)); !errors.Is(err, topology.ErrRevoked) {
		t.Fatalf("error %v, expected ErrRevoked", err)
	}
	testutil.WaitUntil(t, "an encoder with the revoked token is refused", func() bool {
		return relay.AuthorizeEncoder(ctx, "star", cluster.signPublishToken(stream.RevokedAt)) != nil
	})
	if refusal := relay.AuthorizeEncoder(ctx, "star", cluster.signPublishToken(stream.RevokedAt.Add(time.Second))); refusal != nil {
		t.Fatalf("an encoder with a later token got %v", refusal)
	}
	_, err = relay.OpenBroadcast(ctx, "star", cluster.signPublishToken(stream.RevokedAt.Add(time.Second)))
	requireNoError(t, err)
	_, err = cluster.admin.GetStream(ctx, "a/b\n")
	requireStatusCode(t, err, http.StatusNotFound)
}

func TestAnnouncedSaleRentsAnInstance(t *testing.T) {
	t.Parallel()
	launched := make(chan string, 8)
	cloud, err := provider.NewProcess(provider.ProcessConfig{
		Behavior:   provider.Behavior{Quota: 1, BootDelays: []time.Duration{time.Millisecond}},
		StartRelay: func(id string) error { launched <- id; return nil }, StopRelay: func(string) error { return nil },
	})
	requireNoError(t, err)
	defer cloud.Close()
	cloudServer := httptest.NewServer(provider.NewHandler(cloud, "secret"))
	defer cloudServer.Close()
	cluster := startCluster(t, 1, config.Directory{Cloud: config.Cloud{Quota: 1, NodeMbps: 800, URLs: []string{cloudServer.URL}, Secret: "secret"}})
	cluster.startRelay("edge", topology.TierEdge).report.Store(&topology.Report{Limit: 9e7, ViewerRate: 1e6, Viewers: 10})

	_, err = cluster.admin.AddSale(t.Context(), admin.Sale{Stream: "star", Opens: time.Now(), Ends: time.Now().Add(-time.Hour), ExpectedViewers: 1})
	requireStatusCode(t, err, http.StatusBadRequest)
	sale, err := cluster.admin.AddSale(t.Context(), admin.Sale{
		Stream: "star", Opens: time.Now().Add(time.Minute), Ends: time.Now().Add(time.Hour), ExpectedViewers: 50_000,
	})
	requireNoError(t, err)
	waitUntil(t, "an instance is launched", func() bool { return len(launched) > 0 })
	waitUntil(t, "the instance is activated", cluster.startRelay(<-launched, topology.TierCloud).IsActivated)
	if status := cluster.getStatus(); status.Tiers["cloud"].LiveCount != 1 || status.Autoscaler.LastAction == "" {
		t.Fatalf("status %+v, expected one live cloud relay and the autoscaler's reason", status)
	}
	if sales, err := cluster.admin.ListSales(t.Context()); err != nil || len(sales) != 1 || sales[0].ID != sale.ID {
		t.Fatalf("sales %+v, error %v; expected %+v", sales, err, sale)
	}
	requireNoError(t, cluster.admin.RemoveSale(t.Context(), sale.ID))
	requireStatusCode(t, cluster.admin.RemoveSale(t.Context(), sale.ID), http.StatusNotFound)
}

func TestRolesAndTokensAreChecked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	waitUntil(t, "the origin is activated", cluster.startOrigin("a", 0).IsActivated)
	for _, request := range []struct {
		role       topology.Role
		path, body string
	}{
		{topology.RoleRelay, "/raft/v1/envelopes", ""},
		{topology.RoleRelay, "/v1/sales", "{}"},
		{topology.RoleOrigin, protocol.PathOpen, `{"stream":"star"}`},
		{topology.RoleAdmin, protocol.PathHeartbeat, "{}"},
		{topology.RoleRelay, protocol.PathHeartbeat, `{"node":"origin-a0"}`},
		{topology.RoleRelay, protocol.PathHeartbeat, `{"node":"x","activate":{"id":"x","role":"origin","hall":"b","address":"x:1"}}`},
	} {
		client := protocol.NewHTTPClient(cluster.loadKeys(request.role))
		response, err := client.Post("https://"+cluster.addresses[0]+request.path, "", strings.NewReader(request.body))
		requireNoError(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusForbidden {
			t.Errorf("%+v: status %d, expected 403", request, response.StatusCode)
		}
	}
	adminKeys, foreignRoot := cluster.loadKeys(topology.RoleAdmin), t.TempDir()
	requireNoError(t, auth.CreateKeys(foreignRoot))
	foreignKeys, err := auth.LoadRoleKeys(foreignRoot, topology.RoleAdmin)
	requireNoError(t, err)
	publish, _ := adminKeys.SignToken(auth.ScopePublish, auth.AnyStream, time.Now(), time.Hour)
	expired, _ := adminKeys.SignToken(auth.ScopeAdmin, "", time.Now().Add(-time.Hour), time.Minute)
	foreign, _ := foreignKeys.SignToken(auth.ScopeAdmin, "", time.Now(), time.Hour)
	for _, token := range []string{"", publish, expired, foreign} {
		_, err := admin.NewClient([]string{"http://" + cluster.replicas[0].adminProxy.address}, token).GetStatus(t.Context())
		requireStatusCode(t, err, http.StatusUnauthorized)
	}
}

func TestCachedViewSurvivesRestartDuringOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	relay := cluster.startRelay("c0", topology.TierCentral)
	waitUntil(t, "the relay holds slots", func() bool { return relay.IsActivated() && relay.countSlots("c0") == 256 })
	cluster.replicas[0].stop()
	relay.stop()
	restarted := cluster.startNode(relay.settings)
	if restarted.IsActivated() || restarted.GetView() == nil || restarted.countSlots("c0") != 256 {
		t.Fatal("expected the cached view and no activation")
	}
	requireNoError(t, directory.Bootstrap(cluster.replicas[0].settings)) // must not erase the log
	cluster.startReplica(cluster.replicas[0])
	waitUntil(t, "the relay has a second incarnation", func() bool { return restarted.IsActivated() && restarted.getRecord("c0").Incarnation == 2 })
}

func TestEpochsRiseThroughReplicaFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, config.Directory{})
	keys, relay := cluster.loadKeys(topology.RoleRelay), cluster.startRelay("c0", topology.TierCentral)
	var mutex sync.Mutex
	issued, highest := map[uint32]bool{}, uint32(0)
	getHighest := func() uint32 { mutex.Lock(); defer mutex.Unlock(); return highest }
	for range 4 {
		startTask(t, func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				before := getHighest()
				if epoch, err := relay.openEpoch(ctx, keys, "star"); err == nil {
					mutex.Lock()
					if issued[epoch] || epoch <= before {
						t.Errorf("epoch %d was issued twice, or after epoch %d", epoch, before)
					}
					issued[epoch], highest = true, max(highest, epoch)
					mutex.Unlock()
				}
			}
		})
	}
	waitForEpochs := func(fault string) {
		start, before := time.Now(), getHighest()
		waitUntil(t, "epochs are issued after "+fault, func() bool { return getHighest() > before+8 })
		t.Logf("%s: epochs resumed after %s", fault, time.Since(start).Round(10*time.Millisecond))
	}
	waitForEpochs("the start")
	oldDisks := map[*testReplica]string{}
	for _, replica := range cluster.replicas {
		replica.stop()
		oldDisks[replica] = t.TempDir()
		requireNoError(t, os.CopyFS(oldDisks[replica], os.DirFS(replica.settings.DataDirectory)))
	}
	for _, replica := range cluster.replicas {
		cluster.startReplica(replica)
	}
	waitForEpochs("a restart of all replicas")

	cluster.waitUntilCaughtUp()
	cluster.restartReplica(cluster.findLeader(), "")
	waitForEpochs("a leader restart with an empty disk")
	cluster.waitUntilCaughtUp()
	leader := cluster.findLeader()
	cluster.restartReplica(leader, oldDisks[leader])
	waitForEpochs("a leader restart with an old disk")
	cluster.waitUntilCaughtUp()
	leader = cluster.findLeader()
	leader.nodeProxy.blocked.Store(true)
	waitForEpochs("a silent loss of the leader's inbound traffic")
	leader.nodeProxy.blocked.Store(false)
	cluster.findLeader().stop()
	waitForEpochs("a leader stop")
}
