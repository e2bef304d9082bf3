package upstream

import (
	"cmp"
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
	isPreferred bool
	// isReachable is false if this relay is cut off from the stream while another relay may not be.
	isReachable bool
	// isPartial: the stream may be on any of several shards, and the targets are origins of only some.
	isPartial bool
}

// selectTargets returns the sources for current. lease is that of a relay that subscribes here, if there is one.
func (r *Router) selectTargets(current *route, lease live.Lease, now time.Time) (selected selection) {
	if r.view == nil {
		return selected
	}
	// The stream's next epoch can appear on any later shard of its group, so those are watched too.
	status := current.stream.GetStatus()
	assignments := r.view.GetShardTable().ListAssignments(current.stream.Name).DropBefore(status.Broadcast.Epoch)
	neededShards := assignments.GetShardMask() // a source must reach one of them
	if status.State == wire.StateLive {
		neededShards = assignments[:1].GetShardMask()
	}
	slots := r.rankSlots(current)
	// A subscriber can name a lease that a hall has since reported as superseded. Repeating it would only be rejected again.
	if lease.Token < r.newerGrants[lease.Slot].Token {
		lease = live.Lease{}
	}
	for _, slot := range slots {
		if slot.Holder == r.self.ID && lease.Slot == "" {
			lease = live.Lease{Slot: slot.ID, Token: slot.Token}
		}
	}
	if lease.Slot != "" {
		// A parent takes the first copy from both halls, so a failed hall costs no time.
		for _, assignment := range assignments {
			for _, origin := range r.acquireOrigins(assignment.Shard, now) {
				if origin.connection != nil && !current.isAvoided(origin, now) {
					selected.targets = append(selected.targets, target{origin, lease.Slot, lease.Token})
					selected.isReachable = selected.isReachable || origin.isReachable() && neededShards&(1<<assignment.Shard) != 0
				}
			}
		}
		selected.isPartial = !selected.coversShards(assignments)
		if selected.isReachable {
			selected.isPreferred = len(selected.targets) == len(topology.Halls)*len(assignments)
			return selected
		}
	}

	var candidates []target
	for _, slot := range slots {
		if parent := r.acquireSource(r.view.Nodes[slot.Holder], now); parent != nil && parent.isHealthy {
			if neededShards&^parent.unreachableShards == 0 {
				selected.isReachable = true // both halls seem to be down, so a handoff would not help
			} else if r.mayUse(current, parent, now) {
				candidates = append(candidates, target{parent, slot.ID, slot.Token})
			}
		}
	}
	deferFullCandidates(current, candidates)
	slices.SortStableFunc(candidates, func(a, b target) int {
		return cmp.Compare(a.source.unreachableShards&neededShards, b.source.unreachableShards&neededShards)
	})
	selected.isPreferred = len(candidates) > 0 && candidates[0].slot == slots[0].ID && lease.Slot == ""
	selected.isPartial = selected.isPartial && len(candidates) == 0
	if len(candidates) == 0 && lease.Slot == "" {
		for _, assignment := range assignments {
			origins, isOverLimit := r.listDirectCandidates(current, assignment.Shard, now)
			selected.addTarget(current, origins, r.recovery.isLimited, now)
			selected.isReachable = selected.isReachable || (isOverLimit || len(origins) > 0) && neededShards&(1<<assignment.Shard) != 0
		}
		selected.isPartial = !selected.coversShards(assignments)
		if len(selected.targets) == 0 {
			r.keepLateParent(&selected, current, slots, now)
		}
		return selected
	}
	selected.addTarget(current, candidates, r.recovery.isLinkLimited, now)
	selected.isReachable = selected.isReachable || len(candidates) > 0
	return selected
}

// mayUse reports whether current may stay at or move to candidate, which is healthy. It moves only to a source
// that does better than its own, and only what the budget pays for.
func (r *Router) mayUse(current *route, candidate *Source, now time.Time) bool {
	switch {
	case current.isAvoided(candidate, now):
		return false
	case current.hasPathAt(candidate):
		if current.isLateAt(candidate, now) {
			candidate.troubledAt = now
			return false
		}
		return true
	case candidate.isOrigin() && !candidate.isSteady(now):
		return false
	case !candidate.isOrigin() && len(current.paths) == 0:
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
	if inUse > 0 && (isLimited || now.Sub(best.source.troubledAt) < failbackDelay) {
		best, selected.isPreferred = candidates[inUse], false
	}
	selected.targets = append(selected.targets, best)
}

// rankSlots is listRankedSlots with the newest grants known here.
func (r *Router) rankSlots(current *route) []topology.Slot {
	slots := r.listRankedSlots(r.view, current.stream.Name, current.hash)
	for index, slot := range slots {
		if newer := r.newerGrants[slot.ID]; newer.Token > slot.Token {
			slots[index] = newer
		}
	}
	return slots
}

// listRankedSlots returns the slots of stream, whose hash is given, in order of preference. All edges agree on one parent
// for an ordinary stream, so that it is pulled from the origins once; they spread over the slots of a hot one.
func (r *Router) listRankedSlots(view *topology.View, stream string, hash uint64) []topology.Slot {
	slots := slices.Clone(view.GetSlots(stream))
	if len(view.HotStreams[stream]) > 0 {
		hash ^= r.selfHash
	}
	slices.SortFunc(slots, func(a, b topology.Slot) int {
		return cmp.Compare(topology.MixHash(hash^topology.HashString(a.ID)), topology.MixHash(hash^topology.HashString(b.ID)))
	})
	return slots
}
