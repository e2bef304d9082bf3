package state

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// KeptDeletionCount is the number of latest deletions that a leader of release 547cd82 does not prune.
	KeptDeletionCount = 10_000
	// deletionPageSize keeps a checkpoint far below protocol.MaxBodyBytes.
	deletionPageSize = 10_000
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
		s.setStream(name, stream)
	}
	epoch, err := s.endStream(End{Stream: name})
	if err == nil && epoch > s.Deletions[name].Epoch {
		s.setDeletion(name, topology.Deletion{Epoch: epoch})
	}
	return epoch, err
}

// setDeletion gives deletion the version of a new checkpoint.
func (s *State) setDeletion(name string, deletion topology.Deletion) {
	s.appendCheckpointChange(checkpointChange{stream: name})
	if s.Deletions == nil {
		s.Deletions = map[string]topology.Deletion{}
	}
	s.keptCount += countKept(deletion.GetOrders()) - countKept(s.Deletions[name].GetOrders())
	deletion.Version = s.Lineage.Version
	s.Deletions[name] = deletion
	s.deletionOrder = append(s.deletionOrder, orderedDeletion{name, deletion.Version})
	s.dropVoidDeletions()
}

// orderDeletions derives deletionOrder and keptCount from Deletions.
func (s *State) orderDeletions() {
	s.deletionOrder, s.keptCount = nil, 0
	for name, deletion := range s.Deletions {
		s.keptCount += countKept(deletion.GetOrders())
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

// copyDeletionPage returns the latest deletionPageSize deletions of span, and the versions that those cover.
func (s *State) copyDeletionPage(span topology.VersionSpan) ([]orderedDeletion, topology.VersionSpan) {
	countUntil := func(version uint64) int {
		return sort.Search(len(s.deletionOrder), func(index int) bool { return s.deletionOrder[index].version > version })
	}
	if span.IsEmpty() {
		return nil, span
	}
	start, end := countUntil(span.After), countUntil(span.Until)
	if end-start > deletionPageSize {
		start = end - deletionPageSize
		span.After = s.deletionOrder[start-1].version
	}
	return slices.Clone(s.deletionOrder[start:end]), span
}

// FindMissingDeletions returns the versions whose deletions an origin lacks and the directory has, or the zero value.
func (s *State) FindMissingDeletions(stored topology.CheckpointReport) topology.VersionSpan {
	span := stored.MissingDeletions
	span.After, span.Until = max(span.After, s.PrunedVersion), min(span.Until, s.Lineage.Version)
	if span.IsEmpty() {
		return topology.VersionSpan{}
	}
	return span
}

// listSentDeletions returns the deletions of a checkpoint beside the changes after base, and sets its spans.
func (s *State) listSentDeletions(checkpoint *topology.Checkpoint, stored topology.CheckpointReport, base uint64) (sent []orderedDeletion) {
	sent, checkpoint.DeletionPage = s.copyDeletionPage(s.FindMissingDeletions(stored))
	checkpoint.OmittedDeletions.Until = max(base, s.PrunedVersion)
	if base != 0 {
		return sent
	}
	latest, span := s.copyDeletionPage(topology.VersionSpan{Until: s.Lineage.Version})
	checkpoint.OmittedDeletions.Until = max(span.After, s.PrunedVersion)
	return append(sent, latest...)
}

// canPruneDeletions reports whether a Maintenance with erasedVersion prunes a deletion.
func (s *State) canPruneDeletions(erasedVersion uint64) bool {
	return s.IsUpgraded() && len(s.Deletions) > KeptDeletionCount && s.deletionOrder[0].version <= erasedVersion
}

func (s *State) pruneDeletions(erasedVersion uint64) {
	for count := 0; count < pruneLimit && s.canPruneDeletions(erasedVersion); count++ {
		oldest := s.deletionOrder[0]
		s.PrunedVersion = max(s.PrunedVersion, oldest.version)
		delete(s.Deletions, oldest.stream)
		s.dropVoidDeletions()
	}
}
