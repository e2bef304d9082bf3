package state

import (
	"encoding/json"
	"maps"
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// epochBoundStep is the number of one stream's epochs for which one checkpoint is enough.
const epochBoundStep = 1000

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

// checkpointChange names the large part of the checkpoint that one version modified, if any.
type checkpointChange struct {
	stream  string // its revocation, termination or deletion
	isSales bool
}

// recordCheckpointChange follows a change of a field that every checkpoint has, partial or whole.
func (s *State) recordCheckpointChange() { s.appendCheckpointChange(checkpointChange{}) }

// appendCheckpointChange counts only once the identity is set: replicas replay different parts of the log before that.
func (s *State) appendCheckpointChange(item checkpointChange) {
	if s.Lineage.DirectoryID != "" {
		s.Lineage.Version++
		s.checkpointChanges = appendToHistory(s.checkpointChanges, item)
	}
}

func (s *State) raiseEpochBound(epoch uint32) {
	if s.Lineage.DirectoryID != "" && epoch > s.EpochBound {
		s.EpochBound = uint32(min((uint64(epoch)/epochBoundStep+1)*epochBoundStep, math.MaxUint32))
		s.recordCheckpointChange()
	}
}

// FindCheckpointBase returns the version after which an origin needs the changes, or 0 if it needs a whole checkpoint.
// The lineage must include stored.
func (s *State) FindCheckpointBase(stored topology.CheckpointReport) uint64 {
	isInHistory := s.Lineage.Version-stored.Version <= uint64(len(s.checkpointChanges))
	if stored.IsMergeable && stored.DirectoryID == s.Lineage.DirectoryID && isInHistory {
		return stored.Version
	}
	return 0
}

// CheckpointDraft is a copy of what a checkpoint is made of. Its methods need no access to the State.
type CheckpointDraft struct {
	checkpoint topology.Checkpoint
	streams    map[string]Stream
	sales      map[string]Sale // nil if the checkpoint omits them
}

// DraftCheckpoint copies the present checkpoint: with a base from FindCheckpointBase other than 0, only what an origin
// must merge into that version.
func (s *State) DraftCheckpoint(base uint64) *CheckpointDraft {
	draft := &CheckpointDraft{checkpoint: topology.Checkpoint{
		ClusterID: s.ClusterID, Lineage: s.Lineage, IsMergeable: s.IsUpgraded(), Policy: s.Policy, Trust: s.Trust,
		Shards: s.GetShardTable(), TargetShardCount: s.TargetShardCount, EpochBound: s.EpochBound,
		Terminations:     map[string]uint32{},
		OmittedDeletions: topology.VersionSpan{Until: max(base, s.PrunedVersion)},
	}}
	if base != 0 {
		s.copyChanges(draft, base)
		return draft
	}
	draft.streams, draft.sales = maps.Clone(s.Streams), maps.Clone(s.Sales)
	draft.checkpoint.Deletions = maps.Clone(s.Deletions)
	for name, termination := range s.Terminated {
		draft.checkpoint.Terminations[name] = termination.Epoch
	}
	return draft
}

func (s *State) copyChanges(draft *CheckpointDraft, base uint64) {
	draft.streams, draft.checkpoint.Deletions = map[string]Stream{}, map[string]topology.Deletion{}
	changes := s.checkpointChanges[len(s.checkpointChanges)-int(s.Lineage.Version-base):]
	if slices.Contains(changes, checkpointChange{isSales: true}) {
		draft.sales = maps.Clone(s.Sales)
	}
	for _, item := range changes {
		if stream, found := s.Streams[item.stream]; found {
			draft.streams[item.stream] = stream
		}
		if deletion, found := s.Deletions[item.stream]; found {
			draft.checkpoint.Deletions[item.stream] = deletion
		}
		if termination, found := s.Terminated[item.stream]; found {
			draft.checkpoint.Terminations[item.stream] = termination.Epoch
		}
	}
}

// Complete returns the checkpoint. Call it once.
func (d *CheckpointDraft) Complete() (checkpoint *topology.Checkpoint, err error) {
	checkpoint = new(d.checkpoint)
	checkpoint.Revocations = map[string]int64{}
	for name, stream := range d.streams {
		if stream.RevokedAt != 0 {
			checkpoint.Revocations[name] = stream.RevokedAt
		}
		if stream.RevokedEpoch > checkpoint.Terminations[name] {
			checkpoint.Terminations[name] = stream.RevokedEpoch
		}
	}
	if d.sales != nil {
		checkpoint.Sales, err = json.Marshal(d.sales)
	}
	return checkpoint, err
}
