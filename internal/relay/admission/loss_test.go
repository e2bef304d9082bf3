package admission

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	lossRelayCount = 24
	lossRegionSize = 6
	highRendition  = 2
)

// lossCluster is four regions of edges, of which edge-23 receives the resumes.
type lossCluster struct {
	*testCluster
	relay   *Controller
	entries []*ledger.Entry // of relay's own viewers
}

// newLossCluster fills each relay to loadShare of its limit for newcomers.
func newLossCluster(seed uint64, loadShare float64) *lossCluster {
	c := &lossCluster{testCluster: newTestCluster(lossRelayCount, seed)}
	c.relay = c.relays["edge-23"]
	for index := range lossRelayCount {
		c.getNode(index).Region = fmt.Sprint("region-", index/lossRegionSize)
	}
	for _, relay := range c.relays {
		for relay.GetReserved() < loadShare*relay.getLimit(ledger.PriorityCrowd) {
			entry := relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, Rate: testRates[highRendition]})
			if relay == c.relay {
				c.entries = append(c.entries, entry)
			}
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
	}
}

func (c *lossCluster) newResume(previousIndex int) *ViewerRequest {
	return &ViewerRequest{
		Client: forStar(Client{Resume: true, Previous: ComputeNodeTag(c.getNode(previousIndex))}),
		Rates:  testRates, Requested: highRendition, Current: highRendition, AcceptLower: true,
		Evidence: StrongEvidence,
	}
}

// isLowered offers a viewer of the relay with previousIndex.
func (c *lossCluster) isLowered(previousIndex int) bool {
	decision := c.relay.AdmitViewer(c.now, c.newResume(previousIndex))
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

func TestLostRegionIsRecognizedByItsFirstViewers(t *testing.T) {
	c := newLossCluster(1, 1)
	if count := c.countLowered(30, lossRegionSize); count < 26 {
		t.Errorf("%d of 30 viewers were lowered, expected all but the first 4", count)
	}
	if c.isLowered(2 * lossRegionSize) {
		t.Error("the only viewer from another region was lowered")
	}
	request := c.newResume(0)
	request.AcceptLower = false
	if decision := c.relay.AdmitViewer(c.now, request); decision.Action == Admit && decision.Rendition != highRendition {
		t.Errorf("a viewer without AcceptLower got rendition %d", decision.Rendition)
	}
}

func TestLossThatFitsLowersNobody(t *testing.T) {
	if count := newLossCluster(1, 0.6).countLowered(30, lossRegionSize); count > 0 {
		t.Errorf("%d viewers were lowered in a cluster that is 60%% full", count)
	}
}

func TestOneFailureAmongOrdinaryResumesLowersNobody(t *testing.T) {
	for seed := range uint64(20) {
		c, resumeChance := newLossCluster(seed, 1), 0.02*float64(seed)
		for tick := range 240 {
			if c.random.Float64() < resumeChance {
				decision := c.relay.AdmitViewer(c.now, c.newResume(c.random.IntN(lossRelayCount-1)))
				if decision.Action == Admit && decision.Rendition < highRendition && tick > 80 {
					t.Fatalf("seed %d: a viewer was lowered at tick %d", seed, tick)
				} else if decision.Action == Admit {
					c.relay.ledger.Close(decision.Entry)
				}
			}
			if tick == 200 && c.countLowered(50, 1) > 0 {
				t.Fatalf("seed %d: the viewers of one failed relay were lowered", seed)
			}
			c.now = c.now.Add(TickInterval)
			c.relay.Tick(c.now, &c.evidence)
		}
	}
}

func TestViewersThatLoseTheirOwnNetworkAreNotLowered(t *testing.T) {
	c := newLossCluster(1, 1)
	for index, entry := range c.entries[:40] {
		c.relay.Release(entry)
		if c.isLowered(index % (lossRelayCount - 1)) {
			t.Fatalf("viewer %d was lowered, although as many have left as arrived", index)
		}
	}
}

func TestViewAloneShowsALargeLoss(t *testing.T) {
	for lostCount, isExpected := range map[int]bool{1: false, lossRegionSize: true} {
		c := newLossCluster(1, 1)
		view := &topology.View{Nodes: maps.Clone(c.view.Nodes)}
		for index := range lostCount {
			dead := *c.getNode(index)
			dead.Alive = false
			view.Nodes[dead.ID] = &dead
		}
		c.relay.SetView(view)
		if isLowered := c.isLowered(0); isLowered != isExpected {
			t.Errorf("with %d lost relays the first viewer is lowered: %v, expected %v", lostCount, isLowered, isExpected)
		}
		if c.relay.SetView(c.view); c.isLowered(0) {
			t.Error("a viewer of a relay that has returned was lowered")
		}
	}
}

func TestDisplacedViewerIsNotRedirectedToASuspect(t *testing.T) {
	c := newLossCluster(1, 1)
	c.countLowered(200, lossRegionSize)
	for range 200 {
		decision := c.relay.AdmitViewer(c.now, c.newResume(0))
		if decision.Action != Redirect || c.view.Nodes[decision.URL].Region == "region-0" {
			t.Fatalf("decision is %+v, expected a redirect to another region", decision)
		}
	}
}

func TestLoweredViewersPrecedeNewcomersAtEveryRelay(t *testing.T) {
	c := newLossCluster(1, 1)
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
	c := newLossCluster(1, 1)
	c.countLowered(200, lossRegionSize)
	request := c.newResume(0)
	decision := c.relay.AdmitViewer(c.now, request)
	if decision.Action != Redirect {
		t.Fatalf("decision is %+v, expected a redirect", decision)
	}
	redirected := c.newResume(0)
	redirected.Hops, redirected.IsOfLargeLoss = 1, request.IsOfLargeLoss
	if next := c.relays[decision.URL].AdmitViewer(c.now, redirected); next.Action != Admit || !next.Entry.IsLowered {
		t.Errorf("decision of the target is %+v, expected a lowered entry", next)
	}
}
