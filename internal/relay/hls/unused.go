package hls

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A newcomer's reservation is unused until its first request for a segment. Its ticket is a resume at every relay, so a
// player whose reservation is released early takes the failover reserve. A relay therefore holds every unused
// reservation until its timeout, except during a flood of joins that never fetch. The methods of Server in this file
// need Server.mutex.

const (
	// During a flood, its joins hold unusedShare of the link, or minUnusedCount reservations if that is more.
	// A weight is a cost as a fraction of that limit.
	unusedShare    = 0.15
	minUnusedCount = 8
	// outcomeWindow exceeds reservationTimeout, so it has the expiry of each reservation that was held at its start.
	outcomeWindow = reservationTimeout + sweepInterval
	// A flood has floodRatio times as much expired weight as used weight.
	floodRatio = 3
	// A flood is attributed to one client identity if that has singleSourceShare of the expired weight.
	singleSourceShare = 0.9
	// floodSourceTimeout is how long that identity stays limited after its latest expiry, since it may send bursts.
	floodSourceTimeout = 30 * time.Second
)

// joinOutcome records whether an unused reservation was used or expired.
type joinOutcome struct {
	decidedAt instant
	identity  uint64
	weight    float64
	isUsed    bool
}

// floodDetector detects a flood from the reservations that were held until their use or their timeout. One that was
// released early is no evidence, or a burst of real players would prolong a flood.
type floodDetector struct {
	outcomes   []joinOutcome // within outcomeWindow
	isActive   bool
	source     uint64  // with isActive: the flood's client identity, or 0 for all
	heldWeight float64 // of the unused reservations that isSuspect matches
	// admittedAt is of the latest join, and expiredAt of the latest update that found expired reservations of suspects.
	admittedAt, expiredAt instant
}

// recordAdmission ends a flood of all identities if no join has taken the capacity that its expiries freed.
func (d *floodDetector) recordAdmission(now instant) {
	isExpiring := len(d.outcomes) > 0 && now-d.outcomes[len(d.outcomes)-1].decidedAt < sweepInterval
	if now-d.admittedAt > outcomeWindow && !isExpiring && (!d.isActive || d.source == 0) {
		d.outcomes, d.isActive = nil, false
	}
	d.admittedAt = now
}

func (d *floodDetector) isSuspect(identity uint64) bool {
	return d.isActive && (d.source == 0 || d.source == identity)
}

// isAtLimit reports whether a join of identity gets no reservation.
func (d *floodDetector) isAtLimit(identity uint64) bool {
	return d.isSuspect(identity) && d.heldWeight >= 1
}

// sumOutcomes returns the weights of the outcomes for which isSuspect equals ofSuspects.
func (d *floodDetector) sumOutcomes(ofSuspects bool) (expired, used float64) {
	for _, outcome := range d.outcomes {
		switch {
		case d.isSuspect(outcome.identity) != ofSuspects:
		case outcome.isUsed:
			used += outcome.weight
		default:
			expired += outcome.weight
		}
	}
	return expired, used
}

// findSource returns the identity that has singleSourceShare of totalExpired, or 0.
func (d *floodDetector) findSource(totalExpired float64) uint64 {
	if totalExpired <= 1 {
		return 0
	}
	weights := map[uint64]float64{}
	for _, outcome := range d.outcomes {
		if outcome.isUsed {
			continue
		}
		if weights[outcome.identity] += outcome.weight; weights[outcome.identity] >= singleSourceShare*totalExpired {
			return outcome.identity
		}
	}
	return 0
}

// updateState starts a flood, extends it to all identities, or ends it.
func (d *floodDetector) updateState(now instant) {
	d.outcomes = slices.DeleteFunc(d.outcomes, func(outcome joinOutcome) bool { return now-outcome.decidedAt > outcomeWindow })
	wasActive := d.isActive
	switch expired, used := d.sumOutcomes(false); {
	case !wasActive:
		d.isActive, d.source = true, d.findSource(expired)
	case expired > max(floodRatio*used, 1):
		d.source = 0
	}
	expired, used := d.sumOutcomes(true)
	if expired > 0.5 {
		d.expiredAt = now
	}
	if wasActive {
		isRemembered := d.source != 0 && now-d.expiredAt < floodSourceTimeout
		d.isActive = (isRemembered || expired+d.heldWeight > 0.5) && floodRatio*used <= max(expired, 1)
	} else {
		d.isActive = expired > max(floodRatio*used, 1)
	}
}

// adoptAcceptance gives a newcomer's reservation to its session, as one that is not used yet.
func (s *Server) adoptAcceptance(current *session, acceptance *edge.Acceptance, identity uint64, now instant) {
	s.holdReservation(current, &acceptance.Broadcast, current.claim.granted, now)
	s.flood.recordAdmission(now)
	current.identity = identity
	current.unusedWeight = min(current.entry.Rate/(unusedShare*s.Self.EgressRate), 1.0/minUnusedCount)
	s.addUnlisted(current)
	s.limitUnused(current)
}

// limitUnused adds the session to floodDetector.heldWeight, and releases its reservation if that was at its limit.
func (s *Server) limitUnused(current *session) {
	if current.unusedWeight == 0 || !s.flood.isSuspect(current.identity) {
		return
	}
	isAtLimit := s.flood.isAtLimit(current.identity)
	s.flood.heldWeight += current.unusedWeight
	if isAtLimit {
		s.releaseUnused(current)
	}
}

// releaseUnused releases an unused reservation before its timeout. The session's first segment reserves again.
func (s *Server) releaseUnused(current *session) {
	s.Admission.SkipReleaseHold(current.entry)
	if current.listedAt.Load() == 0 {
		s.removeSession(current)
	} else {
		s.releaseReservation(current)
	}
}

// trimUnused updates the detector, and releases the newest reservations of a flood that exceed its limit.
func (s *Server) trimUnused(now instant) {
	s.flood.updateState(now)
	s.flood.heldWeight = 0
	if s.flood.isActive {
		for _, current := range s.listSessions() {
			s.limitUnused(current)
		}
	}
}

// recordOutcome is forgetUnused for a reservation that is used, or has expired.
func (s *Server) recordOutcome(current *session, isUsed bool, now instant) {
	if current.unusedWeight == 0 {
		return
	}
	if !isUsed {
		s.Admission.SkipReleaseHold(current.entry)
	}
	s.flood.outcomes = append(s.flood.outcomes, joinOutcome{now, current.identity, current.unusedWeight, isUsed})
	s.forgetUnused(current)
}

func (s *Server) forgetUnused(current *session) {
	s.removeUnlisted(current)
	if s.flood.isSuspect(current.identity) {
		s.flood.heldWeight -= current.unusedWeight
	}
	current.unusedWeight = 0
}

// getReservationTimeout returns reservationTimeout, plus the waits for its start and for a keyframe for a newcomer at a cloud relay.
// That player waits at the holder of its playlists, and makes no request here until then.
func (s *session) getReservationTimeout() time.Duration {
	if s.unusedWeight == 0 || s.server.Self.Tier != topology.TierCloud {
		return reservationTimeout
	}
	return reservationTimeout + max(s.claim.issuedAt.Sub(s.startedAt), 0) + findKeyframeWait(s.feed.current.Load().items)
}
