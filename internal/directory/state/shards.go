package state

import (
	"fmt"
	"math"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// The showEpochReserve epochs below an added shard's first are for the open shows of the groups that moved. The first
// directory of a cluster uses the lower half, and each restored one its own restoredReserveSize of the upper half.
const (
	showEpochReserve    = 1000
	restoredReserveSize = 50
)

// GetShardTable returns the committed table, which shares immutable memory with s.
func (s *State) GetShardTable() topology.ShardTable {
	return topology.ShardTable{Count: s.ShardCount, Additions: s.ShardAdditions}
}

// GetUsableShardTable omits an addition that a restore could lose, and the recordings on its shard with it.
func (s *State) GetUsableShardTable() topology.ShardTable {
	if s.PendingShardVersion == 0 {
		return s.GetShardTable()
	}
	return topology.ShardTable{Count: s.ShardCount - 1, Additions: s.ShardAdditions[:len(s.ShardAdditions)-1]}
}

// GetTargetShardCount returns the number of shards whose origins may activate.
func (s *State) GetTargetShardCount() int { return max(s.ShardCount, s.TargetShardCount) }

func (s *State) setTargetShardCount(count int) error {
	if count < s.ShardCount || count > topology.MaxShardCount {
		return fmt.Errorf("%w: count is %d, expected %d to %d; a shard cannot be removed", ErrInvalid, count, s.ShardCount, topology.MaxShardCount)
	}
	s.TargetShardCount = count
	s.recordCheckpointChange()
	return nil
}

// findHighestEpoch returns a bound on every epoch that has been issued.
func (s *State) findHighestEpoch() uint32 {
	highest := max(s.EpochFloor, s.InheritedEpochBound)
	for _, stream := range s.Streams {
		highest = max(highest, stream.Epoch)
	}
	return highest
}

// addShard does nothing unless shard is the next one, and an operator has requested it.
func (s *State) addShard(shard int) {
	if shard != s.ShardCount || shard >= s.TargetShardCount || s.PendingShardVersion != 0 {
		return
	}
	highest, previousFirst := s.findHighestEpoch(), uint32(0)
	if count := len(s.ShardAdditions); count > 0 {
		previousFirst = s.ShardAdditions[count-1].FirstEpoch
	}
	if s.IsUpgraded() {
		highest = max(highest, previousFirst)
	}
	firstEpoch := max((uint64(highest)/showEpochReserve+2)*showEpochReserve, uint64(previousFirst)) + 1
	if firstEpoch <= math.MaxUint32 {
		table := s.GetShardTable().AddShard(uint32(firstEpoch))
		s.ShardCount, s.ShardAdditions = table.Count, table.Additions
		s.recordCheckpointChange()
		s.recordChange(change{kind: changedShardTable})
		if s.IsUpgraded() {
			s.PendingShardVersion = s.Lineage.Version
		}
	}
}

// selectNextEpoch keeps an open show on its shard, where a takeover or a change of ladder is seamless and needs no
// admission. Any other stream continues on the latest shard of its group. See journal/shard-growth.md.
func (s *State) selectNextEpoch(name string, previous uint32) uint32 {
	next := max(previous, s.InheritedEpochBound) + 1
	assignments := s.GetShardTable().ListAssignments(name).DropBefore(previous)
	if _, isOpen := s.Shows[name]; isOpen && len(assignments) > 1 {
		first, end := s.findShowReserve(assignments[1].FirstEpoch)
		if next < end || !s.IsUpgraded() {
			return next
		}
		if reserved := max(previous+1, first); reserved < end {
			return reserved
		}
	}
	return max(next, s.GetUsableShardTable().ListAssignments(name).GetLatest().FirstEpoch)
}

// findShowReserve returns the epochs below firstEpoch, from first to before end, that no other directory issues.
func (s *State) findShowReserve(firstEpoch uint32) (first, end uint32) {
	unusedSize := showEpochReserve/2 - restoredReserveSize*len(s.Lineage.Ancestors)
	if unusedSize < 0 {
		return 0, 0
	}
	end = firstEpoch - uint32(unusedSize)
	return end - restoredReserveSize, end
}

// FindAddedShard returns auth.Grant.AddedShard for an epoch of a stream.
func (s *State) FindAddedShard(name string, epoch uint32) int {
	if assignment := s.GetShardTable().ListAssignments(name).DropBefore(epoch)[0]; assignment.FirstEpoch != 0 {
		return assignment.Shard
	}
	return 0
}

// FindStreamShard returns the shard of a stream's latest epoch.
func (s *State) FindStreamShard(name string) int {
	return s.GetShardTable().ListAssignments(name).FindShard(s.Streams[name].Epoch)
}
