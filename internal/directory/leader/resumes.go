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
	heardAt        time.Duration
	viewerCount    int
	earlierStreams []topology.StreamReport // the session's before that heartbeat
}

func (s resumeSample) isUnsettled(oldestReportAt time.Duration) bool {
	return s.heardAt+handoffOverlap > oldestReportAt
}

// recordResumes must be called before report replaces s.Report and its streams.
func (s *Session) recordResumes(report *topology.Report, now time.Duration) {
	s.resumes = slices.DeleteFunc(s.resumes, func(sample resumeSample) bool { return now-sample.heardAt >= overdueAge+handoffOverlap })
	report.ResumeCount = max(report.ResumeCount, s.Report.ResumeCount) // heartbeats can be reordered
	if increase := report.ResumeCount - s.Report.ResumeCount; increase > 0 && s.Reported {
		s.resumes = append(s.resumes, resumeSample{now, increase, s.streams})
	}
}

// CountSettledViewers returns Report.Viewers without the resumes that a report from oldestReportAt may still count
// at their previous relay.
func (s *Session) CountSettledViewers(oldestReportAt time.Duration) int {
	count := s.Report.Viewers
	for _, sample := range s.resumes {
		if sample.isUnsettled(oldestReportAt) {
			count -= sample.viewerCount
		}
	}
	return max(count, 0)
}

// ViewerExcess is the part of the streams' totals that two relays may both report. It needs no lock.
type ViewerExcess []reportPair

// reportPair is a relay's streams, and an earlier report of them whose viewers no other relay counts.
type reportPair struct{ latest, settled []topology.StreamReport }

// AddSession adds all viewers of a relay whose report is not current, or else its increases since the resumes that
// CountSettledViewers leaves out.
func (e *ViewerExcess) AddSession(s *Session, isCurrent bool, oldestReportAt time.Duration) {
	if len(s.streams) == 0 {
		return
	} else if !isCurrent {
		*e = append(*e, reportPair{latest: s.streams})
		return
	}
	for _, sample := range s.resumes {
		if sample.isUnsettled(oldestReportAt) {
			if len(sample.earlierStreams) == 0 || &sample.earlierStreams[0] != &s.streams[0] {
				*e = append(*e, reportPair{s.streams, sample.earlierStreams})
			}
			return
		}
	}
}

// CountViewers returns the excess of stream.
func (e ViewerExcess) CountViewers(stream string) (count int) {
	for _, pair := range e {
		if latest, isFound := findReport(pair.latest, stream); isFound {
			settled, _ := findReport(pair.settled, stream)
			count += max(latest.Viewers-settled.Viewers, 0)
		}
	}
	return count
}
