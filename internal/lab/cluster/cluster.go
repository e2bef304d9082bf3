// Package cluster runs a cluster's nodes as processes on this machine, and can
// kill, pause and restart them. Nothing outlives the calling process.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	// concurrentOperationCount bounds the links and processes being created at once.
	concurrentOperationCount = 8
	// servicePort is the launcher's port on each of several hosts, below the nodes' ports.
	servicePort = 2047
)

// Options configures a Cluster. Scenario, Layout, Network and Logger are required.
type Options struct {
	// Scenario supplies the topology, byte_divisor and the tiers that a cpu_limit fault targets.
	Scenario  *scenario.Scenario
	Layout    *Layout
	HostIndex int
	// Network is closed with the cluster. Several hosts need network.NewShared.
	Network network.Network
	Logger  *slog.Logger

	// Executable is the nodes' vokalo binary; empty means this program.
	Executable string
	// KeyDirectory is what `vokalo init` wrote; empty creates temporary keys.
	KeyDirectory string
	// DataParent holds the temporary directory of disks and config files; empty
	// means the system's directory for temporary files.
	DataParent string
	// LogDirectory receives one log per node; empty means a temporary one.
	LogDirectory string
	// LowerRelayPriority runs edges and cloud relays at nice 15, so that on a saturated
	// machine their hundreds of threads do not starve the load workers and the directory. It applies to one host only.
	LowerRelayPriority bool
	// RaiseNodePriority runs every node at nice -10 if this process may do that. Browsers and encoders on the same
	// cores then do not take the CPU by which a relay sets its limits.
	RaiseNodePriority bool
	// AddedShardCount of the scenario's last shards are not part of the new cluster, and Start leaves out their origins.
	AddedShardCount int
	// EnableRTMP gives owned relays listeners for RTMP, for SRT on the UDP port of the same number, and for WHIP.
	EnableRTMP bool
	// Configure, if set, may change each node's settings before they are written.
	Configure func(*config.Node)
	// KeepDefaultResumePort writes no resume_url, which the first release does not know. It needs a private network.
	KeepDefaultResumePort bool
}

// Cluster is this host's share of a cluster.
type Cluster struct {
	Options
	// Admin calls the directory's admin API.
	Admin *admin.Client
	// Mux serves the launcher's port. It holds the cloud provider; callers may add to it.
	Mux *http.ServeMux
	// Secret is derived from the keys, and so is the same on every host.
	Secret string
	// Site is the link of topology.site_mbps. It is nil without that key or paths, and on a host outside the site.
	Site network.Site
	// BeforeCloudStart, if set before Start, sees each cloud relay before its process starts.
	BeforeCloudStart func(*Node) error

	directory string
	watchdog  *watchdog
	keys      *auth.Keys
	// cgroups is nil if no node needs a CPU quota.
	cgroups *cgroupHierarchy
	// certificate is empty if clients use plaintext.
	certificate config.TLS
	server      *http.Server
	// serviceURLs and endpoints follow Layout.Hosts and Layout.Nodes.
	serviceURLs []string
	endpoints   []network.Endpoint
	// provider is nil on a host without cloud relays, and before Start.
	provider *provider.Process

	mutex         sync.Mutex
	nodes         []*Node
	nextLinkIndex int
	crashes       []error
}

// New creates this host's links, keys and config files, but starts no node.
func New(options Options) (_ *Cluster, err error) {
	c := &Cluster{Options: options, Mux: http.NewServeMux()}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	for _, step := range []func() error{c.createDirectories, c.loadKeys, c.createCertificate, c.startService, c.addSite, c.addOwnedNodes} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	token, err := c.SignToken(auth.ScopeAdmin, "")
	c.Admin = admin.NewClient(c.ListAdminURLs(), token)
	// The zero Transport ignores proxy settings, which cannot reach these addresses.
	c.Admin.HTTPClient = &http.Client{Transport: &http.Transport{}}
	return c, err
}

func (c *Cluster) createDirectories() (err error) {
	if c.Executable == "" {
		c.Executable, err = os.Executable()
	} else {
		c.Executable, err = exec.LookPath(c.Executable)
	}
	if err != nil {
		return fmt.Errorf("find the node binary: %w", err)
	}
	if needsCgroups(c.Scenario) {
		if c.cgroups, err = findCgroupHierarchy(); err != nil {
			return err
		}
	}
	if c.directory, err = os.MkdirTemp(c.DataParent, "vokalo-data-"); err != nil {
		return err
	}
	if c.watchdog, err = startWatchdog(c.directory, c.getCgroupPrefix()); err != nil {
		return errors.Join(err, os.Remove(c.directory))
	}
	c.LogDirectory = cmp.Or(c.LogDirectory, filepath.Join(c.directory, "logs"))
	return os.MkdirAll(c.LogDirectory, 0o755)
}

func (c *Cluster) startService() error {
	address := netip.AddrPortFrom(c.Network.GetLauncherAddress(), 0)
	if len(c.Layout.Hosts) > 1 {
		address = netip.AddrPortFrom(netip.IPv4Unspecified(), servicePort)
	}
	listener, err := net.Listen("tcp4", address.String())
	if err != nil {
		return fmt.Errorf("listen for the launcher's service: %w", err)
	}
	c.serviceURLs = []string{"http://" + listener.Addr().String()}
	if len(c.Layout.Hosts) > 1 {
		c.serviceURLs = nil
		for _, host := range c.Layout.Hosts {
			c.serviceURLs = append(c.serviceURLs, "http://"+netip.AddrPortFrom(host.Address, servicePort).String())
		}
	}
	c.server = &http.Server{Handler: c.Mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	go c.server.Serve(listener)
	return nil
}

func (c *Cluster) addSite() (err error) {
	if c.Scenario.HasSiteLink() && c.Layout.Nodes[0].HostIndex == c.HostIndex {
		c.Site, err = c.Network.AttachSite(NewSiteSpec(c.Scenario).GetRates())
	}
	return err
}

func (c *Cluster) attachLink(node Assignment) (network.Link, error) {
	if c.Site != nil && node.Tier.IsInSite() {
		return c.Site.Attach(node.LinkIndex, node.GetRates())
	}
	return c.Network.Attach(node.LinkIndex, node.GetRates())
}

// addOwnedNodes attaches all links first, because every config names other nodes.
func (c *Cluster) addOwnedNodes() error {
	c.endpoints = make([]network.Endpoint, len(c.Layout.Nodes))
	links := make([]network.Link, len(c.Layout.Nodes))
	var group errgroup.Group
	group.SetLimit(concurrentOperationCount)
	for index, node := range c.Layout.Nodes {
		group.Go(func() (err error) {
			if node.HostIndex != c.HostIndex {
				c.endpoints[index], err = network.GetSharedEndpoint(c.Layout.Hosts[node.HostIndex].Address, node.LinkIndex)
			} else if links[index], err = c.attachLink(node); err == nil {
				c.endpoints[index] = links[index].GetEndpoint()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, link := range links {
		if link == nil {
			continue
		}
		c.nextLinkIndex++
		if _, err := c.addNode(c.Layout.Nodes[index].Spec, link); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) addNode(spec Spec, link network.Link) (*Node, error) {
	node := &Node{
		Spec: spec, Link: link, reportCrash: c.recordCrash,
		dataDirectory: filepath.Join(c.directory, spec.ID),
		logPath:       filepath.Join(c.LogDirectory, spec.ID+".log"),
	}
	configPath := node.GetConfigPath()
	settings := c.buildConfig(node)
	if err := c.prepareDisk(settings, configPath, spec.Tier); err != nil {
		return nil, fmt.Errorf("prepare node %s: %w", spec.ID, err)
	}
	if needsCgroup(c.Scenario, spec) {
		var err error
		if node.cgroup, err = c.cgroups.createGroup(c.getCgroupPrefix()+spec.ID, spec.CPUCores); err != nil {
			return nil, fmt.Errorf("prepare node %s: %w", spec.ID, err)
		}
	}
	node.newCommand = func() *exec.Cmd {
		arguments := append(c.getPriorityPrefix(spec.Tier), c.Executable, string(getRole(spec.Tier)), "--config", configPath)
		if node.cgroup != nil {
			arguments = node.cgroup.wrapCommand(arguments)
		}
		command := c.NewCommand(arguments[0], arguments[1:]...)
		// A node with a quota derives GOMAXPROCS from it. An explicit value in the environment comes later, and so prevails.
		if spec.CPUCores == 0 {
			command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", c.getMaxProcs(spec.Tier, &settings))}, os.Environ()...)
		}
		return command
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	return node, nil
}

// NewCommand returns a command whose process ends with the cluster at the latest.
func (c *Cluster) NewCommand(executable string, arguments ...string) *exec.Cmd {
	command := exec.Command(executable, arguments...)
	c.watchdog.adoptCommand(command)
	return command
}

// Start starts this host's nodes and initial cloud relays. See WaitUntilReady.
func (c *Cluster) Start(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(concurrentOperationCount)
	for _, node := range c.ListNodes() {
		if ctx.Err() == nil && !c.IsAddedLater(node.Spec) {
			group.Go(node.Start)
		}
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	return c.startProvider()
}

// IsAddedLater reports whether spec is an origin of one of the AddedShardCount shards.
func (c *Cluster) IsAddedLater(spec Spec) bool {
	return c.AddedShardCount > 0 && spec.Tier == scenario.TierOrigin && spec.Shard >= c.Scenario.Topology.Origins.Shards-c.AddedShardCount
}

// ListNodes returns this host's nodes, removed ones included.
func (c *Cluster) ListNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// FindNode returns the node id, or nil if it is not on this host.
func (c *Cluster) FindNode(id string) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.nodes, func(node *Node) bool { return node.ID == id }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

func (c *Cluster) recordCrash(err error) {
	c.Logger.Error("node crashed", "error", strings.SplitN(err.Error(), "\n", 2)[0])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.crashes = append(c.crashes, err)
}

// ListCrashes returns the exits of nodes that nobody killed.
func (c *Cluster) ListCrashes() []error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.crashes)
}

// StopNodes kills every node for good, and cancels pending boots.
func (c *Cluster) StopNodes() {
	if c.provider != nil {
		c.provider.Close()
	}
	var group sync.WaitGroup
	for _, node := range c.ListNodes() {
		group.Go(node.Remove)
	}
	group.Wait()
}

// Close stops every process, and removes the links and the temporary directory.
func (c *Cluster) Close() error {
	if c.server != nil {
		c.server.Close()
	}
	c.StopNodes()
	err := c.Network.Close()
	if c.watchdog != nil {
		err = errors.Join(err, c.watchdog.cleanUp())
	}
	return err
}
