package upstream

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// Each received byte adds recoveryShare to the budget, which holds recoveryBurstTime of the relay's demand.
	// Together they are the tenth that recovery may add to a second.
	recoveryShare     = 0.07
	recoveryBurstTime = 30 * time.Millisecond
	// queueingRecoveryShare replaces recoveryShare while a source queues, since its backlog needs the spare capacity.
	queueingRecoveryShare = recoveryShare / 4
	// cutRecoveryTime follows a shared cut. The broadcasters' backlog can reach the tree that late,
	// so punctual sources prove nothing until then.
	cutRecoveryTime = 7 * time.Second
	// minQueueingCount sources that queue have a common cause. One alone has failed, and its streams move.
	minQueueingCount = 2
	// maxQueueingGap, as after a source has trimmed its backlog, does not end a period of congestion, unless the link drains.
	maxQueueingGap = 1500 * time.Millisecond
	// A source is delayed if its latest heartbeat, and the media behind it, have waited for minDelay.
	minDelay = 150 * time.Millisecond
	// minSlowdown is half of a usual router's queue.
	// While most sources have that, one must lag by slowedLagLimit to be left.
	minSlowdown    = 25 * time.Millisecond
	slowedLagLimit = 2 * timing.LinkStalenessLimit
	// A queue at most sources that lasts standingQueueTime is no segment's burst. Each connection then gets an equal share
	// of their link, so the busiest source is the latest, and would be replaced by an equally late one.
	standingQueueTime = time.Second
	// A parent has failed after failedParentSilence. By then the routes have left any that fell silent together with it.
	failedParentSilence = timing.LinkStalenessLimit + timing.LinkHeartbeatInterval
	// punctualLag allows for the interval between two heartbeats.
	punctualLag = timing.LinkStalenessLimit - timing.LinkHeartbeatInterval
)

// recovery holds what a relay knows of faults that its sources share, and the one budget that pays for all that it adds
// to their links meanwhile: moves between sources, direct pulls, catch-up, moved viewers and streams that return.
type recovery struct {
	// isCongested: one source delivers late while another is delayed too, or that was so within timing.SteadyTime.
	isCongested                 bool
	congestedSince, congestedAt time.Time
	drainedAt                   time.Time // the latest at which no source queued and the relay was not slowed
	isLasting                   bool      // the congestion is too long for the backlog of a cut
	// isSlowed: at least half of the sources show a queue, as they do just before the relay is congested.
	isSlowed   bool
	unslowedAt time.Time
	// isUnsteady: the relay is congested, or has no punctual source, or had no healthy one within timing.SteadyTime,
	// or isAfterSharedCut.
	isUnsteady  bool
	isolatedAt  time.Time
	manyLateAt  time.Time // see explainsLag and lacksCapacity
	cutAt       time.Time // when no parent was last heard
	backlogAt   time.Time // the latest cutAt that congestion does not explain, and that leaves a backlog
	sharedCutAt time.Time // the latest cutAt of a cut that the witnesses shared
	hasStarted  bool      // some source has been healthy
	shortAt     time.Time // the latest evidence of a shortage
	// isSiteLimited and isSiteShort are the conditions of most parents. They reach all relays at once, so none adds the
	// streams that another ends.
	isSiteLimited, isSiteShort bool
	siteShortAt                time.Time
	// isLimited: the relay is unsteady, or isReturning. The budget applies only then.
	isLimited bool
	// isLinkLimited: it is so by its own sources' links, and not only because parents report that the halls are late.
	// Streams then stay at their second parents. Otherwise they return, since two parents pull a stream twice.
	isLinkLimited bool

	// failedParent was last silent at failedAt. The catch-up of its streams can delay the other sources on a shared link.
	failedParent *Source
	failedAt     time.Time

	balance    float64 // bytes; one payment may overdraw it
	demandRate float64 // of all routes, in bytes per second
}

// update judges sources, which have delivered receivedSize bytes since the last call.
func (r *recovery) update(sources []*Source, receivedSize int64, now time.Time) {
	t := tallySources(sources, now)
	if r.hasStarted = r.hasStarted || t.isAnyHealthy; r.hasStarted && !t.isAnyHealthy {
		r.isolatedAt = now
	}
	r.isSlowed = t.slowedCount >= minQueueingCount && 2*t.slowedCount >= len(sources)
	if !r.isSlowed {
		r.unslowedAt = now
	}
	if !r.isSlowed && !t.isAnyQueueing {
		r.drainedAt, r.congestedSince = now, now
	}
	if t.isAnyQueueing && t.delayedCount >= minQueueingCount {
		if now.Sub(r.congestedAt) > maxQueueingGap {
			r.congestedSince = now
		}
		r.congestedAt = now
	}
	r.judgeParents(&t, now)
	r.recordFailedParent(sources, now)
	r.isLasting = now.Sub(r.congestedAt) <= maxQueueingGap && now.Sub(r.congestedSince) >= shortageDelay &&
		now.Sub(r.backlogAt) >= shortageDelayAfterCut
	isLagging := r.isLasting && t.laggingCount >= max(minQueueingCount, (t.parents.count+1)/2)
	r.followSiteConditions(&t.parents, now)
	if isLagging || r.isSiteShort {
		r.shortAt = now
	}
	isLinkCongested := now.Sub(r.congestedAt) < timing.SteadyTime
	isLinkUnsteady := isLinkCongested || !t.isAnyPunctual || now.Sub(r.isolatedAt) < timing.SteadyTime ||
		r.isAfterSharedCut(now)
	r.isCongested = isLinkCongested || t.unsteadyCount >= minQueueingCount
	r.isUnsteady = isLinkUnsteady || r.isCongested
	r.isLinkLimited = isLinkUnsteady || r.isReturning(now)
	r.isLimited = r.isUnsteady || r.isReturning(now)

	limit := r.demandRate * recoveryBurstTime.Seconds()
	share := recoveryShare
	if t.isAnyQueueing {
		share = queueingRecoveryShare
	}
	r.balance = min(r.balance+share*float64(receivedSize), limit)
}

// followSiteConditions keeps the previous verdict while no parent is connected, as happens on a link that is very short.
func (r *recovery) followSiteConditions(parents *parentTally, now time.Time) {
	if parents.reportingCount > 0 {
		r.isSiteLimited = 2*parents.limitedCount >= parents.reportingCount
	}
	if r.isSiteShort = 2*parents.shortCount > parents.reportingCount; r.isSiteShort {
		r.siteShortAt = now
	}
}

// judgeParents tells a cut of the site from the failure of a few parents.
func (r *recovery) judgeParents(t *sourceTally, now time.Time) {
	parents := &t.parents
	if parents.count > 0 && parents.silentCount == parents.count {
		r.cutAt = now
		// On a link that drops many packets, every parent's connection can wait for a retransmission at once.
		if !t.isAnyOriginHeard || now.Sub(r.congestedAt) >= timing.SteadyTime {
			r.backlogAt = now
		}
	}
	if parents.areMany(parents.lateCount) {
		r.manyLateAt = now
	}
}

// recordFailedParent keeps the first parent that fails until timing.SteadyTime after its silence.
func (r *recovery) recordFailedParent(sources []*Source, now time.Time) {
	for _, source := range sources {
		isSilent := !source.isOrigin() && source.peer.Silence >= failedParentSilence
		if isSilent && (source == r.failedParent || !r.isAfterFailover(now)) {
			r.failedParent, r.failedAt = source, now
		}
	}
}

func (r *recovery) isAfterFailover(now time.Time) bool {
	return now.Sub(r.failedAt) < timing.SteadyTime
}

func (r *recovery) isShort(now time.Time) bool { return now.Sub(r.shortAt) < shortageHoldTime }

// isReturning covers a shortage, and the time after it in which the queued viewers return.
func (r *recovery) isReturning(now time.Time) bool {
	return now.Sub(r.shortAt) < shortageHoldTime+timing.SteadyTime
}

// isAfterCut covers the time in which the sources pace the backlog of a cut.
func (r *recovery) isAfterCut(now time.Time) bool { return now.Sub(r.cutAt) < shortageDelayAfterCut }

// recordSharedFault notes that the witnesses do no better than this relay.
func (r *recovery) recordSharedFault(now time.Time) {
	if max(now.Sub(r.cutAt), now.Sub(r.isolatedAt)) < cutRecoveryTime {
		r.sharedCutAt = r.cutAt
	}
}

func (r *recovery) isAfterSharedCut(now time.Time) bool {
	return now.Sub(r.sharedCutAt) < cutRecoveryTime
}

// lacksCapacity reports whether the shared link is known to have no spare capacity: after a shared cut, in a shortage, or
// while many parents are late for long. Several can be late by chance, and a cut of this relay alone leaves no queue.
func (r *recovery) lacksCapacity(now time.Time) bool {
	isLongCongested := r.isCongested && r.congestedAt.Sub(r.congestedSince) >= timing.SteadyTime
	return r.isAfterSharedCut(now) || r.isReturning(now) || isLongCongested && now.Sub(r.manyLateAt) < timing.SteadyTime
}

// isLinkFull reports whether the shared link has a standing queue, or lacksCapacity. Segments that end together form
// a queue too, but that drains before the next ones end.
func (r *recovery) isLinkFull(now time.Time) bool {
	return r.isCongested && now.Sub(r.drainedAt) > timing.MaxSegmentDuration || r.lacksCapacity(now)
}

func (r *recovery) isQueueStanding(now time.Time) bool {
	return r.isSlowed && now.Sub(r.unslowedAt) > standingQueueTime
}

// explainsLag reports whether late is pacing a backlog, or is probably behind the same queue as the other sources,
// so that a move would gain nothing. The latter is not so once nearly all parents have been healthy for maxQueueingGap.
func (r *recovery) explainsLag(late *Source, now time.Time) bool {
	if r.isAfterCut(now) && late.isHeard() {
		return true
	}
	if r.isQueueStanding(now) && late.peer.Silence < maxQueueingGap {
		return true
	}
	if late.lag >= slowedLagLimit && now.Sub(r.manyLateAt) >= maxQueueingGap {
		return false
	}
	isSlowed := r.isSlowed || r.isAfterFailover(now) && late != r.failedParent
	return r.isCongested && late.peer.Silence < maxQueueingGap || isSlowed && late.lag < slowedLagLimit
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
	if p.isHallPull() || now.Equal(p.paidAt) {
		return true
	}
	silence, _ := p.route.getSilence(now)
	age := max(p.route.stream.GetProgress().Age, p.source.lag)
	behind := min(silence+age+timing.NominalSegmentDuration, timing.Retention)
	if !r.recovery.tryPay(p.route.rate * behind.Seconds()) {
		return false
	}
	p.paidAt = now
	return true
}

// limitCursor returns the cursor for a request of rendition on p, which is the live edge if nothing pays for more.
func (r *Router) limitCursor(p *path, rendition live.RenditionDemand, isFirst bool, now time.Time) live.Cursor {
	cursor, isRecovery := rendition.Cursor, false
	switch {
	case !rendition.Active:
	case r.recovery.isReturning(now) && !p.isHallPull():
		// A viewer that was queued gets its first segment, and not those since its cursor.
		if isRecovery = isFirst; rendition.Rewind {
			cursor = live.Cursor{}
		}
	case rendition.Rewind:
		isRecovery = r.recovery.isCongested
	default:
		isRecovery = isFirst && cursor.After != 0
	}
	if isRecovery && r.recovery.lacksCapacity(now) && !r.payForCatchUp(p, now) {
		return p.route.skipToLiveEdge(cursor, now)
	}
	return cursor
}

// skipToLiveEdge returns cursor without its catch-up. A route that is up to date continues from its latest segment,
// which costs no more than a join: live.FutureCursor would lose a segment that is in flight at the request.
func (r *route) skipToLiveEdge(cursor live.Cursor, now time.Time) live.Cursor {
	progress := r.stream.GetProgress()
	maxAge := max(progress.Interval, timing.NominalSegmentDuration) + timing.SegmentStallMargin
	if progress.Newest == 0 || now.Sub(progress.NewestEndedAt) > maxAge {
		return live.Cursor{After: live.FutureCursor}
	}
	if liveEdge := progress.Newest - 1; cursor.After < liveEdge {
		return live.Cursor{After: liveEdge}
	}
	return cursor
}

func (p *path) isHallPull() bool { return p.source.isOrigin() && p.slot != "" }
