// Package timing holds every timeout that another one depends on. Its test states the inequalities between them, so
// change a value here and run that test. A timeout that concerns one package only stays in that package.
package timing

import "time"

// The promise, and the media that it covers.
const (
	// DeliveryDeadline is promise 3: from the capture of a segment's first frame until a viewer has its last byte.
	DeliveryDeadline = 4 * time.Second
	// NominalSegmentDuration is the usual duration of a segment.
	NominalSegmentDuration = time.Second
	// MaxSegmentDuration is the longest segment that the project's own packagers produce.
	MaxSegmentDuration = 1400 * time.Millisecond
	// MinPartDuration is the shortest part, except the last of a segment. Shorter chunks are merged.
	MinPartDuration = 80 * time.Millisecond
	// RetransmissionDelay is what one TCP retransmission timeout adds on a path with an 80 ms round trip.
	// No failure detector may fire on it.
	RetransmissionDelay = 300 * time.Millisecond
)

// Links between nodes.
const (
	// LinkHeartbeatInterval suits a peer that judges the sender's health.
	LinkHeartbeatInterval = 200 * time.Millisecond
	// ParentHeartbeatInterval replaces it at a parent, whose heartbeats also sample the queue of the site's link. It
	// divides no usual duration of a segment or a part, so the samples fall on every phase of their bursts.
	ParentHeartbeatInterval = 190 * time.Millisecond
	// LinkStalenessLimit is the age of the latest heartbeat at which a link is unhealthy.
	LinkStalenessLimit = 550 * time.Millisecond
	// LinkWriteSpacing is the interval at which a busy link writes whole segments. Parts and a quiet link do not wait.
	LinkWriteSpacing = 40 * time.Millisecond
	// LinkTimeout closes a link that is silent, or whose send queue has waited, this long.
	LinkTimeout = 3 * time.Second
	// LeaseRenewalInterval is the heartbeat interval of a subscriber. Its subscriptions end with the link.
	LeaseRenewalInterval = time.Second
	// SubscriberTimeout replaces LinkTimeout at a source. The last renewal can precede a cut by a whole interval.
	SubscriberTimeout = LeaseRenewalInterval + LinkTimeout
)

// Upstream routing.
const (
	// RouteTickInterval is how often a relay evaluates its sources' health and its routes' deadlines.
	RouteTickInterval = 100 * time.Millisecond
	// StandbyDialLag is the lag of a parent at which its routes dial those of their other holders that have no link.
	StandbyDialLag = 300 * time.Millisecond
	// SubscribeTimeout is how long a parent may leave a subscription unanswered before the next source is tried.
	SubscribeTimeout = 600 * time.Millisecond
	// StatusTimeout is how long a join waits for the status of a stream that the relay does not carry yet.
	StatusTimeout = 900 * time.Millisecond
	// A relay counts on its source's reservation for ReservationGrantTime, and the source keeps it for
	// ReservationHoldTime. After a refusal the relay asks again in ReservationRetryInterval.
	ReservationGrantTime     = 1500 * time.Millisecond
	ReservationHoldTime      = 2500 * time.Millisecond
	ReservationRetryInterval = time.Second
	// SegmentStallMargin is how far a segment may be overdue before its route is behind.
	SegmentStallMargin = 500 * time.Millisecond
	// PartStallMargin replaces LinkStalenessLimit for a route whose next part is that much overdue.
	PartStallMargin = RetransmissionDelay
	// SteadyTime is how long after a fault a source or a relay proves nothing by being punctual.
	// Links that a fault has cut together return within that time of each other.
	SteadyTime = 2500 * time.Millisecond
	// UpstreamLostTimeout is how long a stream has no source before its viewers are handed off.
	UpstreamLostTimeout = 350 * time.Millisecond
	// SubscriptionLinger keeps a subscription after its last viewer. Outside the site it keeps only the status.
	SubscriptionLinger = 3 * time.Second
)

// The live cache and the fan-out.
const (
	// Retention is how long after the end of its capture a segment is cached.
	Retention = 4 * time.Second
	// HoleTimeout is how long the other hall, or a rewind, has to fill a hole before it becomes a gap.
	HoleTimeout = 800 * time.Millisecond
	// MaxBacklogAge, from the end of capture, is when a segment that waits for a link between nodes is dropped.
	MaxBacklogAge = 2500 * time.Millisecond
	// MaxSegmentAge, from the end of capture, is when a segment is skipped if a newer one is cached.
	MaxSegmentAge = 2900 * time.Millisecond
	// MaxFirstSegmentAge, from the end of capture, is the oldest segment on which a newcomer starts.
	MaxFirstSegmentAge = 2 * time.Second
)

// The viewer protocol. Released clients rely on these values.
const (
	// ViewerHeartbeatInterval is a relay's longest silence, and ViewerSilenceTimeout the silence after which a viewer resumes.
	ViewerHeartbeatInterval = 1200 * time.Millisecond
	ViewerSilenceTimeout    = 1500 * time.Millisecond
	// RecordSilenceTimeout applies in the middle of a record.
	RecordSilenceTimeout = 800 * time.Millisecond
	// PartHeartbeatInterval and PartSilenceTimeout replace the first two in a session that receives parts.
	PartHeartbeatInterval = 350 * time.Millisecond
	PartSilenceTimeout    = 800 * time.Millisecond
	// ResumeHedgeDelay is the time after which a viewer also tries its next candidate.
	ResumeHedgeDelay = 250 * time.Millisecond
	// AttemptTimeout is how long a viewer waits for the answer to a join or a resume.
	AttemptTimeout = 3 * time.Second
	// IntakeTimeout is how long a relay lets a new connection wait for its handshake or answer.
	IntakeTimeout = 2 * time.Second
	// HandoffTimeout bounds the time for which a client waits for the target of a handoff.
	HandoffTimeout = 700 * time.Millisecond
)

// The ingest protocol. Released clients rely on these values.
const (
	// IngestStatusInterval is a gateway's longest silence, and IngestSilenceTimeout the silence after which a broadcaster resumes.
	IngestStatusInterval = 350 * time.Millisecond
	IngestSilenceTimeout = 700 * time.Millisecond
	// IngestKeepaliveInterval is a broadcaster's longest silence, and IngestIdleTimeout the silence after which a gateway closes.
	IngestKeepaliveInterval = 1500 * time.Millisecond
	IngestIdleTimeout       = 6 * time.Second
	// IngestLiveWindow is the age above which a segment that is sent again is only stored. An origin shows none above Retention.
	IngestLiveWindow = 3 * time.Second
	// BroadcastGrace is how long a broadcast without a broadcaster counts as interrupted before it expires.
	BroadcastGrace = 30 * time.Second
)

// MaxStopWindow is the longest wait for a stock encoder that has stopped. Its broadcast then ends before the origins expire it.
const MaxStopWindow = BroadcastGrace - 5*time.Second
