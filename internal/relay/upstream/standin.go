package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxStandInCount bounds the central relays that one route considers in place of its stream's holders, and so the
// reads at the halls. The later ones are for a link that is still opening, or a refusal.
const maxStandInCount = 3

// standIns has, by slot ID, the central relays in the order in which they stand in for the slot's holder. The order
// follows from the view alone, so every relay computes the same without the directory. A stand-in pulls under the
// holder's token, and is fenced with it when the directory moves the slot.
type standIns struct {
	view   *topology.View
	bySlot map[string][]*topology.Node
}

func (s *standIns) listForSlot(view *topology.View, slotID string) []*topology.Node {
	if s.view != view {
		*s = standIns{view: view, bySlot: map[string][]*topology.Node{}}
	}
	nodes, isCached := s.bySlot[slotID]
	if isCached {
		return nodes
	}
	for _, node := range view.Nodes {
		if node.Tier == topology.TierCentral && node.Alive && node.State == topology.StateActive {
			nodes = append(nodes, node)
		}
	}
	getRank := func(node *topology.Node) uint64 { return topology.HashString(slotID + "/" + node.ID) }
	slices.SortFunc(nodes, func(a, b *topology.Node) int { return cmp.Compare(getRank(a), getRank(b)) })
	s.bySlot[slotID] = nodes
	return nodes
}

// listStandInCandidates returns the stand-ins that current may use. It moves to one only while haveHoldersFailed
// holds, and stays there until a holder has proved itself.
func (r *Router) listStandInCandidates(current *route, location *streamLocation, now time.Time) (candidates []target) {
	isHolder := func(id string) bool {
		return slices.ContainsFunc(location.slots, func(slot topology.Slot) bool { return slot.Holder == id })
	}
	isUsable := func(parent *Source) bool {
		reachesHalls := location.neededShards&^parent.unreachableShards != 0
		return parent.isHealthy && reachesHalls && r.mayUse(current, parent, now)
	}
	for _, p := range current.paths {
		isOfCurrentGrant := slices.ContainsFunc(location.slots, func(slot topology.Slot) bool {
			return slot.ID == p.slot && slot.Token == p.token
		})
		if !p.source.isOrigin() && isOfCurrentGrant && !isHolder(p.source.Node.ID) && isUsable(p.source) {
			candidates = append(candidates, p.target)
		}
	}
	if len(candidates) > 0 || len(location.slots) == 0 || !r.haveHoldersFailed(current, location, now) {
		return candidates
	}
	slot, consideredCount := location.slots[0], 0
	for _, node := range r.standIns.listForSlot(r.view, slot.ID) {
		parent := r.acquireSource(node, now)
		if parent == nil || isHolder(node.ID) || parent.isSilent() {
			continue
		}
		// After a cut of the whole site, the first central relay to return must not get every stream.
		if parent.isSteady(now) && isUsable(parent) {
			candidates = append(candidates, target{parent, slot.ID, slot.Token})
		}
		if consideredCount++; consideredCount == maxStandInCount {
			break
		}
	}
	return candidates
}

// haveHoldersFailed reports whether no holder serves current, and some holder is at fault. Holders that are all merely
// late or full share a cause, which a further copy from the halls would not remove.
func (r *Router) haveHoldersFailed(current *route, location *streamLocation, now time.Time) (hasFault bool) {
	for _, slot := range location.slots {
		holder := r.acquireSource(r.view.Nodes[slot.Holder], now)
		switch {
		case holder == nil, holder.isSilent():
			hasFault = true
		case holder.connection == nil: // the link is opening
			return false
		case holder.isHealthy && location.neededShards&^holder.unreachableShards == 0:
			hasFault = hasFault || !holder.isSteady(now) // after a pause it must first hear the halls again
		case holder.isHealthy && !current.isAvoided(holder, now):
			return false
		}
	}
	return hasFault
}

// isSilent is the negation of isHeard, except for a new link that is not overdue yet.
func (s *Source) isSilent() bool {
	if s.isOpening() {
		return s.isOverdue()
	}
	return !s.isHeard()
}
