package upstream

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// Each received byte adds recoveryShare to the budget, which holds recoveryBurstTime of the relay's demand.
	// Together they are the tenth that recovery may add to a second.
	recoveryShare     = 0.07
	recoveryBurstTime = 30 * time.Millisecond
	// minQueueingCount sources that queue have a common cause. One alone has failed, and its streams move.
	minQueueingCount = 2
	// maxQueueingGap, as after a source has trimmed its backlog, does not end a period of congestion.
	maxQueueingGap = 1500 * time.Millisecond
	// A source is delayed if its latest heartbeat, and the media behind it, have waited for minDelay.
	minDelay = 150 * time.Millisecond
	// punctualLag allows for the interval between two heartbeats.
	punctualLag = timing.LinkStalenessLimit - timing.LinkHeartbeatInterval
)

// recovery holds what a relay knows of faults that its sources share, and the one budget that pays for all that it adds
// to their links meanwhile: moves between sources, direct pulls, catch-up, moved viewers and streams that return.
type recovery struct {
	// isCongested: one source delivers late while another is delayed too, or that was so within timing.SteadyTime.
	isCongested                 bool
	congestedSince, congestedAt time.Time
	// isUnsteady: the relay is congested, or has no punctual source, or had no healthy one within timing.SteadyTime.
	isUnsteady bool
	isolatedAt time.Time
	hasStarted bool      // some source has been healthy
	shortAt    time.Time // the latest evidence of a shortage
	// isLimited: the relay is unsteady, or isReturning. The budget applies only then.
	isLimited bool

	balance    float64 // bytes; one payment may overdraw it
	demandRate float64 // of all routes, in bytes per second
}

// update judges sources, which have delivered receivedSize bytes since the last call.
func (r *recovery) update(sources []*Source, receivedSize int64, now time.Time) {
	var delayedCount, unsteadyCount, laggingCount int
	var isAnyQueueing, isAnyPunctual, isAnyHealthy bool
	for _, source := range sources {
		if now.Sub(source.delayedAt) < maxQueueingGap {
			delayedCount++
		}
		if source.unsteadyAt.Equal(now) {
			unsteadyCount++
		}
		if source.isQueueing() && source.lag >= shortageLag {
			laggingCount++
		}
		isAnyQueueing = isAnyQueueing || source.isQueueing()
		// A parent outside the site stays punctual when that is cut off.
		if source.isHealthy && (source.isOrigin() || source.Node.Tier == topology.TierCentral) {
			isAnyPunctual = isAnyPunctual || source.lag < punctualLag
			isAnyHealthy = true
		}
	}
	if r.hasStarted = r.hasStarted || isAnyHealthy; r.hasStarted && !isAnyHealthy {
		r.isolatedAt = now
	}
	if isAnyQueueing && delayedCount >= minQueueingCount {
		if now.Sub(r.congestedAt) > maxQueueingGap {
			r.congestedSince = now
		}
		r.congestedAt = now
	}
	if laggingCount >= minQueueingCount && now.Sub(r.congestedSince) >= shortageDelay {
		r.shortAt = now
	}
	r.isCongested = now.Sub(r.congestedAt) < timing.SteadyTime || unsteadyCount >= minQueueingCount
	r.isUnsteady = r.isCongested || !isAnyPunctual || now.Sub(r.isolatedAt) < timing.SteadyTime
	r.isLimited = r.isUnsteady || r.isReturning(now)

	limit := r.demandRate * recoveryBurstTime.Seconds()
	r.balance = min(r.balance+recoveryShare*float64(receivedSize), limit)
}

func (r *recovery) isShort(now time.Time) bool { return now.Sub(r.shortAt) < shortageHoldTime }

// isReturning covers a shortage, and the time after it in which the queued viewers return.
func (r *recovery) isReturning(now time.Time) bool {
	return now.Sub(r.shortAt) < shortageHoldTime+timing.SteadyTime
}

func (r *recovery) hasBalance() bool { return r.balance >= 0 }

// canAfford reports whether the relay may add load now.
func (r *recovery) canAfford() bool { return !r.isLimited || r.hasBalance() }

// tryPay takes size bytes from the budget if it applies, and reports whether the relay may add them.
func (r *recovery) tryPay(size float64) bool {
	if !r.canAfford() {
		return false
	}
	if r.isLimited {
		r.balance -= size
	}
	return true
}

// payForCatchUp reports whether the budget pays for the cached segments that p asks for now. A parent's
// pulls from the halls are exempt: the origins reserve and pace them, and every edge depends on them.
func (r *Router) payForCatchUp(p *path, now time.Time) bool {
	isHallPull := p.source.isOrigin() && p.slot != ""
	if isHallPull || now.Equal(p.paidAt) {
		return true
	}
	silence, _ := p.route.getSilence(now)
	behind := min(silence+timing.NominalSegmentDuration, timing.Retention)
	if !r.recovery.tryPay(p.route.rate * behind.Seconds()) {
		return false
	}
	p.paidAt = now
	return true
}
