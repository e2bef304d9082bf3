package edge

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// handoffInterval is how long a viewer has to follow a handoff before it is sent another.
	handoffInterval = time.Second
	// maxRefreshCount bounds the session records of one call per partition.
	maxRefreshCount = 500

	// A viewer is late for as long as its late writes are less than lateWriteInterval apart. It is moved once that has
	// lasted pathLateTime, or receiverLateTime if its own receive window is the limit, which another relay cures less
	// often.
	lateWriteInterval = 5 * time.Second
	pathLateTime      = 1500 * time.Millisecond
	receiverLateTime  = 8 * time.Second
	// lateMoveInterval spaces the moves of a viewer that is late at every relay.
	lateMoveInterval = 30 * time.Second
)

// UpgradeViewers raises viewers to their requested rendition, as far as admission has capacity.
func (c *Core) UpgradeViewers() {
	c.runOnPartitions(func(p *partition) {
		now := c.now()
		for _, s := range p.sessions {
			if s.rendition >= s.requested || s.isLeaving(now) || !MayUpgrade(c.Upstream, s.stream, s.requested) {
				continue
			}
			if c.Admission.TryChange(now, s.entry, s.entry.Upgrade(), admission.GetUpgradePriority(s.entry)) {
				s.rendition = s.requested
				s.connection.Upgrade(uint8(s.rendition))
				c.metrics.upgrades.Inc()
			}
		}
	})
}

// RefreshSessions renews tickets before they expire, and fallbacks that have left the cluster. It also measures the
// paths that limit a rendition.
func (c *Core) RefreshSessions() {
	c.runOnPartitions(func(p *partition) {
		now, adjustedAt, count := c.now(), c.Keys.TicketClock.GetAdjustmentTime(), 0
		for _, s := range p.sessions {
			s.reviewPath(now)
			// Renewals are spread by session, so that viewers that joined together are not renewed together.
			renewAfter := auth.TicketLifetime/4 + time.Duration(s.id>>8)%(auth.TicketLifetime/4)
			isTicketOld := now.Sub(s.recordAt) > renewAfter || s.recordAt.Before(adjustedAt)
			isDue := isTicketOld || !c.Admission.AreFallbacksUsable(s.fallbacks)
			if s.connection.HasUnsentRecords() || !isDue {
				continue
			}
			s.fallbacks = c.Admission.PickFallbacks()
			s.connection.DeferRecord(s.newRecord(auth.TicketResume, s.connection.GetRendition()))
			if count++; count == maxRefreshCount {
				return
			}
		}
	})
}

func (s *Session) isLeaving(now time.Time) bool { return now.Sub(s.handedOffAt) < handoffInterval }

// CanMove implements ledger.Session. A viewer on a full path would miss the segments that a move delays.
func (s *Session) CanMove(reason wire.HandoffReason) bool {
	return reason != wire.HandoffRebalance || !s.isPathFull.Load()
}

// Move implements ledger.Session.
func (s *Session) Move(handoff wire.Handoff) {
	s.core.postToPartition(s.partitionIndex, func() {
		if now := s.core.now(); s.entry.IsOpen() && !s.connection.HasUnsentRecords() {
			s.sendHandoff(handoff, string(handoff.Reason), now)
		}
	})
}

// HandOffStreams moves the viewers of streams that have no upstream here. It does not block.
func (c *Core) HandOffStreams(streams []string) {
	c.postToPartitions(func(p *partition) {
		now := c.now()
		for _, stream := range streams {
			for _, s := range p.byStream[stream] {
				// The target may be cut off too, and there is time to try only a few.
				isDue := now.Sub(s.handedOffAt) >= handoffInterval/2 && !s.connection.HasUnsentRecords()
				if isDue && !s.handOffLostViewer(now) {
					return
				}
			}
		}
	})
}

// HandleLateWrite implements fanout.Session. It moves a viewer that stays late, since the cause may be this connection
// or its path.
func (s *Session) HandleLateWrite(now time.Time, isReceiverFull bool) {
	if now.Sub(s.lateAt) > lateWriteInterval {
		s.lateSince = now
	}
	s.lateAt, s.lateWriteCount, s.wasReceiverFull = now, s.lateWriteCount+1, isReceiverFull
	lateTime := pathLateTime
	if isReceiverFull {
		lateTime = receiverLateTime
	}
	if now.Sub(s.lateSince) < lateTime || now.Sub(s.lateMovedAt) < lateMoveInterval || s.isLeaving(now) {
		return
	}
	if s.connection.IsPathFull() { // it would be as late elsewhere, and the move costs it two or three segments
		return
	}
	if url, found := s.core.Admission.PickLateViewerTarget(s.entry.Rate); found {
		s.lateMovedAt = now
		s.sendHandoff(wire.Handoff{URL: url, Reason: wire.HandoffOverload}, lateHandoffLabel, now)
	}
}

// handOffLostViewer reports whether there is another relay.
func (s *Session) handOffLostViewer(now time.Time) bool {
	const reason = wire.HandoffUpstreamLost
	url, found := s.core.Admission.PickLostViewerTarget(s.handoffCount)
	if found {
		s.sendHandoff(wire.Handoff{URL: url, Reason: reason}, string(reason), now)
	}
	return found
}

func (s *Session) sendHandoff(handoff wire.Handoff, metricLabel string, now time.Time) {
	// A viewer that has not followed a handoff may be behind a firewall that blocks the resume port.
	if s.handoffCount++; s.handoffCount%2 == 0 {
		handoff.URL = s.core.Admission.GetEntryURL(handoff.URL)
	}
	s.handedOffAt, s.handoffLabel = now, metricLabel
	s.connection.SendRecord(handoff)
	s.core.metrics.handoffs.WithLabelValues(metricLabel).Inc()
}
