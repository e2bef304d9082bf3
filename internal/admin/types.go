// Package admin defines the directory's JSON admin API (docs/admin-api.md) and its Go client. Rates are wire bytes per
// second.
package admin

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/autoscale"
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
	Leader   string `json:"leader"`
	Term     uint64 `json:"term"`
	Revision uint64 `json:"revision"`
	// Ready is true when every slot has a live holder, every shard has a live origin in both halls, and every live
	// node has the current placement. NotReadyReason names the first unmet condition.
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

// Tier counts the nodes of one tier, and sums the reports of the live ones.
type Tier struct {
	NodeCount        int     `json:"node_count"`
	LiveCount        int     `json:"live_count"`
	BootingCount     int     `json:"booting_count"`
	DrainingCount    int     `json:"draining_count"`
	SealedCount      int     `json:"sealed_count"`
	ViewerCount      int     `json:"viewer_count"`
	BroadcasterCount int     `json:"broadcaster_count"`
	Limit            float64 `json:"limit"`
	Reserved         float64 `json:"reserved"`
	Queued           float64 `json:"queued"`
}

// Node describes one relay, origin or cloud instance.
type Node struct {
	ID string `json:"id"`
	// Tier is "central", "cloud", "edge" or "origin".
	Tier        string `json:"tier"`
	Region      string `json:"region,omitempty"`
	Address     string `json:"address,omitempty"`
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
	SubscriptionCount int     `json:"subscription_count"`
	Limit             float64 `json:"limit"`
	Reserved          float64 `json:"reserved"`
	Queued            float64 `json:"queued"`
}

// Stream describes the latest broadcast of a stream.
type Stream struct {
	Name  string `json:"name"`
	Epoch uint32 `json:"epoch"`
	// Open is true from the grant of Epoch until that broadcast ends.
	Open     bool      `json:"open"`
	OpenedAt time.Time `json:"opened_at,omitzero"`
	// RevokedAt, if set, invalidates the publish tokens issued up to that time.
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	Group     int       `json:"group"`
	Shard     int       `json:"shard"`
	Holders   []Holder  `json:"holders"`
	// ViewerCount is the sum over the relays that report this stream among their largest.
	ViewerCount int `json:"viewer_count"`
}

// Holder is one parent slot of a stream.
type Holder struct {
	Node  string `json:"node"`
	Token uint64 `json:"token"`
}

// StreamPage is one page of open streams, in name order.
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
}

// Error is a refusal by the API.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *Error) Error() string {
	return fmt.Sprintf("admin API status %d: %s", e.StatusCode, e.Message)
}
