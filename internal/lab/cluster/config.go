package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A node's listeners, as offsets from its first port.
const (
	nodePortOffset = 0
	// publicPortOffset is a relay's entry port, and a directory replica's admin port.
	publicPortOffset  = network.PublicPortOffset
	monitorPortOffset = 2
	rtmpPortOffset    = 3
	resumePortOffset  = 4
	whipPortOffset    = 5
)

const tokenLifetime = 7 * 24 * time.Hour

// GetNodeAddress returns the host:port of a node's mutual-TLS listener.
func GetNodeAddress(endpoint network.Endpoint) string {
	return endpoint.GetListenAddress(nodePortOffset)
}

// GetPublicAddress returns the host:port at which clients reach a relay.
func GetPublicAddress(endpoint network.Endpoint) string {
	return endpoint.GetListenAddress(publicPortOffset)
}

// GetPublicURL returns the base URL of a relay, or of a directory replica's admin API.
func GetPublicURL(endpoint network.Endpoint) string { return "http://" + GetPublicAddress(endpoint) }

// GetResumeAddress returns the host:port of a relay's resume port.
func GetResumeAddress(endpoint network.Endpoint) string {
	return endpoint.GetListenAddress(resumePortOffset)
}

// GetRelayURL is GetPublicURL for a relay of a cluster that may use TLS.
func (c *Cluster) GetRelayURL(endpoint network.Endpoint) string {
	if c.certificate.CertificateFile != "" {
		return "https://" + GetPublicAddress(endpoint)
	}
	return GetPublicURL(endpoint)
}

// GetMonitorURL returns the base URL of a node's metrics.
func GetMonitorURL(endpoint network.Endpoint) string {
	return "http://" + endpoint.GetListenAddress(monitorPortOffset)
}

// GetRTMPAddress returns the host:port of an owned relay's RTMP listener.
func GetRTMPAddress(endpoint network.Endpoint) string {
	return endpoint.GetListenAddress(rtmpPortOffset)
}

// ListAddresses applies format to the endpoint of each owned node of tier, on
// any host, in the order of Layout.Nodes.
func (c *Cluster) ListAddresses(tier scenario.Tier, format func(network.Endpoint) string) []string {
	var addresses []string
	for index, node := range c.Layout.Nodes {
		if tier.Matches(node.Tier) {
			addresses = append(addresses, format(c.endpoints[index]))
		}
	}
	return addresses
}

// GetEndpoint returns the endpoint of Layout.Nodes[index].
func (c *Cluster) GetEndpoint(index int) network.Endpoint { return c.endpoints[index] }

// ListAdminURLs returns the admin API of each directory replica.
func (c *Cluster) ListAdminURLs() []string {
	return c.ListAddresses(scenario.TierDirectory, GetPublicURL)
}

// ListServiceURLs returns the base URL of every host's Mux.
func (c *Cluster) ListServiceURLs() []string { return slices.Clone(c.serviceURLs) }

// GetKeys returns the cluster's admin keys.
func (c *Cluster) GetKeys() *auth.Keys { return c.keys }

// SignToken returns a token that is valid for a week.
func (c *Cluster) SignToken(scope auth.Scope, stream string) (string, error) {
	return c.keys.SignToken(scope, stream, time.Now(), tokenLifetime)
}

func (c *Cluster) loadKeys() (err error) {
	if c.KeyDirectory == "" {
		c.KeyDirectory = filepath.Join(c.directory, "keys")
		if err := auth.CreateKeys(c.KeyDirectory); err != nil {
			return err
		}
	}
	if c.keys, err = auth.LoadRoleKeys(c.KeyDirectory, topology.RoleAdmin); err != nil {
		return err
	}
	// An Ed25519 signature is deterministic, and only the holders of these keys can compute it.
	signed, err := c.keys.SignToken(auth.ScopePlay, "launcher secret", time.Unix(0, 0), 0)
	if err != nil {
		return err
	}
	digest := sha256.Sum256([]byte(signed))
	c.Secret = hex.EncodeToString(digest[:])
	return nil
}

func getRole(tier scenario.Tier) topology.Role {
	if tier.IsRelay() {
		return topology.RoleRelay
	}
	return topology.Role(tier)
}

// isEdgeOrCloud reports whether a cluster may have hundreds of nodes of tier.
func isEdgeOrCloud(tier scenario.Tier) bool {
	return tier == scenario.TierEdge || tier == scenario.TierCloud
}

// getMaxProcs keeps the thread count of 800 processes far below the usual limit
// of 32,768 process IDs. The few nodes that carry whole tiers get more.
func (c *Cluster) getMaxProcs(tier scenario.Tier, settings *config.Node) int {
	if settings.IsSmallRelay() {
		return 1 // what the relay would choose, without first starting threads for every core
	}
	if tier != scenario.TierDirectory && c.isOversubscribed() {
		return 1
	}
	if isEdgeOrCloud(tier) {
		return min(2, runtime.NumCPU())
	}
	return min(4, runtime.NumCPU())
}

// isOversubscribed reports whether this host has more origins and central relays than cores; see journal/ingest-cpu.md.
func (c *Cluster) isOversubscribed() bool {
	count := 0
	for _, node := range c.Layout.Nodes {
		if node.HostIndex == c.HostIndex && (node.Tier == scenario.TierOrigin || node.Tier == scenario.TierCentral) {
			count++
		}
	}
	return count > runtime.NumCPU()
}

// getPriorityPrefix returns the command that starts a process of tier. Only a program sets the priority before the first thread exists.
func (c *Cluster) getPriorityPrefix(tier scenario.Tier) []string {
	switch {
	case c.RaiseNodePriority && !tier.IsClient(): // without the privilege, nice only warns
		return []string{"nice", "-n", "-10"}
	case len(c.Layout.Hosts) > 1 && !c.isOversubscribed():
		// The launcher forwards the host's packets, and so comes first. Clients that ranked above the relays would take
		// their CPU with every reconnect, which no remote client can; see journal/starved-hosts.md.
		return []string{"nice", "-n", "10"}
	case tier.IsClient(), !c.LowerRelayPriority, tier == scenario.TierDirectory:
		return nil
	case c.isOversubscribed(): // a batch thread that wakes preempts no other
		return []string{"chrt", "--batch", "0", "nice", "-n", "15"}
	case isEdgeOrCloud(tier):
		return []string{"nice", "-n", "15"}
	}
	return nil
}

// NewClientCommand is NewCommand for a process of simulated clients.
func (c *Cluster) NewClientCommand(arguments ...string) *exec.Cmd {
	arguments = append(c.getPriorityPrefix(scenario.TierViewer), arguments...)
	return c.NewCommand(arguments[0], arguments[1:]...)
}

// buildConfig sets only what the topology says; everything else keeps its default.
func (c *Cluster) buildConfig(node *Node) config.Node {
	endpoint := node.Link.GetEndpoint()
	getListenAddress := func(offset int) string {
		if len(c.Layout.Hosts) > 1 {
			return fmt.Sprintf("0.0.0.0:%d", int(endpoint.FirstPort)+offset)
		}
		return endpoint.GetListenAddress(offset)
	}
	settings := config.Node{
		Version:       config.Version,
		ID:            node.ID,
		KeyDirectory:  filepath.Join(c.KeyDirectory, string(getRole(node.Tier))),
		DataDirectory: node.dataDirectory,
		Listen:        getListenAddress(nodePortOffset),
		Advertise:     GetNodeAddress(endpoint),
		Replicas:      c.ListAddresses(scenario.TierDirectory, GetNodeAddress),
		MonitorListen: getListenAddress(monitorPortOffset),
		EgressMbps:    node.EgressMbps,
		IngressMbps:   node.IngressMbps,
	}
	switch node.Tier {
	case scenario.TierDirectory:
		settings.Directory = config.Directory{ShardCount: c.Scenario.Topology.Origins.Shards - c.AddedShardCount, AdminListen: getListenAddress(publicPortOffset)}
		settings.Directory.Hall = node.Hall
		if cloud := c.Scenario.Topology.Cloud; cloud != nil && cloud.Quota > 0 {
			settings.Directory.Cloud = config.Cloud{Quota: cloud.Quota, NodeMbps: c.Scenario.ScaleMbps(cloud.Mbps), Secret: c.Secret}
			for _, hostIndex := range c.Layout.ListHosts(scenario.TierCloud) {
				settings.Directory.Cloud.URLs = append(settings.Directory.Cloud.URLs, c.serviceURLs[hostIndex])
			}
		}
	case scenario.TierOrigin:
		settings.Origin = config.Origin{Hall: node.Hall, Shard: node.Shard}
	default:
		settings.Relay = config.Relay{
			Tier: topology.Tier(node.Tier), Region: node.Region, Hall: node.Hall,
			PublicListen: getListenAddress(publicPortOffset), PublicURL: c.GetRelayURL(endpoint), TLS: c.certificate,
		}
		if c.EnableRTMP && node.Tier != scenario.TierCloud {
			settings.Relay.RTMPListen = getListenAddress(rtmpPortOffset)
			settings.Relay.SRTListen = settings.Relay.RTMPListen
			settings.Relay.WHIPListen = getListenAddress(whipPortOffset)
		}
	}
	if c.Configure != nil {
		c.Configure(&settings)
	}
	// The default resume port lies outside the node's block, where another node or cluster may listen.
	if relay := &settings.Relay; relay.TLS != (config.TLS{}) && !c.KeepDefaultResumePort {
		relay.ResumeListen, relay.ResumeURL = getListenAddress(resumePortOffset), "https://"+endpoint.GetListenAddress(resumePortOffset)
	}
	return settings
}

// prepareDisk writes a node's config file and creates its data directory. This is
// the one time that a directory replica is bootstrapped.
func (c *Cluster) prepareDisk(settings config.Node, configPath string, tier scenario.Tier) error {
	if err := config.Save(configPath, settings); err != nil {
		return err
	}
	if err := os.Mkdir(settings.DataDirectory, 0o700); err != nil || tier != scenario.TierDirectory {
		return err
	}
	if output, err := c.NewCommand(c.Executable, "directory", "--config", configPath, "--bootstrap").CombinedOutput(); err != nil {
		return fmt.Errorf("bootstrap with %s: %w: %s", c.Executable, err, output)
	}
	return nil
}
