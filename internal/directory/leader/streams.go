package leader

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// FindStream returns the node's latest report about stream. It scans all of the node's streams.
func (s *Session) FindStream(stream string) (topology.StreamReport, bool) {
	index := slices.IndexFunc(s.streams, func(report topology.StreamReport) bool { return report.Stream == stream })
	if index < 0 {
		return topology.StreamReport{}, false
	}
	return s.streams[index], true
}
