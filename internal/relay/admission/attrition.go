package admission

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Slow machines fail one after another, faster than the reserve is refilled. No burst of resumes shows that as a large
// loss, but the penalties do.

// minDemotedCount other relays make a failure part of a large loss. A single one that has recovered takes the viewers
// that the reserve does not hold, so one failure at a time lowers nobody.
const minDemotedCount = 2

// sumOutsideReserve returns the rate of the resumes that the healthy edges and cloud relays can still take.
func (c *Controller) sumOutsideReserve(loads *topology.Loads) float64 {
	rate := loads.Refill - loads.ReserveUsed
	for _, p := range c.cluster.peers {
		if !isCentral(p.Node) && !p.isDemoted() {
			rate += p.getReserve()
		}
	}
	for _, load := range loads.Relays {
		if p := c.cluster.peersByID[load.NodeID]; p != nil && isCentral(p.Node) {
			rate -= load.Refill
		}
	}
	return rate
}

// judgeAttrition lowers a viewer whose relay has failed it, while others are demoted and the reserve that is left would
// not hold that relay's viewers. evidence is nil for a handoff.
func (c *Controller) judgeAttrition(now time.Time, client *Client, evidence *probe) Verdict {
	left := c.findRelayBeyondReserve(client.Previous)
	switch {
	case left == nil:
		return VerdictKeep
	case evidence == nil && !c.hasLostCapacity(left):
		return VerdictKeep
	case evidence == nil, evidence.isDown, c.hasCollapsed(left), left.isDemoted() && client.Handoff == wire.HandoffUpstreamLost:
		c.extendLargeLoss(now)
		return VerdictLower
	case c.mayBeDownSoon(now, evidence):
		return VerdictPending
	}
	return VerdictKeep
}

// hasLostCapacity reports whether left hands viewers off for a fault of its own, and not for their paths.
func (c *Controller) hasLostCapacity(left *peer) bool {
	return left.isDemoted() && !slices.Contains(c.cluster.withheld.peers, left)
}

// hasCollapsed reports whether left offers nothing at all. It still answers probes, but sends its viewers no heartbeats.
func (c *Controller) hasCollapsed(left *peer) bool {
	return left.penaltyShare == 1 && c.hasLostCapacity(left)
}

// areSeveralDemoted reports whether minDemotedCount edges or cloud relays are demoted beside the one with the tag
// excluded. Those of a single region do not count if there are others: their viewers' network may have failed, which
// they cannot tell from a slow link.
func (c *Controller) areSeveralDemoted(excluded Tag) bool {
	var demoted []*topology.Node
	for _, p := range c.cluster.penalized {
		if p.isDemoted() && !isCentral(p.Node) && computeTag(p.hash) != excluded {
			demoted = append(demoted, p.Node)
		}
	}
	isElsewhere := func(node *topology.Node) bool { return node.CountSharedRisks(demoted[0]) == 0 }
	return len(demoted) >= minDemotedCount && (!c.cluster.hasFallbackDomains || slices.ContainsFunc(demoted, isElsewhere))
}

// findRelayBeyondReserve returns the relay with tag if others are demoted, and the reserve that is left would not hold
// its viewers. The central tier does not count: its parents need that capacity when one of them stalls.
func (c *Controller) findRelayBeyondReserve(tag Tag) *peer {
	if !c.areSeveralDemoted(tag) {
		return nil
	}
	index := slices.IndexFunc(c.cluster.peers, func(p *peer) bool { return computeTag(p.hash) == tag })
	if index < 0 || isCentral(c.cluster.peers[index].Node) {
		return nil
	}
	left := c.cluster.peers[index]
	lostRate := left.shares[ledger.PriorityCrowd] * left.EgressRate
	if lostRate <= usableCapacityShare*c.health.outsideReserve {
		return nil
	}
	return left
}

// getParentExcess returns the rate of the viewers that must leave a central relay while another has a penalty. At that
// one's next stall its subscribers come here, and each serves many viewers.
func (c *Controller) getParentExcess() float64 {
	isSlowParent := func(p *peer) bool { return isCentral(p.Node) && p.isDemoted() }
	if !isCentral(&c.self) || !slices.ContainsFunc(c.cluster.penalized, isSlowParent) {
		return 0
	}
	viewerRate := c.ledger.GetTotal(ledger.KindViewer, ledger.KindHLS).Rate
	return min(max(-c.ledger.GetFree(ledger.PriorityKeep), 0), viewerRate)
}
