// Package config defines and loads the settings of one node.
package config

import (
	"net"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Version is the config format that this release writes and reads.
const Version = 1

// Node configures one process. Each role reads the common settings and its own section. The help tag describes the
// setting's flag; a setting without one has no flag.
type Node struct {
	Version       int      `yaml:"version" required:"true"`
	ID            string   `yaml:"id" help:"name that is unique in the cluster; for a cloud relay, its instance ID"`
	KeyDirectory  string   `yaml:"key_directory" help:"what vokalo issue-keys wrote for this node (default /etc/vokalo/keys/ROLE)"`
	DataDirectory string   `yaml:"data_directory" help:"created if absent (default /var/lib/vokalo/ROLE)"`
	Listen        string   `yaml:"listen" help:"node-to-node listener, mutual TLS (default: the port of advertise, on all addresses)"`
	Advertise     string   `yaml:"advertise" help:"host:port at which other nodes reach this one"`
	Replicas      []string `yaml:"replicas" help:"host:port of each directory replica, in the same order on every node"`
	MonitorListen string   `yaml:"monitor_listen,omitempty" help:"listener for metrics, health and profiles; it has no authentication (default: off)"`
	EgressMbps    float64  `yaml:"egress_mbps,omitempty" help:"outbound link rate of a relay or an origin"`
	IngressMbps   float64  `yaml:"ingress_mbps,omitempty" help:"inbound link rate (default: the outbound rate)"`
	LogLevel      string   `yaml:"log_level,omitempty" help:"debug, info, warn or error (default info)"`
	LogFormat     string   `yaml:"log_format,omitempty" help:"text or json (default text)"`

	Relay     Relay     `yaml:"relay,omitempty"`
	Origin    Origin    `yaml:"origin,omitempty"`
	Directory Directory `yaml:"directory,omitempty"`
}

// TLS names a public listener's certificate. The files are reloaded when they change.
type TLS struct {
	CertificateFile string `yaml:"certificate_file,omitempty" help:"PEM certificate chain for HTTPS; reloaded when it changes"`
	KeyFile         string `yaml:"key_file,omitempty" help:"PEM private key of the certificate"`
	// Of an ECDSA and an RSA certificate, in either order, a client gets the former if it supports that.
	SecondCertificateFile string `yaml:"second_certificate_file,omitempty" help:"PEM chain with another type of key; ECDSA is preferred to RSA"`
	SecondKeyFile         string `yaml:"second_key_file,omitempty" help:"PEM private key of the second certificate"`
}

// Relay holds a relay's settings.
type Relay struct {
	Tier                 topology.Tier `yaml:"tier,omitempty" help:"central, cloud or edge"`
	Region               string        `yaml:"region,omitempty" help:"viewers are redirected within their region first"`
	Hall                 string        `yaml:"hall,omitempty" help:"a or b: the hall in which a central relay stands (default: unknown)"`
	Rack                 string        `yaml:"rack,omitempty" help:"rack or host whose relays can fail together (default: the host of advertise)"`
	SiteMbps             float64       `yaml:"site_mbps,omitempty" help:"outbound rate of the link that all central relays share; give each the same (default: estimated)"`
	LaunchToken          string        `yaml:"launch_token,omitempty"` // with which a cloud relay gets its certificate
	PublicListen         string        `yaml:"public_listen,omitempty" help:"listener for clients (default: the port of the public URL, on all addresses)"`
	PublicURL            string        `yaml:"public_url,omitempty" help:"base URL at which clients reach this relay"`
	ResumeListen         string        `yaml:"resume_listen,omitempty" help:"listener for admitted clients that resume or follow a handoff (default: the port of the resume URL)"`
	ResumeURL            string        `yaml:"resume_url,omitempty" help:"base URL of that listener; the public URL turns it off (default with TLS: the public URL, 1000 ports higher)"`
	TLS                  TLS           `yaml:"tls,omitempty"`
	RTMPListen           string        `yaml:"rtmp_listen,omitempty" help:"listener for stock encoders, on owned relays only (default: off)"`
	RTMPSListen          string        `yaml:"rtmps_listen,omitempty" help:"the same with the TLS certificate (default: off)"`
	SRTListen            string        `yaml:"srt_listen,omitempty" help:"UDP listener for SRT encoders, on owned relays only (default: off)"`
	SRTPassphrase        string        `yaml:"srt_passphrase,omitempty"` // see docs/reference/encoders.md
	WHIPListen           string        `yaml:"whip_listen,omitempty" help:"UDP and TCP listener for the media of WHIP senders, on owned relays only (default: off)"`
	WHIPHosts            []string      `yaml:"whip_hosts,omitempty" help:"IP addresses or names at which senders reach that listener (default: the host of public_url)"`
	StopWindow           time.Duration `yaml:"stop_window,omitempty" help:"how long viewers wait for a stock encoder that has stopped cleanly, up to 25s (default 10s)"`
	FFmpeg               string        `yaml:"ffmpeg,omitempty" help:"path or name of ffmpeg, which gives hot and announced one-rendition streams a ladder, and makes thumbnails (default: neither)"`
	TranscodeCores       float64       `yaml:"transcode_cores,omitempty" help:"most cores for all transcoding and thumbnails (default: half of the relay's)"`
	RequirePlaybackToken bool          `yaml:"require_playback_token,omitempty" help:"set the whole cluster's playback policy to token when this relay starts"`
	MaxRequestRate       int           `yaml:"max_request_rate,omitempty" help:"requests per second from one address (default 20000)"`
	CDNSecret            string        `yaml:"cdn_secret,omitempty"` // which the CDN must send with every pull; see docs/guides/cdn.md
}

// Origin holds an origin's settings.
type Origin struct {
	Hall      string        `yaml:"hall,omitempty" help:"a or b"`
	Shard     int           `yaml:"shard,omitempty" help:"index of the shard, from 0"`
	Retention time.Duration `yaml:"retention,omitempty" help:"delete segments older than this, such as 30d (default: keep everything)"`
	Archive   Archive       `yaml:"archive,omitempty"`
}

// Archive names the S3-compatible storage to which an origin moves recordings. It is off while Bucket is empty.
type Archive struct {
	Bucket   string `yaml:"bucket,omitempty" help:"bucket to which recordings move (default: no archive)"`
	Endpoint string `yaml:"endpoint,omitempty" help:"URL of the S3-compatible storage"`
	Region   string `yaml:"region,omitempty" help:"region of the bucket (default us-east-1)"`
	// The credentials have no flags, which other users of the host could read.
	AccessKeyID     string `yaml:"access_key_id,omitempty"`
	SecretAccessKey string `yaml:"secret_access_key,omitempty"`

	LocalRetention time.Duration `yaml:"local_retention,omitempty" help:"time on the hall's own disk (default 1h)"`
}

// Directory holds a replica's settings. Its Advertise must be one of Replicas.
type Directory struct {
	ShardCount  int           `yaml:"shard_count,omitempty" help:"origins per hall when the cluster is created (default 1)"`
	Hall        string        `yaml:"hall,omitempty" help:"a or b: the hall in which the replica stands (default: unknown)"`
	AdminListen string        `yaml:"admin_listen,omitempty" help:"listener for the admin API and the dashboard (default: off)"`
	AdminURL    string        `yaml:"admin_url,omitempty" help:"base URL of that listener, to which a dashboard moves when its own replica fails (default: from admin_listen and advertise)"`
	TLS         TLS           `yaml:"tls,omitempty"`
	Cloud       Cloud         `yaml:"cloud,omitempty"`
	Webhooks    []Webhook     `yaml:"webhooks,omitempty"`
	ShowWindow  time.Duration `yaml:"show_window,omitempty" help:"how long a show stays open for a broadcaster that lost its connection, 30s to 1h (default 30s)"`
}

// Cloud configures the autoscaler, which is off while Quota is 0. Set either URLs or Command.
type Cloud struct {
	Quota     int      `yaml:"quota,omitempty" help:"most cloud instances at once (default 0: no autoscaling)"`
	NodeMbps  float64  `yaml:"node_mbps,omitempty" help:"link rate of one cloud instance"`
	URLs      []string `yaml:"urls,omitempty"`    // HTTP providers
	Secret    string   `yaml:"secret,omitempty"`  // bearer secret of the HTTP providers
	Command   []string `yaml:"command,omitempty"` // command-hook provider: program and leading arguments
	BatchSize int      `yaml:"batch_size,omitempty" help:"most instances in one launch (default 0: no batches)"`
	// DisableForecast and DisableCalendar exist for comparisons; see journal/predictive-scaling.md.
	// Each saves cloud node-seconds when its signal is wrong and lengthens the queue when it is right.
	DisableForecast bool `yaml:"disable_forecast,omitempty"`
	DisableCalendar bool `yaml:"disable_calendar,omitempty"`
}

// Webhook is a receiver of stream events.
type Webhook struct {
	URL    string `yaml:"url" required:"true"`
	Secret string `yaml:"secret" required:"true"`
}

// ConvertMbps returns mbps in bytes per second.
func ConvertMbps(mbps float64) float64 { return mbps * 1e6 / 8 }

// smallRelayMbps keeps one core far from saturation at any segment size.
const smallRelayMbps = 100

// IsSmallRelay reports whether the node is an edge or a cloud relay whose CPU time goes to wake-ups rather than bytes.
// Such a relay runs on one processor and reads its upstream links in batches.
func (n *Node) IsSmallRelay() bool {
	return (n.Relay.Tier == topology.TierEdge || n.Relay.Tier == topology.TierCloud) && n.EgressMbps <= smallRelayMbps
}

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
		node.Hall, node.Rack = n.Relay.Hall, n.getRack()
		node.ResumeURL, _ = n.Relay.GetResumeEndpoint()
		node.RequiresPlaybackToken = n.Relay.RequirePlaybackToken
		node.HasFFmpeg = n.Relay.FFmpeg != ""
	}
	return node
}

// getRack defaults to the advertised host, except in a local cluster, where that tells no two relays apart.
func (n *Node) getRack() string {
	host, _, _ := net.SplitHostPort(n.Advertise)
	if n.Relay.Rack != "" || isLoopback(host) {
		return n.Relay.Rack
	}
	return host
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// GetAdminURL returns the base URL at which operators reach a replica's admin listener, or "" if they cannot from another machine.
func (n *Node) GetAdminURL() string {
	host, port, err := net.SplitHostPort(n.Directory.AdminListen)
	if n.Directory.AdminURL != "" || err != nil {
		return strings.TrimRight(n.Directory.AdminURL, "/")
	}
	if advertised, _, _ := net.SplitHostPort(n.Advertise); host == "" || net.ParseIP(host).IsUnspecified() {
		host = advertised
	} else if isLoopback(host) && !isLoopback(advertised) {
		return ""
	}
	if n.Directory.TLS != (TLS{}) {
		return "https://" + net.JoinHostPort(host, port)
	}
	return "http://" + net.JoinHostPort(host, port)
}
