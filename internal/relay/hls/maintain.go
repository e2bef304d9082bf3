package hls

import (
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	sweepInterval = time.Second
	// reservationTimeout without a fetched segment frees a reservation, unless the stream has stalled.
	reservationTimeout = 4 * time.Second
	// sessionTimeout without a request removes a session. By then every URI that names this relay has left its playlist.
	sessionTimeout = playlist.ListedDuration + 2*time.Second
	// goneTimeout is how long a player is told to use a redundant variant. One that is still here afterwards is served again.
	goneTimeout = 3 * time.Second
	// steeringGrace is the time within which a steered player has reloaded its steering manifest.
	steeringGrace = steeringTTL + 2*time.Second
)

// Tick advances playlists, and expires, upgrades and hands off sessions.
func (s *Server) Tick(isDraining bool) { s.tick(getInstant(), isDraining) }

func (s *Server) tick(now instant, isDraining bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isDraining {
		s.drainingSince = 0
	} else if s.drainingSince == 0 {
		s.drainingSince = now
	}
	// A change of the view or a lost upstream may leave players without segments, so neither waits for the interval.
	isDue := now-s.sweptAt >= sweepInterval || s.getRelayIndex() != s.sweptIndex && now-s.sweptAt >= sweepInterval/2
	for f := range s.feeds {
		f.tick(now)
		f.isLost = s.IsLost(f.stream)
		isDue = isDue || f.isLost
	}
	if isDue {
		s.sweepSessions(now)
	}
}

// Every function below, except Evict, needs Server.mutex.

func (s *Server) sweepSessions(now instant) {
	s.sweptAt, s.sweptIndex = now, s.getRelayIndex()
	s.retries.expire(now)
	s.surplus = s.Admission.GetViewerSurplus()
	for _, current := range s.sessions {
		s.maintainSession(current, now)
	}
	s.trimUnused()
}

func (s *Server) maintainSession(current *session, now instant) {
	listedAt, goneAt, idle := instant(current.listedAt.Load()), instant(current.goneAt.Load()), now-instant(current.activeAt.Load())
	// No listed URI depends on a session that was never used, or on one whose player has left for another variant.
	isUnused := listedAt == 0 && current.fetchedAt.Load() == 0 && current.placement.Load().node == nil && s.drainingSince == 0
	if idle > sessionTimeout || isUnused && idle > reservationTimeout || goneAt != 0 && idle > goneTimeout {
		s.removeSession(current)
		return
	}
	if goneAt != 0 {
		if now-idle-goneAt > goneTimeout {
			current.goneAt.Store(0)
			current.isStaying = true
		}
		return
	}
	isListing := listedAt != 0 && now-listedAt <= reservationTimeout
	if isListing && s.mustLeave(current, now) && s.trySendAway(current, now) {
		return
	}
	switch p := current.placement.Load(); {
	case p.isReserved:
		s.maintainReservation(current, isListing, now)
	case p.isHere():
	case p.IsLabelled && !strings.HasPrefix(p.BaseURL, s.sweptIndex.cdnURL+streamPrefix):
		if !s.placeAtCDN(current) {
			s.placeHere(current)
		}
	case p.node != nil && !s.sweptIndex.isUsable(p.node):
		s.leaveRelay(current, isListing, now)
	case isListing && (p.IsLabelled || p.Ceiling < current.claim.getCeiling()):
		s.tryImprove(current, now)
	}
	s.setPlaylistCost(current, current.computePlaylistCost(isListing))
}

// computePlaylistCost counts a viewer at the CDN, or one that waits for an upgrade, as demand that the relays do not meet.
func (s *session) computePlaylistCost(isListing bool) admission.Reservation {
	p := s.placement.Load()
	if !isListing || p.isReserved {
		return admission.Reservation{}
	}
	cost, deficit := budget.ComputeHLSPlaylistCost(s.claim.hasParts), 0.0
	if p.IsLabelled {
		deficit = s.getCost(s.claim.requested)
	} else if p.node != nil && p.Ceiling < s.claim.requested {
		deficit = s.getCost(s.claim.requested) - s.getCost(p.Ceiling)
	}
	return admission.Reservation{Cost: cost, RequestedCost: cost + deficit, ExtraWriteRate: s.claim.getExtraWriteRate()}
}

func (s *Server) maintainReservation(current *session, isListing bool, now instant) {
	ceiling, broadcast := current.placement.Load().Ceiling, current.feed.getBroadcast()
	isLowered := isListing && ceiling < current.claim.requested
	if current.fetchedAt.Load() != 0 {
		s.forgetUnused(current)
	}
	switch {
	case now-max(instant(current.fetchedAt.Load()), current.reservedAt, current.feed.stalledAt) > reservationTimeout:
		s.releaseReservation(current)
	case broadcast == nil || current.isCDN && current.feed.isLost:
	case current.feed.isLost:
		s.tryHandOff(current, wire.HandoffUpstreamLost, ceiling)
	case broadcast.Epoch > current.pricedEpoch:
		if !s.tryReprice(current, ceiling, now) {
			s.releaseReservation(current)
			current.isDisplaced = true
		}
	case isLowered && current.reservation.RequestedCost == current.reservation.Cost:
		s.holdReservation(current, current.reservation, broadcast, ceiling, now) // reports the demand for an upgrade
	case isLowered && ceiling < current.claim.getCeiling() && s.drainingSince == 0:
		if held := current.reservation; s.Admission.UpgradeViewer(held) {
			held.Cost = held.RequestedCost
			s.holdReservation(current, held, broadcast, current.claim.requested, now)
			s.metrics.upgrades.Inc()
		} else {
			s.rebalance(current, current.claim.requested)
		}
	case isListing && !isLowered && s.drainingSince == 0:
		s.rebalance(current, ceiling)
	}
}

// rebalance moves a session while this relay's viewers sit in its reserve, or need more for their upgrades than it has.
func (s *Server) rebalance(current *session, ceiling int) {
	if cost := current.reservation.RequestedCost; s.surplus > 0 && s.tryHandOff(current, wire.HandoffRebalance, ceiling) {
		s.surplus -= cost
	}
}

// tryHandOff places the session at a relay that has capacity for the variants up to ceiling.
func (s *Server) tryHandOff(current *session, reason wire.HandoffReason, ceiling int) bool {
	target := s.pickTarget(reason, current.getCost(ceiling))
	if target != nil {
		s.placeAt(current, target, ceiling)
		s.metrics.handoffs.WithLabelValues(string(reason)).Inc()
	}
	return target != nil
}

// leaveRelay moves a session whose segments are at a relay that is draining or has failed.
func (s *Server) leaveRelay(current *session, isListing bool, now instant) {
	p := current.placement.Load()
	if !isListing || !s.sweptIndex.isDraining(p.node) {
		s.placeHere(current)
	} else if isReserved, _ := s.tryReserve(current, p.Ceiling, admission.Client{Handoff: wire.HandoffRebalance}, now); isReserved {
		s.metrics.handoffs.WithLabelValues(string(wire.HandoffDrain)).Inc()
	} else {
		s.tryHandOff(current, wire.HandoffDrain, p.Ceiling)
	}
}

// tryImprove brings a session back from the CDN, or upgrades one that another relay serves.
func (s *Server) tryImprove(current *session, now instant) {
	requested, isImproved := current.claim.requested, false
	if s.Admission.GetUpgradeCapacity() >= current.getCost(requested) {
		isImproved, _ = s.tryReserve(current, requested, admission.Client{Handoff: wire.HandoffRebalance}, now)
	}
	if isImproved || s.tryHandOff(current, wire.HandoffRebalance, requested) {
		s.metrics.upgrades.Inc()
	}
}

// mustLeave reports whether this relay should stop serving the session's playlists. A steered player is given time to leave without an error.
func (s *Server) mustLeave(current *session, now instant) bool {
	return current.feed.isLost || s.drainingSince != 0 && (current.steeredAt.Load() == 0 || now-s.drainingSince > steeringGrace)
}

// trySendAway ends the session's variants here, if its player has a redundant one and other relays have capacity.
func (s *Server) trySendAway(current *session, now instant) bool {
	current.mutex.Lock()
	holders := current.holders
	current.mutex.Unlock()
	if !current.claim.canFailOver || current.isStaying || len(s.sweptIndex.findUsable(holders, &s.Self)) == 0 {
		return false
	}
	reason := wire.HandoffDrain
	if current.feed.isLost {
		reason = wire.HandoffUpstreamLost
	}
	if s.pickTarget(reason, current.reservation.Cost) == nil {
		return false
	}
	current.goneAt.Store(int64(now))
	s.releaseReservation(current)
	s.setPlaylistCost(current, admission.Reservation{})
	s.metrics.handoffs.WithLabelValues(string(reason)).Inc()
	return true
}

// Evict moves sessions worth rate wire bytes per second, as far as there is capacity elsewhere, and returns the rate that is left.
func (s *Server) Evict(rate float64) (remaining float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.sessions {
		if rate <= 0 {
			break
		}
		if p, cost := current.placement.Load(), current.reservation.Cost; p.isReserved && !current.isCDN && s.tryHandOff(current, wire.HandoffOverload, p.Ceiling) {
			rate -= cost
		}
	}
	return max(rate, 0)
}
