package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// standingLinksPerParent is the mean number of relays that keep a link to a parent whether or not they use it.
	standingLinksPerParent = 64
	// minStandingLinkCount links of a relay tell one parent's failure from a fault that all share.
	minStandingLinkCount = 3
)

// selectStandingParents returns those of holders to which relay selfHash keeps a link at all times.
// In a small fleet that is all of them. Otherwise they are spread evenly over the holders and their failure domains.
func selectStandingParents(view *topology.View, holders []*topology.Node, selfHash uint64) []*topology.Node {
	relayCount := 0
	for _, node := range view.Nodes {
		relayCount += countIf(node.Role == topology.RoleRelay)
	}
	count := max(standingLinksPerParent*len(holders)/max(relayCount, 1), minStandingLinkCount)
	if count >= len(holders) {
		return holders
	}
	getScore := func(node *topology.Node) uint64 { return topology.MixHash(selfHash ^ topology.HashString(node.ID)) }
	remaining := slices.SortedFunc(slices.Values(holders), func(a, b *topology.Node) int {
		return cmp.Compare(getScore(a), getScore(b))
	})
	var selected []*topology.Node
	for range count {
		next := findMostIndependent(remaining, selected...)
		selected = append(selected, next)
		remaining = slices.DeleteFunc(remaining, func(node *topology.Node) bool { return node == next })
	}
	return selected
}

// findMostIndependent returns the first of nodes, which must not be empty, that shares the fewest risks with others.
func findMostIndependent(nodes []*topology.Node, others ...*topology.Node) *topology.Node {
	return slices.MinFunc(nodes, func(a, b *topology.Node) int {
		return cmp.Compare(a.CountSharedRisks(others...), b.CountSharedRisks(others...))
	})
}

// dialsOnDemand reports whether some holders have no standing link.
func (r *Router) dialsOnDemand() bool { return len(r.standingParents) < len(r.holders) }

// keepStandingLinks keeps the connections that show how the site does. In a small fleet they also spare a failover
// its handshake.
func (r *Router) keepStandingLinks(now time.Time) {
	for _, parent := range r.standingParents {
		r.acquireSource(parent, now)
	}
	if r.holdsSlot || r.self.Tier == topology.TierCentral {
		for shard := range r.origins {
			r.acquireOrigins(shard, now)
		}
	}
	r.standby = r.acquireSource(r.standbyNode, now)
}

// dialParents keeps links to the holders that current needs: its preferred one, that of its second feed, and all of
// them as soon as it may have to move. It reports whether the route should wait for one that is being opened.
func (r *Router) dialParents(current *route, location *streamLocation, now time.Time) (isOpening bool) {
	var holders []*topology.Node
	for _, slot := range location.slots {
		if holder := r.view.Nodes[slot.Holder]; holder != nil && holder.ID != r.self.ID {
			holders = append(holders, holder)
		}
	}
	if len(holders) > 1 && r.dialsOnDemand() {
		holders = r.listNeededHolders(current, holders, location.neededShards, now)
	}
	for _, holder := range holders {
		isOpening = r.acquireSource(holder, now).isOpening() || isOpening
	}
	// A relay that has lost its other links will not open this one.
	isHealthy := func(source *Source) bool { return source.isHealthy }
	return isOpening && r.dialsOnDemand() && slices.ContainsFunc(r.sources, isHealthy)
}

// listNeededHolders selects from holders, which are at least two and in order of preference.
func (r *Router) listNeededHolders(
	current *route, holders []*topology.Node, neededShards uint64, now time.Time,
) []*topology.Node {
	isReliable := func(source *Source) bool {
		isPenalized := source.isPenalized(now) && !current.hasPathAt(source)
		isDeferred := isPenalized || !current.getRefusalTime(source).IsZero()
		reachesHalls := source.unreachableShards&neededShards == 0
		return reachesHalls && !source.isOverdue() && !isDeferred && !current.isAvoided(source, now)
	}
	var feeds []*topology.Node
	for _, holder := range holders {
		if source := r.findSource(holder); source != nil && current.hasPathAt(source) && isReliable(source) {
			feeds = append(feeds, holder)
		}
	}
	preferred := holders[0]
	if len(feeds) == 0 && !isReliable(r.acquireSource(preferred, now)) {
		return holders
	}
	hasIndependentFeeds := len(feeds) > 1 && feeds[0].CountSharedRisks(feeds[1]) == 0
	if !current.secondFeed.isDue(now) || hasIndependentFeeds || len(feeds) == 0 {
		return holders[:1]
	}
	others := slices.DeleteFunc(slices.Clone(holders), func(node *topology.Node) bool {
		source := r.findSource(node)
		return node == feeds[0] || source != nil && !isReliable(source)
	})
	if len(others) == 0 {
		return holders[:1]
	}
	return []*topology.Node{preferred, findMostIndependent(others, feeds[0])}
}

// findSource returns the source of media for node if there is one. It neither opens nor keeps a link.
func (r *Router) findSource(node *topology.Node) *Source {
	if node == nil {
		return nil
	}
	if source := r.sourcesByID[node.ID]; source != nil && source.suppliesMedia && source.Node.Address == node.Address {
		return source
	}
	return nil
}

// listJudgedSources leaves out the links that are being opened on demand, which are no evidence of a fault.
func (r *Router) listJudgedSources() []*Source {
	if !r.dialsOnDemand() {
		return r.sources
	}
	return slices.DeleteFunc(slices.Clone(r.sources), (*Source).isOpening)
}

// mayNeedLink reports whether a source of current is so late that its other holders must be dialled.
func (r *Router) mayNeedLink(current *route) bool {
	return r.dialsOnDemand() && slices.ContainsFunc(current.paths, func(p *path) bool { return p.source.isOverdue() })
}

// isOpening reports whether the first connection to s may still be on its way.
func (s *Source) isOpening() bool { return !s.hasConnected && s.lag < link.StalenessLimit }

// isOverdue reports whether s has lost its connection, or is late enough for timing.StandbyDialLag.
func (s *Source) isOverdue() bool {
	return s.hasConnected && s.connection == nil || s.lag >= timing.StandbyDialLag
}
