package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// KeptDeletionCount is the number of latest deletions that are never pruned. The origins keep all of them.
	KeptDeletionCount = 10_000
	// pruneLimit bounds the work of one command.
	pruneLimit = 500
)

// orderedDeletion is void once a later deletion of its stream has replaced it.
type orderedDeletion struct {
	stream  string
	version uint64
}

// deleteRecordings ends a stream's broadcast, and deletes every epoch that it has had.
func (s *State) deleteRecordings(name string) (uint32, error) {
	if s.Lineage.DirectoryID == "" {
		return 0, fmt.Errorf("%w: the directory has no identity yet", ErrConflict)
	}
	stream, found := s.findStream(name)
	mayHaveRecordings := max(stream.Epoch, s.InheritedEpochBound) > 0
	if !found && mayHaveRecordings && segment.ValidateStreamName(name) == nil {
		s.Streams[name] = stream
	}
	epoch, err := s.endStream(End{Stream: name})
	if err == nil && epoch > s.Deletions[name].Epoch {
		s.appendCheckpointChange(checkpointChange{stream: name})
		if s.Deletions == nil {
			s.Deletions = map[string]topology.Deletion{}
		}
		s.Deletions[name] = topology.Deletion{Epoch: epoch, Version: s.Lineage.Version}
		s.deletionOrder = append(s.deletionOrder, orderedDeletion{name, s.Lineage.Version})
		s.dropVoidDeletions()
	}
	return epoch, err
}

// orderDeletions derives deletionOrder from Deletions.
func (s *State) orderDeletions() {
	s.deletionOrder = nil
	for name, deletion := range s.Deletions {
		s.deletionOrder = append(s.deletionOrder, orderedDeletion{name, deletion.Version})
	}
	slices.SortFunc(s.deletionOrder, func(a, b orderedDeletion) int {
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.stream, b.stream))
	})
}

// dropVoidDeletions makes the first of deletionOrder the oldest of Deletions. It also bounds the void ones after it.
func (s *State) dropVoidDeletions() {
	isVoid := func(ordered orderedDeletion) bool { return s.Deletions[ordered.stream].Version != ordered.version }
	for len(s.deletionOrder) > 0 && isVoid(s.deletionOrder[0]) {
		s.deletionOrder = s.deletionOrder[1:]
	}
	if len(s.deletionOrder) > 2*len(s.Deletions) {
		s.deletionOrder = slices.DeleteFunc(s.deletionOrder, isVoid)
	}
}

// CanPruneDeletions reports whether a Maintenance with erasedVersion would prune a deletion.
func (s *State) CanPruneDeletions(erasedVersion uint64) bool {
	return s.IsUpgraded() && len(s.Deletions) > KeptDeletionCount && s.deletionOrder[0].version <= erasedVersion
}

func (s *State) pruneDeletions(erasedVersion uint64) {
	for count := 0; count < pruneLimit && s.CanPruneDeletions(erasedVersion); count++ {
		oldest := s.deletionOrder[0]
		s.PrunedVersion = max(s.PrunedVersion, oldest.version)
		delete(s.Deletions, oldest.stream)
		s.dropVoidDeletions()
	}
}
