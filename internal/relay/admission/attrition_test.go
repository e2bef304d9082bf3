package admission

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// penalize tells c.relay of a penalty of each of the given edges, and of the cluster's reserve in use.
func (c *lossCluster) penalize(reserveUsed float64, indexes ...int) {
	loads := topology.Loads{ReceivedAt: c.now, ReserveUsed: reserveUsed}
	for _, index := range indexes {
		loads.Health.Penalties = append(loads.Health.Penalties, topology.Penalty{NodeID: c.getNode(index).ID})
	}
	c.relay.SetLoads(&loads)
}

func TestFailureAfterAPenaltyLowersOnlyIfTheReserveIsUsed(t *testing.T) {
	for _, test := range []struct {
		penalized     []int
		refillRate    float64
		expectedCount int
	}{{[]int{7, 13}, 0, 3}, {[]int{7, 13}, 2 * testRate, 0}, {[]int{7}, 0, 0},
		{[]int{7, 8}, 0, 0}, {[]int{0, 7}, 0, 0}, {nil, 0, 0}} {
		c := newLossCluster(1, 1)
		c.penalize(testRate-test.refillRate, test.penalized...)
		if c.isLowered(1) {
			t.Errorf("%+v: a viewer of a running relay was lowered", test)
		}
		c.addRelays(c.silent, 1)
		if count := c.countLowered(3, 1); count != test.expectedCount {
			t.Errorf("%+v: %d of 3 viewers of edge-0 were lowered", test, count)
		}
	}
}

func TestHandoffWhileAParentIsSilentBlamesNoEdge(t *testing.T) {
	c := newLossCluster(1, 1)
	parent := c.getNode(12)
	parent.Tier = topology.TierCentral
	c.penalize(testRate, 7, 13)
	c.relay.SetSilentPeers([]string{parent.ID})
	for index := range 12 {
		request := c.newResume(index % 3)
		request.Handoff = wire.HandoffUpstreamLost
		if decision := c.admit(request); decision.Action == Admit && decision.Rendition != highRendition {
			t.Fatalf("viewer %d was lowered", index)
		}
	}
	var report topology.Report
	if c.relay.FillReport(&report); len(report.Failovers) > 0 {
		t.Errorf("failovers = %v, expected none", report.Failovers)
	}
}

func TestViewerOfACollapsedRelayIsLoweredAlthoughThatAnswersProbes(t *testing.T) {
	c := newLossCluster(1, 1)
	c.penalize(testRate, 0, 7, 13)
	if count := c.countLowered(3, 1); count != 3 {
		t.Errorf("%d of 3 viewers of edge-0 were lowered, expected all", count)
	}
}
