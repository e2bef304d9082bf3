package hls

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// reportUpgradeStep tells admission up to which time the sessions began that are next in line for an upgrade.
// It needs Server.mutex.
func (s *Server) reportUpgradeStep(now instant) {
	var issueTimes []time.Time
	for _, current := range s.listSessions() {
		if current.isListing(now) && current.placement.Load().Ceiling < current.claim.requested {
			issueTimes = append(issueTimes, current.claim.clusterTime)
		}
	}
	var stepTime time.Time
	if len(issueTimes) > 0 {
		slices.SortFunc(issueTimes, time.Time.Compare)
		stepTime = issueTimes[len(issueTimes)/topology.UpgradeStepCount].Add(time.Millisecond)
	}
	s.Admission.SetUpgradeStep(stepTime)
}
