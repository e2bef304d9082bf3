package edge

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// handoffInterval is how long a viewer has to follow a handoff before it is sent another.
	handoffInterval = time.Second
	// maxRefreshCount bounds the session records of one call per worker.
	maxRefreshCount = 500
)

// UpgradeViewers raises viewers to their requested rendition, as far as admission has capacity.
func (e *Edge) UpgradeViewers() {
	e.runOnWorkers(func(worker *fanout.Worker) {
		now := time.Now()
		worker.VisitAll(func(v *fanout.Viewer) bool {
			if s := getSession(v); s.rendition < s.requested && !s.isLeaving(now) && e.Admission.UpgradeViewer(s.reservation) {
				s.rendition, s.reservation.Cost = s.requested, s.reservation.RequestedCost
				v.Upgrade(uint8(s.rendition))
				e.metrics.upgrades.Inc()
			}
			return true
		})
	})
}

// RefreshSessions renews tickets before they expire, and fallbacks that have left the cluster.
func (e *Edge) RefreshSessions() {
	e.runOnWorkers(func(worker *fanout.Worker) {
		now, count := time.Now(), 0
		worker.VisitAll(func(v *fanout.Viewer) bool {
			s := getSession(v)
			// Renewals are spread by session, so that viewers that joined together are not renewed together.
			renewAfter := auth.TicketLifetime/4 + time.Duration(s.id>>8)%(auth.TicketLifetime/4)
			if !v.HasUnsentRecords() && (now.Sub(s.recordAt) > renewAfter || !e.Admission.AreFallbacksUsable(s.fallbacks)) {
				s.fallbacks = e.Admission.PickFallbacks()
				v.SendRecord(s.newRecord(v.GetRendition(), now))
				count++
			}
			return count < maxRefreshCount
		})
	})
}

func (s *session) isLeaving(now time.Time) bool { return now.Sub(s.handedOffAt) < handoffInterval }

// HandOff asks viewers worth rate to move, as far as there is capacity elsewhere,
// and returns the rate that is left. Viewers that were just asked count as moving.
func (e *Edge) HandOff(reason wire.HandoffReason, rate float64) (remaining float64) {
	for _, skipRecent := range [...]bool{true, false} {
		e.runOnWorkers(func(worker *fanout.Worker) {
			now := time.Now()
			worker.VisitByAudience(func(v *fanout.Viewer) bool {
				s := getSession(v)
				cost := s.reservation.Cost
				if reason == wire.HandoffRebalance {
					cost = s.reservation.RequestedCost
				}
				switch {
				case rate <= 0:
					return false
				case skipRecent:
					if s.isLeaving(now) {
						rate -= cost
					}
				// A viewer that ignored its last handoff is asked again only if everyone must go.
				case !s.isLeaving(now) && (reason == wire.HandoffDrain || now.Sub(s.handedOffAt) > 3*handoffInterval) && !v.HasUnsentRecords():
					if !e.handOffViewer(v, reason, cost, now) {
						return false
					}
					rate -= cost
				}
				return true
			})
		})
	}
	return max(rate, 0)
}

// HandOffStreams moves the viewers of streams that have no upstream here. It does not block.
func (e *Edge) HandOffStreams(streams []string) {
	for _, worker := range e.workers {
		worker.Post(func() {
			now := time.Now()
			for _, stream := range streams {
				worker.VisitStream(stream, func(v *fanout.Viewer) bool {
					s := getSession(v)
					// The target may be cut off too, and there is time to try only a few.
					if now.Sub(s.handedOffAt) < handoffInterval/2 || v.HasUnsentRecords() {
						return true
					}
					return e.handOffViewer(v, wire.HandoffUpstreamLost, s.reservation.Cost, now)
				})
			}
		})
	}
}

func (e *Edge) handOffViewer(v *fanout.Viewer, reason wire.HandoffReason, cost float64, now time.Time) bool {
	url, found := e.Admission.PickViewerTarget(reason, cost)
	if found {
		getSession(v).handedOffAt = now
		v.SendRecord(wire.Handoff{URL: url, Reason: reason})
		e.metrics.handoffs.WithLabelValues(string(reason)).Inc()
	}
	return found
}
