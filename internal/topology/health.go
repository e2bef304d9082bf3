package topology

import (
	"slices"
	"time"
)

// FaultKind is a condition that a node detects in itself.
type FaultKind string

// The directory turns each kind into the problem of the same name.
const (
	FaultCertificateInvalid  FaultKind = "certificate_invalid"
	FaultCertificateExpiring FaultKind = "certificate_expiring"
	FaultIsolated            FaultKind = "relay_isolated"
	FaultUpstreamShort       FaultKind = "upstream_short"
	FaultPenalized           FaultKind = "relay_penalized"
	FaultStreamContested     FaultKind = "stream_contested"
	FaultLadderMissing       FaultKind = "ladder_missing"
	FaultDiskLow             FaultKind = "disk_low"
	FaultDiskFull            FaultKind = "disk_full"
	FaultDiskSlow            FaultKind = "disk_slow"
	FaultPeerUnreachable     FaultKind = "halls_disconnected"
	FaultRecordsLost         FaultKind = "records_lost"
	FaultArchiveFailing      FaultKind = "archive_failing"
	// FaultIncomplete means that an origin may lack acknowledged segments. Its problem is origin_out_of_sync.
	FaultIncomplete FaultKind = "origin_incomplete"
	// FaultDuplicateNode is added by the directory, while it refuses a second process with the node's certificate.
	FaultDuplicateNode FaultKind = "duplicate_node"
)

// Fault is one active condition of a node.
type Fault struct {
	Kind FaultKind `json:"kind"`
	// Detail is a clause that follows the node's name, such as "has 1.2 GB of disk space left".
	Detail string `json:"detail"`
}

// FindFault returns the first of faults that has one of kinds, or nil.
func FindFault(faults []Fault, kinds ...FaultKind) *Fault {
	if index := slices.IndexFunc(faults, func(fault Fault) bool { return slices.Contains(kinds, fault.Kind) }); index >= 0 {
		return &faults[index]
	}
	return nil
}

// Pause is a time in which a node's process did not run.
type Pause struct {
	EndedAt  int64         `json:"ended_at"` // Unix milliseconds
	Duration time.Duration `json:"duration"`
}

// IngestReport is what a gateway knows of one stream's broadcaster. A zero measurement is unknown.
type IngestReport struct {
	Epoch uint32 `json:"epoch,omitempty"`
	// QueueReason is set, and nothing else, while the broadcaster waits for admission.
	QueueReason string `json:"queued,omitempty"`

	Kbps                   uint32  `json:"kbps,omitempty"` // received, in all renditions
	FrameRate              float32 `json:"fps,omitempty"`  // of the highest rendition
	KeyframeIntervalMillis uint32  `json:"keyframe_ms,omitempty"`
	SilenceMillis          uint32  `json:"silence_ms,omitempty"` // since the latest chunk, once the next is overdue
	AckBacklog             int     `json:"backlog,omitempty"`
	// SlowSpeed is media time over real time while the input lastingly falls behind, and otherwise 0.
	SlowSpeed float32 `json:"slow_speed,omitempty"`
	// IsLate says that the broadcaster has lately sent a chunk too late or skipped a segment, on a link that is not
	// full.
	IsLate bool `json:"late,omitempty"`

	AcceptsCues bool   `json:"accepts_cues,omitempty"`
	CueID       uint32 `json:"cue,omitempty"` // of the latest cue that this connection was sent
	// ReplacedCueID is that of the directory's latest cue which the broadcaster has replaced with one of its own.
	ReplacedCueID uint32 `json:"replaced_cue,omitempty"`
	// EndedEpoch is wire.OpenResult.EndedEpoch, which the origins' own reports have only seconds later.
	EndedEpoch uint32 `json:"ended_epoch,omitempty"`
}

// StreamEvent is one of a node's log records about a stream.
type StreamEvent struct {
	Stream  string    `json:"stream"`
	Time    time.Time `json:"time"`
	Warning bool      `json:"warning,omitempty"`
	Message string    `json:"message"`
	Detail  string    `json:"detail,omitempty"` // the record's attributes, as key=value
}
