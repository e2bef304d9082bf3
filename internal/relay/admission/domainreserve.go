package admission

import (
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// setDomainReserve keeps this relay's part of topology.ReserveDomain from upgrades. It follows the peers of a new view.
//
// Only edges form the domains that it covers. A reserve for a cloud zone would be rented in that zone, and so grow itself.
func (c *Controller) setDomainReserve(policy topology.Policy) {
	hold := ledger.Hold{Reason: ledger.HoldDomainReserve, BlockedPriorities: ledger.Upgrades}
	if policy.Reserve == topology.ReserveDomain && !isCentral(&c.self) {
		largestRate, totalRate := c.sumDomainRates()
		// With this factor, the loss of that domain is no large loss.
		share := ledger.ComputeReserveShare(largestRate, totalRate, 1/usableCapacityShare)
		hold.Rate = share*c.self.EgressRate - c.getReserveRate()
	}
	c.ledger.SetHold(hold)
}

// sumDomainRates returns the link rate of the largest domain of edges, and that of all relays outside the site.
func (c *Controller) sumDomainRates() (largestRate, totalRate float64) {
	rates := map[string]float64{}
	addRelay := func(node *topology.Node) {
		if !isCentral(node) {
			totalRate += node.EgressRate
		}
		if node.Tier == topology.TierEdge {
			domain := node.GetFailureDomain()
			rates[domain] += node.EgressRate
			largestRate = max(largestRate, rates[domain])
		}
	}
	addRelay(&c.self)
	for _, p := range c.cluster.peers {
		addRelay(p.Node)
	}
	return largestRate, totalRate
}

func (c *Controller) getReserveRate() float64 {
	shares := &c.cluster.ownShares
	return (shares[ledger.PriorityResume] - shares[ledger.PriorityCrowd]) * c.self.EgressRate
}
