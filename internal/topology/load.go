package topology

import (
	"errors"
	"strings"
	"time"
)

// Report is the soft state in a node's heartbeat. It never enters the Raft log.
type Report struct {
	// Sealed: this incarnation is empty and refuses all clients and subscribers for good.
	Sealed bool `json:"sealed,omitempty"`
	// IsInactive: the relay does not act as an active one, whatever the revision of its view.
	IsInactive bool `json:"inactive,omitempty"`

	// Limit is the rate up to which the node admits newcomers: egress for a relay, ingress for an origin.
	Limit       float64 `json:"limit"`
	ViewerRate  float64 `json:"viewer_rate,omitempty"`  // reserved for viewers
	GatewayRate float64 `json:"gateway_rate,omitempty"` // reserved for broadcasters; on an origin, their ingest
	ParentRate  float64 `json:"parent_rate,omitempty"`  // reserved for subscribing relays
	Free        float64 `json:"free,omitempty"`         // open to newcomers now
	ReserveFree float64 `json:"reserve_free,omitempty"` // open to resumes now; includes Free
	Spare       float64 `json:"spare,omitempty"`        // the part of Free that neither upgrades nor expected newcomers need
	Refill      float64 `json:"refill,omitempty"`       // open to viewers that leave another relay's failover reserve; includes Free
	ReserveUsed float64 `json:"reserve_used,omitempty"` // held by viewers in this relay's failover reserve
	Deficit     float64 `json:"deficit,omitempty"`      // needed to raise every viewer to its requested rendition
	// DisplacedRate is what viewers that have lost their relay still need at other relays, to resume or to be restored.
	DisplacedRate float64 `json:"displaced_rate,omitempty"`
	// DomainReserve is the part of Limit that upgrades leave free under ReserveDomain.
	DomainReserve float64 `json:"domain_reserve,omitempty"`
	// LoweredViewers run below their rendition because of a loss of relays.
	LoweredViewers int `json:"lowered_viewers,omitempty"`

	QueuedRate         float64 `json:"queued_rate,omitempty"` // requested by clients that this relay queued for lack of relay capacity
	QueuedViewers      int     `json:"queued_viewers,omitempty"`
	QueuedBroadcasters int     `json:"queued_broadcasters,omitempty"`
	// ServedWait is the age of the viewers' tickets that the relay serves next. It is 0 if it has no queue, or can take no more redirects.
	ServedWait time.Duration `json:"served_wait,omitempty"`
	// Waits has the queued viewers that any relay could serve, without those that pass the queue.
	Waits WaitHistogram `json:"waits,omitempty"`
	// TurnoverRate is what departures free for them in a second.
	TurnoverRate int64 `json:"turnover,omitempty"`
	// UnansweredRate estimates what the viewers would request whose connections this relay closes for lack of CPU or link rate.
	UnansweredRate float64 `json:"unanswered_rate,omitempty"`

	Viewers          int `json:"viewers,omitempty"`
	UnmovableViewers int `json:"unmovable_viewers,omitempty"` // HLS players whose playlists no drain can move
	Broadcasters     int `json:"broadcasters,omitempty"`
	Encoders         int `json:"encoders,omitempty"`      // RTMP and HTTP POST connections; each is also one of some gateway's Broadcasters
	Subscriptions    int `json:"subscriptions,omitempty"` // held by downstream relays

	// CountedStreams, beside Streams, are those whose sellers are shown their audience. The reply has their viewer counts.
	CountedStreams []string `json:"counted_streams,omitempty"`

	// ResumeCount is the number of viewers that have come from other relays, since the process started.
	ResumeCount int `json:"failover_count,omitempty"`

	Health    *HealthReport `json:"health,omitempty"` // nil without a recent fault
	Failovers []Failovers   `json:"failovers,omitempty"`

	CDN *CDNReport `json:"cdn,omitempty"` // nil for an origin

	SiteLink *SiteLinkReport `json:"site_link,omitempty"` // of a central relay

	Late *LateReport `json:"late,omitempty"` // nil without a late viewer

	CanTranscode bool `json:"can_transcode,omitempty"` // the relay has ffmpeg

	DeliveryDelay time.Duration `json:"delivery_delay,omitempty"` // recent worst, from the end of capture to the write to a viewer
	AckBacklog    int           `json:"ack_backlog,omitempty"`    // segments that are live but not acknowledged (relay) or not synced (origin)
	Repairing     bool          `json:"repairing,omitempty"`      // an origin has not caught up with its peer
	DiskFree      uint64        `json:"disk_free,omitempty"`      // bytes

	// ClusterTime is the relay's reading of the clock of tickets, in Unix milliseconds. IsClockSynchronized is false until Loads has set that clock.
	ClusterTime         int64 `json:"cluster_time,omitempty"`
	IsClockSynchronized bool  `json:"clock_synchronized,omitempty"`

	// UpgradedBefore repeats the latest Loads.UpgradedBefore in Unix milliseconds, so that it outlives a leader.
	UpgradedBefore int64 `json:"upgraded_before,omitempty"`
	// UpgradeBacklog is nil if no HLS session waits for an upgrade. UpgradeFree is the rate that is free for upgrades,
	// and is negative by what the relay lacks for the newcomers that it expects.
	UpgradeBacklog *UpgradeBacklog `json:"upgrade_backlog,omitempty"`
	UpgradeFree    float64         `json:"upgrade_free,omitempty"`
	// UpgradeStep replaces UpgradeBacklog in release 0001eadc. A quarter of those sessions began before it.
	UpgradeStep int64 `json:"upgrade_step,omitempty"`

	Checkpoint *CheckpointReport `json:"checkpoint,omitempty"` // of an origin
	// AcceptsEpochRanges is set by an origin that opens every epoch of a grant. Release 0001eadc opens only the first.
	AcceptsEpochRanges bool `json:"epoch_ranges,omitempty"`

	WallTime int64   `json:"wall_time,omitempty"` // Unix milliseconds
	Faults   []Fault `json:"faults,omitempty"`
	Pause    *Pause  `json:"pause,omitempty"` // the latest, while it is recent
	// Events are those since the previous heartbeat. They are lost with a heartbeat that no leader answers.
	Events []StreamEvent `json:"events,omitempty"`

	// Streams is present only when the agent asks for it, every few seconds.
	Streams []StreamReport `json:"streams,omitempty"`
	// ChangedIngests, without Streams, replaces StreamReport.Ingest of the latest Streams where a connection that
	// accepts cues has opened or closed since. The value is nil for a closed one.
	ChangedIngests map[string]*IngestReport `json:"changed_ingests,omitempty"`
	// RecentEnds has, by stream, the end records of the last seconds on a gateway's connections that accept cues.
	RecentEnds map[string]RecentEnd `json:"recent_ends,omitempty"`
	// EndedEpochs accompanies an origin's Streams. It has the highest explicitly ended epoch of each stream that is or lately was on air.
	EndedEpochs map[string]uint32 `json:"ended_epochs,omitempty"`
	// StoredEnds accompanies them too. It has each stream that the directory has asked about and that the origin has
	// looked up. It is nil up to release 547cd82.
	StoredEnds map[string]StoredEnd `json:"stored_ends,omitzero"`
	// Recordings accompanies them too. It has the epochs that lately ended with unacked segments, or grew after their show.
	Recordings []RecordingReport `json:"recordings,omitempty"`
}

// StoredEnd is how far a stream has come in one hall. An epoch is 0 if there is none.
type StoredEnd struct {
	LastEpoch  uint32 `json:"last,omitempty"`  // the highest that has been attached
	EndedEpoch uint32 `json:"ended,omitempty"` // as in Report.EndedEpochs
}

// RecentEnd is a broadcaster's end of Epoch, Age before the report.
type RecentEnd struct {
	Epoch uint32        `json:"epoch"`
	Age   time.Duration `json:"age"`
}

// StreamReport is one stream's share of a node.
type StreamReport struct {
	Stream     string  `json:"stream"`
	Viewers    int     `json:"viewers,omitempty"`
	ParentRate float64 `json:"parent_rate,omitempty"`
	HasEncoder bool    `json:"encoder,omitempty"` // a stock encoder is connected to the relay
	// Ingest is set by the stream's gateway.
	Ingest *IngestReport `json:"ingest,omitempty"`
	// An origin sets the following for every broadcast that has not ended or expired.
	Epoch       uint32       `json:"epoch,omitempty"`
	Show        uint32       `json:"show,omitempty"` // under which Epoch is stored
	Interrupted bool         `json:"interrupted,omitempty"`
	Bitrates    BitrateRange `json:"bitrates,omitzero"`
	// CutGateway, with Interrupted, is the ID of the gateway whose link timed out while it had the broadcaster.
	CutGateway string `json:"cut_gateway,omitempty"`
	// TotalBitrate is the sum of the declared bit/s.
	TotalBitrate uint64 `json:"total_bitrate,omitempty"`
	// AwaitsUpgrade: the broadcaster sends only its lowest rendition. The reply then has the stream's audience.
	AwaitsUpgrade bool `json:"awaits_upgrade,omitempty"`
}

// CompareStreamReports orders reports by name.
func CompareStreamReports(a, b StreamReport) int { return strings.Compare(a.Stream, b.Stream) }

// BitrateRange is the declared bit/s of a broadcast's lowest and highest renditions. Its zero value means unknown.
type BitrateRange struct {
	Lowest  uint64 `json:"low"`
	Highest uint64 `json:"high"`
}

// Reporter returns a node's current Report.
type Reporter func(includeStreams bool) Report

// RelayLoad is what other relays need of a usable relay's Report.
type RelayLoad struct {
	NodeID      string
	Free        float64
	ReserveFree float64
	Spare       float64
	Refill      float64
	ServedWait  time.Duration
}

// Loads is an immutable, always slightly stale hint for redirects and retry hints.
type Loads struct {
	// Relays lists every usable relay of a small cluster. In a large one it is a
	// fresh sample: a uniform part, plus some of the receiver's region, of the central tier and of the free cloud relays.
	Relays              []RelayLoad
	QueuedRate          float64   // of the whole cluster
	ReserveUsed, Refill float64   // sums of the Report fields over the whole cluster, the first with DisplacedRate
	ClusterTime         time.Time // the median of the relays' clocks of tickets, as of ReceivedAt; zero if unknown
	FreeCloudCount      int       // cloud relays with free capacity, of which Relays may list only some
	ReceivedAt          time.Time // by the receiver's monotonic clock
	// UpgradedBefore is a reading of the clock of tickets, or zero. Since then the cluster has had the capacity to upgrade
	// every viewer. HLS sessions that began before it have their requested rendition, and later ones that of their ticket.
	UpgradedBefore time.Time
	Queue          QueueHint
	CDN            CDNHint
	SiteLink       SiteLinkHint
	Health         HealthHint
}

// ErrRevoked reports a publish token that was issued before its stream's key was revoked.
var ErrRevoked = errors.New("the stream key has been revoked")
