package demand

import (
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// SelectBackupEdge returns the edge to which the backup name of a client with entries resolves: one of another region,
// as an index of scenario.ListEdges. isFound is false if there is only one region, or clients are pinned to their entries.
func SelectBackupEdge(s *scenario.Scenario, entries [EntryCount]int32) (edgeIndex int, isFound bool) {
	var edgeCount, regionStart, regionSize int
	for _, region := range s.Topology.Edges.PerRegion {
		if edgeCount <= int(entries[0]) {
			regionStart, regionSize = edgeCount, region.EdgeCount
		}
		edgeCount += region.EdgeCount
	}
	if edgeCount == regionSize || s.Viewers.PinToEntry {
		return 0, false
	}
	var hash uint64
	for _, entry := range entries {
		hash = topology.MixHash(hash + uint64(entry) + 1)
	}
	return (regionStart + regionSize + int(hash%uint64(edgeCount-regionSize))) % edgeCount, true
}
