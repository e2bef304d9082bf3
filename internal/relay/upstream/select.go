package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/topology"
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
}

// selectTargets returns the sources for current. lease is that of a relay that subscribes here, if there is one.
func (r *Router) selectTargets(current *route, lease live.Lease, isStalled bool, now time.Time) (selected selection) {
	if r.view == nil {
		return selected
	}
	shard := topology.GetShard(current.stream.Name, r.view.ShardCount)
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
		for _, origin := range r.acquireOrigins(shard, now) {
			if origin.connection != nil && !current.isAvoided(origin, now) {
				selected.targets = append(selected.targets, target{origin, lease.Slot, lease.Token})
				selected.isReachable = selected.isReachable || origin.isHealthy
			}
		}
		if selected.isReachable {
			selected.isPreferred = len(selected.targets) == len(topology.Halls)
			return selected
		}
	}

	var candidates []target
	for _, slot := range slots {
		if parent := r.acquireSource(r.view.Nodes[slot.Holder], now); parent != nil && parent.isHealthy {
			if parent.unreachableShards&(1<<shard) != 0 {
				selected.isReachable = true // both halls seem to be down, so a handoff would not help
			} else if !current.isAvoided(parent, now) {
				candidates = append(candidates, target{parent, slot.ID, slot.Token})
			}
		}
	}
	selected.isPreferred = len(candidates) > 0 && candidates[0].slot == slots[0].ID && lease.Slot == ""
	if len(candidates) == 0 && lease.Slot == "" {
		origins := r.acquireOrigins(shard, now)
		if topology.MixHash(current.hash^r.selfHash)&1 == 1 {
			slices.Reverse(origins)
		}
		for _, origin := range origins {
			if origin.isHealthy && !current.isAvoided(origin, now) {
				candidates = append(candidates, target{source: origin})
			} else if origin.isHealthy && len(current.paths) > 0 && !current.isOverdue(now) {
				// The origin has its limit of direct pulls, so many relays find the parents late. This one still gets media.
				selected.isReachable = true
			}
		}
	}
	if len(candidates) > 1 && now.Sub(candidates[0].source.healthySince) < failbackDelay &&
		current.findPath(candidates[0]) == nil && current.findPath(candidates[1]) != nil {
		candidates[0], candidates[1], selected.isPreferred = candidates[1], candidates[0], false
	}
	count := 1
	if isStalled {
		count = 2
	}
	selected.targets = append(selected.targets, candidates[:min(count, len(candidates))]...)
	selected.isReachable = selected.isReachable || len(candidates) > 0
	return selected
}

// rankSlots returns the stream's slots, with the newest grants known here, in
// order of preference. All edges agree on one parent for an ordinary stream, so
// that it is pulled from the origins once; they spread over the slots of a hot one.
func (r *Router) rankSlots(current *route) []topology.Slot {
	slots := slices.Clone(r.view.GetSlots(current.stream.Name))
	seed := current.hash
	if len(r.view.HotStreams[current.stream.Name]) > 0 {
		seed ^= r.selfHash
	}
	for index, slot := range slots {
		if newer := r.newerGrants[slot.ID]; newer.Token > slot.Token {
			slots[index] = newer
		}
	}
	slices.SortFunc(slots, func(a, b topology.Slot) int {
		return cmp.Compare(topology.MixHash(seed^topology.HashString(a.ID)), topology.MixHash(seed^topology.HashString(b.ID)))
	})
	return slots
}
