package leader

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// handoffOverlap covers the time for which both relays have a viewer that is handed off.
	handoffOverlap = 250 * time.Millisecond
	// maxStreamReportAge covers four heartbeats of an edge, and the silence until it is overdue.
	maxStreamReportAge = 5500 * time.Millisecond
)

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
	s.resumes = slices.DeleteFunc(s.resumes, func(sample resumeSample) bool { return now-sample.heardAt >= maxStreamReportAge+handoffOverlap })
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

// reportPair is a relay's streams, and an earlier report of them whose viewers no other relay counts. At most
// maxCount of the viewers that it has gained since have come from other relays.
type reportPair struct {
	latest, settled []topology.StreamReport
	maxCount        int
}

// NewViewerExcess returns all viewers of the relays whose reports are not current, and those that have resumed at the
// others since the oldest current report of streams.
func NewViewerExcess(current, stale []*Session) (excess ViewerExcess) {
	for _, s := range stale {
		if len(s.streams) > 0 {
			excess = append(excess, reportPair{latest: s.streams, maxCount: math.MaxInt})
		}
	}
	oldestReportAt := time.Duration(math.MaxInt64)
	for _, s := range current {
		if s.reportedViewerCount > 0 {
			oldestReportAt = min(oldestReportAt, s.streamsHeardAt)
		}
	}
	for _, s := range current {
		pair := reportPair{latest: s.streams}
		for _, sample := range slices.Backward(s.resumes) {
			if sample.heardAt <= s.streamsHeardAt && sample.isUnsettled(oldestReportAt) {
				pair.settled, pair.maxCount = sample.earlierStreams, pair.maxCount+sample.viewerCount
			}
		}
		if pair.maxCount > 0 {
			excess = append(excess, pair)
		}
	}
	return excess
}

// CountViewers returns the excess of stream.
func (e ViewerExcess) CountViewers(stream string) (count int) {
	for _, pair := range e {
		if latest, isFound := findReport(pair.latest, stream); isFound {
			settled, _ := findReport(pair.settled, stream)
			count += min(max(latest.Viewers-settled.Viewers, 0), pair.maxCount)
		}
	}
	return count
}
