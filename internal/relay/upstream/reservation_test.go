package upstream

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var testRate = budget.ComputeSubscriptionCost(testBroadcast.Renditions[0].Bitrate, false)

// listRankedParents returns the holders of testStream in the order of n's preference.
func (n *node) listRankedParents() (parents []*node) {
	for _, slot := range n.router.listRankedSlots(n.view, testStream, topology.HashString(testStream)) {
		parents = append(parents, n.findNode(slot.Holder))
	}
	return parents
}

func refuseClaims(live.Claim, live.Load) bool { return false }

// newcomer is a viewer that requests its rendition only after a reservation.
type newcomer struct {
	viewer
	answers []bool
}

func (v *newcomer) HandleReservation(_ segment.RenditionSet, isGranted bool) {
	v.answers = append(v.answers, isGranted)
}

func (n *node) addNewcomer() *newcomer {
	v := &newcomer{viewer: viewer{node: n, joinedAt: n.now}}
	v.subscription = n.table.Subscribe(testStream, live.Lease{}, v)
	return v
}

func (v *newcomer) reserve() {
	v.answers = nil
	v.table.Reserve(testStream, live.Reservation{Renditions: 1, ViewerCount: 1})
}

func (v *newcomer) expectAnswer(isGranted bool) {
	v.Helper()
	if len(v.answers) != 1 || v.answers[0] != isGranted {
		v.Fatalf("answers = %v, expected only %v", v.answers, isGranted)
	}
}

func TestSimultaneousReservationsDoNotOverbookTheParents(t *testing.T) {
	const edgeCount, copyCount = 40, 5
	n := newNetwork(t, edgeCount)
	var newcomers []*newcomer
	for _, each := range n.nodes {
		switch each.Tier {
		case topology.TierCentral:
			each.admitClaim = func(claim live.Claim, load live.Load) bool {
				return load.LeasedRate+claim.HeldRate+claim.Rate < (copyCount+0.5)*testRate
			}
		case topology.TierEdge:
			newcomers = append(newcomers, each.addNewcomer())
			newcomers[len(newcomers)-1].reserve()
		}
	}
	countGrants := func() (count int) {
		n.run(timing.StatusTimeout / 2)
		for _, v := range newcomers {
			if len(v.answers) != 1 {
				t.Fatalf("answers = %v, expected one", v.answers)
			}
			count += countIf(v.answers[0])
		}
		return count
	}
	if count := countGrants(); count != 2*copyCount {
		t.Fatalf("%d of %d reservations were granted, expected %d", count, edgeCount, 2*copyCount)
	}
	// No request has followed, so the holds expire.
	n.run(timing.ReservationHoldTime + chunkDuration*3)
	for _, v := range newcomers {
		v.reserve()
	}
	if count := countGrants(); count != 2*copyCount {
		t.Errorf("%d reservations were granted after the first had expired, expected %d", count, 2*copyCount)
	}
}

func TestRequestReplacesItsHoldAndItsCachedSegmentsStillCount(t *testing.T) {
	n := newNetwork(t, 3)
	var latest live.Claim
	var latestLoad live.Load
	n.findNode("edge-0").listRankedParents()[0].admitClaim = func(claim live.Claim, load live.Load) bool {
		latest, latestLoad = claim, load
		return true
	}
	first := n.findNode("edge-0").addNewcomer()
	n.findNode("edge-0").table.Reserve(testStream, live.Reservation{Renditions: 1, NeedsCache: true})
	n.run(2 * chunkDuration)
	first.subscription.Request(0, live.OldestCursor)
	n.findNode("edge-1").addNewcomer().reserve()
	n.run(2 * chunkDuration)
	if latest.HeldRate != 0 || latest.BurstRate < 3*testRate || latestLoad.LeasedRate < testRate-1 {
		t.Errorf("claim = %+v and load = %+v, expected one promised copy of %.0f and the burst of its cache",
			latest, latestLoad, testRate)
	}
}

func TestStreamIsAddedAtAHolderThatIsNotFull(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	parents := edge.listRankedParents()
	parents[0].admitClaim = refuseClaims
	v := edge.addNewcomer()
	v.reserve()
	n.run(timing.StatusTimeout / 2)
	v.expectAnswer(true)
	v.subscription.Request(0, 0)
	n.run(2 * failbackDelay)
	edge.expectSources(parents[1].ID)
}

func TestRefusalOfOneHallReachesTheEdgeAndEnds(t *testing.T) {
	n := newNetwork(t, 1)
	edge, hall := n.findNode("edge-0"), n.findNode("hall-b")
	hall.admitClaim = refuseClaims
	v := edge.addNewcomer()
	v.reserve()
	n.run(timing.StatusTimeout / 2)
	v.expectAnswer(false)
	if edge.expectSources(edge.listRankedParents()[0].ID); edge.listRankedParents()[1].subscribeCount > 0 {
		t.Error("the second parent was asked, although it pulls from the same halls")
	}
	if unreserved, isRefused := edge.table.PeekReservations(testStream); !unreserved.Has(0) || !isRefused {
		t.Errorf("unreserved = %b and isRefused = %v, expected rendition 0 and true", unreserved, isRefused)
	}
	hall.admitClaim = nil
	n.run(timing.ReservationRetryInterval)
	v.reserve()
	n.run(timing.StatusTimeout / 2)
	v.expectAnswer(true)
}

func TestReservationOutlastsASilentParent(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	parents, v := edge.listRankedParents(), edge.addNewcomer()
	n.run(time.Second)
	n.cutLinks(edge, parents[0].ID)
	parents[1].admitClaim = refuseClaims
	v.reserve()
	n.run(timing.StatusTimeout + timing.RouteTickInterval)
	v.expectAnswer(false)
}

func TestParentOfThePreviousReleaseIsNotWaitedFor(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	for _, parent := range edge.listRankedParents() {
		parent.isPreviousRelease, parent.admitClaim = true, refuseClaims
	}
	v := edge.addNewcomer()
	n.run(2 * chunkDuration)
	v.reserve()
	n.run(stepDuration)
	v.expectAnswer(true)
}

func TestStatusSubscriptionTakesNoCapacity(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	edge.addNewcomer()
	n.run(2 * chunkDuration)
	if load := edge.listRankedParents()[0].server.GetLoad(); load.Subscriptions != 1 || load.LeasedRate != 0 {
		t.Errorf("load = %+v, expected one subscription and no rate", load)
	}
}

func TestParentsEndTheLeastWatchedStreamsOnPunctualLinks(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	n.addTail(v.node, 4)
	v.table.Subscribe("status-only", live.Lease{}, nullSink{})
	endCopies := func(excessRate float64) {
		for _, parent := range v.listRankedParents() {
			parent.router.Observe(Observations{SiteConditions: link.ConditionSiteLimited | link.ConditionSiteShort})
		}
		n.run(2 * chunkDuration)
		for _, parent := range v.listRankedParents() {
			parent.server.EndLeastWatched(excessRate, 10_000)
		}
		n.run(2 * minShedTime)
	}
	endCopies(budget.ComputeSubscriptionCost(testBroadcast.Renditions[0].Bitrate, false))
	if len(v.displaced) != 2 || !slices.Contains(v.displaced, "tail-0") || v.router.MustQueue("sale", true) {
		t.Errorf("displaced = %v and MustQueue = %v, expected tail-0, one stream of the other parent, and that a new "+
			"stream is left to the parents", v.displaced, v.router.MustQueue("sale", true))
	}
	if endCopies(math.Inf(1)); len(v.displaced) != 4 || slices.Contains(v.displaced, testStream) {
		t.Errorf("displaced = %v, expected the whole long tail and not %s", v.displaced, testStream)
	}
	v.expectAllMedia(idleDelay)
}

func TestLimitedSiteLinkGetsADirectPullOnlyOnceTheParentsAreGone(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startViewer(false)
	for _, each := range v.listRankedParents() {
		each.router.Observe(Observations{SiteConditions: link.ConditionSiteLimited})
	}
	n.run(time.Second)
	getOtherParent(parent).isDown, parent.backlogDelay = true, 2*slowedLagLimit
	n.run(5 * time.Second)
	v.expectSources(parent.ID)
	parent.isDown = true
	n.run(time.Second)
	if sources := v.listSources(); len(sources) != 1 || !strings.HasPrefix(sources[0], "hall-") {
		t.Errorf("sources = %v, expected one hall", sources)
	}
}

func TestNothingIsGrantedWhileNoParentIsHeard(t *testing.T) {
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	v := edge.addNewcomer()
	n.run(time.Second)
	n.cutLinks(edge, "parent-0", "parent-1", "hall-a", "hall-b")
	n.run(time.Second)
	v.reserve()
	n.run(timing.StatusTimeout + 2*timing.RouteTickInterval)
	v.expectAnswer(false)
}
