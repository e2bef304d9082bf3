package state

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/vokalo-live/vokalo/internal/directory/scan"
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
	stream     string // its revocation, termination or deletion
	endedEpoch uint32 // of a termination, which State.Terminated may drop before an origin has it
	isSales    bool
	eventCount uint64 // added below State.SavedEventEnd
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
	if stored.IsMergeable && stored.DirectoryID == s.Lineage.DirectoryID && isInHistory &&
		!s.NeedsDroppedFields(stored) {
		return stored.Version
	}
	return 0
}

// NeedsDroppedFields reports whether an origin needs a whole checkpoint, for what an earlier release dropped from
// stored.
func (s *State) NeedsDroppedFields(stored topology.CheckpointReport) bool {
	return stored.LacksVersion3Fields && s.HasVersion(Version3) || stored.LacksOrders && s.HasVersion(Version4)
}

// MakeCheckpoint returns the present checkpoint: unless FindCheckpointBase is 0, only what must be merged into stored.
// lock guards s, and the caller must not hold it. The result may have later revocations and deletions too.
func (s *State) MakeCheckpoint(lock sync.Locker, stored topology.CheckpointReport) (*topology.Checkpoint, error) {
	lock.Lock()
	checkpoint := &topology.Checkpoint{
		ClusterID: s.ClusterID, Lineage: s.Lineage, IsMergeable: s.IsUpgraded(), HasVersion3Fields: s.HasVersion(Version3),
		HasOrders: s.HasVersion(Version4), Policy: s.Policy, Trust: s.Trust, EnrolledKeys: s.listEnrolledKeys(),
		Shards: s.GetShardTable(), TargetShardCount: s.TargetShardCount, EpochBound: s.EpochBound,
		OperatorDrains: s.OperatorDrains, RevokedIssueTimes: map[string]int64{}, EarlierRevokedIssueTimes: map[string]int64{},
		Revocations: map[string]int64{}, Terminations: map[string]uint32{}, Deletions: map[string]topology.Deletion{},
	}
	base := s.FindCheckpointBase(stored)
	deletions := s.listSentDeletions(checkpoint, stored, base)
	changes := slices.Clone(s.checkpointChanges[len(s.checkpointChanges)-s.countChangesAfter(base):])
	eventCount, eventEnd := uint64(0), s.SavedEventEnd
	for _, item := range changes {
		eventCount += item.eventCount
	}
	if base == 0 {
		eventCount = eventEnd
	}
	var events []Event
	checkpoint.Events, events = s.copySavedEvents(eventCount)
	var sales map[string]Sale
	if base == 0 || slices.Contains(changes, checkpointChange{isSales: true}) {
		sales = maps.Clone(s.Sales)
	}
	if base == 0 {
		for name := range s.Terminated {
			s.copyOrders(checkpoint, name)
		}
		for name, stream := range scan.Yielding(lock, maps.All(s.Streams)) {
			if stream.RevokedAt != 0 {
				s.copyOrders(checkpoint, name)
			}
		}
	}
	for _, item := range scan.Yielding(lock, slices.All(changes)) {
		s.copyOrders(checkpoint, item.stream)
		if item.endedEpoch > checkpoint.Terminations[item.stream] {
			checkpoint.Terminations[item.stream] = item.endedEpoch
		}
	}
	for _, ordered := range scan.Yielding(lock, slices.All(deletions)) {
		s.copyOrders(checkpoint, ordered.stream)
	}
	// An earlier leader's pruning can be applied during a scan.
	checkpoint.OmittedDeletions.Until = max(checkpoint.OmittedDeletions.Until, s.PrunedVersion)
	if page := &checkpoint.DeletionPage; !page.IsEmpty() {
		page.After = max(page.After, s.PrunedVersion)
	}
	lock.Unlock()
	var err error
	checkpoint.Events.Batches, err = encodeEventBatches(events, eventEnd)
	if sales != nil && err == nil {
		checkpoint.Sales, err = json.Marshal(sales)
	}
	return checkpoint, err
}

// countChangesAfter returns 0 for base 0.
func (s *State) countChangesAfter(base uint64) int {
	if base == 0 {
		return 0
	}
	return int(s.Lineage.Version - base)
}

// copyOrders adds a stream's revocation, termination and deletion to checkpoint.
func (s *State) copyOrders(checkpoint *topology.Checkpoint, name string) {
	stream := s.Streams[name]
	if stream.RevokedAt != 0 {
		checkpoint.Revocations[name] = stream.RevokedAt
	}
	if stream.RevokedIssueTime != 0 {
		checkpoint.RevokedIssueTimes[name] = stream.RevokedIssueTime
	}
	if stream.EarlierRevokedIssueTime != 0 {
		checkpoint.EarlierRevokedIssueTimes[name] = stream.EarlierRevokedIssueTime
	}
	if epoch := max(stream.RevokedEpoch, s.Terminated[name].Epoch); epoch != 0 {
		checkpoint.Terminations[name] = epoch
	}
	if deletion, found := s.Deletions[name]; found {
		checkpoint.Deletions[name] = deletion
	}
}
