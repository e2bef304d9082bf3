// Package config defines and loads the settings of one node.
package config

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Version is the config format that this release writes and reads.
const Version = 1

// Node configures one process. Each role reads the common settings and its own section.
type Node struct {
	Version       int    `yaml:"version"`
	ID            string `yaml:"id"`             // unique in the cluster; for a cloud relay, its instance ID
	KeyDirectory  string `yaml:"key_directory"`  // this role's subdirectory of what `vokalo init` wrote
	DataDirectory string `yaml:"data_directory"` // created if absent
	Listen        string `yaml:"listen"`         // node-to-node listener, mutual TLS
	Advertise     string `yaml:"advertise"`      // host:port at which other nodes reach Listen
	// Replicas lists the directory replicas. Their number and order are the same on every node.
	Replicas      []string `yaml:"replicas"`
	MonitorListen string   `yaml:"monitor_listen,omitempty"` // metrics, liveness and readiness; empty disables
	EgressMbps    float64  `yaml:"egress_mbps,omitempty"`    // link rate
	IngressMbps   float64  `yaml:"ingress_mbps,omitempty"`   // 0 means EgressMbps
	LogLevel      string   `yaml:"log_level,omitempty"`

	Relay     Relay     `yaml:"relay,omitempty"`
	Origin    Origin    `yaml:"origin,omitempty"`
	Directory Directory `yaml:"directory,omitempty"`
}

// TLS names a public listener's certificate. Both files are reloaded when they change.
type TLS struct {
	CertificateFile string `yaml:"certificate_file,omitempty"`
	KeyFile         string `yaml:"key_file,omitempty"`
}

// Relay holds a relay's settings.
type Relay struct {
	Tier                 topology.Tier `yaml:"tier,omitempty"`
	Region               string        `yaml:"region,omitempty"`
	PublicListen         string        `yaml:"public_listen,omitempty"`
	PublicURL            string        `yaml:"public_url,omitempty"` // base URL at which clients reach PublicListen
	TLS                  TLS           `yaml:"tls,omitempty"`
	RTMPListen           string        `yaml:"rtmp_listen,omitempty"`  // owned relays only; empty disables
	RTMPSListen          string        `yaml:"rtmps_listen,omitempty"` // needs TLS
	RequirePlaybackToken bool          `yaml:"require_playback_token,omitempty"`
}

// Origin holds an origin's settings.
type Origin struct {
	Hall      string        `yaml:"hall,omitempty"`
	Shard     int           `yaml:"shard,omitempty"`
	Retention time.Duration `yaml:"retention,omitempty"` // 0 keeps everything
}

// Directory holds a replica's settings. Its Advertise must be one of Replicas.
type Directory struct {
	ShardCount  int       `yaml:"shard_count,omitempty"` // fixed when the cluster is created
	AdminListen string    `yaml:"admin_listen,omitempty"`
	TLS         TLS       `yaml:"tls,omitempty"`
	Cloud       Cloud     `yaml:"cloud,omitempty"`
	Webhooks    []Webhook `yaml:"webhooks,omitempty"`
}

// Cloud configures the autoscaler, which is off while Quota is 0. Set either URLs or Command.
type Cloud struct {
	Quota    int      `yaml:"quota,omitempty"`
	NodeMbps float64  `yaml:"node_mbps,omitempty"`
	URLs     []string `yaml:"urls,omitempty"`    // HTTP providers
	Secret   string   `yaml:"secret,omitempty"`  // bearer secret of the HTTP providers
	Command  []string `yaml:"command,omitempty"` // command-hook provider: program and leading arguments
	// DisableForecast and DisableCalendar exist for comparisons; see journal/predictive-scaling.md.
	// Each saves cloud node-seconds when its signal is wrong and lengthens the queue when it is right.
	DisableForecast bool `yaml:"disable_forecast,omitempty"`
	DisableCalendar bool `yaml:"disable_calendar,omitempty"`
}

// Webhook is a receiver of stream events.
type Webhook struct {
	URL    string `yaml:"url"`
	Secret string `yaml:"secret"`
}

// ConvertMbps returns mbps in bytes per second.
func ConvertMbps(mbps float64) float64 { return mbps * 1e6 / 8 }

// Describe returns the entry with which the node registers in the directory.
func (n *Node) Describe(role topology.Role) topology.Node {
	node := topology.Node{ID: n.ID, Role: role, Address: n.Advertise, EgressRate: ConvertMbps(n.EgressMbps), IngressRate: ConvertMbps(n.IngressMbps)}
	if node.IngressRate == 0 {
		node.IngressRate = node.EgressRate
	}
	if role == topology.RoleOrigin {
		node.Hall, node.Shard = n.Origin.Hall, n.Origin.Shard
	} else {
		node.Tier, node.Region, node.PublicURL = n.Relay.Tier, n.Relay.Region, n.Relay.PublicURL
	}
	return node
}
