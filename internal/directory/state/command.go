package state

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/placement"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The classes of Result.Err, besides topology.ErrRevoked.
var (
	ErrInvalid  = errors.New("invalid request")
	ErrNotFound = errors.New("not found")
	ErrConflict = errors.New("conflict")
	// ErrUnavailable marks a request that can succeed later.
	ErrUnavailable = errors.New("unavailable")
)

// Command is one change. Exactly one field besides Version and Request is set.
type Command struct {
	Version int `json:"v"`
	// Request is set for an operator's command.
	Request *RequestID `json:"request,omitempty"`
	// Upgrade raises State.Version.
	Upgrade int `json:"upgrade,omitempty"`
	// Initialize sets the shard count, once.
	Initialize int          `json:"initialize,omitempty"`
	Identify   *Identity    `json:"identify,omitempty"`
	Inherit    *Inheritance `json:"inherit,omitempty"`
	// SetTargetShardCount requests added shards, or cancels those that are not yet in the table.
	SetTargetShardCount int `json:"set_target_shard_count,omitempty"`

	Activate    *Activation  `json:"activate,omitempty"`
	StartDrain  *Drain       `json:"start_drain,omitempty"`
	CancelDrain *Drain       `json:"cancel_drain,omitempty"`
	Maintain    *Maintenance `json:"maintain,omitempty"`
	// RemoveNode deletes an owned node that is not alive.
	RemoveNode string `json:"remove_node,omitempty"`

	// These three implement the autoscale.State methods of the same names.
	RecordInstance string `json:"record_instance,omitempty"`
	BarInstance    string `json:"bar_instance,omitempty"`
	RemoveInstance string `json:"remove_instance,omitempty"`

	Open *Open `json:"open,omitempty"`
	End  *End  `json:"end,omitempty"`
	// DeleteRecordings names a stream.
	DeleteRecordings *string         `json:"delete_recordings,omitempty"`
	OrderRecording   *RecordingOrder `json:"order_recording,omitempty"`
	// BoundIssueTimes is the present in Unix seconds.
	BoundIssueTimes int64 `json:"bound_issue_times,omitempty"`

	UpdateShows    *ShowUpdate    `json:"update_shows,omitempty"`
	RecordDelivery *EventDelivery `json:"record_delivery,omitempty"`

	AddSale    *SaleAddition `json:"add_sale,omitempty"`
	RemoveSale string        `json:"remove_sale,omitempty"`

	ChangePolicy *PolicyChange `json:"change_policy,omitempty"`

	Withdraw *Withdrawal `json:"withdraw,omitempty"`
	Enroll   *Enrollment `json:"enroll,omitempty"`
}

// Activation gives a process a new incarnation.
type Activation struct {
	Node   topology.Node `json:"node"`
	BootID uint64        `json:"boot_id"`
	// PreviousIncarnation must be the record's, so that a delayed request of a dead process cannot displace a live one.
	PreviousIncarnation uint64 `json:"previous_incarnation"`
	// Checkpoint is the one that an origin has.
	Checkpoint topology.CheckpointID `json:"checkpoint,omitzero"`
	// HighestEpoch is the highest that an origin has stored. It needs State.IsUpgraded.
	HighestEpoch uint32 `json:"highest_epoch,omitempty"`
}

// Drain starts or cancels the drain of a relay.
type Drain struct {
	NodeID string     `json:"node"`
	Cause  DrainCause `json:"cause"`
	// Incarnation is the requesting process, for DrainByNode.
	Incarnation uint64 `json:"incarnation,omitempty"`
}

// Process names one incarnation of a node.
type Process struct {
	NodeID      string `json:"node"`
	Incarnation uint64 `json:"incarnation"`
}

// Maintenance is the leader's periodic batch. Items whose precondition no longer holds are skipped.
type Maintenance struct {
	Alive  []Process        `json:"alive,omitempty"`
	Silent []Process        `json:"silent,omitempty"`
	Sealed []Process        `json:"sealed,omitempty"`
	Moves  []placement.Move `json:"moves,omitempty"`
	// These set and clear topology.Node.HasInvalidCertificate.
	InvalidCertificates []Process `json:"invalid_certificates,omitempty"`
	ValidCertificates   []Process `json:"valid_certificates,omitempty"`
	// IdleStreams are forgotten.
	IdleStreams []string `json:"idle_streams,omitempty"`
	// AddedShard, unless 0, is the next shard, whose halls are both live.
	AddedShard int       `json:"added_shard,omitempty"`
	Recovery   *Recovery `json:"recovery,omitempty"`
	// SavedShardVersion clears an equal State.PendingShardVersion.
	SavedShardVersion uint64 `json:"saved_shard_version,omitempty"`
	// ErasedVersion lets deletions be pruned up to it. Only a leader of release 547cd82 sets it. It needs State.IsUpgraded.
	ErasedVersion uint64 `json:"erased_version,omitempty"`
}

// IsEmpty reports whether m has nothing to commit.
func (m *Maintenance) IsEmpty() bool {
	nodeCount := len(m.Alive) + len(m.Silent) + len(m.Sealed) + len(m.InvalidCertificates) + len(m.ValidCertificates)
	hasNoVersion := m.SavedShardVersion == 0 && m.ErasedVersion == 0
	return nodeCount+len(m.Moves)+len(m.IdleStreams)+m.AddedShard == 0 && m.Recovery == nil && hasNoVersion
}

// Open issues a stream's next epochs. A repeated request uses up further ones, which is harmless.
type Open struct {
	Stream        string `json:"stream"`
	TokenIssuedAt int64  `json:"issued"` // Unix seconds
	// NamesShow is absent only from log entries of the first release, which must apply as they did then.
	NamesShow bool `json:"show,omitempty"`
	// EpochCount, unless 0, asks for a range of up to that many epochs instead of one. It needs Version4.
	EpochCount uint32 `json:"count,omitempty"`
}

// End terminates a stream's current epoch.
type End struct {
	Stream string `json:"stream"`
	// RevokeAt, if not 0, is the present in Unix seconds, and revokes the stream's publish tokens.
	RevokeAt int64 `json:"revoke_at,omitempty"`
}

// SaleAddition adds or replaces a sale, and deletes those that ended a day before Now.
type SaleAddition struct {
	Sale Sale      `json:"sale"`
	Now  time.Time `json:"now"`
}

// Result is the outcome of a Command. A command with an error has changed nothing but State.TargetChanges.
type Result struct {
	Err   error
	Epoch uint32 // of Open, End and DeleteRecordings
	Show  uint32 // of Open
	// LastEpoch ends the range of an Open, which starts at Epoch.
	LastEpoch uint32
	// IsRepeat: this is the result of an earlier command with the same RequestID.
	IsRepeat bool
}

// EncodeCommand returns the log entry for command.
func EncodeCommand(command Command) ([]byte, error) {
	command.Version = baseVersion
	return json.Marshal(command)
}

// DecodeCommand is the inverse of EncodeCommand. It refuses unknown fields: a replica that skipped them would diverge.
func DecodeCommand(data []byte) (command Command, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&command); err != nil {
		return command, fmt.Errorf("decode command: %w", err)
	}
	return command, checkVersion("command", max(command.Version, command.Upgrade))
}

func (s *State) applyChange(command Command) (result Result) {
	switch {
	case command.Open != nil:
		result.Epoch, result.Err = s.openStream(*command.Open)
		result.Show = s.GetGrantedShow(command.Open.Stream)
		result.LastEpoch = s.Streams[command.Open.Stream].Epoch
	case command.UpdateShows != nil:
		s.updateShows(command.UpdateShows)
	case command.RecordDelivery != nil:
		s.recordDelivery(*command.RecordDelivery)
	case command.End != nil:
		result.Epoch, result.Err = s.endStream(*command.End)
	case command.BoundIssueTimes != 0:
		s.boundIssueTimes(command.BoundIssueTimes)
	case command.Inherit != nil:
		s.applyInheritance(*command.Inherit)
	case command.Upgrade != 0:
		s.upgrade(command.Upgrade)
	case command.Initialize != 0:
		result.Err = s.setShardCount(command.Initialize)
	case command.Identify != nil:
		s.setIdentity(*command.Identify)
	case command.DeleteRecordings != nil:
		result.Epoch, result.Err = s.deleteRecordings(*command.DeleteRecordings)
	case command.OrderRecording != nil:
		result.Err = s.applyRecordingOrder(*command.OrderRecording)
	case command.SetTargetShardCount != 0:
		result.Err = s.setTargetShardCount(command.SetTargetShardCount)
	case command.Activate != nil:
		result.Err = s.activateNode(*command.Activate)
	case command.StartDrain != nil:
		result.Err = s.startDrain(*command.StartDrain)
	case command.CancelDrain != nil:
		result.Err = s.cancelDrain(*command.CancelDrain)
	case command.Maintain != nil:
		s.applyMaintenance(command.Maintain)
	case command.RemoveNode != "":
		result.Err = s.removeNode(command.RemoveNode)
	case command.RecordInstance != "":
		result.Err = s.setInstanceState(command.RecordInstance, StateOrdered)
	case command.BarInstance != "":
		result.Err = s.setInstanceState(command.BarInstance, StateBarred)
	case command.RemoveInstance != "":
		result.Err = s.removeInstance(command.RemoveInstance)
	case command.AddSale != nil:
		result.Err = s.addSale(*command.AddSale)
	case command.RemoveSale != "":
		result.Err = s.removeSale(command.RemoveSale)
	case command.ChangePolicy != nil:
		result.Err = s.changePolicy(*command.ChangePolicy)
	case command.Withdraw != nil:
		result.Err = s.withdrawCredentials(*command.Withdraw)
	case command.Enroll != nil:
		result.Err = s.enrollInstance(*command.Enroll)
	default:
		result.Err = fmt.Errorf("%w: the command is empty", ErrInvalid)
	}
	return result
}

func (s *State) setShardCount(shardCount int) error {
	switch {
	case shardCount < 1 || shardCount > topology.MaxShardCount:
		return fmt.Errorf("%w: shard_count %d is outside 1 to %d", ErrInvalid, shardCount, topology.MaxShardCount)
	case s.ShardCount != 0 && s.ShardCount != shardCount:
		return fmt.Errorf("%w: shard_count is %d, but the cluster was created with %d", ErrConflict, shardCount, s.ShardCount)
	}
	s.ShardCount = shardCount
	return nil
}
