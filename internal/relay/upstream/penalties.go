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
	return s.score.GetRemainingShare(now) > maxRemainingShare
}

// deferPenalizedCandidates moves the parents that have a penalty, and that current does not use, to the end.
func deferPenalizedCandidates(current *route, candidates []target, now time.Time) {
	getRank := func(candidate target) int {
		return countIf(candidate.source.isPenalized(now) && !current.hasPathAt(candidate.source))
	}
	slices.SortStableFunc(candidates, func(a, b target) int { return getRank(a) - getRank(b) })
}
