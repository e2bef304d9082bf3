package admission

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	lossRelayCount = 24
	lossRegionSize = 6
	highRendition  = 2
)

// lossCluster is four regions of edges, of which edge-23 receives the resumes.
type lossCluster struct {
	*testCluster
	relay *Controller
	// A probe of a relay in refusing is refused, and one of a relay in silent gets no answer.
	refusing, silent map[string]bool
	openProbes       []func()
	probeCount       int
}

// newLossCluster fills each relay to loadShare of its limit for newcomers.
func newLossCluster(seed uint64, loadShare float64) *lossCluster {
	c := &lossCluster{testCluster: newTestCluster(lossRelayCount, seed)}
	c.relay, c.refusing, c.silent = c.relays["edge-23"], map[string]bool{}, map[string]bool{}
	c.relay.SetProber(func(address string, report func(time.Time, bool)) {
		if c.probeCount++; !c.silent[address] {
			c.openProbes = append(c.openProbes, func() { report(c.now, !c.refusing[address]) })
		}
	})
	for index := range lossRelayCount {
		c.getNode(index).Region = fmt.Sprint("region-", index/lossRegionSize)
		c.getNode(index).Address = c.getNode(index).ID
	}
	for _, relay := range c.relays {
		for relay.GetReserved() < loadShare*relay.getLimit(ledger.PriorityCrowd) {
			relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, Rate: testRates[highRendition]})
		}
	}
	c.advance(detectionTime + time.Second)
	return c
}

func (c *lossCluster) getNode(index int) *topology.Node {
	return c.view.Nodes[fmt.Sprint("edge-", index)]
}

func (c *lossCluster) advance(duration time.Duration) {
	for range duration / TickInterval {
		c.tick()
		c.answerProbes()
	}
}

func (c *lossCluster) answerProbes() {
	for len(c.openProbes) > 0 {
		answer := c.openProbes[0]
		c.openProbes = c.openProbes[1:]
		answer()
	}
}

// addRelays adds the first count relays to refusing or silent.
func (c *lossCluster) addRelays(failed map[string]bool, count int) {
	for index := range count {
		failed[c.getNode(index).Address] = true
	}
}

// admit waits for request's verdict as an edge does. Probes are answered within a poll.
func (c *lossCluster) admit(request *ViewerRequest) Decision {
	verdict, deadline := c.relay.JudgeFailover(c.now, &request.Client), c.now.Add(VerdictTimeout)
	for verdict == VerdictPending && c.now.Before(deadline) {
		c.now = c.now.Add(VerdictPollInterval)
		c.answerProbes()
		verdict = c.relay.JudgeFailover(c.now, &request.Client)
	}
	request.MayBeLowered = verdict == VerdictLower
	return c.relay.AdmitViewer(c.now, request)
}

func (c *lossCluster) newResume(previousIndex int) *ViewerRequest {
	return &ViewerRequest{
		Client: forStar(Client{Resume: true, Previous: ComputeNodeTag(c.getNode(previousIndex))}),
		Rates:  testRates, Requested: highRendition, Current: highRendition, AcceptLower: true,
	}
}

// isLowered offers a viewer of the relay with previousIndex.
func (c *lossCluster) isLowered(previousIndex int) bool {
	decision := c.admit(c.newResume(previousIndex))
	return decision.Action == Admit && decision.Rendition < highRendition
}

// countLowered offers count viewers of the first relayCount relays.
func (c *lossCluster) countLowered(count, relayCount int) (loweredCount int) {
	for index := range count {
		if c.isLowered(index % relayCount) {
			loweredCount++
		}
	}
	return loweredCount
}

// newLostRegion returns a full cluster whose first region has been killed.
func newLostRegion(loadShare float64) *lossCluster {
	c := newLossCluster(1, loadShare)
	c.addRelays(c.refusing, lossRegionSize)
	return c
}

func TestLostRegionIsRecognizedByItsFirstViewers(t *testing.T) {
	silentRegion := newLossCluster(1, 1)
	silentRegion.addRelays(silentRegion.silent, lossRegionSize)
	for _, c := range []*lossCluster{newLostRegion(1), silentRegion} {
		if count := c.countLowered(30, lossRegionSize); count != 29 {
			t.Errorf("%d of 30 viewers were lowered, expected all but the first", count)
		}
		for range 10 {
			if c.isLowered(2 * lossRegionSize) {
				t.Error("a viewer of a healthy relay was lowered")
			}
		}
		request := c.newResume(0)
		request.AcceptLower = false
		if decision := c.admit(request); decision.Action == Admit && decision.Rendition != highRendition {
			t.Errorf("a viewer without AcceptLower got rendition %d", decision.Rendition)
		}
	}
}

func TestLossThatFitsLowersNobody(t *testing.T) {
	if count := newLostRegion(0.7).countLowered(30, lossRegionSize); count > 0 {
		t.Errorf("%d viewers were lowered in a cluster that is 70%% full", count)
	}
}

func TestRelayWithFreeCapacityLowersNobodyAlthoughTheHintsShowNone(t *testing.T) {
	c := newLostRegion(0.3)
	c.relay.SetLoads(&topology.Loads{ReceivedAt: c.now})
	if count := c.countLowered(12, lossRegionSize); count > 0 {
		t.Errorf("%d viewers were lowered at a relay that is 30%% full", count)
	}
}

func TestOneFailureAmongOrdinaryResumesLowersNobody(t *testing.T) {
	for seed := range uint64(20) {
		c := newLossCluster(seed, 1)
		c.addRelays([]map[string]bool{c.refusing, c.silent}[seed%2], 1)
		for tick := range 40 {
			for _, previousIndex := range []int{0, c.random.IntN(lossRelayCount - 1), 0, c.random.IntN(lossRegionSize)} {
				request := c.newResume(previousIndex)
				request.Hops = c.random.IntN(maxResumeHops)
				if decision := c.admit(request); request.MayBeLowered {
					t.Fatalf("seed %d: a viewer of edge-%d may be lowered at tick %d", seed, previousIndex, tick)
				} else if decision.Action == Admit {
					c.relay.ledger.Close(decision.Entry)
				}
			}
			c.advance(TickInterval)
		}
	}
}

func TestViewerOfOneSilentRelayDoesNotWait(t *testing.T) {
	c := newLossCluster(1, 1)
	c.addRelays(c.silent, 1)
	startedAt := c.now
	if c.countLowered(30, 1); c.now != startedAt || c.probeCount != 1 {
		t.Errorf("30 viewers waited %v for %d probes, expected no wait and 1 probe", c.now.Sub(startedAt), c.probeCount)
	}
}

func TestViewersThatLoseTheirOwnNetworkAreNotLowered(t *testing.T) {
	for _, relayCount := range []int{lossRegionSize, lossRelayCount - 1} {
		c := newLossCluster(1, 1)
		count := c.countLowered(40, relayCount)
		// Their return congests their relays.
		c.advance(time.Second)
		c.addRelays(c.silent, lossRegionSize)
		if count += c.countLowered(3, lossRegionSize); count > 0 {
			t.Errorf("%d viewers of %d running relays were lowered", count, relayCount)
		}
	}
}

func TestRelayThatIsCutOffItselfLowersNobody(t *testing.T) {
	c := newLossCluster(1, 1)
	c.addRelays(c.silent, lossRelayCount)
	count := c.countLowered(30, lossRegionSize)
	clear(c.silent)
	c.advance(2 * time.Second)
	if count += c.countLowered(30, lossRegionSize); count > 0 {
		t.Errorf("%d viewers were lowered, expected none during the cut or after it", count)
	}
}

// showAsSilent gives the relay a view in which the first count edges are not alive.
func (c *lossCluster) showAsSilent(count int) {
	view := &topology.View{Nodes: maps.Clone(c.view.Nodes)}
	for index := range count {
		silent := *c.getNode(index)
		silent.Alive = false
		view.Nodes[silent.ID] = &silent
	}
	c.relay.SetView(view)
}

// The directory is inside the site, so a cut of the site's link makes it show running relays as failed.
func TestSiteCutLowersNobody(t *testing.T) {
	for _, tier := range []topology.Tier{topology.TierEdge, topology.TierCentral} {
		for _, silentCount := range []int{lossRegionSize, lossRelayCount - 1} {
			c := newLossCluster(1, 1)
			c.relay.self.Tier = tier
			if c.showAsSilent(silentCount); c.countLowered(30, silentCount) > 0 {
				t.Errorf("tier %v: viewers of %d running relays were lowered", tier, silentCount)
			}
		}
	}
}

func TestRelaysThatTheViewHasLostCountUntilTheyReturn(t *testing.T) {
	c := newLostRegion(1)
	c.showAsSilent(lossRegionSize)
	if count := c.countLowered(30, lossRegionSize); count < 29 {
		t.Errorf("%d of 30 viewers were lowered, expected all but the first", count)
	}
	clear(c.refusing)
	if c.relay.SetView(c.view); c.isLowered(0) {
		t.Error("a viewer of a relay that has returned was lowered")
	}
}

func TestRelayThatReturnsBeforeTheViewChangesIsUsedAgain(t *testing.T) {
	c := newLostRegion(1)
	c.countLowered(30, lossRegionSize)
	clear(c.refusing)
	if c.advance(recheckInterval + TickInterval); c.relay.IsDown("edge-0") || c.isLowered(0) {
		t.Error("edge-0 still counts as down, although it answers")
	}
}

func TestHandoffsForALostUpstreamLowerOnlyIfOneRegionSendsThem(t *testing.T) {
	for stride, isExpected := range map[int]bool{1: true, lossRegionSize + 1: false} {
		c := newLossCluster(1, 1)
		var request *ViewerRequest
		for index := range 30 {
			request = c.newResume(index % lossRegionSize * stride % (lossRelayCount - 1))
			request.Handoff = wire.HandoffUpstreamLost
			c.admit(request)
		}
		if request.MayBeLowered != isExpected {
			t.Errorf("stride %d: MayBeLowered = %v, expected %v", stride, request.MayBeLowered, isExpected)
		}
	}
}

func TestHandoffsOfASmallStreamLowerNobody(t *testing.T) {
	c := newLossCluster(1, 1)
	for index := range 30 {
		request := c.newResume(index % lossRegionSize)
		request.Stream, request.Handoff = "tail", wire.HandoffUpstreamLost
		if c.admit(request); request.MayBeLowered {
			t.Fatalf("viewer %d may be lowered, although its relay has lost only a small stream", index)
		}
	}
}

func TestDisplacedViewerIsNotRedirectedToARelayThatIsDown(t *testing.T) {
	c := newLostRegion(1)
	c.countLowered(200, lossRegionSize)
	for range 200 {
		decision := c.admit(c.newResume(0))
		if decision.Action != Redirect || c.view.Nodes[decision.URL].Region == "region-0" {
			t.Fatalf("decision is %+v, expected a redirect to another region", decision)
		}
	}
}

func TestLoweredViewersPrecedeNewcomersAtEveryRelay(t *testing.T) {
	c := newLostRegion(1)
	owedRate := float64(c.countLowered(30, lossRegionSize)) * (testRates[highRendition] - testRates[0])
	c.advance(arrivalHoldTime + time.Second)
	other := c.relays["edge-22"]
	for entry := range other.ledger.ListViewers() {
		if other.ledger.GetFree(ledger.PriorityBalance) < owedRate {
			other.ledger.Change(c.now, entry, ledger.Cost{Kind: ledger.KindViewer})
		}
	}
	c.advance(time.Second)
	if free := other.GetFree(ledger.PriorityNewcomer); free > 0 {
		t.Errorf("%.0f is free for newcomers, while lowered viewers lack %.0f", free, owedRate)
	}
	if budget := c.relay.cluster.refill.budget; budget < owedRate/2 {
		t.Errorf("the budget for moves is %.0f, expected about %.0f", budget, owedRate)
	}
}

func TestWaitingViewerRetriesSoonerThanTheQueueAndHoldsCapacity(t *testing.T) {
	c := newLossCluster(1, 1.2)
	for range 500 {
		c.relay.enqueue(c.now, queueSize{rate: 1, viewerCount: 1}, Client{})
	}
	request := c.newResume(0)
	request.Hops = maxResumeHops
	decision := c.relay.AdmitViewer(c.now, request)
	if decision.Action != Queue || decision.RetryAfter > 3*minRetryAfter/2 {
		t.Errorf("decision is %+v, expected the queue with the shortest hint", decision)
	}
	var report topology.Report
	c.relay.FillReport(&report)
	for _, rate := range []float64{report.DisplacedRate, c.relay.SumHolds(ledger.HoldDisplaced)} {
		if math.Abs(rate-testRates[highRendition]) > 1 {
			t.Errorf("the report or the hold has %.0f, expected %.0f", rate, testRates[highRendition])
		}
	}
}

func TestRedirectedViewerIsLoweredByARelayWithoutEvidence(t *testing.T) {
	c := newLostRegion(1)
	c.countLowered(200, lossRegionSize)
	request := c.newResume(0)
	decision := c.admit(request)
	if decision.Action != Redirect {
		t.Fatalf("decision is %+v, expected a redirect", decision)
	}
	redirected := c.newResume(0)
	redirected.Hops, redirected.MayBeLowered = 1, request.MayBeLowered
	if next := c.relays[decision.URL].AdmitViewer(c.now, redirected); next.Action != Admit || !next.Entry.IsLowered {
		t.Errorf("decision of the target is %+v, expected a lowered entry", next)
	}
}
