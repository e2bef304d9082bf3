package hls

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

// firstHintTimeout after its start, a relay stops waiting for the directory's first hint. It covers an election.
const firstHintTimeout = 5 * time.Second

// RestoreUpgradeTime sets the topology.Loads.UpgradedBefore that an earlier process of this relay knew.
func (s *Server) RestoreUpgradeTime(upgradedBefore time.Time) {
	s.restoredUpgradeTime.Store(&upgradedBefore)
}

// getUpgradedBefore uses the restored time only until the first hint, since the cluster's clock may have been set back.
func (s *Server) getUpgradedBefore() time.Time {
	_, upgradedBefore := s.Admission.GetUpgradeTimes()
	if restored := s.restoredUpgradeTime.Load(); restored != nil && restored.After(upgradedBefore) {
		if _, isSynchronized := s.Keys.TicketClock.Read(s.Now()); !isSynchronized {
			return *restored
		}
	}
	return upgradedBefore
}

// mayMissUpgrade reports whether the session of c may have been upgraded before this relay started. Only a hint of the
// directory tells, and the first one also synchronizes the ticket clock.
func (s *Server) mayMissUpgrade(c claim, now instant) bool {
	if c.granted == c.requested || now > startInstant+firstHintTimeout || s.convertTime(c.issuedAt) >= startInstant || s.getOwedCeiling(c) == c.requested {
		return false
	}
	_, isSynchronized := s.Keys.TicketClock.Read(s.Now())
	return !isSynchronized
}

// reportWaitingUpgrades tells admission of the sessions that are below their requested variant. It needs Server.mutex.
func (s *Server) reportWaitingUpgrades(now instant) {
	var waiting []admission.WaitingUpgrade
	for _, current := range s.listSessions() {
		if deficit := current.entry.Deficit; deficit > 0 && current.isListing(now) {
			waiting = append(waiting, admission.WaitingUpgrade{StartedAt: current.claim.clusterTime, Rate: deficit})
		}
	}
	s.Admission.SetWaitingUpgrades(waiting)
}
