package state

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// A restored directory passes three stages; see docs/guides/recovery.md.
//
//  1. Until the origins have confirmed that its checkpoint was the latest (IsConfirmed), and the relays have then had
//     time to register, it tells no node anything.
//  2. Until they hold its own checkpoint and have reported their broadcasts (IsAdopting), it issues no epoch.
//  3. For a while longer (IsRecovering), it accepts cloud instances that it has no record of.

const (
	// restoreEpochMargin covers the epochs that one stream got after the latest checkpoint had reached an origin.
	restoreEpochMargin = 100_000
	// restoreCounterShift gives each restore its own range of tokens, incarnations, revisions, request IDs and event numbers.
	restoreCounterShift = 32
)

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
	if len(checkpoint.Sales) > 0 {
		if err := json.Unmarshal(checkpoint.Sales, &s.Sales); err != nil {
			return nil, fmt.Errorf("sales: %w", err)
		}
	}
	s.Version = LatestVersion
	s.IsAdopting, s.IsRecovering = true, true
	s.MissingOriginCount = checkpoint.MissingOriginCount
	s.ClusterID, s.Policy = checkpoint.ClusterID, checkpoint.Policy
	s.Trust, s.OperatorDrains = checkpoint.Trust, slices.Sorted(slices.Values(checkpoint.OperatorDrains))
	s.RestoredKeys, s.Lineage.Version = checkpoint.EnrolledKeys, checkpoint.Version
	s.Lineage.Ancestors = append(slices.Clip(checkpoint.Ancestors), checkpoint.CheckpointID)
	s.ShardCount, s.ShardAdditions = checkpoint.Shards.Count, checkpoint.Shards.Additions
	s.TargetShardCount = checkpoint.TargetShardCount
	s.startCounters(checkpoint.Version)
	s.inheritEpochs(checkpoint.EpochBound)
	s.Deletions, s.PrunedVersion = maps.Clone(checkpoint.Deletions), checkpoint.OmittedDeletions.Until
	s.orderDeletions()
	s.restoreTerminations(checkpoint)
	if err := s.restoreEvents(checkpoint.Events); err != nil {
		return nil, err
	}
	return s, nil
}

// restoreTerminations prefers, for the view, the terminations that no revoked stream's record holds.
func (s *State) restoreTerminations(checkpoint *topology.Checkpoint) {
	for name, revokedAt := range checkpoint.Revocations {
		epoch := checkpoint.Terminations[name]
		s.Streams[name] = Stream{
			Epoch: epoch, RevokedAt: revokedAt, RevokedEpoch: epoch,
			RevokedIssueTime: checkpoint.RevokedIssueTimes[name], EarlierRevokedIssueTime: checkpoint.EarlierRevokedIssueTimes[name],
		}
	}
	names := slices.SortedFunc(maps.Keys(checkpoint.Terminations), func(a, b string) int {
		return cmp.Or(cmp.Compare(checkpoint.Revocations[a], checkpoint.Revocations[b]), cmp.Compare(a, b))
	})
	for _, name := range names[:min(len(names), maxTerminationCount)] {
		s.Revision++
		s.Terminated[name] = Termination{Epoch: checkpoint.Terminations[name], Revision: s.Revision}
	}
}

// inheritEpochs makes later epochs exceed all that another directory can have issued, given that it issued epoch.
func (s *State) inheritEpochs(epoch uint32) {
	bound := uint32(min(uint64(epoch)+restoreEpochMargin, math.MaxUint32))
	if bound > s.InheritedEpochBound {
		s.InheritedEpochBound, s.EpochBound = bound, max(s.EpochBound, bound)
		s.recordCheckpointChange()
	}
}

// checkOriginCheckpoint refuses an origin that knows more than s: this directory would hide its recordings, or repeat
// epochs.
func (s *State) checkOriginCheckpoint(stored topology.CheckpointID) error {
	if s.Lineage.Includes(stored) {
		return nil
	}
	return fmt.Errorf("%w: the origin's disk has checkpoint %d of directory %s, which directory %s does not include: "+
		"it was bootstrapped again or restored from older data; restore it from `vokalo checkpoint`, "+
		"see docs/guides/recovery.md", ErrInvalid, stored.Version, stored.DirectoryID, s.Lineage.DirectoryID)
}

// recordOriginDisk follows an origin's activation.
func (s *State) recordOriginDisk(activation Activation) {
	if !s.IsUpgraded() {
		return
	}
	hasIssuedNothing := s.IsAdopting
	if hasIssuedNothing || activation.HighestEpoch > s.EpochBound {
		s.inheritEpochs(activation.HighestEpoch)
	}
	s.HasWitness = s.HasWitness || activation.Checkpoint != topology.CheckpointID{}
	s.IsConfirmed = s.CheckConfirmation() == nil
}

// CheckConfirmation returns nil once every origin that is not lost has joined, so that none knows more than s.
func (s *State) CheckConfirmation() error {
	if s.IsConfirmed {
		return nil
	}
	type position struct {
		hall  string
		shard int
	}
	joined := map[position]bool{}
	for _, node := range s.Nodes {
		if node.Role == topology.RoleOrigin && node.Shard < s.ShardCount {
			joined[position{node.Hall, node.Shard}] = true
		}
	}
	switch expectedCount := len(topology.Halls)*max(s.ShardCount, 1) - s.MissingOriginCount; {
	case len(joined) < expectedCount:
		return fmt.Errorf("%w: %d of %d origins have confirmed that this directory is the latest; see docs/guides/recovery.md",
			ErrUnavailable, len(joined), expectedCount)
	case s.IsAdopting && expectedCount > 0 && !s.HasWitness:
		return fmt.Errorf("%w: only origins with empty disks have joined the restored directory; see docs/guides/recovery.md",
			ErrUnavailable)
	}
	return nil
}

// CheckAdoption returns an error while a restored directory must issue no epoch.
func (s *State) CheckAdoption() error {
	if s.IsAdopting || s.IsRecovering && !s.hasOrigin() {
		return fmt.Errorf("%w: the restored directory waits for the origins' reports", ErrUnavailable)
	}
	return nil
}

func (s *State) hasOrigin() bool {
	for _, node := range s.Nodes {
		if node.Role == topology.RoleOrigin {
			return true
		}
	}
	return false
}

// Recovery is the leader's part of a Maintenance while State.IsRecovering.
type Recovery struct {
	// Streams get a record. Only the logs of release 5e76e0c have them; see ShowUpdate.Adopted.
	Streams    []string `json:"streams,omitempty"`
	IsFinished bool     `json:"finished,omitempty"`
}

func (s *State) applyRecovery(recovery *Recovery) {
	if recovery == nil {
		return
	}
	for _, name := range recovery.Streams {
		stream, _ := s.findStream(name)
		s.setStream(name, stream)
	}
	if recovery.IsFinished && s.CheckAdoption() == nil {
		s.IsRecovering, s.RestoredKeys = false, nil
	}
}
