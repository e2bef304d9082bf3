package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// failbackDelay is how long a better source must have been healthy before a working route returns to it.
const failbackDelay = 5 * time.Second

// target is a source and the lease to show it.
type target struct {
	source *Source
	slot   string
	token  uint64
}

// selection is where a stream should be pulled from.
type selection struct {
	targets     []target
	secondFeed  target // one of targets, or zero
	isPreferred bool
	// isReachable is false if this relay is cut off from the stream while another relay may not be.
	isReachable bool
	// isPartial: the stream may be on any of several shards, and the targets are origins of only some.
	isPartial bool
}

// streamLocation is where a stream is stored and who may serve it, by the present view.
type streamLocation struct {
	assignments  topology.Assignments
	neededShards uint64          // a source must reach one of them
	slots        []topology.Slot // in order of preference
}

func (r *Router) locateStream(current *route) streamLocation {
	// The stream's next epoch can appear on any later shard of its group, so those are watched too.
	status := current.stream.GetStatus()
	assignments := r.view.GetShardTable().ListAssignments(current.stream.Name).DropBefore(status.Broadcast.Epoch)
	location := streamLocation{
		assignments: assignments, neededShards: assignments.GetShardMask(), slots: r.rankSlots(current),
	}
	if status.State == wire.StateLive {
		location.neededShards = assignments[:1].GetShardMask()
	}
	return location
}

// selectTargets returns the sources for current. lease is that of a relay that subscribes here, if there is one.
func (r *Router) selectTargets(current *route, lease live.Lease, now time.Time) (selected selection) {
	if r.view == nil {
		return selected
	}
	location := r.locateStream(current)
	lease = r.resolveLease(lease, location.slots)
	hasLease := lease.Slot != ""
	if hasLease {
		if selected = r.selectHalls(current, &location, lease, now); selected.isReachable {
			return selected
		}
	}

	isOpening := r.dialParents(current, &location, now)
	candidates, areHallsDown := r.listSourceCandidates(current, &location, now)
	if !hasLease {
		candidates = append(candidates, r.listStandInCandidates(current, &location, now)...)
	}
	deferPenalizedCandidates(current, candidates, now)
	// If both halls seem to be down, a handoff would not help.
	selected.isReachable = areHallsDown || len(candidates) > 0
	switch {
	case len(candidates) > 0:
		selected.isPreferred = candidates[0].source.Node.ID == location.slots[0].Holder && !hasLease
		selected.isPartial = false
		selected.addTarget(current, candidates, r.recovery.isLinkLimited, now)
		if !hasLease {
			r.addSecondFeed(&selected, current, candidates, location.slots, now)
		}
	case isOpening:
		selected.isReachable = true
	case !hasLease:
		r.addDirectPulls(&selected, current, &location, now)
		if len(selected.targets) == 0 {
			r.keepLateParent(&selected, current, location.slots, now)
		}
	}
	return selected
}

// resolveLease returns the lease under which this relay may pull from the halls: subscriberLease, or that of one of
// slots. It is zero if there is none.
func (r *Router) resolveLease(subscriberLease live.Lease, slots []topology.Slot) live.Lease {
	// A subscriber can name a lease that a hall has since reported as superseded. It would only be rejected again.
	if subscriberLease.Slot != "" && subscriberLease.Token >= r.newerGrants[subscriberLease.Slot].Token {
		return subscriberLease
	}
	for _, slot := range slots {
		if slot.Holder == r.self.ID {
			return live.Lease{Slot: slot.ID, Token: slot.Token}
		}
	}
	return live.Lease{}
}

// selectHalls is the selection of a parent. It takes the first copy from both halls, so a failed hall costs no time.
func (r *Router) selectHalls(current *route, location *streamLocation, lease live.Lease, now time.Time) selection {
	var selected selection
	for _, assignment := range location.assignments {
		isNeeded := location.neededShards&(1<<assignment.Shard) != 0
		for _, origin := range r.acquireOrigins(assignment.Shard, now) {
			if origin.connection != nil && !current.isAvoided(origin, now) {
				selected.targets = append(selected.targets, target{origin, lease.Slot, lease.Token})
				selected.isReachable = selected.isReachable || origin.isReachable() && isNeeded
			}
		}
	}
	selected.isPartial = !selected.coversShards(location.assignments)
	hasAllHalls := len(selected.targets) == len(topology.Halls)*len(location.assignments)
	selected.isPreferred = selected.isReachable && hasAllHalls
	return selected
}

// addDirectPulls selects one hall of each shard, for a relay that has neither a lease nor a parent.
func (r *Router) addDirectPulls(selected *selection, current *route, location *streamLocation, now time.Time) {
	for _, assignment := range location.assignments {
		origins, isOverLimit := r.listDirectCandidates(current, assignment.Shard, now)
		selected.addTarget(current, origins, r.recovery.isLimited, now)
		isServed := isOverLimit || len(origins) > 0
		selected.isReachable = selected.isReachable || isServed && location.neededShards&(1<<assignment.Shard) != 0
	}
	selected.isPartial = !selected.coversShards(location.assignments)
}

// mayUse reports whether current may stay at or move to candidate, which is healthy. It moves only to a source
// that does better than its own, and only what the budget pays for.
func (r *Router) mayUse(current *route, candidate *Source, now time.Time) bool {
	switch {
	case current.isAvoided(candidate, now):
		return false
	case current.hasPathAt(candidate):
		if current.isLateAt(candidate, now) {
			candidate.score.RecordDisturbance(now)
			return false
		}
		return true
	case candidate.isOrigin() && (!candidate.isSteady(now) || r.forbidsDirectPull(current, now)):
		return false
	case !candidate.isOrigin() && current.hasOnlyStalledPaths(now):
		return true
	}
	for _, p := range current.paths {
		if current.isLateAt(p.source, now) &&
			(!candidate.isBetterThan(p.source, now) || r.recovery.explainsLag(p.source, now)) {
			return false
		}
	}
	return r.recovery.canAfford()
}

// keepLateParent completes a selection that has no punctual source. A link that delivers is alive: the route keeps its
// paths, or gets one at a late parent, and is unreachable only if it falls behind.
func (r *Router) keepLateParent(selected *selection, current *route, slots []topology.Slot, now time.Time) {
	for _, slot := range slots {
		parent := r.acquireSource(r.view.Nodes[slot.Holder], now)
		if parent == nil || !parent.isQueueing() && !current.hasPathAt(parent) {
			continue
		}
		if len(current.paths) == 0 && !current.isAvoided(parent, now) {
			selected.targets = []target{{parent, slot.ID, slot.Token}}
			selected.isReachable, selected.isPartial = true, false
			return
		}
		isDelivering := current.hasPathAt(parent) && parent.isHeard() && !current.isBehind(now)
		selected.isReachable = selected.isReachable || isDelivering
	}
}

// listDirectCandidates returns the halls of shard that current may pull from without a lease. isOverLimit means that a hall
// has its limit of direct pulls, so that many relays find the parents late, and that this one still gets media.
func (r *Router) listDirectCandidates(current *route, shard int, now time.Time) (candidates []target, isOverLimit bool) {
	origins := r.acquireOrigins(shard, now)
	if topology.MixHash(current.hash^r.selfHash)&1 == 1 {
		slices.Reverse(origins)
	}
	for _, origin := range origins {
		if origin.isHealthy && r.mayUse(current, origin, now) {
			candidates = append(candidates, target{source: origin})
		} else if origin.isHealthy && current.isAvoided(origin, now) && len(current.paths) > 0 &&
			!current.isBehind(now) {
			isOverLimit = true
		}
	}
	return candidates, isOverLimit
}

// coversShards reports whether each of several assignments has a healthy origin among the targets.
func (selected *selection) coversShards(assignments topology.Assignments) bool {
	missing := assignments.GetShardMask()
	for _, t := range selected.targets {
		if t.source.isHealthy {
			missing &^= 1 << t.source.Node.Shard
		}
	}
	return len(assignments) == 1 || missing == 0
}

// addTarget selects the first of candidates, unless the route works at a later one and it is too early to return.
func (selected *selection) addTarget(current *route, candidates []target, isLimited bool, now time.Time) {
	if len(candidates) == 0 {
		return
	}
	best := candidates[0]
	inUse := 1 + slices.IndexFunc(candidates[1:], func(candidate target) bool {
		return current.findPath(candidate) != nil
	})
	if inUse > 0 && (isLimited || now.Sub(best.source.score.GetDisturbanceTime()) < failbackDelay) {
		best, selected.isPreferred = candidates[inUse], false
	}
	selected.targets = append(selected.targets, best)
}
