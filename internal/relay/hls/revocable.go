package hls

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Until its first reservations expire, a flood is not detected. But a player requests its media playlist at once, so the
// joins of one client identity that have requested none hold only unusedShare firmly. The rest give way to the newcomers
// of other identities and protocols. The methods of Server in this file need Server.mutex.

// isRevocable reports whether the next reservation of identity gives way to other newcomers.
func (s *Server) isRevocable(identity uint64) bool { return s.unlistedWeights[identity] >= 1 }

// addUnlisted counts a new session's reservation until removeUnlisted.
func (s *Server) addUnlisted(current *session) {
	if s.Self.Tier == topology.TierCloud { // its players request their playlists elsewhere
		return
	}
	if s.isRevocable(current.identity) {
		current.revocableRate = current.entry.Rate
		s.Admission.AddRevocable(current.revocableRate)
	}
	current.isUnlisted = true
	s.unlistedWeights[current.identity] += current.unusedWeight
}

func (s *Server) removeUnlisted(current *session) {
	if !current.isUnlisted {
		return
	}
	if current.revocableRate > 0 {
		s.Admission.AddRevocable(-current.revocableRate)
	}
	current.isUnlisted, current.revocableRate = false, 0
	if s.unlistedWeights[current.identity] -= current.unusedWeight; s.unlistedWeights[current.identity] < current.unusedWeight/1000 {
		delete(s.unlistedWeights, current.identity)
	}
}

// releaseRevoked removes the newest revocable sessions, as far as other newcomers have taken their capacity.
func (s *Server) releaseRevoked() {
	rate := s.Admission.TakeRevoked()
	if rate == 0 {
		return
	}
	for _, current := range slices.Backward(s.listSessions()) {
		if current.revocableRate > 0 && rate > 0 {
			rate -= current.revocableRate
			s.releaseUnused(current)
		}
	}
}
