// Package protocol defines the requests that relays and origins send to the directory leader: JSON in HTTP/2 POST
// bodies over mutual TLS, compressed when large. The paths carry the version.
package protocol

import (
	"encoding/json"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The endpoints. A replica that is not the leader answers 503.
const (
	PathHeartbeat  = "/node/v1/heartbeat"   // Heartbeat -> HeartbeatReply
	PathRenew      = "/node/v1/renew"       // RenewRequest -> OpenReply
	PathOpen       = "/node/v1/open"        // OpenRequest -> OpenReply; 410 if the token is revoked or invalid
	PathDrain      = "/node/v1/drain"       // DrainRequest -> an empty object
	PathCheckToken = "/node/v1/check-token" // OpenRequest -> TokenReply; it opens nothing
	PathBatch      = "/node/v1/batch"       // Batch -> BatchReply; 404 from release 0001eadc
	PathEnroll     = "/node/v1/enroll"      // EnrollRequest -> EnrollReply; the caller has no certificate yet
)

// PathExperience takes a relay's summary of its viewers' reports, in the format of package experience, at any replica.
const PathExperience = "/node/v1/experience"

// Heartbeat renews all of a node's leases, and asks for the changes of the view.
type Heartbeat struct {
	NodeID string `json:"node"`
	// BootID is a random number that identifies the process.
	BootID uint64 `json:"boot"`
	// AnswerGap is the time between the latest two answers to the process, or 0 before those.
	AnswerGap time.Duration `json:"answer_gap,omitempty"`
	// Activate is set until the process is activated. Its Incarnation is the last HeartbeatReply.Incarnation, or 0.
	Activate *topology.Node `json:"activate,omitempty"`
	// Trust, beside Activate, has the withdrawals that the node knows, for a restored directory.
	Trust topology.Trust `json:"trust,omitzero"`
	// PreviousStreams are an origin's broadcasts that have gone off air, whose shows a restored directory would have to end.
	// They are repeated while HeartbeatReply.IsAdopting, or while they are in HeartbeatReply.PendingStreams.
	PreviousStreams []topology.StreamReport `json:"previous_streams,omitempty"`
	// TrustGeneration is that of the node's view.
	TrustGeneration uint64 `json:"trust_generation,omitempty"`
	// NeedsSignedTrust asks for HeartbeatReply.SignedTrust, which the node lacks for that generation.
	NeedsSignedTrust bool `json:"needs_signed_trust,omitempty"`
	// IsNewProcess, beside Activate: no directory has ever activated the process.
	IsNewProcess bool `json:"new_process,omitempty"`
	// ExitedBootIDs, beside Activate, are of earlier processes that have released the lock in the sender's data directory.
	ExitedBootIDs []uint64 `json:"exited_boot_ids,omitempty"`
	// HoldsAddress, beside Activate: the process listens on its address, which is one of its host's own.
	HoldsAddress bool `json:"holds_address,omitempty"`
	// Revision is that of the node's view, or 0 to request a whole one.
	Revision uint64          `json:"revision"`
	Report   topology.Report `json:"report"`
	// CachedRevision, beside Activate, is that of the view which the node uses meanwhile.
	CachedRevision uint64 `json:"cached_revision,omitempty"`
	// HasStreams distinguishes an empty Report.Streams from an omitted one.
	HasStreams bool `json:"has_streams,omitempty"`
	// PackedStreams has some of Report.Streams, and replaces HasStreams; see Pack.
	PackedStreams []byte `json:"packed_streams,omitempty"`
	// VoucherRecipientIDs are the relays for which this relay lacks a voucher key.
	VoucherRecipientIDs []string `json:"voucher_recipients,omitempty"`
	// EnrollmentAuthority is that of auth.Keys.GetEnrollmentAuthority.
	EnrollmentAuthority []byte `json:"authority,omitempty"`
	// RecentCues has, by stream, the last cue of the latest replies. A new leader recognizes its retry by that.
	RecentCues map[string]CueDigest `json:"recent_cues,omitempty"`
}

// CueDigest identifies a cue and its content.
type CueDigest struct {
	ID   uint32 `json:"id"`
	Hash uint64 `json:"hash"`
}

// NewCueDigest returns the digest of c.
func NewCueDigest(c cue.Cue) CueDigest { return CueDigest{c.ID, topology.HashString(c.Data)} }

// HeartbeatReply is the leader's answer.
type HeartbeatReply struct {
	// Activated is true if the node's record belongs to Heartbeat.BootID.
	Activated bool `json:"activated"`
	// Incarnation is that of the node's record, or 0 if there is none.
	Incarnation uint64 `json:"incarnation"`
	Revision    uint64 `json:"revision"`
	// Term is the leader's Raft term, or 0 up to release 547cd82.
	Term uint64 `json:"term,omitempty"`
	// AcceptsPackedStreams: every replica reads Heartbeat.PackedStreams.
	AcceptsPackedStreams bool `json:"packs,omitempty"`
	// WallTime, for an origin, is the median of the cluster's wall clocks in Unix milliseconds, or 0 up to release 547cd82.
	WallTime int64 `json:"wall_time,omitempty"`
	// IsAdopting: a restored directory has yet to commit Heartbeat.PreviousStreams, which its next leader would lack.
	IsAdopting bool `json:"adopting,omitempty"`
	// PendingStreams are those of Heartbeat.PreviousStreams whose stream.ended is neither delivered nor in the checkpoint.
	PendingStreams []topology.StreamReport `json:"pending_streams,omitempty"`
	// Delta is an encoded Delta, present if Revision is above the node's.
	Delta json.RawMessage `json:"delta,omitempty"`
	Loads *Loads          `json:"loads,omitempty"` // for relays
	// TicketKeys are for an activated relay.
	TicketKeys auth.TicketKeys `json:"ticket_keys,omitzero"`
	// SignedTrust is from auth.Keys.SignTrust. It comes with a new generation, and on request.
	SignedTrust string `json:"signed_trust,omitempty"`
	// Certificates replaces EnrollReply.Certificates if the leader has another authority than Heartbeat.EnrollmentAuthority.
	Certificates string `json:"certificates,omitempty"`
	// Checkpoint is an encoded topology.Checkpoint, to be merged. It is present if an origin reports an earlier one.
	Checkpoint json.RawMessage `json:"checkpoint,omitempty"`
	// Audiences has the viewer count of each watched stream that the heartbeat lists with AwaitsUpgrade,
	// or in CountedStreams.
	Audiences map[string]int `json:"audiences,omitempty"`
	// InputlessShows, for an origin, are its shard's streams that have an open show and no input. It answers in
	// topology.Report.StoredEnds.
	InputlessShows []string `json:"inputless_shows,omitempty"`
	// LadderStreams are the hot and announced streams in name order, for a relay that has encoders or can transcode.
	LadderStreams []string `json:"ladder_streams,omitempty"`
	// SlowViewerStreams accompanies them. Each has had a viewer that needs a lower rendition, and is still watched.
	SlowViewerStreams []string `json:"slow_viewer_streams,omitempty"`
	// Cues has, for each stream of a gateway, the cues after its topology.IngestReport.CueID.
	Cues map[string][]cue.Cue `json:"cues,omitempty"`
}

// Loads is the wire form of topology.Loads. Rates are rounded down.
type Loads struct {
	NodeIDs        []string   `json:"nodes"`
	Rates          [][4]int64 `json:"rates"` // Free, ReserveFree, Spare and Refill, by index of NodeIDs
	QueuedRate     int64      `json:"queued"`
	ReserveUsed    int64      `json:"reserve_used,omitempty"`
	Refill         int64      `json:"refill,omitempty"`
	ClusterTime    int64      `json:"cluster_time,omitempty"`    // Unix milliseconds
	UpgradedBefore int64      `json:"upgraded_before,omitempty"` // likewise
	FreeCloudCount int        `json:"free_cloud,omitempty"`

	// ServedWaits has Report.ServedWait in whole seconds, rounded up, by index of NodeIDs. It is absent if all are 0.
	ServedWaits []int `json:"served_waits,omitempty"`

	Queue topology.QueueHint `json:"queue,omitzero"`

	CDN topology.CDNHint `json:"cdn,omitzero"`

	SiteLink topology.SiteLinkHint `json:"site_link,omitzero"`
	Health   topology.HealthHint   `json:"health,omitzero"`
}

// Expand returns the loads in the form that relays use.
func (l *Loads) Expand(receivedAt time.Time) *topology.Loads {
	loads := &topology.Loads{
		Relays:     make([]topology.RelayLoad, min(len(l.NodeIDs), len(l.Rates))),
		QueuedRate: float64(l.QueuedRate), FreeCloudCount: l.FreeCloudCount, Queue: l.Queue, ReceivedAt: receivedAt,
		ReserveUsed: float64(l.ReserveUsed), Refill: float64(l.Refill), CDN: l.CDN, SiteLink: l.SiteLink,
		Health: l.Health,
	}
	if l.UpgradedBefore != 0 {
		loads.UpgradedBefore = time.UnixMilli(l.UpgradedBefore)
	}
	if l.ClusterTime != 0 {
		loads.ClusterTime = time.UnixMilli(l.ClusterTime)
	}
	for index := range loads.Relays {
		rates := l.Rates[index]
		loads.Relays[index] = topology.RelayLoad{NodeID: l.NodeIDs[index], Free: float64(rates[0]), ReserveFree: float64(rates[1]), Spare: float64(rates[2]), Refill: float64(rates[3])}
		if index < len(l.ServedWaits) {
			loads.Relays[index].ServedWait = time.Duration(l.ServedWaits[index]) * time.Second
		}
	}
	return loads
}

// OpenRequest asks for a stream's next epoch.
type OpenRequest struct {
	Stream string `json:"stream"`
	Token  string `json:"token,omitempty"` // the broadcaster's publish token
	// TokenIssuedAt, in Unix seconds, replaces Token between nodes with shared certificates.
	TokenIssuedAt int64 `json:"issued"`
	// PreviousGrant is wire.IngestRequest.PreviousGrant. Release 547cd82 ignores it.
	PreviousGrant string `json:"previous_grant,omitempty"`
	// AcceptsRange is wire.IngestRequest.AcceptsRange. Release 0001eadc ignores it.
	AcceptsRange bool `json:"accepts_range,omitempty"`
}

// NewOpenRequest returns the request for a broadcaster with token.
func NewOpenRequest(stream, token string) OpenRequest {
	return OpenRequest{Stream: stream, Token: token, TokenIssuedAt: auth.PeekPublishRight(token).IssuedAt.Unix()}
}

// TokenReply is the verdict on a publish token's signature and expiry.
type TokenReply struct {
	IsValid bool   `json:"valid"`
	Refusal string `json:"refusal,omitempty"`
	// IsRevoked says that a valid token would get no grant.
	IsRevoked bool `json:"revoked,omitempty"`
	// OnAirEpoch, for a valid token, is the stream's highest epoch that an origin has open, or 0.
	OnAirEpoch uint32 `json:"on_air_epoch,omitempty"`
}

// EnrollRequest exchanges a cloud instance's launch token for a certificate of PublicKey, an Ed25519 key.
type EnrollRequest struct {
	NodeID    string `json:"node"`
	Token     string `json:"token"`
	PublicKey []byte `json:"public_key"`
}

// EnrollReply has the instance's certificate and its issuer's, in PEM.
type EnrollReply struct {
	Certificates string `json:"certificates"`
}

// RenewRequest asks for the same grant with the stream's present headroom.
type RenewRequest struct {
	Grant string `json:"grant"`
}

// OpenReply carries the signed grant.
type OpenReply struct {
	Grant string `json:"grant"`
}

// DrainRequest asks for the drain of the sending process.
type DrainRequest struct {
	NodeID      string `json:"node"`
	Incarnation uint64 `json:"incarnation"`
}
