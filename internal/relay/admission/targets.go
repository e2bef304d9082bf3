package admission

import (
	"cmp"
	"slices"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Tag is a result of topology.ComputeTag.
type Tag uint16

// TagMask covers the bits of a Tag.
const TagMask = topology.TagMask

func computeTag(idHash uint64) Tag { return Tag(topology.ComputeTag(idHash)) }

// ComputeNodeTag returns the Tag of node.
func ComputeNodeTag(node *topology.Node) Tag { return computeTag(topology.HashString(node.ID)) }

// GetTag returns this relay's Tag.
func (c *Controller) GetTag() Tag { return ComputeNodeTag(&c.self) }

// findPeer returns a peer that has tag, or nil.
func (k *cluster) findPeer(tag Tag) *peer {
	if index := slices.IndexFunc(k.peers, func(p *peer) bool { return computeTag(p.hash) == tag }); index >= 0 {
		return k.peers[index]
	}
	return nil
}

// drawSpillTarget returns a relay with capacity for a newcomer or nil.
func (c *Controller) drawSpillTarget(rate float64) *peer {
	for index := range spillPoolCount {
		if target := c.cluster.spill[index].drawWithinBudget(c.random, rate+c.cluster.redirectOverhead); target != nil {
			return target
		}
	}
	return nil
}

// drawResumeTarget returns a relay likely to have reserve left, or nil if there is no other relay. It returns one with
// the tag avoided, which may be 0, only if there is no further choice.
func (c *Controller) drawResumeTarget(avoided Tag) *peer {
	k := &c.cluster
	if target := cmp.Or(k.resume.drawOther(c.random, avoided), k.fallbacks.drawOther(c.random, avoided)); target != nil {
		return target
	}
	return k.fallbacks.draw(c.random)
}

// PickViewerTarget returns the base URL to hand off a viewer of the given rate to. It returns false once the capacity
// elsewhere is used up until the next hint.
func (c *Controller) PickViewerTarget(reason wire.HandoffReason, rate float64) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return getURL(c.drawViewerTarget(reason, rate))
}

func (c *Controller) drawViewerTarget(reason wire.HandoffReason, rate float64) (target *peer) {
	k := &c.cluster
	switch reason {
	case wire.HandoffOverload:
		return c.drawOverloadTarget(rate)
	case wire.HandoffRebalance:
		if target = k.refill.drawWithinBudget(c.random, rate); target == nil {
			target = k.rebalance.drawWithinBudget(c.random, rate)
		}
		if target != nil {
			c.recordRelease(-rate) // it will not be in a reserve
		}
	case wire.HandoffDrain:
		target = c.drawDrainTarget(rate, &k.outsideDrain)
	default:
		return cmp.Or(k.outsideSite.draw(c.random), c.drawResumeTarget(0))
	}
	if target != nil && slices.Contains(k.silentIDs, target.ID) {
		return nil
	}
	return target
}

// drawOverloadTarget prefers free capacity, since a viewer that lands in a reserve must move again. The own rack comes
// last: its relays may lack CPU too, and look free because they have just shed their viewers.
func (c *Controller) drawOverloadTarget(rate float64) *peer {
	k := &c.cluster
	for _, isInRack := range [...]bool{false, true} {
		isEligible := func(p *peer) bool { return isInRack == (p.Rack != "" && p.Rack == c.self.Rack) }
		for _, candidates := range [...]*pool{&k.unreserved, &k.outsideSite, &k.withheld, &k.centralDrain} {
			if target := candidates.drawMatchingWithinBudget(c.random, rate, isEligible); target != nil {
				return target
			}
		}
	}
	return nil
}

// PickLostViewerTarget is PickViewerTarget for a viewer whose stream has no source here, and which has stayed after
// handoffCount handoffs. The hints of a relay that is cut off are stale, and older clients follow no redirect then. So
// after each maxOutsideHops attempts, one goes to the central tier, which keeps more capacity back.
func (c *Controller) PickLostViewerTarget(handoffCount int) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if handoffCount%(maxOutsideHops+1) == maxOutsideHops {
		return getURL(cmp.Or(c.cluster.centralDrain.draw(c.random), c.drawResumeTarget(0)))
	}
	return getURL(c.drawViewerTarget(wire.HandoffUpstreamLost, 0))
}

// SetSilentPeers names the nodes to which no viewer is sent that can also stay. The load hints list a failed relay for
// seconds, and a viewer does not read while it waits for a handoff's target, just when the failure has made it late.
func (c *Controller) SetSilentPeers(ids []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cluster.silentIDs = ids
	c.observeSilentParents(ids)
}

// PickLateViewerTarget is PickViewerTarget for a viewer that is late while this relay is not overloaded. Many late
// viewers have slow paths of their own, so only maxLateMoveShare of the link moves between two hints.
func (c *Controller) PickLateViewerTarget(rate float64) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cluster.lateMoveBudget <= 0 {
		return "", false
	}
	c.cluster.lateMoveBudget -= rate
	return getURL(c.drawViewerTarget(wire.HandoffOverload, rate))
}

func (c *Controller) drawSellerTarget(reason wire.HandoffReason, rate float64) *peer {
	central, cloud, edge := &c.cluster.gateways[0], &c.cluster.gateways[1], &c.cluster.gateways[2]
	switch {
	case reason == wire.HandoffDrain:
		return c.drawDrainTarget(rate, central, cloud, edge)
	case reason == wire.HandoffOverload && central.getTotal() >= rate:
		return central.draw(c.random)
	case reason == wire.HandoffOverload:
		return c.drawResumeTarget(0)
	}
	target := central.drawWithinBudget(c.random, rate)
	// Sellers that leave for a penalty alone would gain nothing outside the site.
	if target == nil && c.self.Tier == topology.TierCentral && !c.health.monitor.HasRelapsed() {
		return c.drawDrainTarget(rate, cloud, edge)
	}
	return target
}

// drawDrainTarget prefers the first of preferred that could take all of this
// relay's clients twice over, and otherwise spreads them over all free capacity.
func (c *Controller) drawDrainTarget(rate float64, preferred ...*pool) *peer {
	target := c.cluster.drain.drawWithinBudget(c.random, rate)
	if target == nil {
		return nil
	}
	clientRate := c.ledger.GetReserved() - c.ledger.GetTotal(ledger.KindSubscriptions).Rate
	for _, candidates := range preferred {
		if candidates.getTotal() >= 2*max(clientRate, rate) {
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

// GetEntryURL returns the public URL of the relay that has resumeURL, or resumeURL if that relay is no longer usable.
func (c *Controller) GetEntryURL(resumeURL string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findEntryURL(resumeURL)
}

func (c *Controller) findEntryURL(resumeURL string) string {
	for _, p := range c.cluster.peers {
		if p.GetResumeURL() == resumeURL {
			return p.PublicURL
		}
	}
	return resumeURL
}
