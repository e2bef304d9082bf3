package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// spillFactor scales a relay's even share of the free capacity elsewhere. Above
	// 1, capacity still fills when only some relays overflow; the budget is what
	// keeps many relays from overloading one peer on stale loads.
	spillFactor = 1.5
	// contendedRedirectOverhead applies while the queue alone would fill all free capacity. Every relay then spends its
	// whole budget at every hint, and with small segments the target's responses would put its link seconds behind.
	contendedRedirectOverhead = 12 * defaultRefusalSize
	// minSpillShare of a peer's link must be free; less is churn that its own queue takes.
	minSpillShare = 0.01
	// Without a hint for staleLoadsAge, every peer is assumed to have assumedFreeShare free.
	staleLoadsAge    = 4 * time.Second
	assumedFreeShare = 0.05

	// Shares of the capacity elsewhere that a relay may use between two hints.
	rebalanceFactor = 0.9
	drainFactor     = 0.25
	handBackFactor  = 0.25
	// Shares of its own link that a relay may move between two hints.
	maxRebalanceShare = 0.1
	maxLateMoveShare  = 0.01
)

// peer is another usable relay.
type peer struct {
	*topology.Node
	hash         uint64
	shares       ledger.Shares
	isRegionEdge bool
	penaltyShare float64 // 1 less its health factor, by the latest hint
	// reserveFree is from the latest loads; hasLoad is false if they omit the peer.
	reserveFree float64
	resumeFree  float64 // the part of it that the site's link carries too
	hasLoad     bool
}

// getFree estimates the peer's free capacity at priority.
func (p *peer) getFree(priority ledger.Priority) float64 {
	return p.reserveFree - (p.shares[ledger.PriorityResume]-p.shares[priority])*p.EgressRate
}

// getReserve returns the rate that the peer keeps from new viewers for resumes.
func (p *peer) getReserve() float64 {
	return (p.shares[ledger.PriorityResume] - p.shares[ledger.PriorityCrowd]) * p.EgressRate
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
	ownShares    ledger.Shares
	parentShare  float64 // see ledger.GetParentShare; 0 before the first view
	maxLoad      float64 // of viewers, or 0 before the first view; see ledger.Links.ComputeMaxViewerRate
	peers        []*peer
	peersByID    map[string]*peer
	fallbackURLs map[string]bool // of the pool fallbacks
	avoidedURLs  map[string]bool // of the demoted peers, if there are enough others
	regionEdges  []*peer
	silentIDs    []string
	hotStreams   map[string][]topology.Slot // of the view
	penalized    []*peer
	withheld     pool // by topology.Penalty.WithheldRate

	// See indexFallbacks.
	fallbacks, regionFallbacks, centralFallbacks pool
	hasFallbackDomains                           bool // the pool fallbacks spans several failure domains
	reserveShare                                 float64

	loadsAt       time.Time
	spill         [spillPoolCount]pool // by capacity for newcomers
	drain, resume pool                 // by capacity at those priorities
	unreserved    pool                 // by capacity outside the reserve
	// A viewer at a central relay loads the link that the whole site shares, so it goes there last.
	outsideSite, outsideDrain pool    // resume and drain, without the central tier
	centralDrain              pool    // the rest of drain
	gateways                  [3]pool // central, cloud, edge; by capacity for broadcasters
	spillRate                 float64 // sum of the spill budgets
	redirectOverhead          float64 // charged to those budgets for each newcomer, besides its cost
	rebalance                 pool    // by this relay's share of the capacity that the peer itself does not need
	refill                    pool    // by capacity for the viewers in this relay's reserve
	transfer                  pool    // the peers that serve younger tickets than minTransferWait
	minTransferWait           time.Duration
	lateMoveBudget            float64
	cloudFreePerRelay         float64
	queuedRatePerRelay        float64

	queue          topology.QueueHint
	usableFree     float64       // the part of queue.FreeRate that is not in pieces smaller than a viewer
	reserveUsed    float64       // see topology.Loads
	minOrderedWait time.Duration // see isOvertaking

	upgradableBefore, upgradedBefore time.Time // see GetUpgradeTimes
}

// SetView updates the peers and the reserve. Call SetLoads afterwards.
func (c *Controller) SetView(view *topology.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	k := &c.cluster
	c.observeView(view)
	k.removeChangedPeers(view)
	k.hotStreams = view.HotStreams
	var links ledger.Links
	for _, node := range view.Nodes {
		if node.Role != topology.RoleRelay || !node.IsUsable() {
			continue
		}
		links.Add(node.Tier, node.EgressRate, 1)
		if node.ID != c.self.ID && k.peersByID[node.ID] == nil {
			added := &peer{Node: node, hash: topology.HashString(node.ID)}
			k.peers, k.peersByID[node.ID] = append(k.peers, added), added
		}
	}
	slices.SortFunc(k.peers, func(a, b *peer) int { return cmp.Compare(a.ID, b.ID) })
	fleet := links.ComputeFleet(c.settings.ReserveFactor)
	c.ledger.SetFleet(fleet)
	k.ownShares = ledger.GetShares(c.self.Tier, fleet)
	k.parentShare = ledger.GetParentShare(c.self.Tier, fleet)
	c.indexPeers(fleet)
	c.weighSiteShare()
	c.setDomainReserve(view.Policy)
	k.maxLoad = links.ComputeMaxViewerRate(c.self.Tier, c.self.EgressRate, c.settings.ReserveFactor)
}

// indexPeers sets what follows from the view alone: the peers' limits, and the pools of fallbacks.
func (c *Controller) indexPeers(fleet ledger.Fleet) {
	k := &c.cluster
	k.regionEdges, k.reserveShare = nil, fleet.ReserveShare
	for _, p := range k.peers {
		p.shares, p.hasLoad = ledger.GetShares(p.Tier, fleet), false
		if p.isRegionEdge = c.getSpillIndex(p) == spillRegion; p.isRegionEdge {
			k.regionEdges = append(k.regionEdges, p)
		}
	}
	k.indexFallbacks()
}

// removeChangedPeers keeps the peers whose entry view shares with the previous view. Every relay applies
// every change, so rebuilding all peers would cost the square of the fleet for each node that joins.
func (k *cluster) removeChangedPeers(view *topology.View) {
	if k.peersByID == nil {
		k.peersByID, k.fallbackURLs, k.avoidedURLs = map[string]*peer{}, map[string]bool{}, map[string]bool{}
	}
	k.peers = slices.DeleteFunc(k.peers, func(p *peer) bool {
		if view.Nodes[p.ID] == p.Node && p.IsUsable() {
			return false
		}
		delete(k.peersByID, p.ID)
		return true
	})
}

// SetLoads renews the redirect budgets from the directory's latest hint.
func (c *Controller) SetLoads(loads *topology.Loads) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setLoads(loads)
	c.observeCapacity(loads)
	c.applyHealthHint(loads)
	c.updateGatherWeights(loads)
	c.observeCopySupply(loads)
}

func (c *Controller) setLoads(loads *topology.Loads) {
	k := &c.cluster
	k.loadsAt, k.queue, k.reserveUsed = loads.ReceivedAt, loads.Queue, loads.ReserveUsed
	// An upgrade follows the others' knowledge of it by one hint.
	k.upgradableBefore = k.upgradedBefore
	if loads.UpgradedBefore.After(k.upgradedBefore) {
		k.upgradedBefore = loads.UpgradedBefore
	}
	c.queue.reportedRates = [...]float64{c.queue.reportedRates[1], c.queue.reportedRates[2], c.queue.total.rate}
	c.site.SetHint(loads.ReceivedAt, loads.SiteLink)
	senders := k.countSenders(loads)
	c.fillPools(loads, senders)
	c.setBudgets(loads, senders)
	c.renewHolds()
}

// listHintedPools returns the pools that fillPools fills.
func (k *cluster) listHintedPools() []*pool {
	pools := []*pool{
		&k.drain, &k.rebalance, &k.refill, &k.resume, &k.outsideSite, &k.outsideDrain, &k.centralDrain, &k.unreserved,
	}
	for index := range k.spill {
		pools = append(pools, &k.spill[index])
	}
	for index := range k.gateways {
		pools = append(pools, &k.gateways[index])
	}
	return pools
}

// fillPools weighs the peers that loads lists.
func (c *Controller) fillPools(loads *topology.Loads, senders senderCounts) {
	k := &c.cluster
	for _, p := range k.listHintedPools() {
		p.reset()
	}
	for _, p := range k.peers {
		p.hasLoad = false
	}
	for _, load := range loads.Relays {
		p := k.peersByID[load.NodeID]
		if p == nil || c.isUnusable(p) {
			continue
		}
		p.hasLoad, p.reserveFree, p.resumeFree = true, load.ReserveFree, load.ReserveFree
		spillIndex := c.getSpillIndex(p)
		k.spill[spillIndex].add(p, load.Free-minSpillShare*p.EgressRate)
		k.gateways[slices.Index(gatewayTiers[:], p.Tier)].add(p, p.getFree(ledger.PrioritySeller))
		k.drain.add(p, p.getFree(ledger.PriorityDrain))
		unreserved := load.Refill - c.ledger.GetTypicalRate()
		k.refill.add(p, min(unreserved, maxRefillShare*p.EgressRate))
		k.unreserved.add(p, unreserved)
		if p.Tier == topology.TierCentral {
			p.resumeFree = loads.SiteLink.LimitResumeRate(load.ReserveFree)
			k.resume.add(p, p.resumeFree)
			k.centralDrain.add(p, loads.SiteLink.LimitResumeRate(p.getFree(ledger.PriorityDrain)))
			continue
		}
		k.resume.add(p, load.ReserveFree)
		k.outsideDrain.add(p, p.getFree(ledger.PriorityDrain))
		k.outsideSite.add(p, load.ReserveFree)
		k.rebalance.add(p, (load.Spare-minSpillShare*p.EgressRate)/senders[max(spillIndex, spillEdge)])
	}
}

func (c *Controller) getSpillIndex(p *peer) int {
	switch {
	case p.Tier == topology.TierCentral:
		return spillCentral
	case p.Tier == topology.TierCloud:
		return spillCloud
	case p.Region == c.self.Region:
		return spillRegion
	}
	return spillEdge
}

// setBudgets gives this relay its share of each pool until the next hint.
func (c *Controller) setBudgets(loads *topology.Loads, senders senderCounts) {
	k, linkRate := &c.cluster, c.ledger.GetLinkRate()
	relayCount, sampleCount := senders[spillCentral], senders[spillEdge]
	totalFree := 0.0
	k.spillRate, k.redirectOverhead = 0, 0
	for index := range k.spill {
		k.spill[index].budget = k.spill[index].getTotal() * spillFactor / senders[index]
		k.spillRate += k.spill[index].budget
		totalFree += k.spill[index].getTotal() * relayCount / max(senders[index], sampleCount)
	}
	if rate := c.ledger.GetTypicalRate(); loads.QueuedRate > totalFree {
		k.redirectOverhead = contendedRedirectOverhead
		k.spillRate *= rate / (rate + contendedRedirectOverhead)
	}
	k.cloudFreePerRelay = k.spill[spillCloud].getTotal() / senders[spillCloud]
	k.queuedRatePerRelay = loads.QueuedRate / relayCount
	k.rebalance.budget = min(rebalanceFactor*(k.rebalance.getTotal()-k.queuedRatePerRelay), maxRebalanceShare*linkRate)
	k.lateMoveBudget = maxLateMoveShare * linkRate
	c.planRefill(loads, sampleCount, relayCount)
	c.planOrder(loads, senders)
	k.outsideSite.budget, k.centralDrain.budget = k.outsideSite.getTotal(), k.centralDrain.getTotal()
	k.unreserved.budget = k.unreserved.getTotal()
	k.drain.budget = drainFactor * k.drain.getTotal()
	k.gateways[0].budget = handBackFactor * k.gateways[0].getTotal() / relayCount
}

// senderCounts has, for each pool of spill targets, about how many relays hear of each of its members.
type senderCounts [spillPoolCount]float64

// countSenders goes by the size of the sample. All hear of the central relays, which are oversampled, and of the cloud
// relays while few have capacity.
func (k *cluster) countSenders(loads *topology.Loads) senderCounts {
	relayCount := float64(len(k.peers) + 1)
	counts := senderCounts{spillRegion: 1, spillEdge: 1, spillCentral: relayCount}
	freeCloudCount := 0.0
	for _, load := range loads.Relays {
		p := k.peersByID[load.NodeID]
		if p == nil {
			continue
		}
		counts[spillEdge]++
		if p.isRegionEdge {
			counts[spillRegion]++
		}
		if p.Tier == topology.TierCloud && load.Free > 0 {
			freeCloudCount++
		}
	}
	listedShare := min(freeCloudCount/float64(max(loads.FreeCloudCount, 1)), 1)
	counts[spillCloud] = max(counts[spillEdge], listedShare*relayCount)
	return counts
}

// refreshStaleLoads keeps spilling possible, at a low rate, while the directory is down.
func (c *Controller) refreshStaleLoads(now time.Time) {
	if now.Sub(c.cluster.loadsAt) < staleLoadsAge {
		return
	}
	// Backdated, so that the assumption is renewed every second.
	loads := topology.Loads{ReceivedAt: now.Add(time.Second - staleLoadsAge)}
	loads.Refill = max(c.ledger.GetFree(ledger.PriorityBalance), 0) * float64(len(c.cluster.peers)+1)
	loads.Queue.Add(&topology.Report{
		Waits: c.queue.computeWaits(), TurnoverRate: int64(c.forecast.turnoverRate),
		Free: max(c.getFree(ledger.PriorityCrowd), 0), ViewerRate: c.ledger.GetViewerTotal().Rate,
	})
	for _, p := range c.cluster.peers {
		free := assumedFreeShare * p.EgressRate
		loads.Relays = append(loads.Relays, topology.RelayLoad{NodeID: p.ID, Free: free, ReserveFree: free + p.getReserve()})
	}
	c.setLoads(&loads)
	if c.loss.capacityAt.IsZero() { // one relay's load says less about the cluster than an old hint does
		c.observeCapacity(&loads)
	}
	c.cluster.gateways[0].budget = 0
}
