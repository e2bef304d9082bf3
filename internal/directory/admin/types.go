// Package admin defines the directory's JSON admin API (docs/admin-api.md) and its Go client. Rates are wire bytes per
// second.
package admin

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
)

// The values of Node.State. Only cloud instances are ever ordered or barred.
const (
	StateOrdered  = string(autoscale.Ordered)
	StateActive   = string(autoscale.Active)
	StateDraining = string(autoscale.Draining)
	StateSealed   = string(autoscale.Sealed)
	StateBarred   = string(autoscale.Barred)
)

// Status summarises the cluster.
type Status struct {
	// Leader is the node ID of the directory leader.
	Leader     string `json:"leader"`
	Term       uint64 `json:"term"`
	Revision   uint64 `json:"revision"`
	ShardCount int    `json:"shard_count"`
	// Ready is true when every group has a live holder and every shard a live origin in both halls. While nothing is
	// subscribed, the placement must also be balanced and known to every live node. NotReadyReason names the first unmet condition.
	Ready          bool   `json:"ready"`
	NotReadyReason string `json:"not_ready_reason,omitempty"`
	// Tiers has the keys "central", "cloud", "edge" and "origin".
	Tiers       map[string]Tier `json:"tiers"`
	StreamCount int             `json:"stream_count"`
	// Demand is the reserved plus queued rate of all live relays, at the requested renditions.
	Demand float64 `json:"demand"`
	// Autoscaler is nil when no cloud provider is configured.
	Autoscaler *autoscale.Status `json:"autoscaler,omitempty"`
}

// Replica is one replica's own account of itself.
type Replica struct {
	ID string `json:"id"`
	// Phase is "discovering", "announcing", "catching_up" or "caught_up".
	Phase         string `json:"phase"`
	Term          uint64 `json:"term"`
	LeaderAddress string `json:"leader_address,omitempty"`
}

// Tier counts the nodes of one tier, and sums the reports of the live ones.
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
	// DeliveryDelaySeconds is the worst report, not a sum.
	DeliveryDelaySeconds float64 `json:"delivery_delay_s"`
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
	// Live is true when the leader has a report that is younger than the lease duration.
	Live      bool `json:"live"`
	SlotCount int  `json:"slot_count"`
	// LastReport is nil when this leader has no report from the node.
	LastReport *Report `json:"last_report,omitempty"`
}

// Report is a node's latest heartbeat.
type Report struct {
	AgeSeconds        float64 `json:"age_s"`
	ViewerCount       int     `json:"viewer_count"`
	BroadcasterCount  int     `json:"broadcaster_count"`
	EncoderCount      int     `json:"encoder_count"` // RTMP and HTTP POST connections, which cannot be handed off
	SubscriptionCount int     `json:"subscription_count"`
	Limit             float64 `json:"limit"`
	Reserved          float64 `json:"reserved"`
	Queued            float64 `json:"queued"`

	DeliveryDelaySeconds float64 `json:"delivery_delay_s"`
	AckBacklog           int     `json:"ack_backlog"`         // segments
	Repairing            bool    `json:"repairing,omitempty"` // an origin has not caught up with its peer
	DiskFreeBytes        uint64  `json:"disk_free_bytes,omitempty"`
}

// Stream describes the latest broadcast of a stream.
type Stream struct {
	Name  string `json:"name"`
	Epoch uint32 `json:"epoch"`
	// Open is true while an origin reports a broadcast; Interrupted, while none of them receives its input.
	Open        bool `json:"open"`
	Interrupted bool `json:"interrupted,omitempty"`
	// RevokedAt, if set, invalidates the publish tokens issued up to that time.
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	Group     int       `json:"group"`
	Shard     int       `json:"shard"`
	Holders   []Holder  `json:"holders"`
	// ViewerCount is the sum of the relays' reports, which are up to about 4 s old.
	ViewerCount int `json:"viewer_count"`
}

// Holder is one parent slot of a stream.
type Holder struct {
	Slot  string `json:"slot"`
	Node  string `json:"node"`
	Token uint64 `json:"token"`
}

// StreamPage is one page of open streams.
type StreamPage struct {
	Streams []Stream `json:"streams"`
	// Next is the "after" parameter of the next page, empty on the last one.
	Next string `json:"next,omitempty"`
}

// Sale is a calendar entry that the autoscaler orders capacity for.
type Sale struct {
	// ID is chosen by the caller, or derived from Stream and Opens if empty. Adding an existing ID replaces that sale.
	ID              string    `json:"id"`
	Stream          string    `json:"stream"`
	Opens           time.Time `json:"opens"`
	Ends            time.Time `json:"ends"`
	ExpectedViewers int       `json:"expected_viewers"`
	// Bitrates are the expected peak bit/s of the stream's renditions. They are needed if it goes live only as the sale opens.
	Bitrates []uint64 `json:"bitrates,omitempty"`
	// Warning, in a response, says why the cluster may not carry the sale.
	Warning string `json:"warning,omitempty"`
}

// Error is a refusal by the API.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *Error) Error() string {
	return fmt.Sprintf("admin API status %d: %s", e.StatusCode, e.Message)
}
