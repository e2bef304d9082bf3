package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A parent is used again when maxRemainingShare of its penalty is left. After a first fault that is failbackDelay.
const maxRemainingShare = 0.5

// detectStalledParents tells a parent that has stopped from one whose packets a full link drops. Every source in the
// site is behind the same shared links, so one whose heartbeats have met no queue meanwhile rules the latter out.
func (r *Router) detectStalledParents(now time.Time) {
	var clearTime time.Duration
	for _, source := range r.sources {
		transitDelay := source.peer.Staleness - source.peer.Silence
		isPunctual := source.peer.HasHeartbeat && source.peer.Silence < punctualLag && transitDelay < minSlowdown
		if !isPunctual || r.wasTickLate || source.queuedAt.IsZero() {
			source.queuedAt = now
		}
		if source.isOrigin() || source.Node.Tier == topology.TierCentral {
			clearTime = max(clearTime, now.Sub(source.queuedAt))
		}
	}
	if r.recovery.isQueueStanding(now) { // a link that was opened meanwhile takes that queue for its path's own delay
		clearTime = 0
	}
	r.hasClearPath = clearTime >= timing.SteadyTime
	for _, source := range r.sources {
		isSilent := !source.isOrigin() && source.peer.Silence >= link.StalenessLimit
		wasPathClear := clearTime >= max(source.peer.Silence-punctualLag, link.StalenessLimit)
		if isSilent && (wasPathClear || source.isStalled(now)) {
			source.stalledAt = now
		}
	}
}

// isStalled reports whether s has stopped by a fault of its own, or may still be sending the backlog of one.
func (s *Source) isStalled(now time.Time) bool {
	return s.isDemoted || now.Sub(s.stalledAt) < timing.SteadyTime
}

// blameLateParents records a fault of each parent that is late, unless this relay's own link could be the cause.
func (r *Router) blameLateParents(now time.Time) {
	isLinkSteady := !r.recovery.isUnsteady && !r.wasTickLate
	for _, source := range r.sources {
		isLate := !source.isOrigin() && source.lag >= link.StalenessLimit
		if isLate && isLinkSteady || source.stalledAt.Equal(now) {
			source.score.RecordFault(now)
		}
	}
}

func (s *Source) isPenalized(now time.Time) bool {
	return s.isDemoted || s.score.GetRemainingShare(now) > maxRemainingShare
}

// SetDemotedIDs names the relays that have a penalty by their own scores. ids must not be modified afterwards.
func (r *Router) SetDemotedIDs(ids map[string]bool) {
	r.queueEvent(func(time.Time) {
		for _, source := range r.sources {
			source.isDemoted = ids[source.Node.ID]
		}
	})
}

// removeStalled leaves a minority of stalled parents out of sources. Their backlog after each stall would look like a
// queue on the shared link, and keep routes at the next parent that stalls. This relay's own score of a parent is no
// such evidence, since its own full link can silence one connection.
func removeStalled(sources []*Source, now time.Time) []*Source {
	isStalled := func(source *Source) bool { return source.isStalled(now) }
	if !slices.ContainsFunc(sources, isStalled) {
		return sources
	}
	others := slices.DeleteFunc(slices.Clone(sources), isStalled)
	if 2*len(others) <= len(sources) || len(others) <= minQueueingCount {
		return sources
	}
	return others
}

// deferPenalizedCandidates moves the parents that have a penalty, and that current does not use, to the end.
func deferPenalizedCandidates(current *route, candidates []target, now time.Time) {
	getRank := func(candidate target) int {
		return countIf(candidate.source.isPenalized(now) && !current.hasPathAt(candidate.source))
	}
	slices.SortStableFunc(candidates, func(a, b target) int { return getRank(a) - getRank(b) })
}

// hasOnlyStalledPaths reports whether r has no path, other than at stalled parents that are silent. No congestion
// explains that, so the route may leave them whatever the budget for recovery has left.
func (r *route) hasOnlyStalledPaths(now time.Time) bool {
	return !slices.ContainsFunc(r.paths, func(p *path) bool { return p.source.isHeard() || !p.source.isStalled(now) })
}

// isSecondFeedDispensable reports whether both feeds are at healthy parents, while more of the others have a penalty than
// the one for which a reserve is kept. The subscribers of those need the capacity.
func (r *Router) isSecondFeedDispensable(first, second *Source, now time.Time) bool {
	penalizedCount := 0
	for _, source := range r.sources {
		penalizedCount += countIf(source.isPenalized(now) && source.isHeard())
	}
	return penalizedCount > 1 && !first.isPenalized(now) && !second.isPenalized(now)
}

// awaitsViewers reports whether current is of a hot stream, at a relay that has lately paused. The viewers that it has
// lost are in the reserves, so those of the next failure come here, and have no time to wait for a subscription.
func (r *Router) awaitsViewers(current *route, now time.Time) bool {
	hasPaused := r.isPaused(now) || now.Sub(r.pausedAt) < healthscore.BasePenalty
	isHot := r.view != nil && len(r.view.HotStreams[current.stream.Name]) > 0
	return hasPaused && isHot && r.self.Tier != topology.TierCentral && !r.recovery.isSiteLimited
}

// isPaused reports whether the next tick is so overdue that the viewers are about to fail over.
func (r *Router) isPaused(now time.Time) bool {
	return !r.tickedAt.IsZero() && now.Sub(r.tickedAt) > timing.RecordSilenceTimeout
}

// HasClearPath reports whether some node of the site has met no queue on its way here for timing.SteadyTime. Sources
// that are late all the same are so by their own links.
func (r *Router) HasClearPath() bool { return r.state.Load().hasClearPath }

// HasPaused reports whether this relay has paused within timing.SteadyTime, after which every peer seems late to it.
func (r *Router) HasPaused() bool { return r.state.Load().hasPaused }
