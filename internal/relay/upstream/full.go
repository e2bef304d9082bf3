package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxFullHoldTime spreads the times at which relays act on the end of a parent's link.ConditionFull. Their queues would
// otherwise all be admitted before its next report.
const maxFullHoldTime = 4 * time.Second

// fullParents is what a Router publishes about sources that are full. It is empty while there is none.
type fullParents struct {
	view *topology.View
	ids  []string
	// byStream has the routes that have a path, and says whether one is at a full source.
	byStream map[string]bool
}

// updateFullness sets source.isFull and source.isExhausted. A parent that is late still counts, since its load may be the cause.
func (r *Router) updateFullness(source *Source, now time.Time) {
	if source.isHeard() && source.peer.Conditions&link.ConditionFull != 0 {
		holdTime := topology.MixHash(r.selfHash^uint64(now.UnixMilli())) % uint64(maxFullHoldTime)
		source.fullUntil = now.Add(time.Duration(holdTime))
		if source.peer.Conditions&link.ConditionExhausted != 0 {
			source.exhaustedUntil = source.fullUntil
		}
	}
	source.isFull = !now.After(source.fullUntil)
	source.isExhausted = source.isFull && !now.After(source.exhaustedUntil)
}

func (r *Router) listFullParents(isFull func(*Source) bool) fullParents {
	full := fullParents{view: r.view}
	for _, source := range r.sources {
		if isFull(source) {
			full.ids = append(full.ids, source.Node.ID)
		}
	}
	if len(full.ids) == 0 {
		return full
	}
	full.byStream = make(map[string]bool, len(r.routes))
	for _, each := range r.routes {
		if len(each.paths) > 0 {
			full.byStream[each.stream.Name] = slices.ContainsFunc(each.paths, func(p *path) bool { return isFull(p.source) })
		}
	}
	return full
}

// deferFullCandidates moves the full parents that current does not use to the end of candidates, the exhausted ones last.
func deferFullCandidates(current *route, candidates []target) {
	getRank := func(candidate target) int {
		switch {
		case !candidate.source.isFull || current.hasPathAt(candidate.source):
			return 0
		case candidate.source.isExhausted:
			return 2
		}
		return 1
	}
	slices.SortStableFunc(candidates, func(a, b target) int { return getRank(a) - getRank(b) })
}

// IsParentFull reports whether the parent at which this relay subscribes to stream, or would, has link.ConditionFull.
func (r *Router) IsParentFull(stream string) bool {
	current := r.state.Load()
	return r.isParentAmong(&current.fullParents, current, stream)
}

// IsParentExhausted is IsParentFull for link.ConditionExhausted.
func (r *Router) IsParentExhausted(stream string) bool {
	current := r.state.Load()
	return r.isParentAmong(&current.exhaustedParents, current, stream)
}

func (r *Router) isParentAmong(full *fullParents, current *state, stream string) (isFull bool) {
	if isFull, hasPath := full.byStream[stream]; hasPath || len(full.ids) == 0 {
		return isFull
	}
	slots := r.listRankedSlots(full.view, stream, topology.HashString(stream))
	if slices.ContainsFunc(slots, func(slot topology.Slot) bool { return slot.Holder == r.self.ID }) {
		return false // it pulls from the halls
	}
	for _, slot := range slots {
		switch {
		case slices.Contains(full.ids, slot.Holder):
			isFull = true
		case slot.Holder != "" && !slices.Contains(current.unhealthyIDs, slot.Holder):
			return false
		}
	}
	return isFull
}
