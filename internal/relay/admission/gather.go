package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// An edge pulls its own copy of a stream for an audience between these bounds; see getLocalAudienceThreshold.
	// At the upper one, a copy of three renditions costs the site's link about a sixth of what it delivers.
	minLocalAudience = 2.5
	maxLocalAudience = 16
	// maxGatherEdgeCount edges must hold the region's audience of a gathered stream. A join reaches as many.
	maxGatherEdgeCount = 2
	// maxUnhintedRequestCount, within about demandHorizon, bounds the gathering while the directory is down.
	maxUnhintedRequestCount = 1.5
	// The mean session duration stays within these bounds, and starts at initialSessionDuration.
	minSessionDuration     = time.Second
	initialSessionDuration = 10 * time.Second
	maxSessionDuration     = time.Minute
	// sessionDurationWeight is the weight of each ended session in that mean.
	sessionDurationWeight = 0.05
)

// audienceEstimator estimates how many concurrent viewers each stream would have at this relay if none were redirected.
// By Little's law, that is the count of its arrivals with the mean session duration as the time constant.
type audienceEstimator struct {
	arrivals        streamCounter
	sessionDuration time.Duration
}

func (e *audienceEstimator) recordSession(duration time.Duration) {
	duration = min(max(duration, minSessionDuration), maxSessionDuration)
	e.sessionDuration += time.Duration(sessionDurationWeight * float64(duration-e.sessionDuration))
}

// getLocalAudienceThreshold returns the audience from which this edge serves a stream itself. It is lower than
// maxLocalAudience where that many viewers from every edge of the region would not fit at maxGatherEdgeCount.
func (c *Controller) getLocalAudienceThreshold() float64 {
	viewerCapacity := c.self.EgressRate / c.ledger.GetTypicalRate()
	regionEdgeCount := float64(len(c.cluster.regionEdges) + 1)
	return min(max(maxGatherEdgeCount*viewerCapacity/regionEdgeCount, minLocalAudience), maxLocalAudience)
}

// isGathered reports whether n should share another edge's copy of its stream, unless this edge has one.
func (c *Controller) isGathered(n *newcomer) bool {
	isSmall := c.audiences.arrivals.counts[n.streamHash] < c.getLocalAudienceThreshold()
	// Without hints a dead target stays eligible. A viewer's retries must then end the gathering.
	if c.tickedAt.Sub(c.hintedAt) >= staleLoadsAge {
		isSmall = isSmall && c.popularity.counts[n.streamHash] < maxUnhintedRequestCount
	}
	return isSmall && n.mayRedirect() && c.self.Tier == topology.TierEdge
}

// selectGatherTarget returns the edge that serves the region's viewers of a rendition that this one lacks, or nil.
func (c *Controller) selectGatherTarget(n *newcomer) *peer {
	if n.Hops > 0 || n.IsRepeated {
		return nil
	}
	if n.Waited == 0 {
		c.audiences.arrivals.add(n.streamHash)
	}
	isCarried := n.Rates != nil && !n.Unreserved.Has(n.rendition)
	if isCarried || c.prefersOwnCopy(n) || !c.isGathered(n) {
		return nil
	}
	target, score := c.findGatherTarget(n, func(p *peer) bool {
		return !p.hasLoad || p.getFree(ledger.PriorityNewcomer) >= n.cost.Rate
	})
	fitsHere := c.ledger.GetFree(ledger.PriorityNewcomer) >= n.cost.Rate
	if fitsHere && c.gatherWeights.computeScore(n.streamHash, &c.self, c.selfHash) > score {
		return nil
	}
	return target
}

// selectNextGatherTarget returns the edge for a gathered viewer that does not fit here, or nil. A random one would give
// each such viewer a copy of its own.
func (c *Controller) selectNextGatherTarget(n *newcomer) *peer {
	if n.Hops > 1 || n.Waited > 0 || !c.isGathered(n) {
		return nil
	}
	target, _ := c.findGatherTarget(n, func(p *peer) bool {
		return p.hasLoad && p.getFree(ledger.PriorityCrowd)-minSpillShare*p.EgressRate >= n.cost.Rate
	})
	return target
}

// findGatherTarget returns the eligible other edge of this region that has the highest score for n's stream, or nil.
func (c *Controller) findGatherTarget(n *newcomer, isEligible func(*peer) bool) (target *peer, bestScore float64) {
	for _, p := range c.cluster.regionEdges {
		score := c.gatherWeights.computeScore(n.streamHash, p.Node, p.hash)
		if score > bestScore && isEligible(p) && !c.isUnusable(p) {
			target, bestScore = p, score
		}
	}
	return target, bestScore
}
