package directory_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var discardLogger = slog.New(slog.DiscardHandler)

var requireNoError = testutil.RequireNoError

var waitUntil = testutil.WaitUntil

// reserveAddresses returns two addresses that no other test, of any process, gets until this test ends.
func reserveAddresses(t testing.TB) (nodeAddress, adminAddress string) {
	loopback := network.NewLoopback()
	t.Cleanup(func() { loopback.Close() })
	link, err := loopback.Attach(0, network.Rates{})
	requireNoError(t, err)
	return link.GetEndpoint().GetListenAddress(0), link.GetEndpoint().GetListenAddress(1)
}

// proxy keeps a replica's address bound across restarts, and can silently hold back its traffic.
type proxy struct {
	address string
	target  atomic.Pointer[string] // nil while the replica is stopped
	blocked atomic.Bool
}

func newProxy(t testing.TB) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	p := &proxy{address: listener.Addr().String()}
	t.Cleanup(func() { p.blocked.Store(false); listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serveClient(client)
		}
	}()
	return p
}

func (p *proxy) serveClient(client net.Conn) {
	defer client.Close()
	if target := p.target.Load(); target != nil {
		if server, err := net.Dial("tcp", *target); err == nil {
			go p.copyBytes(client, server)
			p.copyBytes(server, client)
		}
	}
}

func (p *proxy) copyBytes(destination, source net.Conn) {
	defer destination.Close()
	for buffer := make([]byte, 16<<10); ; {
		count, readErr := source.Read(buffer)
		for p.blocked.Load() {
			time.Sleep(20 * time.Millisecond)
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

type testReplica struct {
	settings              config.Node
	nodeProxy, adminProxy *proxy
	stop                  func()
}

// testCluster is a directory on loopback sockets.
type testCluster struct {
	t          testing.TB
	keyRoot    string
	addresses  []string
	replicas   []*testReplica
	adminToken string
	admin      *admin.Client
}

func startCluster(t testing.TB, replicaCount int, section config.Directory) *testCluster {
	c := &testCluster{t: t, keyRoot: t.TempDir()}
	requireNoError(t, auth.CreateKeys(c.keyRoot))
	var adminURLs []string
	for range replicaCount {
		replica := &testReplica{nodeProxy: newProxy(t), adminProxy: newProxy(t)}
		c.replicas, c.addresses = append(c.replicas, replica), append(c.addresses, replica.nodeProxy.address)
		adminURLs = append(adminURLs, "http://"+replica.adminProxy.address)
	}
	for index, replica := range c.replicas {
		replica.settings = config.Node{
			ID: fmt.Sprint("directory-", index), KeyDirectory: filepath.Join(c.keyRoot, "directory"), DataDirectory: t.TempDir(),
			Advertise: c.addresses[index], Replicas: c.addresses, Directory: section,
		}
		requireNoError(t, directory.Bootstrap(replica.settings))
		c.startReplica(replica)
	}
	var err error
	c.adminToken, err = c.loadKeys(topology.RoleAdmin).SignToken(auth.ScopeAdmin, "", time.Now(), time.Hour)
	requireNoError(t, err)
	c.admin = admin.NewClient(adminURLs, c.adminToken)
	return c
}

func (c *testCluster) loadKeys(role topology.Role) *auth.Keys {
	keys, err := auth.LoadRoleKeys(c.keyRoot, role)
	requireNoError(c.t, err)
	return keys
}

func (c *testCluster) signPublishToken(issuedAt time.Time) string {
	token, err := c.loadKeys(topology.RoleAdmin).SignToken(auth.ScopePublish, auth.AnyStream, issuedAt, time.Hour)
	requireNoError(c.t, err)
	return token
}

// startTask runs task until the returned function is called or the test ends.
func startTask(t testing.TB, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func (c *testCluster) startReplica(replica *testReplica) {
	settings := replica.settings
	settings.Listen, settings.Directory.AdminListen = reserveAddresses(c.t)
	replica.nodeProxy.target.Store(&settings.Listen)
	replica.adminProxy.target.Store(&settings.Directory.AdminListen)
	stop := startTask(c.t, func(ctx context.Context) {
		if err := directory.Run(ctx, settings, discardLogger, nil); err != nil {
			c.t.Errorf("%s: %v", settings.ID, err)
		}
	})
	replica.stop = func() {
		replica.nodeProxy.target.Store(nil)
		replica.adminProxy.target.Store(nil)
		stop()
	}
}

// restartReplica replaces the disk by the contents of source, or empties it if source is "".
func (c *testCluster) restartReplica(replica *testReplica, source string) {
	replica.stop()
	replica.settings.DataDirectory = c.t.TempDir()
	if source != "" {
		requireNoError(c.t, os.CopyFS(replica.settings.DataDirectory, os.DirFS(source)))
	}
	c.startReplica(replica)
}

func (c *testCluster) getStatus() admin.Status {
	ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
	defer cancel()
	status, err := c.admin.GetStatus(ctx)
	requireNoError(c.t, err)
	return status
}

func (c *testCluster) findLeader() *testReplica {
	var index int
	_, err := fmt.Sscanf(c.getStatus().Leader, "directory-%d", &index)
	requireNoError(c.t, err)
	return c.replicas[index]
}

func (c *testCluster) newReplicaClient(replica *testReplica) *admin.Client {
	return admin.NewClient([]string{"http://" + replica.adminProxy.address}, c.adminToken)
}

func (c *testCluster) waitUntilCaughtUp() {
	for _, replica := range c.replicas {
		waitUntil(c.t, replica.settings.ID+" has caught up", func() bool {
			status, _ := c.newReplicaClient(replica).GetReplica(context.Background())
			return status.Phase == "caught_up"
		})
	}
}

// testNode is the agent of a relay or an origin.
type testNode struct {
	*agent.Agent
	keys          *auth.Keys
	publishToken  string
	acceptsRanges bool // as the Go publisher does
	settings      config.Node
	report        atomic.Pointer[topology.Report]
	runError      chan error
	stop          func()
}

func (c *testCluster) describeRelay(id string, tier topology.Tier) config.Node {
	return config.Node{
		ID: id, DataDirectory: c.t.TempDir(), Advertise: id + ".invalid:7000", Replicas: c.addresses, EgressMbps: 800,
		Relay: config.Relay{Tier: tier, Region: "r01", PublicURL: "http://" + id + ".invalid"},
	}
}

func (c *testCluster) startRelay(id string, tier topology.Tier) *testNode {
	return c.startNode(c.describeRelay(id, tier))
}

func (c *testCluster) startOrigin(hall string, shard int) *testNode {
	settings := c.describeRelay(fmt.Sprint("origin-", hall, shard), "")
	settings.Origin = config.Origin{Hall: hall, Shard: shard}
	return c.startNode(settings)
}

func (c *testCluster) loadNodeKeys(settings config.Node) *auth.Keys {
	role := topology.RoleRelay
	if settings.Origin.Hall != "" {
		role = topology.RoleOrigin
	}
	keys, err := auth.LoadNodeKeys(filepath.Join(c.keyRoot, string(role)), auth.NewIdentity(settings.Describe(role)))
	requireNoError(c.t, err)
	return keys
}

// startNode returns a node that sends its field report.
func (c *testCluster) startNode(settings config.Node) *testNode {
	return c.startReportingNode(settings, func(node *testNode, includeStreams bool) topology.Report {
		report := *node.report.Load()
		if !includeStreams {
			report.Streams = nil
		}
		return report
	})
}

func (c *testCluster) startReportingNode(
	settings config.Node, makeReport func(node *testNode, includeStreams bool) topology.Report,
) *testNode {
	keys := c.loadNodeKeys(settings)
	nodeAgent, err := agent.New(settings, keys, discardLogger)
	requireNoError(c.t, err)
	node := &testNode{Agent: nodeAgent, keys: keys, settings: settings, runError: make(chan error, 1)}
	node.publishToken = c.signPublishToken(time.Now())
	node.report.Store(&topology.Report{Limit: 9e7, Free: 9e7, ReserveFree: 9.3e7})
	node.stop = startTask(c.t, func(ctx context.Context) {
		node.runError <- nodeAgent.Run(ctx, func(includeStreams bool) topology.Report { return makeReport(node, includeStreams) })
	})
	return node
}

// getRecord returns the entry of id in the node's view, or a zero entry.
func (n *testNode) getRecord(id string) topology.Node {
	if view := n.GetView(); view != nil && view.Nodes[id] != nil {
		return *view.Nodes[id]
	}
	return topology.Node{}
}

func (n *testNode) countSlots(holder string) (count int) {
	for _, slots := range n.GetView().Groups {
		for _, slot := range slots {
			if slot.Holder == holder {
				count++
			}
		}
	}
	return count
}

func (n *testNode) openEpoch(ctx context.Context, keys *auth.Keys, stream string) (uint32, error) {
	request := protocol.NewOpenRequest(stream, n.publishToken)
	request.AcceptsRange = n.acceptsRanges
	encoded, err := n.RequestGrant(ctx, request)
	if err != nil {
		return 0, err
	}
	grant, err := keys.VerifyGrant(encoded)
	if err == nil && grant.Stream != stream {
		err = fmt.Errorf("grant is for stream %q, expected %q", grant.Stream, stream)
	}
	return grant.Epoch, err
}
