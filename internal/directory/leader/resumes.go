package leader

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// handoffOverlap covers the time for which both relays have a viewer that is handed off.
const handoffOverlap = 250 * time.Millisecond

// resumeSample is one heartbeat's increase of topology.Report.ResumeCount.
type resumeSample struct {
	heardAt     time.Duration
	viewerCount int
}

// recordResumes must be called before report replaces s.Report.
func (s *Session) recordResumes(report *topology.Report, now time.Duration) {
	s.resumes = slices.DeleteFunc(s.resumes, func(sample resumeSample) bool { return now-sample.heardAt >= overdueAge+handoffOverlap })
	report.ResumeCount = max(report.ResumeCount, s.Report.ResumeCount) // heartbeats can be reordered
	if increase := report.ResumeCount - s.Report.ResumeCount; increase > 0 && s.Reported {
		s.resumes = append(s.resumes, resumeSample{now, increase})
	}
}

// CountSettledViewers returns Report.Viewers without the resumes that a report from oldestReportAt may still count
// at their previous relay.
func (s *Session) CountSettledViewers(oldestReportAt time.Duration) int {
	count := s.Report.Viewers
	for _, sample := range s.resumes {
		if sample.heardAt+handoffOverlap > oldestReportAt {
			count -= sample.viewerCount
		}
	}
	return max(count, 0)
}
