package state

import "math"

// reserveShare is the part of a show's reserve that one grant may take, so that the reserve lasts for many reconnects.
const reserveShare = 16

// GetLatestEpoch returns the highest epoch of the latest grant that is known to have been used, or else its first.
func (s Stream) GetLatestEpoch() uint32 { return s.Epoch - s.UnusedCount }

// recordUsedEpoch notes that an origin has had epoch, which an earlier directory may have granted.
func (s *Stream) recordUsedEpoch(epoch uint32) {
	latestEpoch := max(s.GetLatestEpoch(), epoch)
	s.Epoch = max(s.Epoch, epoch)
	s.UnusedCount = s.Epoch - latestEpoch
}

// limitEpochCount returns the size of a range that starts at firstEpoch: from 1 to requestedCount, and all on one shard.
func (s *State) limitEpochCount(name string, firstEpoch, requestedCount uint32) uint32 {
	availableCount := math.MaxUint32 - firstEpoch
	if assignments := s.GetShardTable().ListAssignments(name).DropBefore(firstEpoch); len(assignments) > 1 {
		_, end := s.findShowReserve(assignments[1].FirstEpoch)
		availableCount = (max(end, firstEpoch) - firstEpoch) / reserveShare
	}
	return max(min(requestedCount, availableCount), 1)
}
