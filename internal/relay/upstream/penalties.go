package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
)

// A parent is used again when maxRemainingShare of its penalty is left. After a first fault that is failbackDelay.
const maxRemainingShare = 0.5

// blameLateParents records a fault of each parent that is late, unless this relay's own link could be the cause.
func (r *Router) blameLateParents(now time.Time) {
	if r.recovery.isUnsteady || r.wasTickLate {
		return
	}
	for _, source := range r.sources {
		if !source.isOrigin() && source.lag >= link.StalenessLimit {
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

// removeDemoted leaves a minority of parents with isDemoted out of sources. Their backlog after each stall would look
// like a queue on the shared link, and keep routes at the next parent that stalls. This relay's own score of a parent
// is no such evidence, since its own full link can silence one connection.
func removeDemoted(sources []*Source) []*Source {
	isDemoted := func(source *Source) bool { return source.isDemoted }
	if !slices.ContainsFunc(sources, isDemoted) {
		return sources
	}
	others := slices.DeleteFunc(slices.Clone(sources), isDemoted)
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

// hasOnlyStalledPaths reports whether r has no path, other than at demoted parents that are silent again. No congestion
// explains that, so the route may leave them whatever the budget for recovery has left.
func (r *route) hasOnlyStalledPaths() bool {
	return !slices.ContainsFunc(r.paths, func(p *path) bool { return p.source.isHeard() || !p.source.isDemoted })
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
