package admission

import (
	"maps"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// markSilent gives the relay a view in which the first count edges are not alive.
func (c *lossCluster) markSilent(count int) {
	view := &topology.View{Nodes: maps.Clone(c.view.Nodes)}
	for index := range count {
		silent := *c.getNode(index)
		silent.Alive = false
		view.Nodes[silent.ID] = &silent
	}
	c.relay.SetView(view)
}

func (c *lossCluster) advanceWithoutHints(duration time.Duration) {
	for range duration / TickInterval {
		c.now = c.now.Add(TickInterval)
		c.relay.Tick(c.now, &c.evidence)
	}
}

func (c *lossCluster) requireNoDisplacement(t *testing.T) {
	t.Helper()
	if c.relay.RecordFailover(c.now, ComputeNodeTag(c.getNode(0))) {
		t.Error("an HLS player of edge-0 is displaced, expected an ordinary failover")
	}
	if c.isLowered(0) {
		t.Error("a native viewer of edge-0 was lowered, expected its rendition")
	}
}

func TestSiteCutLowersNobodyAtAnEdge(t *testing.T) {
	for _, viewDelay := range []time.Duration{0, 2 * time.Second} {
		for _, silentCount := range []int{lossRegionSize, lossRelayCount - 1} {
			c := newLossCluster(1, 1)
			c.advanceWithoutHints(3 * time.Second)
			c.advance(viewDelay)
			c.markSilent(silentCount)
			c.requireNoDisplacement(t)
		}
	}
}

func TestSiteCutLowersNobodyAtACentralRelay(t *testing.T) {
	c := newLossCluster(1, 1)
	c.relay.self.Tier = topology.TierCentral
	for count := range lossRelayCount {
		c.markSilent(count)
	}
	c.requireNoDisplacement(t)
}

func TestViewShowsALostRegionAfterASiteCutHasEnded(t *testing.T) {
	for _, tier := range []topology.Tier{topology.TierEdge, topology.TierCentral} {
		c := newLossCluster(1, 1)
		c.relay.self.Tier = tier
		c.advanceWithoutHints(3 * time.Second)
		c.advance(detectionTime)
		c.markSilent(lossRegionSize)
		if !c.relay.RecordFailover(c.now, ComputeNodeTag(c.getNode(0))) {
			t.Errorf("tier %v: an HLS player of the lost region is not displaced", tier)
		}
	}
}

func TestSuspectsStayFailedDuringASiteCut(t *testing.T) {
	c := newLossCluster(1, 1)
	c.advanceWithoutHints(2 * time.Second)
	c.countLowered(30, lossRegionSize)
	c.markSilent(lossRelayCount - 1)
	if !c.relay.RecordFailover(c.now, ComputeNodeTag(c.getNode(0))) {
		t.Error("an HLS player of the suspected region is not displaced")
	}
}
