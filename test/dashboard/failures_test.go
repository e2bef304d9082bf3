//go:build video

package dashboard

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func TestRelayFailuresAreNamed(t *testing.T) {
	f := startFixture(t, 3)
	f.startPublisher("shop")
	const viewerCount = 4
	f.startViewers("shop", viewerCount)
	harness.WaitUntil(t, "the viewers are counted", func() bool { return countViewers(f.getStatus()) == viewerCount })
	var exactFrom time.Time
	f.checkStatus = func(requestedAt time.Time, status admin.Status) {
		if count := countViewers(status); count > viewerCount && requestedAt.After(exactFrom) {
			t.Errorf("the status counts %d viewers of %d", count, viewerCount)
		}
	}
	killed := f.findBusiestRelay("shop")
	f.requireNamed("relay_down", killed.ID, func() { killed.Kill() })
	f.page.waitForText("readiness", "^Degraded: 1 problem$")
	harness.RequireNoError(t, killed.Start())
	f.waitUntilHealthy()

	frozen, resume := f.findBusiestRelay("shop"), func() {}
	f.requireNamed("relay_down", frozen.ID, func() {
		// A frozen relay's last report counts until it is overdue, and its viewers may resume sooner.
		resume, exactFrom = frozen.Pause(), time.Now().Add(1750*time.Millisecond)
	})
	f.page.saveScreenshot("relay-down")
	f.checkStatus = nil // it reports its former viewers until it has read that they left
	resume()
	f.waitUntilHealthy()
}

func TestHallFailuresAreNamed(t *testing.T) {
	f := startFixture(t, 2)
	f.startPublisher("shop")
	f.startViewers("shop", 1)
	f.page.waitForText("stream", `shop live.* 1 viewer`)
	f.checkStatus = func(_ time.Time, status admin.Status) {
		if slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool { return problem.Node == "origin-b0" }) {
			t.Errorf("the surviving hall is blamed: %+v", status.Problems)
		}
	}
	f.requireNamed("origin_down", "origin-a0", func() { f.FindNode("origin-a0").Kill() })
	f.page.waitForText("halls", `a\s+1 of 1 down(?s).*b\s+1 up`)
	f.checkStatus = nil

	f.requireNamed("shard_down", "origin-a0 and origin-b0", func() { f.FindNode("origin-b0").Kill() })
	f.page.waitForText("totals", `1 without video(?s).*Worst delay\s+No video`)
	f.page.waitForText("streams", `shop\s+no origin`)
	if status := f.getStatus(); status.Ready || status.StreamCount != 1 || len(status.Problems) != 1 {
		t.Errorf("the status without halls is %+v", status)
	}
	f.page.saveScreenshot("halls-down")
	harness.RequireNoError(t, f.FindNode("origin-a0").Start())
	harness.RequireNoError(t, f.FindNode("origin-b0").Start())
	f.waitUntilHealthy()
}

func TestDirectoryFailuresAreNamed(t *testing.T) {
	f := startFixture(t, 1)
	leader := f.FindNode(f.getStatus().Leader)
	followers := slices.DeleteFunc(f.ListNodes(), func(node *cluster.Node) bool { return node.Tier != scenario.TierDirectory || node == leader })
	f.requireNamed("replica_down", followers[0].ID, func() { followers[0].Kill() })
	harness.RequireNoError(t, followers[0].Start())
	f.waitUntilHealthy()

	// The page's own replica, which also leads, accepts connections and never answers.
	f.openDashboard(leader)
	f.requireNamed("replica_down", leader.ID, func() { leader.Pause() })
	f.page.waitForText("leader", "moved to")
	f.requireNamed("directory_no_leader", "no leader", func() { followers[0].Kill() })
	f.page.waitForText("problems", leader.ID+"(?s).*"+followers[0].ID+"|"+followers[0].ID+".*"+leader.ID)
	f.page.requireTrue("document.getElementById('main').classList.contains('stale')")
	f.page.saveScreenshot("no-leader")
	followers[1].Kill()
	f.page.waitForText("readiness", "No current data")
	if status := f.getStatus(); status.Problems[0].Kind != "directory_unreachable" {
		t.Errorf("the status without replicas is %+v", status)
	}
}

func TestSilentReplicaMakesFiguresStale(t *testing.T) {
	f := startFixture(t, 1, func(options *cluster.Options) { options.Scenario.Topology.Directory.Replicas = 1 })
	f.FindNode("directory-1").Pause()
	pausedAt := time.Now()
	if f.page.waitForText("error", "stale, from"); time.Since(pausedAt) > namingDeadline {
		t.Errorf("the figures were shown as current for %v", time.Since(pausedAt))
	}
}

func (f *fixture) requireNotReady(id, expectedReason string) {
	if statusCode, body := f.fetchMonitor(id, "/readyz"); statusCode != http.StatusServiceUnavailable || !strings.Contains(body, expectedReason) {
		f.t.Errorf("/readyz of %s gave %d %q, expected %q", id, statusCode, body, expectedReason)
	}
}

func TestFullDiskIsNamed(t *testing.T) {
	disk := harness.CreateDirectory(t)
	if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=256m"); err != nil {
		t.Fatalf("this test needs the right to mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { syscall.Unmount(disk, syscall.MNT_DETACH) })
	f := startFixture(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			if node.ID == "origin-b0" {
				node.DataDirectory = filepath.Join(disk, "origin")
			}
		}
	})
	filler, err := os.Create(filepath.Join(disk, "filler"))
	harness.RequireNoError(t, err)
	defer filler.Close()
	f.requireNamed("disk_full", "origin-b0", func() {
		for block := make([]byte, 1<<20); err == nil; {
			_, err = filler.Write(block)
		}
	})
	f.requireNotReady("origin-b0", "full disk")
	_, metrics := f.fetchMonitor(f.getStatus().Leader, "/metrics")
	if f.getStatus().Ready || !strings.Contains(metrics, `kind="disk_full",node="origin-b0",runbook="The disk is filling",severity="critical"} 1`) {
		t.Error("the cluster is ready, or its metrics lack the problem")
	}

	encoder := f.startEncoder("camera", f.signPublishToken("camera"))
	harness.WaitUntil(t, "the encoder is disconnected", encoder.hasExited.Load)
	f.waitForEvent("camera", "encoder left.*not on air.*disk is nearly full")
	f.startPublisher("shop")
	f.page.waitForText("streams", `shop\s+queued`)
	f.page.waitForText("problems", "Broadcasters in the queue")
	f.page.clickButton("streams", "shop")
	f.page.waitForText("stream", `shop queued(?s).*Waiting at central-\d: the origin's disk is nearly full`)
	f.page.saveScreenshot("disk-full")
	harness.RequireNoError(t, filler.Truncate(0))
	f.page.waitForText("streams", `shop\s+live`)
	f.waitUntilHealthy()
}

// startAgent registers an edge that has a real agent and nothing else. No process can be given a wall clock of its own.
func (f *fixture) startAgent(id string, skew *atomic.Int64) *agent.Agent {
	keys, err := auth.LoadRoleKeys(f.KeyDirectory, topology.RoleRelay)
	harness.RequireNoError(f.t, err)
	directory, err := agent.New(config.Node{
		ID: id, Advertise: "127.0.0.1:1", Replicas: f.ListAddresses(scenario.TierDirectory, cluster.GetNodeAddress), DataDirectory: harness.CreateDirectory(f.t),
		EgressMbps: 1, Relay: config.Relay{Tier: topology.TierEdge, PublicURL: "http://127.0.0.1:1"},
	}, keys, slog.New(slog.DiscardHandler))
	harness.RequireNoError(f.t, err)
	go directory.Run(f.t.Context(), func(bool) topology.Report {
		return topology.Report{WallTime: time.Now().Add(time.Duration(skew.Load())).UnixMilli()}
	})
	harness.WaitUntil(f.t, id+" is activated", directory.IsActivated)
	return directory
}

func TestExpiredCertificateIsNamed(t *testing.T) {
	files := harness.WriteCertificate(t)
	var id string
	f := startFixture(t, 2, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			if node.Relay.Tier == topology.TierEdge && (id == "" || id == node.ID) {
				id, node.Relay.TLS, node.Relay.PublicURL = node.ID, files, strings.Replace(node.Relay.PublicURL, "http:", "https:", 1)
				node.Relay.ResumeURL = node.Relay.PublicURL
			}
		}
	})
	peer := f.startAgent("peer", new(atomic.Int64))
	isRedirectTarget := func() bool {
		return peer.GetView().Nodes[id].IsUsable() || slices.ContainsFunc(peer.GetLoads().Relays, func(load topology.RelayLoad) bool { return load.NodeID == id && load.Free+load.ReserveFree > 0 })
	}
	f.requireNamed("certificate_expiring", id, func() { harness.ReplaceCertificate(t, files, time.Now().Add(time.Hour)) })
	harness.WaitUntil(t, "its peers may redirect to the edge", isRedirectTarget)
	f.requireNamed("certificate_invalid", id, func() { harness.ReplaceCertificate(t, files, time.Now().Add(-time.Hour)) })
	f.requireNotReady(id, "expired")
	harness.WaitUntil(t, "no peer redirects to the edge", func() bool { return !isRedirectTarget() })
	harness.ReplaceCertificate(t, files, time.Now().Add(80*24*time.Hour))
	harness.WaitUntil(t, "the edge is usable again", func() bool { return peer.GetView().Nodes[id].IsUsable() })
	f.waitUntilHealthy()
}

func TestClockSkewIsNamed(t *testing.T) {
	f := startFixture(t, 1)
	var skew atomic.Int64
	f.startAgent("edge-skewed", &skew)
	f.requireNamed("clock_skew", "edge-skewed is 30 s behind", func() { skew.Store(int64(-30 * time.Second)) })
	f.requireNamed("clock_skew", "edge-skewed is 30 s ahead", func() { skew.Store(int64(30 * time.Second)) })
	skew.Store(0)
	f.waitUntilHealthy()
	nodes, err := f.Admin.ListNodes(t.Context())
	harness.RequireNoError(t, err)
	for _, node := range nodes {
		if node.LastReport.ClockOffsetSeconds == nil {
			t.Errorf("%s does not report its clock", node.ID)
		}
	}
}

func TestQuotaIsNamed(t *testing.T) {
	f := startFixture(t, 1, func(options *cluster.Options) {
		options.Scenario.Topology.Cloud = &scenario.Cloud{Mbps: 1000, Quota: 1, BootS: []scenario.Boot{{Seconds: 60}}}
	})
	f.requireNamed("quota_reached", "directory.cloud.quota is 1", func() {
		sale := admin.Sale{Stream: "shop", Opens: time.Now().Add(time.Minute), Ends: time.Now().Add(time.Hour), ExpectedViewers: 100_000, Bitrates: []uint64{3e6}}
		_, err := f.Admin.AddSale(t.Context(), sale)
		harness.RequireNoError(t, err)
	})
	f.page.waitForText("autoscaler", `capped by the quota; \d+ are needed(?s).*no boot has been timed`)
}
