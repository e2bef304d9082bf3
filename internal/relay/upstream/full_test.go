package upstream

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func (n *node) reportFull(isFull bool) {
	n.router.Observe(Observations{IsFull: isFull})
	n.run(chunkDuration)
}

// listRankedParents returns the holders of testStream in the order of n's preference.
func (n *node) listRankedParents() (parents []*node) {
	for _, slot := range n.router.listRankedSlots(n.view, testStream, topology.HashString(testStream)) {
		parents = append(parents, n.findNode(slot.Holder))
	}
	return parents
}

func TestParentThatIsLateStaysFull(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	for _, parent := range edge.listRankedParents() {
		parent.reportFull(true)
		parent.backlogDelay = 2 * link.StalenessLimit
	}
	if n.run(5 * time.Second); !edge.router.IsParentFull(testStream) {
		t.Error("IsParentFull = false with two parents that are full and late, expected true")
	}
}

func TestFullnessIsThatOfTheParentInUse(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	parents := edge.listRankedParents()
	parents[0].isFull = true
	edge.addViewer(false)
	n.run(chunkDuration)
	edge.expectSources(parents[1].ID)
	if parents[1].reportFull(true); !edge.router.IsParentFull(testStream) {
		t.Error("IsParentFull = false for a route at its second parent, which is full, expected true")
	}
}

func TestEdgesReturnToAFullParentGradually(t *testing.T) {
	const edgeCount = 40
	n := newNetwork(t, edgeCount)
	parents := n.findNode("edge-0").listRankedParents()
	parent := parents[0]
	parents[1].reportFull(true)
	countOpenEdges := func() (count int) {
		for _, each := range n.nodes {
			if each.Tier == topology.TierEdge && !each.router.IsParentFull(testStream) {
				count++
			}
		}
		return count
	}
	if parent.reportFull(true); countOpenEdges() != 0 {
		t.Fatalf("%d edges add renditions at a full parent, expected 0", countOpenEdges())
	}
	parent.reportFull(false)
	if n.run(400 * time.Millisecond); countOpenEdges() > edgeCount/4 {
		t.Errorf("%d of %d edges add renditions within 0.5 s, expected at most a quarter", countOpenEdges(), edgeCount)
	}
	if n.run(4 * time.Second); countOpenEdges() != edgeCount {
		t.Errorf("%d of %d edges add renditions after 4.5 s, expected all", countOpenEdges(), edgeCount)
	}
}

func TestStreamIsAddedAtAHolderThatIsNotFull(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	parents := edge.listRankedParents()
	if parents[0].reportFull(true); edge.router.IsParentFull(testStream) {
		t.Error("IsParentFull = true for a stream with a free holder, expected false")
	}
	edge.addViewer(false)
	n.run(2 * failbackDelay)
	edge.expectSources(parents[1].ID)
}

func TestStatusSubscriptionDoesNotLingerAtAFullParent(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	for _, parent := range edge.listRankedParents() {
		parent.reportFull(true)
	}
	subscription := edge.table.Subscribe(testStream, live.Lease{}, &viewer{node: edge})
	n.run(chunkDuration)
	subscription.Close()
	n.run(chunkDuration)
	edge.expectSources()
}

func TestStreamIsAddedAtAFullHolderBeforeAnExhaustedOne(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	parents := edge.listRankedParents()
	for _, parent := range parents {
		parent.router.Observe(Observations{IsFull: true, IsExhausted: true})
	}
	if n.run(chunkDuration); !edge.router.IsParentExhausted(testStream) {
		t.Error("IsParentExhausted = false while all holders are exhausted, expected true")
	}
	parents[1].reportFull(true)
	if n.run(maxFullHoldTime); edge.router.IsParentExhausted(testStream) || !edge.router.IsParentFull(testStream) {
		t.Error("IsParentExhausted = true or IsParentFull = false with a holder that is only full, expected neither")
	}
	edge.addViewer(false)
	n.run(2 * failbackDelay)
	edge.expectSources(parents[1].ID)
}
