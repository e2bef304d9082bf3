package admission

import (
	"slices"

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

// isDisplacedByAttrition reports whether the viewer of request leaves a relay that has failed it, while others are
// demoted and the reserve that is left would not hold its viewers. The central tier does not count: its parents
// need that capacity when one of them stalls.
func (c *Controller) isDisplacedByAttrition(request *ViewerRequest) bool {
	isLeft := func(p *peer) bool { return computeTag(p.hash) == request.Previous }
	demotedCount := 0
	for _, p := range c.cluster.penalized {
		if p.isDemoted() && !isCentral(p.Node) && !isLeft(p) {
			demotedCount++
		}
	}
	if demotedCount < minDemotedCount {
		return false
	}
	index := slices.IndexFunc(c.cluster.peers, isLeft)
	if index < 0 || isCentral(c.cluster.peers[index].Node) {
		return false
	}
	left := c.cluster.peers[index]
	lostRate := left.shares[ledger.PriorityCrowd] * left.EgressRate
	return lostRate > usableCapacityShare*c.health.outsideReserve && c.hasFailedViewer(left, request)
}

// hasFailedViewer reports whether the viewer of request leaves left for a fault of that relay, and not of its own path.
func (c *Controller) hasFailedViewer(left *peer, request *ViewerRequest) bool {
	if request.Handoff == wire.HandoffOverload {
		hasLostCapacity := !slices.Contains(c.cluster.withheld.peers, left)
		return left.isDemoted() && hasLostCapacity
	}
	if !c.hasLostRelay(&request.Client) || request.Evidence == NoEvidence {
		return false
	}
	// One viewer alone may have a path that fails. When many have, they leave this relay as fast as they arrive.
	history := &c.loss.failovers
	namedCount := float64(history.all.counts[request.Previous]) - history.countCancelled()
	return namedCount > 1 || left.isDemoted() && namedCount > 0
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
