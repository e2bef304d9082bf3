package hls

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	sweepInterval = time.Second
	// reservationTimeout without a fetched segment frees a reservation, unless the stream has stalled.
	reservationTimeout = 4 * time.Second
	// It is freed sooner after a cancelled request, or when a Low-Latency player has made no request.
	cancelTimeout      = 300 * time.Millisecond
	partSilenceTimeout = partRecheckInterval + 500*time.Millisecond
	// sessionTimeout without a request removes a session. By then every URI that names this relay has left its playlist.
	sessionTimeout = playlist.ListedDuration + 2*time.Second
	// goneTimeout is how long a player is told to use a redundant variant. One that is still here afterwards is served again.
	goneTimeout = 3 * time.Second
	// isolationHoldTime covers the retries of the players that have waited through a cut of the site.
	isolationHoldTime = sessionTimeout
	// steeringGrace is the time within which a steered player has reloaded its steering manifest.
	steeringGrace = steeringTTL + 2*time.Second
)

// Tick advances playlists, and expires, upgrades and hands off sessions.
func (s *Server) Tick(isDraining bool) { s.tick(s.getInstant(), isDraining) }

func (s *Server) tick(now instant, isDraining bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDraining.Store(isDraining)
	if tickedAt := instant(s.tickedAt.Load()); tickedAt != 0 && now-tickedAt > maxTickInterval {
		s.removeCDNSessions()
	}
	s.tickedAt.Store(int64(now))
	if !isDraining {
		s.drainingSince = 0
	} else if s.drainingSince == 0 {
		s.drainingSince = now
	}
	if s.Upstream.IsIsolated() {
		s.isolatedSince.CompareAndSwap(0, int64(now))
		s.isolatedAt = now
	} else if now-s.isolatedAt > isolationHoldTime {
		s.isolatedSince.Store(0)
	}
	s.releaseRevoked()
	isDue := now-s.sweptAt >= sweepInterval
	for _, f := range s.feeds {
		f.tick(now)
		f.isLost = s.Upstream.IsLost(f.stream)
		f.isShed.Store(f.stalledAt == now && s.Upstream.MustQueue(f.stream, false))
		isDue = isDue || f.isLost // its players cannot wait for the interval
	}
	if isDue {
		s.sweepSessions(now)
		s.retryLostRequests()
		s.reportWaitingUpgrades(now)
		s.shareVouchers(now)
		return
	}
	for _, current := range s.listSessions() {
		s.releaseIfLeft(current, now)
	}
}

// The methods of Server below need Server.mutex, except handleCancel.

// retryLostRequests redirects the requests that wait for a segment of a lost stream, once their sessions are handed off.
func (s *Server) retryLostRequests() {
	for _, f := range s.feeds {
		if f.isLost {
			f.changes.Fire()
		}
	}
}

func (s *Server) sweepSessions(now instant) {
	s.sweptAt = now
	s.retries.expire(now)
	s.expireSealHolds(now)
	unmovableCount := 0
	for _, current := range s.listSessions() {
		if current.isListing(now) && (!current.claim.canFailOver || current.ignoredAt != 0) {
			unmovableCount++
		}
		if current.cdn != nil {
			s.maintainCDNSession(current, now)
		} else {
			s.maintainSession(current, now)
		}
		if current.isWatching(now) {
			current.feed.watchedAt = now
		}
	}
	for _, f := range s.feeds {
		f.setIdle(f.watchedAt != now)
	}
	s.unmovableCount.Store(int64(unmovableCount))
	s.copies.Store(s.describeCopies(now))
	s.holdForCDNFailover(s.copies.Load())
	s.Overflow.Tick(s.Now())
	s.trimUnused(now)
}

// isListing reports whether the player takes its playlists from this relay.
func (s *session) isListing(now instant) bool {
	listedAt := instant(s.listedAt.Load())
	return listedAt != 0 && now-listedAt <= reservationTimeout
}

func (s *Server) releaseIfLeft(current *session, now instant) {
	if !current.placement.Load().isReserved || !current.hasLeft(now) {
		return
	}
	if current.mayBeOffline(now) {
		s.Admission.HoldForResume(current.entry)
	}
	s.recordOutcome(current, current.fetchedAt.Load() != 0, now)
	s.releaseReservation(current)
}

// mayBeOffline reports whether a player of a running show has stopped its requests without cancelling one.
func (s *session) mayBeOffline(now instant) bool {
	isSilent := now-instant(s.activeAt.Load()) > partSilenceTimeout && s.cancelledAt.Load() == 0
	return isSilent && s.fetchedAt.Load() != 0 && !s.feed.current.Load().isEnded
}

// expireIgnoredHandoff lets a player be sent away again once the cause of the handoff that it ignored has ended, or a
// drain has begun. It may have stayed only because its other variants were failing too.
func (s *Server) expireIgnoredHandoff(current *session) {
	hasCauseEnded := s.drainingSince == 0 && !current.feed.isLost
	if hasCauseEnded || current.ignoredAt < s.drainingSince {
		current.ignoredAt = 0
	}
}

func (s *Server) maintainSession(current *session, now instant) {
	s.releaseIfLeft(current, now)
	s.expireIgnoredHandoff(current)
	listedAt, goneAt, idle := instant(current.listedAt.Load()), instant(current.goneAt.Load()), now-instant(current.activeAt.Load())
	// No listed URI depends on a session that was never used, or on one whose player has left for another variant.
	isUnused := listedAt == 0 && current.fetchedAt.Load() == 0 && current.placement.Load().node == nil && s.drainingSince == 0
	// One that was sent away for a lost upstream may be cut off too, and return to what it has been listed.
	hasMoved := goneAt != 0 && idle > goneTimeout && s.drainingSince != 0
	if idle > sessionTimeout || isUnused && idle > current.getReservationTimeout() || hasMoved {
		s.recordOutcome(current, false, now)
		s.removeSession(current)
		return
	}
	if goneAt != 0 && s.drainingSince == 0 && !current.feed.isLost {
		current.goneAt.Store(0)
		return
	}
	if goneAt != 0 {
		s.endVariants(current, goneAt)
		if now-idle-goneAt > goneTimeout {
			current.goneAt.Store(0)
			current.ignoredAt = goneAt
		}
		return
	}
	if leavesBy := instant(current.leavesBy.Load()); leavesBy != 0 && (now >= leavesBy || current.feed.isLost) {
		s.endVariants(current, now)
		return
	}
	isListing := current.isListing(now)
	if isListing && current.leavesBy.Load() == 0 && s.mustLeave(current, now) && s.trySendAway(current, now) {
		return
	}
	switch p := current.placement.Load(); {
	case p.isReserved:
		s.maintainReservation(current, isListing, now)
	case p.isHere():
	case isListing && s.mayUpgrade(current, p.Ceiling):
		s.tryImprove(current, now)
	}
	if !current.placement.Load().isReserved {
		s.setPlaylistCost(current, current.computePlaylistCost(isListing && current.cancelledAt.Load() == 0))
	}
}

// computePlaylistCost counts a viewer that waits for an upgrade as demand that the relays do not meet.
func (s *session) computePlaylistCost(isListing bool) ledger.Cost {
	if !isListing {
		return ledger.Cost{}
	}
	p := s.placement.Load()
	cost := ledger.Cost{Rate: budget.ComputeHLSPlaylistCost(s.claim.getMode()), WriteRate: s.claim.getRequestRate() / 2}
	if p.node != nil && p.Ceiling < s.limitToDemand(s.claim.requested) {
		cost.Deficit = s.getCost(s.claim.requested) - s.getCost(p.Ceiling)
		cost.IsLowered = s.isLowered
	}
	return cost
}

// hasLeft reports whether the player of a reserved session has gone. It sends no request for that. A wrong guess costs
// little, since the session's next request for a segment reserves again.
func (s *session) hasLeft(now instant) bool {
	if s.hasCancelled(now) {
		return true
	}
	since := max(s.reservedAt, s.feed.stalledAt)
	if now-max(instant(s.fetchedAt.Load()), since) > s.getReservationTimeout() {
		return true
	}
	// A Low-Latency player reloads its playlist for every part.
	listedAt := instant(s.listedAt.Load())
	isPolling := s.claim.hasParts && s.claim.canFailOver && listedAt != 0 && s.fetchedAt.Load() != 0
	return isPolling && now-max(instant(s.activeAt.Load()), since) > partSilenceTimeout
}

func (s *session) hasCancelled(now instant) bool {
	cancelledAt := instant(s.cancelledAt.Load())
	return cancelledAt != 0 && now-cancelledAt > cancelTimeout
}

// isWatching reports whether the session needs the stream's next segments. It stays for longer, for what it has listed.
func (s *session) isWatching(now instant) bool {
	isRequesting := now-instant(s.activeAt.Load()) <= reservationTimeout && !s.hasCancelled(now)
	return isRequesting || s.placement.Load().isReserved || s.cdn != nil
}

// handleCancel notes that the player of current has reset a waiting request, or closed its connection. It takes no lock.
func (s *Server) handleCancel(current *session, now instant) {
	if current != nil {
		current.cancelledAt.Store(int64(now))
	}
}

func (s *Server) maintainReservation(current *session, isListing bool, now instant) {
	ceiling, broadcast := current.placement.Load().Ceiling, current.feed.getBroadcast()
	if current.fetchedAt.Load() != 0 {
		s.recordOutcome(current, true, now)
	}
	switch {
	case broadcast == nil:
	case current.feed.isLost:
		s.tryHandOff(current, wire.HandoffUpstreamLost, ceiling)
	case broadcast.Epoch > current.pricedEpoch:
		if !s.tryReprice(current, ceiling, ledger.PriorityDisplaced, now) {
			s.releaseReservation(current)
			current.isDisplaced = true
		}
	case !isListing || ceiling == current.claim.requested || s.drainingSince != 0:
	case s.mayUpgrade(current, ceiling):
		// A failover now gives it the requested variant, so its upgrade does not wait for newcomers.
		requested := current.claim.requested
		if s.tryReprice(current, requested, ledger.PriorityBalance, now) || s.tryHandOff(current, wire.HandoffRebalance, requested) {
			s.metrics.upgrades.Inc()
		}
	case (current.entry.Deficit > 0) != (ceiling < current.limitToDemand(current.claim.requested)):
		s.holdReservation(current, broadcast, ceiling, now) // reports the demand for an upgrade
	}
}

// CanMove implements ledger.Session. A relay that does not hold the playlists can only redirect each segment, and a
// drain is the holder's to act on.
func (s *session) CanMove(reason wire.HandoffReason) bool {
	if reason == wire.HandoffOverload {
		return true
	}
	return s.isListing(s.server.getInstant()) && !s.server.isDraining.Load()
}

// Move implements ledger.Session.
func (s *session) Move(handoff wire.Handoff) {
	server := s.server
	server.mutex.Lock()
	defer server.mutex.Unlock()
	p, target := s.placement.Load(), server.getRelayIndex().nodesByURL[handoff.URL]
	if p.isReserved && target != nil {
		server.placeAt(s, target, p.Ceiling)
		server.metrics.handoffs.WithLabelValues(string(handoff.Reason)).Inc()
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
func (s *Server) leaveRelay(current *session, now instant) {
	p := current.placement.Load()
	if !s.getRelayIndex().isDraining(p.node) {
		s.placeHere(current)
	} else if isReserved, _ := s.tryReserve(current, p.Ceiling, admission.Client{Handoff: wire.HandoffRebalance}, now); isReserved {
		s.metrics.handoffs.WithLabelValues(string(wire.HandoffDrain)).Inc()
	} else {
		s.tryHandOff(current, wire.HandoffDrain, p.Ceiling)
	}
}

// tryImprove upgrades a session that another relay serves.
func (s *Server) tryImprove(current *session, now instant) {
	requested := current.claim.requested
	isImproved, _ := s.tryReserve(current, requested, admission.Client{Handoff: wire.HandoffRebalance}, now)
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
	hasOtherHolder := len(s.getRelayIndex().findUsable(holders, &s.Self)) > 0
	if !current.claim.canFailOver || current.ignoredAt != 0 || !hasOtherHolder && !current.claim.isOverflow {
		return false
	}
	reason := wire.HandoffDrain
	if current.feed.isLost {
		reason = wire.HandoffUpstreamLost
	}
	if !current.claim.isOverflow && s.pickTarget(reason, current.entry.Rate) == nil { // the CDN always has capacity
		return false
	}
	if current.feed.isLost {
		s.endVariants(current, now)
	} else {
		current.leavesBy.Store(int64(now + keyframeTimeout))
	}
	s.metrics.handoffs.WithLabelValues(string(reason)).Inc()
	return true
}

// endVariants makes the session's playlists answer goneResponse from goneAt on, and frees what it holds.
func (s *Server) endVariants(current *session, goneAt instant) {
	current.goneAt.Store(int64(goneAt))
	current.leavesBy.Store(0)
	s.releaseReservation(current)
	s.setPlaylistCost(current, ledger.Cost{})
}
