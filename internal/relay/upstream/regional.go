package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// listRegionEdges returns the usable edges of self's region, itself included, sorted by ID. Other tiers have none.
func listRegionEdges(view *topology.View, self *topology.Node) (edges []*topology.Node) {
	for _, node := range view.Nodes {
		isRegionEdge := node.Tier == topology.TierEdge && self.Tier == topology.TierEdge && node.Region == self.Region
		if isRegionEdge && node.IsUsable() {
			edges = append(edges, node)
		}
	}
	slices.SortFunc(edges, func(a, b *topology.Node) int { return cmp.Compare(a.ID, b.ID) })
	return edges
}

// findRegionalParent returns the edge of this region that pulls current's group from the site, unless that is this
// relay, or current may not use it. A stream with a large audience is always pulled from the site.
func (r *Router) findRegionalParent(current *route, location *streamLocation, now time.Time) (target, bool) {
	if len(r.regionEdges) == 0 || len(location.slots) == 0 || current.secondFeed.isNeeded {
		return target{}, false
	}
	groupHash := topology.MixHash(current.hash % topology.GroupCount)
	getScore := func(node *topology.Node) uint64 { return topology.MixHash(groupHash ^ topology.HashString(node.ID)) }
	node := slices.MaxFunc(r.regionEdges, func(a, b *topology.Node) int { return cmp.Compare(getScore(a), getScore(b)) })
	parent := r.acquireSource(node, now)
	if parent == nil || !parent.isHealthy || !r.mayUse(current, parent, now) {
		return target{}, false
	}
	if parent.isFull(now) && !current.hasPathAt(parent) {
		return target{}, false
	}
	return target{parent, location.slots[0].ID, location.slots[0].Token}, true
}
