package admission

import (
	"maps"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// gatherWeightSmoothing outlasts short sessions. A stream that moves has two copies until its viewers have left.
	gatherWeightSmoothing = 10 * time.Second
	// minGatherFreeShare keeps the weights of full edges equal.
	minGatherFreeShare = 0.15
)

// gatherWeights has the smoothed free share of the link of each edge of the region, this one included, by the hash of
// its ID. It follows the load hints alone, so that all edges agree. An edge that no hint has listed counts as empty.
type gatherWeights map[uint64]smoothedShare

type smoothedShare struct {
	value     float64
	updatedAt time.Time
}

// updateGatherWeights must not be given assumed loads.
func (c *Controller) updateGatherWeights(loads *topology.Loads) {
	now := loads.ReceivedAt
	c.hintedAt = now
	for _, load := range loads.Relays {
		if p := c.cluster.peersByID[load.NodeID]; p != nil && p.isRegionEdge {
			c.gatherWeights.record(p.hash, load.ReserveFree/p.EgressRate, now)
		} else if load.NodeID == c.self.ID {
			c.gatherWeights.record(c.selfHash, load.ReserveFree/c.self.EgressRate, now)
		}
	}
	maps.DeleteFunc(c.gatherWeights, func(_ uint64, share smoothedShare) bool {
		return now.Sub(share.updatedAt) > 10*gatherWeightSmoothing
	})
}

func (w gatherWeights) record(nodeHash uint64, freeShare float64, now time.Time) {
	share, isKnown := w[nodeHash]
	if !isKnown {
		share = smoothedShare{value: 1, updatedAt: now}
	}
	weight := ledger.GetSmoothingWeight(now.Sub(share.updatedAt), gatherWeightSmoothing)
	w[nodeHash] = smoothedShare{share.value + weight*(max(freeShare, minGatherFreeShare)-share.value), now}
}

// computeScore is a weighted rendezvous hash: node has the highest score for a number of groups in proportion to its
// link and the square of its free share. It hashes the stream's group, so that an edge pulls from few parents.
func (w gatherWeights) computeScore(streamHash uint64, node *topology.Node, nodeHash uint64) float64 {
	weight := node.EgressRate
	if share, isKnown := w[nodeHash]; isKnown {
		weight *= share.value * share.value
	}
	hash := topology.MixHash(topology.MixHash(streamHash%topology.GroupCount) ^ nodeHash)
	uniform := (float64(hash>>12) + 0.5) / (1 << 52)
	return weight / -math.Log(uniform)
}
