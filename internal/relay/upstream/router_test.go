package upstream

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	idleDelay     = 100 * time.Millisecond
	failoverDelay = timing.LinkStalenessLimit + timing.RouteTickInterval + idleDelay
)

func runWithBothGranularities(t *testing.T, run func(t *testing.T, hasParts bool)) {
	t.Run("segments", func(t *testing.T) { run(t, false) })
	t.Run("parts", func(t *testing.T) { run(t, true) })
}

// startViewer returns a viewer on the first edge, and the parent that it settles on.
func (n *network) startViewer(hasParts bool) (*viewer, *node) {
	v := n.findNode("edge-0").addViewer(hasParts)
	n.run(2350 * time.Millisecond)
	return v, n.findNode(v.listSources()[0])
}

func (n *node) expectSources(expected ...string) {
	n.Helper()
	if actual := n.listSources(); !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
		n.Fatalf("%s pulls from %v, expected %v", n.ID, actual, expected)
	}
}

func getOtherParent(parent *node) *node {
	return parent.findNode(map[string]string{"parent-0": "parent-1", "parent-1": "parent-0"}[parent.ID])
}

func TestEdgesShareOneParentAndLeaveNoState(t *testing.T) {
	n := newNetwork(t, 6)
	var viewers []*viewer
	for index, edge := range n.nodes[4:] {
		viewers = append(viewers, edge.addViewer(false), edge.addViewer(index%2 == 0))
		n.run(330 * time.Millisecond)
	}
	n.run(3 * time.Second)
	parent := n.findNode(viewers[0].listSources()[0])
	parent.expectSources("hall-a", "hall-b")
	for _, v := range viewers {
		v.expectSources(parent.ID)
		v.expectAllMedia(idleDelay)
		if state := v.router.routesByName[testStream].state; state != stateSettled {
			t.Errorf("%s has route state %d, expected %d", v.ID, state, stateSettled)
		}
	}
	if count := n.nodes[0].server.GetMaxSendCount(); count != 1 {
		t.Errorf("a hall sent a segment %d times, expected once", count)
	}
	for _, v := range viewers {
		v.subscription.Close()
	}
	n.run(2*timing.SubscriptionLinger + time.Second)
	for _, each := range n.nodes {
		if load := each.server.GetLoad(); load != (live.Load{}) || each.router != nil && len(each.router.routes) > 0 {
			t.Errorf("%s keeps load %+v or a route", each.ID, load)
		}
	}
}

func TestPartsFlowOnlyWhileRequested(t *testing.T) {
	n := newNetwork(t, 1)
	whole, _ := n.startViewer(false)
	if n.nodes[0].stream.HasPartDemand() {
		t.Fatal("the hall is asked for parts although no viewer requests them")
	}
	parts := whole.addViewer(true)
	if n.run(2 * time.Second); !n.nodes[0].stream.HasPartDemand() {
		t.Fatal("the hall is not asked for parts")
	}
	parts.expectAllMedia(idleDelay)
	parts.subscription.Close()
	if n.run(2*timing.SubscriptionLinger + time.Second); n.nodes[0].stream.HasPartDemand() {
		t.Error("the hall is still asked for parts")
	}
	whole.expectAllMedia(idleDelay)
}

func TestSegmentViewerOfARelayWithOnlyPartsGetsThePreviousSegment(t *testing.T) {
	n := newNetwork(t, 1)
	n.run(200 * time.Millisecond)
	edge := n.findNode("edge-0")
	edge.addViewer(true)
	n.run(200 * time.Millisecond)
	whole := edge.addViewer(false)
	if n.run(idleDelay); len(whole.segments) != 1 {
		t.Errorf("the viewer has %d segments, expected 1", len(whole.segments))
	}
}

func TestSingleFailuresLoseNothing(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(edge, parent *node)
		maxDelay time.Duration
	}{
		"killed parent":  {func(_, parent *node) { parent.isDown = true }, 2 * idleDelay},
		"paused parent":  {func(_, parent *node) { parent.isPaused = true }, failoverDelay},
		"cut-off parent": {func(_, parent *node) { parent.cutLinks(parent, "hall-a", "hall-b") }, failoverDelay + idleDelay},
		"killed hall":    {func(edge, _ *node) { edge.nodes[0].isDown = true }, idleDelay},
		"paused hall":    {func(edge, _ *node) { edge.nodes[1].isPaused = true }, idleDelay},
		"cut-off edge":   {func(edge, _ *node) { edge.cutLinks(edge, "parent-0", "parent-1") }, failoverDelay + idleDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothGranularities(t, func(t *testing.T, hasParts bool) {
				for offset := time.Duration(0); offset < time.Second; offset += 170 * time.Millisecond {
					n := newNetwork(t, 1)
					v, parent := n.startViewer(hasParts)
					n.run(offset)
					test.inject(v.node, parent)
					n.run(5 * time.Second)
					if v.expectAllMedia(test.maxDelay); v.handedOff != nil {
						t.Fatalf("viewers of %v were handed off", v.handedOff)
					}
				}
			})
		})
	}
}

func TestOverduePartMovesTheRouteButOneRetransmissionDoesNot(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startViewer(true)
	parent.isPaused = true
	n.run(timing.RetransmissionDelay - 2*stepDuration)
	parent.isPaused = false
	if n.run(time.Second); getOtherParent(parent).subscribeCount > 0 {
		t.Fatal("a delay of one retransmission added a source")
	}
	parent.isPaused = true
	n.run(2 * time.Second)
	v.expectAllMedia(timing.PartStallMargin + timing.RouteTickInterval + idleDelay)
	if count := getOtherParent(parent).subscribeCount; count != 1 {
		t.Errorf("the other parent got %d subscriptions, expected 1", count)
	}
}

func TestLateBroadcasterAddsNoSource(t *testing.T) {
	n := newNetwork(t, 1)
	_, parent := n.startViewer(true)
	n.isCapturing = false
	if n.run(5 * time.Second); getOtherParent(parent).subscribeCount > 0 {
		t.Error("overdue media on a punctual link added a source")
	}
}

func TestJoinJustBeforeAParentFailsGetsTheOpenSegment(t *testing.T) {
	n := newNetwork(t, 2)
	_, parent := n.startViewer(true)
	n.findNode("edge-1").table.Subscribe(testStream, live.Lease{}, nullSink{}) // a join waits for the status
	n.run(600 * time.Millisecond)
	v, openIndex := n.findNode("edge-1").addViewer(true), n.chunk.Anchor.Index
	parent.isPaused = true
	if n.run(time.Second); len(v.segments) == 0 || v.segments[0].Sequence.Index() > openIndex {
		t.Errorf("the viewer has %d segments, expected segment %d among them", len(v.segments), openIndex)
	}
}

func TestRouteFailsBackAfterADelay(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startViewer(false)
	parent.isPaused = true
	n.run(2 * time.Second)
	parent.isPaused = false
	n.run(failbackDelay - time.Second)
	v.expectSources(getOtherParent(parent).ID)
	n.run(2 * time.Second)
	v.expectSources(parent.ID)
	v.expectAllMedia(failoverDelay)
}

func TestIsolatedEdgeHandsOffUnlessBothHallsAreDown(t *testing.T) {
	n := newNetwork(t, 2)
	v, _ := n.startViewer(false)
	other := n.findNode("edge-1").addViewer(false)
	v.isPaused = true // its dials would succeed otherwise
	v.router.acquireOrigins(0, n.now)
	n.updatePipes()
	n.cutLinks(v.node, "parent-0", "parent-1", "hall-a", "hall-b")
	v.isPaused = false
	n.run(failoverDelay + timing.UpstreamLostTimeout + timing.RouteTickInterval)
	if !slices.Equal(v.handedOff, []string{testStream}) || !v.router.IsLost(testStream) || v.router.IsLost("other") || !v.router.IsIsolated() {
		t.Errorf("the isolated edge handed off %v, and IsIsolated is %v", v.handedOff, v.router.IsIsolated())
	}
	n.nodes[0].isDown, n.nodes[1].isDown = true, true
	if n.run(5 * time.Second); other.handedOff != nil || other.router.IsIsolated() {
		t.Errorf("with both halls down, an edge handed off %v", other.handedOff)
	}
}

func TestBroadcastThatBothHallsForgotIsInterruptedAndThenExpires(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	n.nodes[0].isDown, n.nodes[1].isDown = true, true
	n.run(time.Second)
	n.nodes[0].start()
	n.nodes[1].start()
	if n.run(timing.BroadcastGrace - time.Second); v.status.State != wire.StateInterrupted {
		t.Fatalf("state is %d, expected interrupted", v.status.State)
	}
	if n.run(3 * time.Second); v.status.State != wire.StateExpired || v.status.LastSequence.Index() != math.MaxUint32 {
		t.Errorf("status is %+v, expected expired at the end of the epoch", v.status)
	}
}

func TestFencedParentSendsItsEdgesToTheSuccessor(t *testing.T) {
	n := newNetwork(t, 2)
	v, parent := n.startViewer(true)
	// Only the halls and the successor get the new view.
	view, successor := *n.view, n.findNode("edge-1")
	group := topology.GetGroup(testStream)
	view.LastToken, view.Groups[group] = 2, slices.Clone(view.Groups[group])
	slot := &view.Groups[group][slices.IndexFunc(view.Groups[group], func(slot topology.Slot) bool { return slot.Holder == parent.ID })]
	slot.Holder, slot.Token = successor.ID, 2
	for _, informed := range []*node{n.nodes[0], n.nodes[1], successor} {
		informed.applyView(&view)
	}
	n.run(failbackDelay + 2*time.Second)
	v.expectSources(successor.ID)
	v.expectAllMedia(2 * idleDelay)
}

func TestUnansweredSubscriptionMovesToTheNextParent(t *testing.T) {
	n := newNetwork(t, 2)
	_, parent := n.startViewer(false)
	edge := n.findNode("edge-1")
	v := edge.addViewer(false)
	for range timing.StatusTimeout / stepDuration {
		for _, p := range n.pipes {
			if p.subscriber == edge && p.server == parent {
				p.up = nil
			}
		}
		n.run(stepDuration)
	}
	if v.expectSources(getOtherParent(parent).ID); v.status.State != wire.StateLive {
		t.Errorf("state is %d, expected live", v.status.State)
	}
}

func TestIdleOriginIsDisconnected(t *testing.T) {
	n := newNetwork(t, 1)
	n.findNode("parent-0").isFull, n.findNode("parent-1").isFull = true, true
	v, source := n.startViewer(false)
	if v.expectAllMedia(2 * idleDelay); source.Role != topology.RoleOrigin {
		t.Fatalf("with full parents the source is %s, expected an origin", source.ID)
	}
	if len(v.sources) != 4 {
		t.Fatalf("the edge has %d sources, expected the 2 parents and the 2 halls", len(v.sources))
	}
	n.findNode("parent-0").isFull, n.findNode("parent-1").isFull = false, false
	if n.run(rejectionBackoff + sourceIdleTimeout + time.Second); len(v.sources) != 3 {
		t.Errorf("the edge has %d sources, expected the 2 parents and its standby", len(v.sources))
	}
}

// Parents refuse at random, as after rate cuts, stall, and lose their leases, under audiences of very different sizes.
func TestOriginLoadDoesNotDependOnTheAudience(t *testing.T) {
	const maxSendCount = 16 // 2 parents, live.maxDirectPullCount, live.maxDirectReplayCount, and 2 replays to parents
	for _, edgeCount := range []int{10, 60} {
		n, random := newNetwork(t, edgeCount), rand.New(rand.NewPCG(1, 2))
		for _, edge := range n.nodes[4:] {
			edge.addViewer(false)
		}
		for token := range uint64(30) {
			for _, parent := range n.nodes[2:4] {
				parent.isFull, parent.isPaused = random.IntN(2) == 0, random.IntN(2) == 0
			}
			if token%3 == 0 {
				view, group := *n.view, topology.GetGroup(testStream)
				view.LastToken, view.Groups[group] = token+2, slices.Clone(view.Groups[group])
				view.Groups[group][token%2].Token = token + 2
				n.view = &view
			}
			for _, each := range n.nodes {
				if each.Role == topology.RoleOrigin || random.IntN(2) == 0 {
					each.applyView(n.view)
				}
			}
			n.run(900 * time.Millisecond)
		}
		for _, hall := range n.nodes[:2] {
			if count := hall.server.GetMaxSendCount(); count < 3 || count > maxSendCount {
				t.Errorf("with %d edges, %s sent one segment %d times, expected 3 to %d", edgeCount, hall.ID, count, maxSendCount)
			}
		}
	}
}

func TestSegmentsReadAfterAPauseKeepTheirAge(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	v.isPaused = true
	n.run(8 * time.Second)
	v.isPaused, v.segments = false, nil
	if n.run(stepDuration); len(v.segments) < 8 {
		t.Fatalf("%d segments were read after the pause, expected 8", len(v.segments))
	}
	for _, entry := range v.segments {
		if difference := entry.EndedAt.Sub(entry.CaptureTime.Add(entry.Duration)); difference > timing.LinkHeartbeatInterval+idleDelay {
			t.Errorf("segment %v is taken to be %v younger than it is", entry.Sequence, difference)
		}
	}
}

type nullSink struct{}

func (nullSink) HandleStatus(wire.Status)  {}
func (nullSink) HandleSegment(*live.Entry) {}

func TestUnknownNamesStopAtTheEdge(t *testing.T) {
	n := newNetwork(t, 2)
	v, _ := n.startViewer(true)
	n.nodes[1].table.Acquire("only-in-hall-b").SetStatus(wire.Status{State: wire.StateLive, Broadcast: testBroadcast})
	nameCount := 0
	flood := func(duration time.Duration) (verdictCounts [3]int) {
		for range duration / stepDuration {
			var waiting []*live.Subscription
			for range 150 {
				name := fmt.Sprint("unknown-", nameCount)
				verdict := v.table.ScreenName(name)
				if nameCount++; verdict == live.VerdictSubscribe {
					waiting = append(waiting, v.table.Subscribe(name, live.Lease{}, nullSink{}))
				}
				verdictCounts[verdict]++
			}
			n.run(stepDuration)
			for _, subscription := range waiting {
				subscription.Close()
			}
		}
		return verdictCounts
	}
	if counts := flood(time.Second); counts[live.VerdictSubscribe] > 1100 || counts[live.VerdictUnknown] < 7500 {
		t.Errorf("verdicts of the first second are %v, expected at most 1100 subscriptions and mostly unknown", counts)
	}
	before := n.nodes[0].subscribeCount
	counts := flood(10 * time.Second)
	if count := n.nodes[0].subscribeCount - before; count > 500 || counts[live.VerdictOverLimit] > 0 || len(v.router.routes) > 130 {
		t.Errorf("150,000 names caused %d subscriptions at a hall and left %d routes, with verdicts %v", count, len(v.router.routes), counts)
	}
	n.nodes[0].table.Acquire("new").SetStatus(wire.Status{State: wire.StateLive, Broadcast: testBroadcast})
	flood(1500 * time.Millisecond)
	for _, name := range []string{"only-in-hall-b", "new", testStream} {
		if verdict := v.table.ScreenName(name); verdict != live.VerdictSubscribe {
			t.Errorf("stream %q, which is on air, has verdict %d", name, verdict)
		}
	}
	v.expectAllMedia(idleDelay)
	if n.run(10 * time.Second); v.table.ScreenName("unknown") != live.VerdictSubscribe || len(v.table.ListStaleNameShards(n.now)) > 0 {
		t.Error("after the flood, the edge still screens names or requests their list")
	}
}

// The owner of the routes never runs here.
func TestDeliveryDoesNotWaitForTheOwner(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(true)
	for range 30 {
		n.now = n.now.Add(chunkDuration)
		n.captureChunk()
		n.updatePipes()
		n.updatePipes()
	}
	v.expectAllMedia(idleDelay)
}

func TestRandomFaultsNeverRepeatOrAlterMedia(t *testing.T) {
	for seed := range uint64(20) {
		n, random := newNetwork(t, 2), rand.New(rand.NewPCG(seed, 0))
		viewers := []*viewer{n.findNode("edge-0").addViewer(true), n.findNode("edge-0").addViewer(false), n.findNode("edge-1").addViewer(seed%2 == 0)}
		for range 6 {
			n.run(time.Duration(100+random.IntN(200)) * stepDuration)
			failed := n.nodes[random.IntN(4)]
			failed.isDown = failed.router != nil && random.IntN(2) == 0
			failed.isPaused = !failed.isDown
			n.run(time.Duration(random.IntN(200)) * stepDuration)
			if failed.isPaused = false; failed.isDown {
				n.run(stepDuration)
				failed.start()
				failed.applyView(n.view)
			}
		}
		n.run(time.Second)
		for _, v := range viewers {
			v.expectAllMedia(failoverDelay)
		}
	}
}

func TestOnlyTheStatusLingersOutsideTheSite(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startViewer(false)
	v.subscription.Close()
	n.run(timing.SubscriptionLinger - time.Second)
	v.expectSources(parent.ID)
	if unreserved, _ := v.table.PeekReservations(testStream); !unreserved.Has(0) {
		t.Error("the edge receives a rendition that has no viewer")
	}
	if unreserved, _ := parent.table.PeekReservations(testStream); unreserved.Has(0) {
		t.Error("the parent has dropped the rendition before SubscriptionLinger has passed")
	}
	next := v.addViewer(false)
	if n.run(idleDelay); len(next.segments) != 1 {
		t.Errorf("the next viewer has %d segments, expected 1", len(next.segments))
	}
}
