package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// A route has a second feed from secondFeedAudience viewers, at which that costs under 3% of what they are sent,
	// until it has half as many.
	secondFeedAudience = 100
	// secondFeedBackoff, or up to twice as long, follows a second feed that has yielded. Its return can fill
	// the link again.
	secondFeedBackoff = 30 * time.Second
)

// secondFeed is a route's state for pulling from two parents at once. The first copy of each part wins, so one that
// stalls or fails delays nothing.
type secondFeed struct {
	isNeeded     bool // the audience is large
	blockedUntil time.Time
}

// update follows a new count of the route's audience.
func (f *secondFeed) update(audience int) {
	f.isNeeded = audience >= secondFeedAudience || f.isNeeded && 2*audience >= secondFeedAudience
}

func (f *secondFeed) isDue(now time.Time) bool { return f.isNeeded && !now.Before(f.blockedUntil) }

// addSecondFeed adds a further parent to selected, which has one of candidates.
func (r *Router) addSecondFeed(
	selected *selection, current *route, candidates []target, slots []topology.Slot, now time.Time,
) {
	feed, first := &current.secondFeed, selected.targets[0]
	if !feed.isDue(now) {
		return
	}
	second, isFound := selectSecondParent(current, first, candidates)
	if !isFound {
		second, isFound = findLateFeed(current, first, slots)
	}
	isOpen := isFound && current.findPath(second) != nil
	isShort := isFound && (r.recovery.isLinkFull(now) || r.recovery.isSiteLimited || second.source.isFull(now) ||
		r.isSecondFeedDispensable(first.source, second.source, now))
	switch {
	case isOpen && isShort:
		jitter := topology.MixHash(r.selfHash^current.hash) % uint64(secondFeedBackoff)
		feed.blockedUntil = now.Add(secondFeedBackoff + time.Duration(jitter))
	case isOpen, isFound && !isShort && !r.recovery.isLimited:
		selected.targets, selected.secondFeed = append(selected.targets, second), second
	}
}

// selectSecondParent returns the one of candidates that shares the fewest failure domains with first. Among equals it
// prefers one that current uses, and then the earliest.
func selectSecondParent(current *route, first target, candidates []target) (second target, isFound bool) {
	lowestRank := 0
	for _, candidate := range candidates {
		if candidate.source == first.source {
			continue
		}
		riskCount := candidate.source.Node.CountSharedRisks(&first.source.Node)
		rank := 2*riskCount + countIf(current.findPath(candidate) == nil)
		if !isFound || rank < lowestRank {
			second, lowestRank, isFound = candidate, rank, true
		}
	}
	return second, isFound
}

// findLateFeed returns a path of current at a late holder of one of slots. That parent can recover before first fails.
func findLateFeed(current *route, first target, slots []topology.Slot) (late target, isFound bool) {
	for _, p := range current.paths {
		isHolder := slices.Contains(slots, topology.Slot{ID: p.slot, Holder: p.source.Node.ID, Token: p.token})
		if isHolder && p.source != first.source && !p.source.isHealthy {
			return p.target, true
		}
	}
	return target{}, false
}
