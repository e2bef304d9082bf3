package admission

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// FallbackCount is the number of relays named to each client.
	FallbackCount = 3
	// fallbackCoverage is how many times its own link a region's reserves must hold for all first fallbacks to be in it.
	fallbackCoverage = 1.5
	// rankDemoted is behind every rank that failure domains give.
	rankDemoted = 100
	// minFallbackFactor keeps a penalized relay in the pools, for a cluster that has no other.
	minFallbackFactor = 0.001
)

// fallbackList is the relays that one client is being given, in the order to try them.
type fallbackList struct {
	self  *topology.Node
	nodes []*topology.Node
}

// rankCandidate is the rank for pool.drawBest. The first fallback may share the failure domain of the client's relay,
// which is near the client, but not its rack. The others spread over the domains.
func (l *fallbackList) rankCandidate(candidate *peer) int {
	switch {
	case slices.Contains(l.nodes, candidate.Node):
		return rankIneligible
	case candidate.isDemoted():
		return rankDemoted
	case len(l.nodes) > 0:
		// An earlier fallback weighs more than self, so that the fallbacks span domains by themselves.
		return 2*candidate.CountSharedRisks(l.nodes...) + candidate.CountSharedRisks(l.self)
	case candidate.SharesRack(l.self):
		return 1
	}
	return 0
}

// extendFallbacks draws from source until list has count relays, or source has no other.
func (c *Controller) extendFallbacks(list *fallbackList, source *pool, rank func(*peer) int, count int) {
	for len(list.nodes) < count {
		drawn := source.drawBest(c.random, rank)
		if drawn == nil {
			return
		}
		list.nodes = append(list.nodes, drawn.Node)
	}
}

// formatURLs names the last relay by its entry port, for a client whose network blocks the resume port. In a short
// list that relay is named with both ports.
func (l *fallbackList) formatURLs() []string {
	urls := make([]string, 0, FallbackCount)
	for _, node := range l.nodes[:min(len(l.nodes), FallbackCount-1)] {
		urls = append(urls, node.GetResumeURL())
	}
	if count := len(l.nodes); count > 0 && !slices.Contains(urls, l.nodes[count-1].PublicURL) {
		urls = append(urls, l.nodes[count-1].PublicURL)
	}
	return urls
}

// PickFallbacks draws a viewer's fallbacks in proportion to the other relays' reserves. The first is in the region as
// far as its reserves suffice.
func (c *Controller) PickFallbacks() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.completeFallbacks(&fallbackList{self: &c.self})
}

// PickGatewayFallbacks is PickFallbacks for a broadcaster, which should first try two other central relays. Those are
// equally near, so the first is already in another failure domain.
func (c *Controller) PickGatewayFallbacks() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list := &fallbackList{self: &c.self}
	rankIndependent := func(candidate *peer) int {
		if candidate.CountSharedRisks(&c.self) > 0 || candidate.isDemoted() {
			return rankIneligible
		}
		return 0
	}
	c.extendFallbacks(list, &c.cluster.gateways[0], rankIndependent, 1)
	// The hints may show no capacity in that domain just now, while the session keeps its fallbacks for minutes.
	c.extendFallbacks(list, &c.cluster.centralFallbacks, rankIndependent, 1)
	c.extendFallbacks(list, &c.cluster.gateways[0], list.rankCandidate, FallbackCount-1)
	return c.completeFallbacks(list)
}

func (c *Controller) completeFallbacks(list *fallbackList) []string {
	k := &c.cluster
	if c.random.Float64()*fallbackCoverage*c.self.EgressRate < k.regionFallbacks.getTotal() {
		rankNear := func(candidate *peer) int {
			if candidate.SharesRack(&c.self) || candidate.isDemoted() {
				return rankIneligible
			}
			return 0
		}
		c.extendFallbacks(list, &k.regionFallbacks, rankNear, 1)
	}
	c.extendFallbacks(list, &k.fallbacks, list.rankCandidate, FallbackCount-1)
	if !k.hasFallbackDomains && !slices.ContainsFunc(list.nodes, isCentral) {
		c.extendFallbacks(list, &k.centralFallbacks, list.rankCandidate, FallbackCount)
	}
	c.extendFallbacks(list, &k.fallbacks, list.rankCandidate, FallbackCount)
	return list.formatURLs()
}

func isCentral(node *topology.Node) bool { return node.Tier == topology.TierCentral }

// indexFallbacks fills the pools of fallbacks, by each peer's reserve and health. A viewer at a central relay loads the
// link that the whole site shares, so those are named only if the healthy others are too few, or in one failure domain.
func (k *cluster) indexFallbacks() {
	outsideCount := 0
	hasHealthyPeer := slices.ContainsFunc(k.peers, func(p *peer) bool { return !p.isDemoted() })
	for _, p := range k.peers {
		if !isCentral(p.Node) && !p.isDemoted() {
			outsideCount++
		}
	}
	k.fallbacks.reset()
	k.regionFallbacks.reset()
	k.centralFallbacks.reset()
	clear(k.fallbackURLs)
	clear(k.avoidedURLs)
	for _, p := range k.peers {
		weight := p.EgressRate * k.reserveShare * max(1-p.penaltyShare, minFallbackFactor)
		if isCentral(p.Node) {
			k.centralFallbacks.add(p, weight)
			if outsideCount >= FallbackCount {
				continue
			}
		}
		k.fallbacks.add(p, weight)
		k.fallbackURLs[p.GetResumeURL()] = !p.isDemoted() || !hasHealthyPeer
		if p.isDemoted() && outsideCount >= FallbackCount {
			k.avoidedURLs[p.GetResumeURL()], k.avoidedURLs[p.PublicURL] = true, true
		}
		if p.isRegionEdge {
			k.regionFallbacks.add(p, weight)
		}
	}
	k.hasFallbackDomains = slices.ContainsFunc(k.fallbacks.peers, func(p *peer) bool {
		return p.CountSharedRisks(k.fallbacks.peers[0].Node) == 0
	})
}

// AreFallbacksUsable reports whether urls is still as good as what PickFallbacks would return.
func (c *Controller) AreFallbacksUsable(urls []string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(urls) == 0 {
		return len(c.cluster.peers) == 0
	}
	isAvoided := func(url string) bool { return c.cluster.avoidedURLs[url] }
	return c.cluster.fallbackURLs[urls[0]] && !slices.ContainsFunc(urls, isAvoided)
}
