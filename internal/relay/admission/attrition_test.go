package admission

import (
	"slices"
	"testing"
	"time"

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

// isFoundDown reports whether resumes from the relay with index show it as down within minProbeTimeout.
func (c *lossCluster) isFoundDown(index int) bool {
	for range minProbeTimeout/VerdictPollInterval + 1 {
		c.relay.JudgeFailover(c.now, &c.newResume(index).Client)
		c.answerProbes()
		c.now = c.now.Add(VerdictPollInterval)
	}
	return c.relay.IsDown(c.getNode(index).ID)
}

func TestAnswerToASampleDoesNotExtendThePeersNextProbe(t *testing.T) {
	c := newLossCluster(1, 1)
	c.addRelays(c.silent, 2)
	c.countLowered(2, 2) // the rest of their region is sampled, and answers
	c.advance(TickInterval)
	if c.addRelays(c.silent, 3); !c.isFoundDown(2) {
		t.Errorf("edge-2 is not down after %v of silence", minProbeTimeout)
	}
}

func TestViewersThatLeaveInAPauseDoNotExtendProbes(t *testing.T) {
	for _, hasPaused := range []bool{true, false} {
		c := newLossCluster(1, 1)
		if hasPaused {
			c.now = c.now.Add(time.Second)
		}
		c.tick()
		for _, entry := range slices.Collect(c.relay.ledger.ListViewers()) {
			c.relay.Release(entry)
		}
		c.advance(time.Second)
		if c.addRelays(c.silent, 1); c.isFoundDown(0) != hasPaused {
			t.Errorf("hasPaused = %t: edge-0 is down after %v: %t", hasPaused, minProbeTimeout, !hasPaused)
		}
	}
}

func TestStalledPeerDoesNotExtendTheProbesOfOthers(t *testing.T) {
	for _, isDemoted := range []bool{true, false} {
		c := newLossCluster(1, 1)
		var reportLate func(time.Time, bool)
		stalled, start := c.getNode(7), c.relay.probes.start
		c.relay.SetProber(func(address string, report func(time.Time, bool)) {
			if address != stalled.Address {
				start(address, report)
			} else if reportLate == nil {
				reportLate = report
			}
		})
		c.relay.JudgeFailover(c.now, &c.newResume(7).Client)
		if isDemoted {
			c.now = c.now.Add(3 * TickInterval)
			c.penalize(testRate, 7)
		} else {
			c.advance(3 * TickInterval)
		}
		c.addRelays(c.silent, 1)
		c.relay.JudgeFailover(c.now, &c.newResume(0).Client)
		c.answerProbes()
		reportLate(c.now, true)
		if !c.isFoundDown(0) {
			t.Errorf("isDemoted = %t: edge-0 is not down after %v of silence", isDemoted, minProbeTimeout)
		}
	}
}

func TestViewerDoesNotWaitForAProbeThatOutlastsItsVerdict(t *testing.T) {
	c := newLossCluster(1, 1)
	c.penalize(testRate, 7, 13)
	c.isLowered(0) // edge-0 answers, and so gets congestedProbeTimeout
	c.now = c.now.Add(probeInterval)
	c.addRelays(c.silent, 1)
	if verdict := c.relay.JudgeFailover(c.now, &c.newResume(0).Client); verdict != VerdictKeep {
		t.Errorf("verdict = %d, expected VerdictKeep", verdict)
	}
}
