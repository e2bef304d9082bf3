package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// listSourceCandidates returns the parents that current may use now, the best first. areHallsDown means that a healthy
// parent reaches none of the halls that have the stream.
func (r *Router) listSourceCandidates(
	current *route, location *streamLocation, now time.Time,
) (candidates []target, areHallsDown bool) {
	for _, slot := range location.slots {
		parent := r.findSource(r.view.Nodes[slot.Holder])
		switch {
		case parent == nil || !parent.isHealthy:
		case location.neededShards&^parent.unreachableShards == 0:
			areHallsDown = true
		case r.mayUse(current, parent, now):
			candidates = append(candidates, target{parent, slot.ID, slot.Token})
		}
	}
	deferFullCandidates(current, candidates)
	getMissingShards := func(t target) uint64 { return t.source.unreachableShards & location.neededShards }
	slices.SortStableFunc(candidates, func(a, b target) int {
		return cmp.Compare(getMissingShards(a), getMissingShards(b))
	})
	return candidates, areHallsDown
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
