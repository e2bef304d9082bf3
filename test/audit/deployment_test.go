package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

// layout describes a cluster of three replicas, one shard and three central relays.
type layout struct {
	edgeCount, regionCount            int
	edgeMbps, centralMbps, originMbps int
	outage                            time.Duration // of each node's fault; 0 for a random one
	hasProxies                        bool          // TCP proxies carry the links between nodes, and make partitions
	hasNetfilter                      bool          // nft makes partitions; needs root and a network namespace
	hasNodeKeys                       bool          // each node has its own keys, and not those of its role
	entersAtCentrals                  bool
	hasCloud, hasEncoders, hasArchive bool
	usesTLS                           bool
	hasCostlyHandshakes               bool // RSA, and no TLS session is resumed
}

// startCluster deploys the nodes as docs/guides/deployment.md describes, and returns when all are ready.
func startCluster(ctx context.Context, t *testing.T, executable, directory string, l layout, r *recorder) *cluster {
	c := &cluster{
		recorder: r, layout: l, t: t, ctx: ctx, executable: executable, directory: directory,
		keyDirectory: filepath.Join(directory, "keys"), host: "127.0.0.1",
	}
	c.runCommand("init", c.keyDirectory)
	c.adminToken, c.publishToken = c.signToken("admin"), c.signToken("publish", "*")
	c.playToken = c.signToken("play", "*")
	if runtime.GOOS == "linux" { // an address of its own keeps other programs off the ports of a node that is down
		c.host = fmt.Sprintf("127.%d.%d.%d", 128+rand.IntN(100), rand.IntN(256), 1+rand.IntN(254))
	}
	c.lastPort.Store(10000 + rand.Int32N(20000))
	if l.usesTLS {
		c.tlsSettings = c.createCertificate(c.host)
	}
	c.httpClient = c.newHTTPClient()
	c.httpClient.Transport.(*http.Transport).DisableKeepAlives = true

	if l.hasArchive {
		c.archiveSettings = c.startStorage()
	}
	c.configureReplicas()
	c.configureShard(0)
	for index := range 3 {
		c.centrals = append(c.centrals, c.configureOwnedRelay("central", index, l.centralMbps))
	}
	for index := range l.edgeCount {
		c.edges = append(c.edges, c.configureOwnedRelay("edge", index, l.edgeMbps))
	}
	t.Cleanup(c.killAllNodes)
	if l.hasProxies {
		c.startProxies()
	}
	if l.hasNetfilter {
		c.markUpstreams()
	}
	for _, n := range c.nodes {
		c.startNode(n)
	}
	for _, relay := range c.listRelays() {
		c.waitUntilActive(relay)
	}
	c.waitUntil("the cluster is ready", func() bool {
		var status struct{ Ready bool }
		return c.callAdmin("GET", "/v1/status", &status) && status.Ready
	})
	return c
}

// allocateAddress returns an unused port below the ephemeral range.
func (c *cluster) allocateAddress() string {
	for port := c.lastPort.Add(1); port < 32768; port = c.lastPort.Add(1) {
		if listener, err := net.Listen("tcp", fmt.Sprintf("%s:%d", c.host, port)); err == nil {
			listener.Close()
			return listener.Addr().String()
		}
	}
	c.requireNoError(fmt.Errorf("no free port on %s", c.host))
	return ""
}

func (c *cluster) createNode(role, id string) *node {
	path := filepath.Join(c.directory, id)
	n := &node{
		id: id, role: role, listenAddress: c.allocateAddress(),
		publicURL: "http://" + c.allocateAddress(), monitorURL: "http://" + c.allocateAddress(),
		executable: c.executable, keyDirectory: filepath.Join(c.keyDirectory, role),
		configPath: path + ".yaml", dataDirectory: path, logPath: path + ".log",
	}
	n.advertiseAddress = n.listenAddress
	if c.hasProxies {
		n.advertiseAddress = c.allocateAddress()
	}
	return n
}

// addOwnedNode takes the kind of `vokalo issue-keys` from the start of id.
func (c *cluster) addOwnedNode(role, id string) *node {
	n := c.createNode(role, id)
	if c.hasNodeKeys {
		kind, _, _ := strings.Cut(id, "-")
		c.runCommand("issue-keys", c.keyDirectory, kind, id)
		n.keyDirectory = filepath.Join(c.keyDirectory, "nodes", id)
	}
	if c.hasNetfilter {
		n.groupID = uint32(100 + len(c.nodes))
	}
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) writeConfig(n *node, roleSettings string) {
	text := fmt.Sprintf("version: 1\nid: %s\nlisten: %s\nadvertise: %s\nmonitor_listen: %s\n",
		n.id, n.listenAddress, n.advertiseAddress, strings.TrimPrefix(n.monitorURL, "http://"))
	text += fmt.Sprintf("key_directory: %q\ndata_directory: %q\nreplicas:\n", n.keyDirectory, n.dataDirectory)
	for _, replica := range c.replicas {
		text += "  - " + replica.advertiseAddress + "\n"
	}
	c.requireNoError(os.WriteFile(n.configPath, []byte(text+roleSettings+"\n"), 0o600))
}

func (c *cluster) configureReplicas() {
	for index := range 3 {
		c.replicas = append(c.replicas, c.addOwnedNode("directory", fmt.Sprint("directory-", index)))
	}
	cloudSettings := ""
	if c.hasCloud {
		cloudSettings = c.startProvider()
	}
	for _, replica := range c.replicas {
		adminAddress := strings.TrimPrefix(replica.publicURL, "http://")
		c.writeConfig(replica, "directory:\n  shard_count: 1\n  admin_listen: "+adminAddress+cloudSettings)
		c.runCommand("directory", "--config", replica.configPath, "--bootstrap")
	}
}

// configureShard returns the shard's two origins.
func (c *cluster) configureShard(shard int) (origins []*node) {
	for _, hall := range []string{"a", "b"} {
		origin := c.addOwnedNode("origin", fmt.Sprint("origin-", hall, shard))
		origin.hall, origin.shard = hall, shard
		settings := fmt.Sprintf("egress_mbps: %d\norigin:\n  hall: %s\n  shard: %d", c.originMbps, hall, shard)
		c.writeConfig(origin, settings+c.archiveSettings)
		origins = append(origins, origin)
	}
	c.origins = append(c.origins, origins...)
	return origins
}

func (c *cluster) configureOwnedRelay(tier string, index, mbps int) *node {
	relay := c.addOwnedNode("relay", fmt.Sprint(tier, "-", index))
	relay.rtmpAddress = c.allocateAddress()
	settings := fmt.Sprintf("\n  region: region-%d\n  rtmp_listen: %s", index%c.regionCount, relay.rtmpAddress)
	if c.hasEncoders && relay.id == encoderRelayID {
		relay.srtAddress = c.allocateAddress()
		settings += fmt.Sprintf("\n  srt_listen: %s\n  whip_listen: %s", relay.srtAddress, c.allocateAddress())
	}
	c.configureRelay(relay, tier, mbps, settings)
	if tier == "edge" || c.entersAtCentrals {
		c.entryURLs = append(c.entryURLs, relay.publicURL)
	}
	return relay
}

func (c *cluster) configureRelay(relay *node, tier string, mbps int, settings string) {
	address := strings.TrimPrefix(relay.publicURL, "http://")
	if c.usesTLS {
		relay.publicURL = "https://" + address
		c.relayIDs.Store(formatResumeURL(relay), relay.id)
	}
	c.relayIDs.Store(relay.publicURL, relay.id)
	c.writeConfig(relay, fmt.Sprintf("egress_mbps: %d\nrelay:\n  tier: %s\n  public_url: %s\n  public_listen: %s%s%s",
		mbps, tier, relay.publicURL, address, settings, c.tlsSettings))
}

func (c *cluster) startProxies() {
	c.network = &network{partitions: map[*partition]struct{}{}}
	for _, n := range c.nodes {
		listener, err := net.Listen("tcp", n.advertiseAddress)
		c.requireNoError(err)
		go c.network.serveProxy(c.ctx, listener, n, c.nodes)
	}
}
