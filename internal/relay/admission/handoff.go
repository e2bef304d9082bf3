package admission

import (
	"cmp"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Shares of the capacity elsewhere that a relay may use between two load hints.
const (
	rebalanceFactor = 0.5
	drainFactor     = 0.25
	handBackFactor  = 0.25
	// maxRebalanceShare of its own link is the most that a relay rebalances between two hints.
	maxRebalanceShare = 0.05
	maxLateMoveShare  = 0.01
	// handBackMinShare of its link must be free on a central relay before broadcasters return to it.
	handBackMinShare = 0.05
)

// GetOverload returns the rate that must leave at once for the link and the CPU to carry the rest.
func (c *Controller) GetOverload() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAdmissionDisabled {
		return 0
	}
	overload := c.getReserved() * c.resources.GetExcessShare(c.getLoad(), c.convertLimitToUsage(c.limits.drain))
	if c.getReserved() > lastResortShare*c.linkRate {
		overload = max(overload, c.getReserved()-c.limits.drain)
	}
	return overload
}

// GetViewerSurplus returns the requested rate of the viewers that should move,
// if there is capacity elsewhere: to refill the reserve, and to be upgraded.
func (c *Controller) GetViewerSurplus() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	surplus := 0.0
	if c.cluster.refill.budget > 0 {
		surplus = c.getReserveUsed()
	}
	if c.cluster.rebalance.budget > 0 && c.deficit > 0 {
		surplus = max(surplus, c.deficit-c.getRefillCapacity()+c.limits.upgradeMargin)
	}
	return min(surplus, c.viewerRate+c.deficit)
}

// GetCentralViewerExcess returns the rate of the viewers that are in a central
// relay's headroom. They move into the others' reserves, ahead of the queue,
// because nothing else can absorb the failure of another central relay.
func (c *Controller) GetCentralViewerExcess() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.self.Tier != topology.TierCentral {
		return 0
	}
	return min(c.getReserved()-c.limits.broadcaster, c.viewerRate, maxRebalanceShare*c.linkRate)
}

// GetBroadcasterSurplus returns the rate of the broadcasters that should move when there is capacity elsewhere.
func (c *Controller) GetBroadcasterSurplus() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.self.Tier != topology.TierCentral {
		return c.gatewayRate
	}
	return c.gatewayRate + c.parentRate - c.limits.broadcaster - handBackMinShare*c.linkRate
}

// PickViewerTarget returns the base URL to hand off a viewer of the given cost
// to. It returns false once the capacity elsewhere is used up until the next hint.
func (c *Controller) PickViewerTarget(reason wire.HandoffReason, cost float64) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	k := &c.cluster
	var target *peer
	switch reason {
	case wire.HandoffRebalance:
		if target = k.refill.drawWithinBudget(c.random, cost); target == nil {
			target = k.rebalance.drawWithinBudget(c.random, cost)
		}
		if target != nil {
			c.refill.recordRelease(-cost) // it will not be in a reserve
		}
	case wire.HandoffDrain:
		target = c.drawDrainTarget(cost, &k.spill[spillRegion], &k.spill[spillEdge], &k.spill[spillCloud])
	case wire.HandoffOverload:
		target = k.resume.drawWithinBudget(c.random, cost)
	default:
		return getURL(c.drawResumeTarget())
	}
	if target != nil && reason != wire.HandoffOverload && slices.Contains(k.silentIDs, target.ID) {
		return "", false
	}
	return getURL(target)
}

// SetSilentPeers names the nodes to which no viewer is sent that can also stay. The load hints list a failed relay for
// seconds, and a viewer does not read while it waits for a handoff's target, just when the failure has made it late.
func (c *Controller) SetSilentPeers(ids []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cluster.silentIDs = ids
}

// PickLateViewerTarget is PickViewerTarget for a viewer that is late while this relay is not overloaded. Many late viewers
// have slow paths of their own, so only maxLateMoveShare of the link moves between two hints.
func (c *Controller) PickLateViewerTarget(cost float64) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cluster.lateMoveBudget <= 0 {
		return "", false
	}
	c.cluster.lateMoveBudget -= cost
	return getURL(c.cluster.resume.drawWithinBudget(c.random, cost))
}

// PickBroadcasterTarget is PickViewerTarget for a broadcaster.
func (c *Controller) PickBroadcasterTarget(reason wire.HandoffReason, cost float64) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	k := &c.cluster
	central, cloud, edge := &k.gateways[0], &k.gateways[1], &k.gateways[2]
	var target *peer
	switch {
	case reason == wire.HandoffDrain:
		target = c.drawDrainTarget(cost, central, cloud, edge)
	case reason == wire.HandoffOverload && central.getTotal() >= cost:
		target = central.draw(c.random)
	case reason != wire.HandoffRebalance:
		target = c.drawResumeTarget()
	case c.self.Tier == topology.TierCentral:
		target = cmp.Or(central.drawWithinBudget(c.random, cost), c.drawDrainTarget(cost, cloud, edge))
	default:
		if target = central.drawWithinBudget(c.random, cost); target != nil && target.getFreeCapacity(target.limits.broadcaster) < handBackMinShare*target.EgressRate {
			target = nil
		}
	}
	return getURL(target)
}

// drawDrainTarget prefers the first of preferred that could take all of this
// relay's clients twice over, and otherwise spreads them over all free capacity.
func (c *Controller) drawDrainTarget(cost float64, preferred ...*pool) *peer {
	target := c.cluster.drain.drawWithinBudget(c.random, cost)
	for _, candidates := range preferred {
		if target != nil && candidates.getTotal() >= 2*max(c.viewerRate+c.gatewayRate, cost) {
			return candidates.draw(c.random)
		}
	}
	return target
}

func getURL(target *peer) (string, bool) {
	if target == nil {
		return "", false
	}
	return target.GetResumeURL(), true
}

// GetEntryURL returns the public URL of the relay whose resume URL is given, or resumeURL if that relay is no longer usable.
func (c *Controller) GetEntryURL(resumeURL string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, p := range c.cluster.peers {
		if p.GetResumeURL() == resumeURL {
			return p.PublicURL
		}
	}
	return resumeURL
}
