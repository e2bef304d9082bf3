package admission

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// FallbackCount is the number of relays named to each client.
	FallbackCount = 3

	// spillFactor scales a relay's even share of the free capacity elsewhere. Above
	// 1, capacity still fills when only some relays overflow; the budget is what
	// keeps many relays from overloading one peer on stale loads.
	spillFactor = 1.5
	// contendedRedirectOverhead applies while the queue alone would fill all free capacity. Every relay then spends its whole
	// budget at every hint, and with small segments the target's responses would put its link seconds behind.
	contendedRedirectOverhead = 12 * defaultRefusalSize
	// minSpillShare of a peer's link must be free; less is churn that its own queue takes.
	minSpillShare = 0.01
	// Without a hint for staleLoadsAge, every peer is assumed to have assumedFreeShare free.
	staleLoadsAge    = 4 * time.Second
	assumedFreeShare = 0.05
	// fallbackCoverage is how many times its own link a region's reserves must hold for all fallbacks to stay in it.
	fallbackCoverage = 1.5
)

// peer is another usable relay.
type peer struct {
	*topology.Node
	hash   uint64
	limits limits
	// reserveFree is from the latest loads; hasLoad is false if they omit the peer.
	reserveFree float64
	hasLoad     bool
}

// getFreeCapacity estimates the peer's capacity below one of its limits.
func (p *peer) getFreeCapacity(limit float64) float64 {
	return p.reserveFree - (p.limits.resume - limit)
}

// pool draws peers at random in proportion to a weight.
type pool struct {
	peers  []*peer
	totals []float64 // running sum of weights
	budget float64   // rate that may still be sent to the pool before the next loads
}

func (p *pool) reset() { p.peers, p.totals, p.budget = p.peers[:0], p.totals[:0], 0 }

func (p *pool) add(member *peer, weight float64) {
	if weight > 0 {
		p.peers, p.totals = append(p.peers, member), append(p.totals, p.getTotal()+weight)
	}
}

func (p *pool) getTotal() float64 {
	if len(p.totals) == 0 {
		return 0
	}
	return p.totals[len(p.totals)-1]
}

func (p *pool) draw(random *rand.Rand) *peer {
	if len(p.peers) == 0 {
		return nil
	}
	return p.peers[sort.SearchFloat64s(p.totals, random.Float64()*p.getTotal())]
}

// drawWithinBudget draws a peer and charges cost to the budget. A budget below cost succeeds in proportion.
func (p *pool) drawWithinBudget(random *rand.Rand, cost float64) *peer {
	if len(p.peers) == 0 || p.budget <= 0 {
		return nil
	}
	affordable := p.budget >= cost*random.Float64()
	p.budget -= cost
	if !affordable {
		return nil
	}
	return p.draw(random)
}

// Pools of spill targets, in order of preference.
const (
	spillRegion = iota
	spillEdge
	spillCloud
	spillCentral
	spillPoolCount
)

// cluster is what a relay knows of the others.
type cluster struct {
	shares          shares
	largestRate     float64 // of an edge or cloud relay
	peers           []*peer
	peersByID       map[string]*peer
	peerCountsByURL map[string]int
	regionEdges     []*peer
	silentIDs       []string

	fallbacks, regionFallbacks pool // by size of reserve

	loadsAt            time.Time
	spill              [spillPoolCount]pool // by capacity for newcomers
	drain, resume      pool                 // by capacity below those limits
	gateways           [3]pool              // central, cloud, edge; by capacity for broadcasters
	spillRate          float64              // sum of the spill budgets
	redirectOverhead   float64              // charged to those budgets for each newcomer, besides its cost
	rebalance          pool                 // by this relay's share of the capacity that the peer itself does not need
	refill             pool                 // by capacity for the viewers in this relay's reserve
	lateMoveBudget     float64
	cloudFreePerRelay  float64
	queuedRatePerRelay float64
	nextCapacityAt     time.Time
}

// SetView updates the peers and the reserve. Call SetLoads afterwards.
func (c *Controller) SetView(view *topology.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	k := &c.cluster
	k.removeChangedPeers(view)
	k.regionEdges = nil
	totalRate, largestRate, centralCount := 0.0, 0.0, 0
	for _, node := range view.Nodes {
		if node.Role != topology.RoleRelay || !node.IsUsable() {
			continue
		}
		if node.Tier == topology.TierCentral {
			centralCount++
		} else {
			totalRate, largestRate = totalRate+node.EgressRate, max(largestRate, node.EgressRate)
		}
		if node.ID != c.self.ID && k.peersByID[node.ID] == nil {
			added := &peer{Node: node, hash: topology.HashString(node.ID)}
			k.peers, k.peersByID[node.ID] = append(k.peers, added), added
			k.peerCountsByURL[node.GetResumeURL()]++
		}
	}
	slices.SortFunc(k.peers, func(a, b *peer) int { return cmp.Compare(a.ID, b.ID) })
	k.largestRate = largestRate
	k.shares = shares{reserve: computeReserveShare(largestRate, totalRate, c.settings.ReserveFactor), centralCount: centralCount}
	k.fallbacks.reset()
	k.regionFallbacks.reset()
	for _, p := range k.peers {
		p.limits, p.hasLoad = k.shares.getLimits(p.Tier, p.EgressRate), false
		k.fallbacks.add(p, p.EgressRate*k.shares.reserve)
		if p.Tier == topology.TierEdge && p.Region == c.self.Region {
			k.regionEdges = append(k.regionEdges, p)
			k.regionFallbacks.add(p, p.EgressRate*k.shares.reserve)
		}
	}
	c.setLinkRate(c.linkRate)
}

// removeChangedPeers keeps the peers whose entry view shares with the previous view. Every relay applies
// every change, so rebuilding all peers would cost the square of the fleet for each node that joins.
func (k *cluster) removeChangedPeers(view *topology.View) {
	if k.peersByID == nil {
		k.peersByID, k.peerCountsByURL = map[string]*peer{}, map[string]int{}
	}
	k.peers = slices.DeleteFunc(k.peers, func(p *peer) bool {
		if view.Nodes[p.ID] == p.Node && p.IsUsable() {
			return false
		}
		delete(k.peersByID, p.ID)
		if k.peerCountsByURL[p.GetResumeURL()]--; k.peerCountsByURL[p.GetResumeURL()] == 0 {
			delete(k.peerCountsByURL, p.GetResumeURL())
		}
		return true
	})
}

// SetLoads renews the redirect budgets from the directory's latest hint.
func (c *Controller) SetLoads(loads *topology.Loads) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setLoads(loads)
}

func (c *Controller) setLoads(loads *topology.Loads) {
	k := &c.cluster
	k.loadsAt, k.nextCapacityAt = loads.ReceivedAt, time.Time{}
	if loads.NextCapacityIn > 0 {
		k.nextCapacityAt = loads.ReceivedAt.Add(loads.NextCapacityIn)
	}
	for index := range k.spill {
		k.spill[index].reset()
	}
	for index := range k.gateways {
		k.gateways[index].reset()
	}
	k.drain.reset()
	k.rebalance.reset()
	k.refill.reset()
	k.resume.reset()
	for _, p := range k.peers {
		p.hasLoad = false
	}
	relayCount := float64(len(k.peers) + 1)
	sampleCount, cloudSenderCount := k.countSenders(loads)
	regionCount := 1.0
	for _, load := range loads.Relays {
		p := k.peersByID[load.NodeID]
		if p == nil {
			continue
		}
		p.hasLoad, p.reserveFree = true, load.ReserveFree
		spillIndex, gatewayIndex := spillEdge, 2
		switch {
		case p.Tier == topology.TierCentral:
			spillIndex, gatewayIndex = spillCentral, 0
		case p.Tier == topology.TierCloud:
			spillIndex, gatewayIndex = spillCloud, 1
		case p.Region == c.self.Region:
			spillIndex = spillRegion
			regionCount++
		}
		k.spill[spillIndex].add(p, load.Free-minSpillShare*p.EgressRate)
		k.gateways[gatewayIndex].add(p, p.getFreeCapacity(p.limits.broadcaster))
		k.drain.add(p, p.getFreeCapacity(p.limits.drain))
		k.resume.add(p, load.ReserveFree)
		k.refill.add(p, min(load.Refill-c.meanCost, maxRefillShare*p.EgressRate))
		switch spare := load.Spare - minSpillShare*p.EgressRate; p.Tier {
		case topology.TierEdge:
			k.rebalance.add(p, spare/sampleCount)
		case topology.TierCloud:
			k.rebalance.add(p, spare/cloudSenderCount)
		}
	}

	totalFree := 0.0
	k.spillRate, k.redirectOverhead = 0, 0
	for index := range k.spill {
		senderCount := sampleCount
		switch index {
		case spillRegion:
			senderCount = regionCount
		case spillCloud:
			senderCount = cloudSenderCount
		case spillCentral:
			senderCount = relayCount // central relays are oversampled
		}
		k.spill[index].budget = k.spill[index].getTotal() * spillFactor / senderCount
		k.spillRate += k.spill[index].budget
		totalFree += k.spill[index].getTotal() * relayCount / max(senderCount, sampleCount)
	}
	if loads.QueuedRate > totalFree {
		k.redirectOverhead = contendedRedirectOverhead
		k.spillRate *= c.meanCost / (c.meanCost + contendedRedirectOverhead)
	}
	k.cloudFreePerRelay = k.spill[spillCloud].getTotal() / cloudSenderCount
	k.queuedRatePerRelay = loads.QueuedRate / relayCount
	k.rebalance.budget = min(rebalanceFactor*(k.rebalance.getTotal()-k.queuedRatePerRelay), maxRebalanceShare*c.linkRate)
	k.lateMoveBudget = maxLateMoveShare * c.linkRate
	c.planRefill(loads, sampleCount, relayCount)
	k.resume.budget = k.resume.getTotal()
	k.drain.budget = drainFactor * k.drain.getTotal()
	k.gateways[0].budget = handBackFactor * k.gateways[0].getTotal() / relayCount
}

// countSenders returns the size of the sample with this relay, which is about how many relays hear of each listed
// edge, and how many hear of each listed cloud relay. While few have capacity, that is the whole fleet.
func (k *cluster) countSenders(loads *topology.Loads) (sampleCount, cloudSenderCount float64) {
	sampleCount = 1
	freeCloudCount := 0.0
	for _, load := range loads.Relays {
		if p := k.peersByID[load.NodeID]; p != nil {
			sampleCount++
			if p.Tier == topology.TierCloud && load.Free > 0 {
				freeCloudCount++
			}
		}
	}
	listedShare := min(freeCloudCount/float64(max(loads.FreeCloudCount, 1)), 1)
	return sampleCount, max(sampleCount, listedShare*float64(len(k.peers)+1))
}

// refreshStaleLoads keeps spilling possible, at a low rate, while the directory is down.
func (c *Controller) refreshStaleLoads(now time.Time) {
	if now.Sub(c.cluster.loadsAt) < staleLoadsAge {
		return
	}
	// Backdated, so that the assumption is renewed every second.
	loads := topology.Loads{ReceivedAt: now.Add(time.Second - staleLoadsAge)}
	for _, p := range c.cluster.peers {
		free := assumedFreeShare * p.EgressRate
		loads.Relays = append(loads.Relays, topology.RelayLoad{NodeID: p.ID, Free: free, ReserveFree: free + p.limits.resume - p.limits.viewer})
	}
	c.setLoads(&loads)
	c.cluster.gateways[0].budget = 0
}

// drawSpillTarget returns a relay with capacity for a newcomer or nil.
func (c *Controller) drawSpillTarget(cost float64) *peer {
	for index := range spillPoolCount {
		if target := c.cluster.spill[index].drawWithinBudget(c.random, cost+c.cluster.redirectOverhead); target != nil {
			return target
		}
	}
	return nil
}

// drawResumeTarget returns a relay likely to have reserve left, or nil if there is no other relay.
func (c *Controller) drawResumeTarget() *peer {
	return cmp.Or(c.cluster.resume.draw(c.random), c.cluster.fallbacks.draw(c.random))
}

// findGatherTarget returns the edge of this region that gathers a cold stream, or nil if that is this relay.
func (c *Controller) findGatherTarget(streamHash uint64, cost float64) (target *peer) {
	var bestScore uint64
	if c.getFreeCapacity(c.limits.smallStream) >= cost {
		bestScore = topology.MixHash(streamHash ^ topology.HashString(c.self.ID))
	}
	for _, p := range c.cluster.regionEdges {
		hasCapacity := !p.hasLoad || p.getFreeCapacity(p.limits.smallStream) >= cost
		if score := topology.MixHash(streamHash ^ p.hash); score > bestScore && hasCapacity {
			target, bestScore = p, score
		}
	}
	return target
}

// PickFallbacks draws a client's fallbacks in proportion to the other relays'
// reserves, within the region as far as its reserves suffice.
func (c *Controller) PickFallbacks() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pickFallbacks()
}

func (c *Controller) pickFallbacks() []string {
	k := &c.cluster
	urls := make([]string, 0, FallbackCount)
	for attempt := 0; attempt < 4*FallbackCount && len(urls) < min(FallbackCount, len(k.peers)); attempt++ {
		source := &k.fallbacks
		if attempt == 0 && c.random.Float64()*fallbackCoverage*c.self.EgressRate < k.regionFallbacks.getTotal() {
			source = &k.regionFallbacks
		}
		if p := source.draw(c.random); p != nil && !slices.Contains(urls, p.GetResumeURL()) {
			if urls = append(urls, p.GetResumeURL()); len(urls) == FallbackCount {
				urls[FallbackCount-1] = p.PublicURL // for a client whose network blocks the resume port
			}
		}
	}
	return urls
}

// AreFallbacksUsable reports whether urls is still as good as what PickFallbacks would return.
func (c *Controller) AreFallbacksUsable(urls []string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(urls) == 0 {
		return len(c.cluster.peers) == 0
	}
	return c.cluster.peerCountsByURL[urls[0]] > 0
}
