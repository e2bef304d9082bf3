// Package state is the directory's replicated state machine. It is pure and deterministic: every precondition is
// checked when a Command is applied, and any time that it needs is part of the command.
package state

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The states of a cloud instance that has never activated. Such a record is not part of any view.
const (
	StateOrdered = topology.NodeState(autoscale.Ordered)
	StateBarred  = topology.NodeState(autoscale.Barred)
)

// DrainCause says who started a drain, which decides what may cancel it.
type DrainCause string

// The causes of a drain.
const (
	DrainByOperator   DrainCause = "operator"   // only an operator cancels it
	DrainByAutoscaler DrainCause = "autoscaler" // the autoscaler may cancel it too
	DrainByNode       DrainCause = "node"       // a shutdown; the next incarnation cancels it too
)

// Node is the record of a relay, an origin or a cloud instance.
type Node struct {
	topology.Node
	// BootID is a random number of the process that has Incarnation. It makes activation idempotent.
	BootID     uint64     `json:"boot_id,omitempty"`
	DrainCause DrainCause `json:"drain_cause,omitempty"`
	// IsStopping: the process exits after its drain. It needs Version3.
	IsStopping bool `json:"stopping,omitempty"`
	// EnrolledKey is the public key on which an ordered instance has spent its launch token.
	EnrolledKey []byte `json:"enrolled_key,omitempty"`
}

// IsActivated reports whether any process of the node has ever activated.
func (n *Node) IsActivated() bool { return n.Incarnation != 0 }

// Stream is what the directory keeps of a stream until it is forgotten. Times are Unix seconds.
type Stream struct {
	// Epoch is the highest that a grant covers. The last UnusedCount of that grant are not known to have been used.
	Epoch       uint32 `json:"e"`
	UnusedCount uint32 `json:"c,omitempty"`
	// TokenIssuedAt is the latest issue time among the publish tokens that opened the stream.
	TokenIssuedAt int64 `json:"t,omitempty"`
	// RevokedAt invalidates the publish tokens issued up to and including it.
	RevokedAt int64 `json:"r,omitempty"`
	// RevokedIssueTime is one later issue time that is invalid too; see boundIssueTimes.
	RevokedIssueTime int64 `json:"ri,omitempty"`
	// EarlierRevokedIssueTime is the RevokedIssueTime that a later one has replaced. A stream had at most two to lower.
	EarlierRevokedIssueTime int64 `json:"re,omitempty"`
	// RevokedEpoch is the highest that an operator ended while the stream had a revocation.
	RevokedEpoch uint32 `json:"x,omitempty"`
	// UsedEpoch is what Epoch was before an operator's end raised it to State.InheritedEpochBound. It needs Version3.
	UsedEpoch uint32 `json:"u,omitempty"`
	// OpenNumber is State.OpenCount as of the stream's latest open.
	OpenNumber uint64 `json:"n,omitempty"`
	// Show is the ID of the stream's open show, or else of its next: the lowest epoch that may belong to it. It is 0 if no grant has named one.
	Show uint32 `json:"s,omitempty"`
	// RecordingUpdatedAt, in Unix milliseconds, and UpdatedShow are of the latest EventRecordingUpdated.
	RecordingUpdatedAt int64  `json:"ru,omitempty"`
	UpdatedShow        uint32 `json:"rs,omitempty"`
}

// Termination is an operator's order to end a stream's epochs up to Epoch.
type Termination struct {
	Epoch    uint32 `json:"epoch"`
	Revision uint64 `json:"revision"`
}

// Sale is a calendar entry.
type Sale struct {
	ID              string    `json:"id"`
	Stream          string    `json:"stream"`
	Opens           time.Time `json:"opens"`
	Ends            time.Time `json:"ends"`
	ExpectedViewers int       `json:"expected_viewers"`
	// Bitrates are the expected peak bit/s of the stream's renditions, in any order. They are optional.
	Bitrates []uint64 `json:"bitrates,omitempty"`
}

// State is the whole replicated state. Only Apply modifies it.
type State struct {
	Version int `json:"version"`
	// Revision rises with every change of the view.
	Revision   uint64 `json:"revision"`
	ShardCount int    `json:"shard_count"` // 0 until Initialize
	// ShardAdditions complete the topology.ShardTable. Shards are added until there are TargetShardCount.
	ShardAdditions   []topology.ShardAddition `json:"shard_additions,omitempty"`
	TargetShardCount int                      `json:"target_shard_count,omitempty"`
	// PendingShardVersion is that of the checkpoint with the latest addition, until both of its halls have saved it.
	PendingShardVersion uint64 `json:"pending_shard_version,omitempty"`
	// LastToken and LastIncarnation are cluster-wide, so a record that is deleted and created again never repeats one.
	LastToken       uint64 `json:"last_token"`
	LastIncarnation uint64 `json:"last_incarnation"`
	// EpochFloor is the highest epoch of any forgotten stream. A stream without a record continues above it.
	EpochFloor uint32 `json:"epoch_floor,omitempty"`
	OpenCount  uint64 `json:"open_count,omitempty"`
	// HasEpochRanges: an Open has asked for a range of epochs, so every origin accepts those. It needs Version4.
	HasEpochRanges bool `json:"epoch_ranges,omitempty"`
	// InheritedEpochBound is at least every epoch that an earlier directory of the cluster has issued.
	InheritedEpochBound uint32 `json:"inherited_epoch_bound,omitempty"`

	Policy topology.Policy `json:"policy"`
	Trust  topology.Trust  `json:"trust,omitzero"`

	// See topology.Checkpoint.
	ClusterID  string                       `json:"cluster_id,omitempty"`
	Lineage    topology.Lineage             `json:"lineage,omitzero"`
	EpochBound uint32                       `json:"epoch_bound,omitempty"`
	Deletions  map[string]topology.Deletion `json:"deletions,omitempty"`
	// PrunedVersion is the highest of any deletion that only the origins still hold.
	PrunedVersion uint64 `json:"pruned_version,omitempty"`

	// The stages of a restore; see restore.go. HasWitness: an origin that had a checkpoint has joined.
	MissingOriginCount int  `json:"missing_origin_count,omitempty"`
	HasWitness         bool `json:"has_witness,omitempty"`
	IsConfirmed        bool `json:"confirmed,omitempty"`
	IsAdopting         bool `json:"adopting,omitempty"`
	IsRecovering       bool `json:"recovering,omitempty"`
	// RestoredKeys has the checkpoint's EnrolledKeys while IsRecovering, for the instances that have no record yet.
	RestoredKeys map[string][]byte `json:"restored_keys,omitempty"`

	Nodes      map[string]*Node                      `json:"nodes"`
	Groups     [topology.GroupCount][2]topology.Slot `json:"groups"`
	HotStreams map[string][]topology.Slot            `json:"hot_streams"`
	Terminated map[string]Termination                `json:"terminated"`
	Streams    map[string]Stream                     `json:"streams"`
	Sales      map[string]Sale                       `json:"sales"`

	// Shows has the open show of each stream. Events wait for the webhooks, and are numbered from FirstEvent.
	// Receivers has the number of each webhook's next event.
	Shows      map[string]Show   `json:"shows,omitempty"`
	Events     []Event           `json:"events,omitempty"`
	FirstEvent uint64            `json:"first_event,omitempty"`
	Receivers  map[string]uint64 `json:"receivers,omitempty"`
	// SavedEventEnd is the number below which the queued events are part of the checkpoint. It needs Version3.
	SavedEventEnd uint64 `json:"saved_event_end,omitempty"`

	// AwaitsCertificateRetirement: a revocation has retired the shared certificates, and no operator has. It needs Version3.
	AwaitsCertificateRetirement bool `json:"awaits_certificate_retirement,omitempty"`
	// HasBoundedIssueTimes is set by Command.BoundIssueTimes.
	HasBoundedIssueTimes bool `json:"bounded_issue_times,omitempty"`
	// OperatorDrains has the sorted IDs of the relays that drain by an operator's order, also before they have
	// registered with a restored directory. It is immutable, and needs Version3.
	OperatorDrains []string `json:"operator_drains,omitempty"`

	// TargetChanges are the latest of TargetChangeCount, oldest first. They need Version3.
	TargetChanges     []TargetChange `json:"target_changes,omitempty"`
	TargetChangeCount uint64         `json:"target_change_count,omitempty"`

	// These are not part of a snapshot.
	changes           []change           // the last one made Revision
	checkpointChanges []checkpointChange // the last one made Lineage.Version
	keptCount         int                // of the clips and kept shows in Deletions
	deletionOrder     []orderedDeletion  // oldest first
	streamLog         streamLog
}

// New returns the state of a new cluster.
func New() *State {
	s := &State{
		Version: baseVersion, Nodes: map[string]*Node{}, HotStreams: map[string][]topology.Slot{},
		Terminated: map[string]Termination{}, Streams: map[string]Stream{}, Sales: map[string]Sale{},
		Policy: topology.Policy{Playback: topology.PlaybackPublic},
	}
	for group := range s.Groups {
		for index := range s.Groups[group] {
			s.Groups[group][index].ID = fmt.Sprintf("%d.%d", group, index)
		}
	}
	return s
}
