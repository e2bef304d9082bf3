// Package scenario reads, validates and writes scenario files: a topology,
// open-loop demand, faults, and the limits that a run must meet.
//
// Fields ending in S are seconds, and instants count from the first client.
// Rates in a file are nominal; the methods in scale.go apply byte_divisor.
package scenario

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Scenario is one scenario file. Parse fills in defaults and validates it.
type Scenario struct {
	Name         string       `yaml:"name" required:"true"`
	Seed         int64        `yaml:"seed"`
	DurationS    float64      `yaml:"duration_s" required:"true"`
	ByteDivisor  float64      `yaml:"byte_divisor" default:"1"`
	Renditions   []Rendition  `yaml:"renditions" required:"true"`
	Paths        *Paths       `yaml:"paths,omitempty"`
	Topology     Topology     `yaml:"topology" required:"true"`
	Broadcasters Broadcasters `yaml:"broadcasters" required:"true"`
	Channels     []Channel    `yaml:"channels,omitempty"`
	LongTail     *LongTail    `yaml:"long_tail,omitempty"`
	Viewers      Viewers      `yaml:"viewers,omitempty"`
	Sales        []Sale       `yaml:"sales,omitempty"`
	Faults       []Fault      `yaml:"faults,omitempty"`
	Expect       Expect       `yaml:"expect,omitempty"`
}

// Rendition is one quality level. Parse sorts renditions by ascending Kbps, so
// an index into Scenario.Renditions is also the index on the wire.
type Rendition struct {
	Name string  `yaml:"name" required:"true"`
	Kbps float64 `yaml:"kbps" required:"true"`
	// Share is the fraction of viewers that request this rendition.
	Share float64 `yaml:"share"`
}

// Topology lists the nodes of the cluster.
type Topology struct {
	// TLS is nil when clients use plaintext.
	TLS *TLS `yaml:"tls,flow,omitempty"`
	// SiteMbps limits what the directory, origins and central relays together send to all others; 0 is no limit.
	SiteMbps float64 `yaml:"site_mbps,omitempty"`
	// Halls puts the central relays and directory replicas into the origins' halls; see GetHall.
	Halls     bool      `yaml:"halls,omitempty"`
	Edges     Edges     `yaml:"edges" required:"true"`
	Central   Central   `yaml:"central,omitempty"`
	Origins   Origins   `yaml:"origins" required:"true"`
	Directory Directory `yaml:"directory"`
	// Cloud is nil when no node can be rented.
	Cloud *Cloud `yaml:"cloud,omitempty"`
}

// GetHall returns the hall of the central relay or directory replica with the given index, counted from 0.
// It is empty without Halls.
func (t Topology) GetHall(index int) string {
	if !t.Halls {
		return ""
	}
	return topology.Halls[index%len(topology.Halls)]
}

// TLS describes the relays' certificate.
type TLS struct {
	Key KeyType `yaml:"key" required:"true"`
	// HTTP2 makes every viewer offer h2 beside http/1.1.
	HTTP2 bool `yaml:"http2,omitempty"`
}

// KeyType is the algorithm of a certificate's key.
type KeyType string

// The key types.
const (
	KeyECDSA   KeyType = "ecdsa"
	KeyRSA2048 KeyType = "rsa2048"
)

// Edges describes the edge relays. Mbps is cycled over all edges in file order.
type Edges struct {
	PerRegion Regions   `yaml:"per_region" required:"true"`
	Mbps      []float64 `yaml:"mbps,flow" required:"true"`
	// CPUCores is each node's CPU quota; 0 is unlimited.
	CPUCores float64 `yaml:"cpu_cores,omitempty"`
}

// Regions is the per_region mapping in file order.
type Regions []Region

// Region is a region's name and its number of edges.
type Region struct {
	Name      string
	EdgeCount int
}

// Central describes the owned central relays.
type Central struct {
	Count int     `yaml:"count" required:"true"`
	Mbps  float64 `yaml:"mbps"`
	// CPUCores is each node's CPU quota; 0 is unlimited.
	CPUCores float64 `yaml:"cpu_cores,omitempty"`
}

// Origins describes the shards of each hall. Rates are per shard.
type Origins struct {
	Shards      int     `yaml:"shards" default:"1"`
	IngressMbps float64 `yaml:"ingress_mbps" required:"true"`
	EgressMbps  float64 `yaml:"egress_mbps" required:"true"`
	// CPUCores is each node's CPU quota; 0 is unlimited.
	CPUCores float64 `yaml:"cpu_cores,omitempty"`
}

// Directory describes the replicated directory.
type Directory struct {
	Replicas int `yaml:"replicas" default:"3"`
}

// Cloud describes the provider of rented relays.
type Cloud struct {
	Mbps    float64    `yaml:"mbps" required:"true"`
	Quota   int        `yaml:"quota" required:"true"`
	Initial int        `yaml:"initial,omitempty"`
	BootS   []Boot     `yaml:"boot_s,flow,omitempty"`
	Refuses []Interval `yaml:"refuses,flow,omitempty"`
	// CPUCores is each node's CPU quota; 0 is unlimited.
	CPUCores float64 `yaml:"cpu_cores,omitempty"`
}

// Boot is the outcome of one launch: a delay, or an instance that never starts.
type Boot struct {
	Seconds float64
	Fail    bool
}

// Interval is [start, end) in seconds.
type Interval [2]float64

// Broadcasters is the demand to broadcast. Count includes the named channels.
type Broadcasters struct {
	Count Curve `yaml:"count,flow" required:"true"`
	// MeanSessionS is the mean of an exponential distribution; 0 means they stay.
	MeanSessionS   float64 `yaml:"mean_session_s,omitempty"`
	ResendBufferS  float64 `yaml:"resend_buffer_s" default:"90"`
	UplinkXBitrate float64 `yaml:"uplink_x_bitrate" default:"4"`
	// ChunkMs is the length of a chunk. A segment's last chunk is shorter if it does not divide a second.
	ChunkMs int `yaml:"chunk_ms" default:"250"`
	// KeyframeShare is the share of a segment's bytes in its first chunk; 0 spreads them evenly.
	KeyframeShare float64 `yaml:"keyframe_share,omitempty"`
	// AcceptLowerShare of them accept starting with only their lowest rendition; also see MayDropRenditions.
	AcceptLowerShare float64 `yaml:"accept_lower_share,omitempty"`
	// FixedTCP keeps them from setting socket options, as on a phone, so that with paths they stay on CUBIC.
	FixedTCP bool `yaml:"fixed_tcp,omitempty"`
}

// Channel is a named stream that stays on air from LiveFromS to the end.
type Channel struct {
	Name    string `yaml:"name" required:"true"`
	Viewers Curve  `yaml:"viewers,flow" required:"true"`
	// RegionWeights multiply a region's share of edges; an absent region has 1.
	RegionWeights map[string]float64 `yaml:"region_weights,flow,omitempty"`
	// Session is nil when viewers stay.
	Session   *Session `yaml:"session,flow,omitempty"`
	LiveFromS float64  `yaml:"live_from_s,omitempty"`
	// SwitchFrom names the channel whose leavers become this channel's arrivals.
	SwitchFrom string `yaml:"switch_from,omitempty"`
}

// Session is a lognormal distribution of viewing time.
type Session struct {
	MedianS float64 `yaml:"median_s" required:"true"`
	Sigma   float64 `yaml:"sigma"`
}

// LongTail is the audience of the live unnamed channels.
type LongTail struct {
	Viewers         Curve    `yaml:"viewers,flow" required:"true"`
	Zipf            float64  `yaml:"zipf" default:"1"`
	HomeRegionShare float64  `yaml:"home_region_share,omitempty"`
	Session         *Session `yaml:"session,flow,omitempty"`
}

// Viewers describes the behaviour of all viewers.
type Viewers struct {
	// Players adds up to 1 after Parse: the default is whole segments.
	Players          Players     `yaml:"players,flow,omitempty"`
	AcceptLowerShare float64     `yaml:"accept_lower_share,omitempty"`
	UncleanExitShare float64     `yaml:"unclean_exit_share,omitempty"`
	IgnoreHint       *IgnoreHint `yaml:"ignore_hint,flow,omitempty"`
	GiveUp           []GiveUp    `yaml:"give_up,flow,omitempty"`
	PinToEntry       bool        `yaml:"pin_to_entry,omitempty"`
	// Classes is never empty after Parse: the default is one healthy class.
	Classes []Class `yaml:"classes,omitempty"`
}

// Players holds the share of each kind of player.
type Players struct {
	Segments      float64 `yaml:"segments,omitempty"`
	Parts         float64 `yaml:"parts,omitempty"`
	HLSSteering   float64 `yaml:"hls_steering,omitempty"`
	HLSPlain      float64 `yaml:"hls_plain,omitempty"`
	HLSLowLatency float64 `yaml:"hls_low_latency,omitempty"`
}

// Player is a kind of player.
type Player uint8

// The players. The first two use the native protocol.
const (
	PlayerSegments Player = iota
	PlayerParts
	PlayerHLSSteering
	PlayerHLSPlain
	PlayerHLSLowLatency
)

// ListShares returns the shares, indexed by Player.
func (p Players) ListShares() []float64 {
	return []float64{p.Segments, p.Parts, p.HLSSteering, p.HLSPlain, p.HLSLowLatency}
}

// IsHLS reports whether the player is a stock HLS player.
func (p Player) IsHLS() bool { return p >= PlayerHLSSteering }

// ReadsParts reports whether the player receives a segment while it is being captured.
func (p Player) ReadsParts() bool { return p == PlayerParts || p == PlayerHLSLowLatency }

// IgnoreHint is the share of viewers that retry every RetryS regardless of the hint.
type IgnoreHint struct {
	Share  float64 `yaml:"share" required:"true"`
	RetryS float64 `yaml:"retry_s" required:"true"`
}

// GiveUp is a share of viewers that stop retrying if not admitted within AfterS.
type GiveUp struct {
	Share  float64 `yaml:"share" required:"true"`
	AfterS float64 `yaml:"after_s" required:"true"`
}

// Class is a kind of viewer connection.
type Class struct {
	Name  string  `yaml:"name" required:"true"`
	Share float64 `yaml:"share" required:"true"`
	// LinkXBitrate limits reading to this multiple of the bitrate; 0 is unlimited.
	LinkXBitrate float64 `yaml:"link_x_bitrate,omitempty"`
	Stalls       *Stalls `yaml:"stalls,flow,omitempty"`
	// Exempt viewers are judged on ordering but not on timeliness.
	Exempt bool `yaml:"exempt,omitempty"`
}

// Stalls makes a viewer stop reading for ForS in every period of EveryS.
type Stalls struct {
	ForS   float64 `yaml:"for_s" required:"true"`
	EveryS float64 `yaml:"every_s" required:"true"`
}

// Sale is a calendar entry that is made at AnnouncedS. It need not be true.
type Sale struct {
	Channel         string  `yaml:"channel" required:"true"`
	AnnouncedS      float64 `yaml:"announced_s"`
	OpensS          float64 `yaml:"opens_s" required:"true"`
	EndsS           float64 `yaml:"ends_s" required:"true"`
	ExpectedViewers int     `yaml:"expected_viewers" required:"true"`
}

// Seconds converts a value in seconds to a duration.
func Seconds(seconds float64) time.Duration {
	return time.Duration(seconds*float64(time.Second) + 0.5)
}

// Duration returns the length of the run.
func (s *Scenario) Duration() time.Duration { return Seconds(s.DurationS) }

// FindChannel returns the index of the named channel, or -1.
func (s *Scenario) FindChannel(name string) int {
	for index := range s.Channels {
		if s.Channels[index].Name == name {
			return index
		}
	}
	return -1
}

// FindRegion returns the index of the region in Topology.Edges.PerRegion, or -1.
func (s *Scenario) FindRegion(name string) int {
	for index, region := range s.Topology.Edges.PerRegion {
		if region.Name == name {
			return index
		}
	}
	return -1
}

// UsesHTTP2 reports whether viewers offer HTTP/2.
func (s *Scenario) UsesHTTP2() bool { return s.Topology.TLS != nil && s.Topology.TLS.HTTP2 }

// GetBoot returns the outcome of the launch with the given index, counted from 0.
func (c *Cloud) GetBoot(launchIndex int) Boot {
	if len(c.BootS) == 0 {
		return Boot{}
	}
	return c.BootS[launchIndex%len(c.BootS)]
}
