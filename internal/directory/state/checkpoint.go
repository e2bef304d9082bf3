package state

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// epochBoundStep is the number of one stream's epochs for which one checkpoint is enough.
	epochBoundStep = 1000
	// restoreEpochMargin covers the epochs that one stream got after the latest checkpoint had reached an origin.
	restoreEpochMargin = 100_000
	// restoreCounterShift gives each restore its own range of tokens, incarnations and revisions.
	restoreCounterShift = 32
)

// Identity is committed once by each directory that was bootstrapped or restored.
type Identity struct {
	ClusterID   string `json:"cluster_id"`
	DirectoryID string `json:"directory_id"`
}

func (s *State) setIdentity(identity Identity) {
	if s.Lineage.DirectoryID == "" {
		s.ClusterID, s.Lineage.DirectoryID = identity.ClusterID, identity.DirectoryID
		s.EpochBound = max(s.EpochBound, s.findHighestEpoch())
		s.recordCheckpointChange()
	}
}

// recordCheckpointChange counts only once the identity is set: replicas replay different parts of the log before that.
func (s *State) recordCheckpointChange() {
	if s.Lineage.DirectoryID != "" {
		s.Lineage.Version++
	}
}

func (s *State) raiseEpochBound(epoch uint32) {
	if s.Lineage.DirectoryID != "" && epoch > s.EpochBound {
		s.EpochBound = uint32(min((uint64(epoch)/epochBoundStep+1)*epochBoundStep, math.MaxUint32))
		s.recordCheckpointChange()
	}
}

// checkOriginCheckpoint refuses an origin that knows more than s: this directory would hide its recordings, or repeat epochs.
func (s *State) checkOriginCheckpoint(stored topology.CheckpointID) error {
	if s.Lineage.Includes(stored) {
		return nil
	}
	return fmt.Errorf("%w: the origin's disk has checkpoint %d of directory %s, which directory %s does not include: it was bootstrapped again "+
		"or restored from older data; restore it from `vokalo checkpoint`, see docs/recovery.md", ErrInvalid, stored.Version, stored.DirectoryID, s.Lineage.DirectoryID)
}

// MakeCheckpoint returns the present checkpoint. Its cost grows with the number of streams.
func (s *State) MakeCheckpoint() (*topology.Checkpoint, error) {
	sales, err := json.Marshal(s.Sales)
	checkpoint := &topology.Checkpoint{
		ClusterID: s.ClusterID, Lineage: s.Lineage, Shards: s.GetShardTable(), TargetShardCount: s.TargetShardCount, Policy: s.Policy,
		EpochBound: s.EpochBound, Revocations: map[string]int64{}, Deletions: maps.Clone(s.Deletions), Sales: sales,
	}
	for name, stream := range s.Streams {
		if stream.RevokedAt != 0 {
			checkpoint.Revocations[name] = stream.RevokedAt
		}
	}
	return checkpoint, err
}

// Restore returns the first state of a directory that succeeds the one that wrote checkpoint. It has no node, and
// its epochs, tokens, incarnations and revisions are above that directory's.
func Restore(checkpoint *topology.Checkpoint) (*State, error) {
	if err := checkpoint.Validate(); err != nil {
		return nil, err
	}
	if checkpoint.EpochBound > math.MaxUint32-2*restoreEpochMargin {
		return nil, fmt.Errorf("epoch_bound %d leaves no epochs", checkpoint.EpochBound)
	}
	s := New()
	s.Version = LatestVersion
	if len(checkpoint.Sales) > 0 {
		if err := json.Unmarshal(checkpoint.Sales, &s.Sales); err != nil {
			return nil, fmt.Errorf("sales: %w", err)
		}
	}
	s.ClusterID, s.Policy, s.Deletions, s.IsRecovering = checkpoint.ClusterID, checkpoint.Policy, maps.Clone(checkpoint.Deletions), true
	s.Lineage.Version, s.Lineage.Ancestors = checkpoint.Version, append(slices.Clip(checkpoint.Ancestors), checkpoint.CheckpointID)
	s.ShardCount, s.ShardAdditions, s.TargetShardCount = checkpoint.Shards.Count, checkpoint.Shards.Additions, checkpoint.TargetShardCount
	first := checkpoint.Version << restoreCounterShift
	s.Revision, s.LastToken, s.LastIncarnation = first, first, first
	s.EpochFloor = checkpoint.EpochBound + restoreEpochMargin
	s.EpochBound = s.EpochFloor
	for name, revokedAt := range checkpoint.Revocations {
		s.Streams[name] = Stream{Epoch: s.EpochFloor, RevokedAt: revokedAt}
	}
	return s, nil
}

// isAwaitingOrigins reports whether no origin has yet confirmed that the restored checkpoint was the latest.
func (s *State) isAwaitingOrigins() bool {
	if !s.IsRecovering {
		return false
	}
	for _, node := range s.Nodes {
		if node.Role == topology.RoleOrigin {
			return false
		}
	}
	return true
}

// Recovery is the leader's part of a Maintenance while State.IsRecovering.
type Recovery struct {
	// Streams are on air under grants of the lost directory, and get a record.
	Streams    []string `json:"streams,omitempty"`
	IsFinished bool     `json:"finished,omitempty"`
}

func (s *State) applyRecovery(recovery *Recovery) {
	if recovery == nil {
		return
	}
	for _, name := range recovery.Streams {
		s.Streams[name], _ = s.findStream(name)
	}
	s.IsRecovering = s.IsRecovering && (!recovery.IsFinished || s.isAwaitingOrigins())
}

// deleteRecordings ends a stream's broadcast, and deletes every epoch that it has had.
func (s *State) deleteRecordings(name string) (uint32, error) {
	if s.Lineage.DirectoryID == "" {
		return 0, fmt.Errorf("%w: the directory has no identity yet", ErrConflict)
	}
	if stream, found := s.findStream(name); !found && stream.Epoch > 0 && segment.ValidateStreamName(name) == nil { // it may have been forgotten
		s.Streams[name] = stream
	}
	epoch, err := s.endStream(End{Stream: name})
	if err == nil && epoch > s.Deletions[name].Epoch {
		s.recordCheckpointChange()
		if s.Deletions == nil {
			s.Deletions = map[string]topology.Deletion{}
		}
		s.Deletions[name] = topology.Deletion{Epoch: epoch, Version: s.Lineage.Version}
	}
	return epoch, err
}
