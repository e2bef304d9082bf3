package admin

import (
	"fmt"
	"strings"
	"time"
)

// The values of Node.State. Only cloud instances are ever ordered or barred.
const (
	StateOrdered  = "ordered"
	StateActive   = "active"
	StateDraining = "draining"
	StateSealed   = "sealed"
	StateBarred   = "barred"
)

// Status summarises the cluster.
type Status struct {
	Health Severity `json:"health"`
	// Problems is in descending order of severity, with each kind contiguous.
	Problems []Problem `json:"problems"`
	// RecentIncidents are the latest few problems that ended within the last hour.
	RecentIncidents []Incident `json:"recent_incidents,omitempty"`
	// Partial is true while a new leader lacks some nodes' reports, so that the totals are too low.
	Partial   bool   `json:"partial,omitempty"`
	ClusterID string `json:"cluster_id"`
	// Leader is the node ID of the directory leader.
	Leader     string `json:"leader"`
	Term       uint64 `json:"term"`
	Revision   uint64 `json:"revision"`
	ShardCount int    `json:"shard_count"`
	// Ready is true when every group has a live holder and every shard a live origin in both halls. While nothing is
	// subscribed, the placement must also be balanced and known to every live node. No problem may be critical.
	// NotReadyReason names the first unmet condition.
	Ready          bool   `json:"ready"`
	NotReadyReason string `json:"not_ready_reason,omitempty"`
	// Tiers has the keys "central", "cloud", "edge" and "origin".
	Tiers       map[string]Tier `json:"tiers"`
	StreamCount int             `json:"stream_count"`
	// QueuedStreamCount is the number of streams in StreamQueued, which StreamCount leaves out.
	QueuedStreamCount int `json:"queued_stream_count"`
	// StalledViewerCount is the audience of the streams in StreamInterrupted or StreamNoOrigin.
	StalledViewerCount int `json:"stalled_viewer_count"`
	// LateViewers has the regions with a late viewer, in order of name.
	LateViewers []LateViewers `json:"late_viewers,omitempty"`
	// CDNViewerCount estimates the viewers whom the CDN serves. Tiers leaves them out.
	CDNViewerCount int       `json:"cdn_viewer_count"`
	Replicas       []Replica `json:"replicas"`
	// Demand is the reserved plus queued rate of all live relays, at the requested renditions.
	Demand float64 `json:"demand"`
	// SiteLink is nil while that link is neither declared nor measured.
	SiteLink *SiteLink `json:"site_link,omitempty"`
	// Autoscaler is nil when no cloud provider is configured.
	Autoscaler *AutoscalerStatus `json:"autoscaler,omitempty"`
}

// Values of Replica.Phase. The others are "discovering", "announcing" and "catching_up", and "" while it is unknown.
const (
	PhaseCaughtUp    = "caught_up"
	PhaseUnreachable = "unreachable"
	PhaseStalled     = "stalled" // a write to its disk has not returned
)

// Replica is one directory replica's latest account of itself. ID is empty if it has never answered.
type Replica struct {
	ID            string    `json:"id"`
	Address       string    `json:"address"`
	AdminURL      string    `json:"admin_url,omitempty"`
	Hall          string    `json:"hall,omitempty"`
	Phase         string    `json:"phase"`
	Term          uint64    `json:"term"`
	LeaderAddress string    `json:"leader_address,omitempty"`
	Time          time.Time `json:"time,omitzero"`
	Faults        []Fault   `json:"faults,omitempty"`
	// ClockOffsetSeconds, in a Status, is how far its clock is ahead of the leader's.
	ClockOffsetSeconds *float64 `json:"clock_offset_s,omitempty"`
	// StateVersion is the highest version of the replicated state that its build implements. 0 stands for 1.
	StateVersion int `json:"state_version,omitempty"`
	// CallerCount is the number of nodes that have sent it a heartbeat in the last 1.5 s.
	CallerCount int `json:"caller_count,omitempty"`
}

// Fault is a condition that a node detects in itself.
type Fault struct {
	// Kind is also that of the Problem which the fault causes.
	Kind string `json:"kind"`
	// Detail is a clause that follows the node's name, such as "has 1.2 GB of disk space left".
	Detail string `json:"detail"`
}

// Tier counts the nodes of one tier, and sums their current reports. A sealed relay is not live, and the limit of
// a draining one is what it still carries.
type Tier struct {
	NodeCount              int     `json:"node_count"`
	LiveCount              int     `json:"live_count"`
	BootingCount           int     `json:"booting_count"`
	DrainingCount          int     `json:"draining_count"`
	SealedCount            int     `json:"sealed_count"`
	ViewerCount            int     `json:"viewer_count"`
	BroadcasterCount       int     `json:"broadcaster_count"`
	EncoderCount           int     `json:"encoder_count"`
	QueuedViewerCount      int     `json:"queued_viewer_count"`
	QueuedBroadcasterCount int     `json:"queued_broadcaster_count"`
	Limit                  float64 `json:"limit"`
	Reserved               float64 `json:"reserved"`
	Queued                 float64 `json:"queued"`
	AckBacklog             int     `json:"ack_backlog"` // segments
	// DeliveryDelaySeconds is the worst report, not a sum. It is absent if nothing was delivered.
	DeliveryDelaySeconds float64 `json:"delivery_delay_s,omitempty"`
}

// Node describes one relay, origin or cloud instance.
type Node struct {
	ID string `json:"id"`
	// Tier is "central", "cloud", "edge" or "origin".
	Tier        string `json:"tier"`
	Region      string `json:"region,omitempty"`
	Hall        string `json:"hall,omitempty"`
	Shard       int    `json:"shard"` // of an origin
	Address     string `json:"address,omitempty"`
	PublicURL   string `json:"public_url,omitempty"`
	Incarnation uint64 `json:"incarnation"`
	// State is committed. StateSealed means that the node is empty and may be removed.
	State          string `json:"state"`
	AutomaticDrain bool   `json:"automatic_drain,omitempty"`
	// Live is true when the leader has a report that is younger than the lease duration, or than 1.75 s if its connection has closed.
	Live      bool `json:"live"`
	SlotCount int  `json:"slot_count"`
	// LastReport is nil when this leader has no report from the node.
	LastReport *Report `json:"last_report,omitempty"`
}

// IsOrigin reports whether the node is an origin. A central relay can have a hall too.
func (n *Node) IsOrigin() bool { return n.Tier == "origin" }

// IsInService reports whether the node may have clients, and so must send heartbeats.
func (n *Node) IsInService() bool { return n.State == StateActive || n.State == StateDraining }

// Report is a node's latest heartbeat.
type Report struct {
	AgeSeconds       float64 `json:"age_s"`
	ViewerCount      int     `json:"viewer_count"`
	BroadcasterCount int     `json:"broadcaster_count"`
	EncoderCount     int     `json:"encoder_count"` // RTMP, SRT, WHIP and POST connections, which cannot be handed off
	// UnmovableViewerCount is the HLS players that follow no handoff, and so keep a draining relay from sealing.
	UnmovableViewerCount int     `json:"unmovable_viewer_count,omitempty"`
	SubscriptionCount    int     `json:"subscription_count"`
	Limit                float64 `json:"limit"`
	Reserved             float64 `json:"reserved"`
	Queued               float64 `json:"queued"`

	DeliveryDelaySeconds float64 `json:"delivery_delay_s"`
	AckBacklog           int     `json:"ack_backlog"`         // segments
	Repairing            bool    `json:"repairing,omitempty"` // an origin reaches its peer, and lacks some of its records
	DiskFreeBytes        uint64  `json:"disk_free_bytes,omitempty"`

	Faults []Fault `json:"faults,omitempty"`
	// ClockOffsetSeconds is how far the node's clock is ahead of the leader's.
	ClockOffsetSeconds *float64 `json:"clock_offset_s,omitempty"`
}

// DescribeUnmovableClients names the clients that no handoff moves, or returns "" if there are none.
func (r *Report) DescribeUnmovableClients() string {
	var counts []string
	if r.EncoderCount > 0 {
		counts = append(counts, fmt.Sprintf("RTMP, SRT, WHIP or POST encoders: %d", r.EncoderCount))
	}
	if r.UnmovableViewerCount > 0 {
		counts = append(counts, fmt.Sprintf("basic HLS players: %d", r.UnmovableViewerCount))
	}
	return strings.Join(counts, ", ")
}

// The values of Stream.State.
const (
	StreamLive        = "live"
	StreamInterrupted = "interrupted" // no origin receives its input
	StreamNoOrigin    = "no_origin"   // it has a broadcaster or viewers, and both halls of its shard are down
	StreamQueued      = "queued"      // its broadcaster waits for admission
	StreamEnded       = "ended"
)

// Stream describes the latest broadcast of a stream.
type Stream struct {
	Name  string `json:"name"`
	Epoch uint32 `json:"epoch"`
	State string `json:"state"`
	// Open is true in StreamLive and while Interrupted, which is in StreamInterrupted and StreamNoOrigin.
	Open        bool `json:"open"`
	Interrupted bool `json:"interrupted,omitempty"`
	// RevokedAt, if set, invalidates the publish tokens issued up to that time.
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	Group     int       `json:"group"`
	Shard     int       `json:"shard"`
	Holders   []Holder  `json:"holders"`
	// ViewerCount is the sum of the relays' reports, which are up to about 4 s old.
	ViewerCount int `json:"viewer_count"`

	// Ingest, Incidents and Events are absent in a list. The latter two have the latest first.
	Incidents []Incident `json:"incidents,omitempty"`
	Ingest    *Ingest    `json:"ingest,omitempty"`
	Events    []Event    `json:"events,omitempty"`
}

// Ingest is a stream's input, as its gateway measures it. A measurement that is absent is unknown.
type Ingest struct {
	Gateway                 string  `json:"gateway"`
	QueueReason             string  `json:"queue_reason,omitempty"`
	Bitrate                 uint64  `json:"bitrate,omitempty"` // bit/s, in all renditions
	FrameRate               float32 `json:"frame_rate,omitempty"`
	KeyframeIntervalSeconds float64 `json:"keyframe_interval_s,omitempty"`
	SilenceSeconds          float64 `json:"silence_s,omitempty"` // since the latest chunk, once the next is overdue
	AckBacklog              int     `json:"ack_backlog"`
	// SlowSpeed is media time over real time while the input lastingly falls behind, and otherwise 0.
	SlowSpeed float32 `json:"slow_speed,omitempty"`
}

// Event is a node's log record about a stream.
type Event struct {
	Time    time.Time `json:"time"`
	Node    string    `json:"node"`
	Warning bool      `json:"warning,omitempty"`
	Message string    `json:"message"`
	Detail  string    `json:"detail,omitempty"`
}

// Holder is one parent slot of a stream.
type Holder struct {
	Slot  string `json:"slot"`
	Node  string `json:"node"`
	Token uint64 `json:"token"`
}

// StreamPage is one page of the streams that have not ended.
type StreamPage struct {
	MatchCount int      `json:"match_count"` // on all pages
	Streams    []Stream `json:"streams"`
	// Next is the "after" parameter of the next page, empty on the last one.
	Next string `json:"next,omitempty"`
}

// Sale is a calendar entry that the autoscaler orders capacity for.
type Sale struct {
	// ID is chosen by the caller, or derived from Stream and Opens if empty. Only a chosen ID replaces another sale.
	ID              string    `json:"id"`
	Stream          string    `json:"stream"`
	Opens           time.Time `json:"opens"`
	Ends            time.Time `json:"ends"`
	ExpectedViewers int       `json:"expected_viewers"`
	// Bitrates are the expected peak bit/s of the stream's renditions. They are needed if it goes live only as the sale opens.
	Bitrates []uint64 `json:"bitrates,omitempty"`
	// Digest changes with any of the fields above. A request that has one replaces only the sale that has it.
	Digest string `json:"digest,omitempty"`
	// Warning, in a response, says why the cluster may not carry the sale.
	Warning string `json:"warning,omitempty"`
}

// Error is a refusal by the API.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
	// Problems, with status 503, is what the replica knows while it has no leader.
	Problems []Problem `json:"problems,omitempty"`
}

func (e *Error) Error() string {
	return fmt.Sprintf("admin API status %d: %s", e.StatusCode, e.Message)
}
