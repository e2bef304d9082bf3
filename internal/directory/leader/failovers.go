package leader

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// failoverSample is one heartbeat's increase of topology.Report.FailoverCount.
type failoverSample struct {
	heardAt     time.Duration
	viewerCount int
}

// recordFailovers must be called before report replaces s.Report.
func (s *Session) recordFailovers(report *topology.Report, now time.Duration) {
	s.failovers = slices.DeleteFunc(s.failovers, func(sample failoverSample) bool { return now-sample.heardAt >= overdueAge })
	report.FailoverCount = max(report.FailoverCount, s.Report.FailoverCount) // heartbeats can be reordered
	if increase := report.FailoverCount - s.Report.FailoverCount; increase > 0 && s.Reported {
		s.failovers = append(s.failovers, failoverSample{now, increase})
	}
}

// CountSettledViewers returns Report.Viewers without the failovers that were reported after oldestReportAt. A relay that
// has been silent since then may have counted those viewers too.
func (s *Session) CountSettledViewers(oldestReportAt time.Duration) int {
	count := s.Report.Viewers
	for _, sample := range s.failovers {
		if sample.heardAt > oldestReportAt {
			count -= sample.viewerCount
		}
	}
	return max(count, 0)
}
