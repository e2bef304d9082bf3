package health

import (
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

const (
	// minOutageDuration is above an election, with the interval between a node's heartbeats.
	minOutageDuration = 4 * time.Second
	// outageReportTime after an outage, the nodes have found the leader and have sent a second heartbeat.
	outageReportTime = 3 * time.Second
)

// OutageMeter finds the times in which no leader answered any node, which no leader could record while they lasted.
// It serves one leadership term. Its zero value is ready. It is not safe for concurrent use.
type OutageMeter struct {
	heardAt time.Time // of the latest heartbeat
	until   time.Time // the end of a silence whose reports are being collected, or zero
	// gaps has each node's time without an answer, from its second heartbeat after until. It is negative before that.
	gaps map[string]time.Duration
}

// AddHeartbeat takes a heartbeat and its protocol.Heartbeat.AnswerGap.
func (m *OutageMeter) AddHeartbeat(now time.Time, nodeID string, answerGap time.Duration) {
	if m.until.IsZero() && now.Sub(m.heardAt) >= minOutageDuration {
		m.until, m.gaps = now, map[string]time.Duration{}
	}
	if m.heardAt = now; m.until.IsZero() {
		return
	}
	if gap, isKnown := m.gaps[nodeID]; isKnown {
		m.gaps[nodeID] = max(gap, answerGap)
	} else if answerGap > 0 { // a new process knows nothing of the time before
		m.gaps[nodeID] = -1
	}
}

// TakeIncident returns the ended incident of an outage once.
func (m *OutageMeter) TakeIncident(now time.Time) (incident admin.Incident, isFound bool) {
	if m.until.IsZero() || now.Sub(m.until) < outageReportTime {
		return incident, false
	}
	until, gaps := m.until, slices.Collect(maps.Values(m.gaps))
	m.until, m.gaps = time.Time{}, nil
	gaps = slices.DeleteFunc(gaps, func(gap time.Duration) bool { return gap < 0 })
	if len(gaps) == 0 {
		return incident, false
	}
	// The median ignores a node that was cut off for longer, and one whose first heartbeat waited at a paused leader.
	duration := slices.Sorted(slices.Values(gaps))[(len(gaps)-1)/2]
	incident.Problem = NewProblem(KindNoLeader, "", "The nodes reached no directory leader for %.0f s", duration.Seconds())
	incident.Since, incident.Until = until.Add(-duration).UTC().Truncate(time.Second), until.UTC().Truncate(time.Second)
	return incident, duration >= minOutageDuration
}
