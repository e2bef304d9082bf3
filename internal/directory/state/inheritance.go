package state

import (
	"math"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// These bound what one node can make a directory inherit, far above any real value.
	maxInheritedRevision   = 1 << 62
	maxInheritedGeneration = 1 << 20
	// unknownRestoreCount is how many restores after the checkpoint's the epochs allow for.
	unknownRestoreCount = 10
)

// Inheritance is what a node knows from a directory that was later than the backup from which this one was restored.
// It needs Version3.
type Inheritance struct {
	Revision uint64         `json:"revision,omitempty"`
	Trust    topology.Trust `json:"trust,omitzero"`
}

// IsUnplaced reports whether a restored directory has yet to place its first slot.
func (s *State) IsUnplaced() bool { return s.IsAdopting && s.Groups[0][0].Token == 0 }

// CanInherit reports whether Command.Inherit with known would change s.
func (s *State) CanInherit(known Inheritance) bool {
	_, changesTrust := s.inheritTrust(known.Trust)
	return s.HasVersion(Version3) && s.IsUnplaced() && (s.isRangeUsed(known.Revision) || changesTrust)
}

// isRangeUsed reports whether another directory, which reached revision, had the counters of s or higher ones.
func (s *State) isRangeUsed(revision uint64) bool {
	return revision < maxInheritedRevision && revision>>restoreCounterShift >= s.Revision>>restoreCounterShift
}

func (s *State) inheritTrust(known topology.Trust) (merged topology.Trust, hasChanged bool) {
	merged = s.Trust.Merge(known)
	if len(merged.RevokedIDs) > maxRevokedCount || known.Generation > maxInheritedGeneration {
		return s.Trust, false
	}
	if len(merged.RevokedIDs) > len(s.Trust.RevokedIDs) {
		merged.Generation = max(merged.Generation, s.Trust.Generation+1)
	}
	return merged, merged.Generation != s.Trust.Generation || merged.HasRetiredStreamKeys != s.Trust.HasRetiredStreamKeys
}

func (s *State) applyInheritance(known Inheritance) {
	if !s.CanInherit(known) {
		return
	}
	if s.isRangeUsed(known.Revision) {
		s.startCounters(known.Revision>>restoreCounterShift + 1)
		s.inheritEpochs(uint32(min(uint64(s.InheritedEpochBound)+unknownRestoreCount*restoreEpochMargin, math.MaxInt32)))
	}
	if trust, hasChanged := s.inheritTrust(known.Trust); hasChanged {
		s.Trust = trust
		for _, id := range trust.RevokedIDs {
			s.dropRevokedNode(id)
		}
		s.recordCheckpointChange()
		s.recordChange(change{kind: changedPolicy})
	}
}

// startCounters moves the counters of a directory that has given no node a view to the range with the given number.
func (s *State) startCounters(rangeNumber uint64) {
	first := rangeNumber << restoreCounterShift
	s.Revision, s.LastToken, s.LastIncarnation, s.TargetChangeCount = first, first, first, first
	s.renumberEvents(first)
	s.changes, s.TargetChanges = nil, nil
}
