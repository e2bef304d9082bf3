package upstream

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// cutSite silences, or restores, the links from edges to the servers of the site at the given indexes in n.nodes.
func (n *network) cutSite(edges []*node, isCut bool, indexes ...int) {
	for _, index := range indexes {
		for _, edge := range edges {
			edge.isCutFrom[n.nodes[index]] = isCut
		}
	}
}

func (n *network) countSubscriptions() (count int) {
	for _, each := range n.nodes {
		count += each.subscribeCount
	}
	return count
}

func TestCutOfTheSiteMovesNoRouteAndNoViewer(t *testing.T) {
	for _, firstIndex := range []int{0, 2, 3} {
		n := newNetwork(t, 4)
		edges := n.nodes[4:]
		for _, edge := range edges {
			edge.addViewer(firstIndex == 3)
		}
		n.run(2 * time.Second)
		before := n.countSubscriptions()
		n.cutSite(edges, true, 0, 1, 2, 3)
		n.run(1400 * time.Millisecond)
		n.cutSite(edges, false, firstIndex) // TCP's timers bring the links back one by one
		n.run(1600 * time.Millisecond)
		n.cutSite(edges, false, 0, 1, 2, 3)
		if n.run(10 * time.Second); n.countSubscriptions() != before {
			t.Errorf("node %d returned first, and the cut caused %d subscriptions",
				firstIndex, n.countSubscriptions()-before)
		}
		for _, edge := range edges {
			if edge.handedOff != nil || !edge.router.AcceptsResume(true) {
				t.Errorf("%s handed off %v, and AcceptsResume is %v",
					edge.ID, edge.handedOff, edge.router.AcceptsResume(true))
			}
		}
	}
}

func TestEdgeThatIsCutOffAloneHandsOffAndTakesNoMove(t *testing.T) {
	n := newNetwork(t, 4)
	v, _ := n.startViewer(false)
	n.cutSite([]*node{v.node}, true, 0, 1, 2, 3)
	n.run(failoverDelay + timing.UpstreamLostTimeout)
	if !slices.Equal(v.handedOff, []string{testStream}) || v.router.AcceptsResume(true) {
		t.Errorf("the edge handed off %v, and AcceptsResume is %v", v.handedOff, v.router.AcceptsResume(true))
	}
}

func TestCatchUpIsLimitedOnlyAfterACutThatOtherEdgesShare(t *testing.T) {
	for cutCount, expected := range map[int]bool{1: false, 4: true} {
		n := newNetwork(t, 4)
		edges := n.nodes[4:][:cutCount]
		n.cutSite(edges, true, 0, 1, 2, 3)
		n.run(2 * time.Second)
		n.cutSite(edges, false, 0, 1, 2, 3)
		if n.run(500 * time.Millisecond); edges[0].router.recovery.lacksCapacity(n.now) != expected {
			t.Errorf("after a cut of %d of 4 edges, lacksCapacity is %v", cutCount, !expected)
		}
	}
}

func TestPunctualSourcesDoNotEndTheRecoveryFromASharedCut(t *testing.T) {
	n := newNetwork(t, 4)
	edges := n.nodes[4:]
	router := edges[0].router
	if n.run(timing.SteadyTime); router.MustQueue("new", true) {
		t.Fatal("the start of the cluster counts as a cut")
	}
	n.cutSite(edges, true, 0, 1, 2, 3)
	n.run(2 * time.Second)
	n.cutSite(edges, false, 0, 1, 2, 3)
	n.run(cutRecoveryTime - time.Second)
	if router.AcceptsResume(true) || !router.MustQueue("new", true) {
		t.Error("the edge accepts a move or a newcomer's stream within cutRecoveryTime")
	}
	if !router.AcceptsResume(false) || router.MustQueue("new", false) {
		t.Error("the edge refuses a viewer that has lost its relay")
	}
	if n.run(2 * time.Second); !router.AcceptsResume(true) || router.MustQueue("new", true) {
		t.Error("the edge refuses a move or a newcomer's stream after cutRecoveryTime")
	}
}

// addTail gives edge count further streams, where "tail-N" has N+1 viewers, and testStream 1,000.
func (n *network) addTail(edge *node, count int) {
	viewerCounts := map[string]int{testStream: 1000}
	for index := range count {
		name := fmt.Sprint("tail-", index)
		for _, hall := range n.nodes[:2] {
			hall.table.Acquire(name).SetStatus(wire.Status{State: wire.StateLive, Broadcast: testBroadcast})
		}
		edge.table.Subscribe(name, live.Lease{}, nullSink{}).Request(0, 0)
		viewerCounts[name] = index + 1
	}
	edge.router.Observe(Observations{ViewerCounts: viewerCounts})
	n.run(2 * time.Second)
}

func TestOneQueueingParentLosesItsStreamsAndTwoDoNot(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startViewer(false)
	parent.backlogDelay = time.Second
	n.run(time.Second)
	other := getOtherParent(parent)
	v.expectSources(other.ID)
	other.backlogDelay = time.Second
	n.run(10 * time.Second)
	v.expectSources(other.ID)
	if v.expectAllMedia(failoverDelay); v.handedOff != nil || v.displaced != nil {
		t.Errorf("the only stream is on time, yet %v were handed off and %v displaced", v.handedOff, v.displaced)
	}
}

func TestLastingShortageQueuesTheLeastWatchedStreams(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	n.addTail(v.node, 40)
	setDelay := func(delay time.Duration) {
		for _, server := range n.nodes[:4] {
			server.backlogDelay = delay
		}
	}
	setDelay(time.Second)
	if n.run(shortageDelay - time.Second); v.displaced != nil || v.router.MustQueue("new", false) {
		t.Fatalf("%v were displaced before the shortage had lasted", v.displaced)
	}
	if !v.router.MustQueue("new", true) || v.router.MustQueue("tail-0", true) {
		t.Error("a congested relay must queue only those newcomers whose stream it does not carry")
	}
	n.run(3 * time.Second)
	isShort := v.router.GetConditions()&link.ConditionShortage != 0
	if !isShort || !slices.Contains(v.displaced, "tail-0") || slices.Contains(v.displaced, "tail-39") {
		t.Fatalf("the shortage is reported: %v; displaced streams: %v", isShort, v.displaced)
	}
	for name, expected := range map[string]bool{"tail-0": true, "new": true, "tail-39": false, testStream: false} {
		if v.router.MustQueue(name, true) != expected {
			t.Errorf("MustQueue(%q) is %v", name, !expected)
		}
	}
	setDelay(0)
	n.run(shortageHoldTime + timing.SteadyTime + time.Second)
	if v.router.MustQueue("tail-0", true) || v.router.MustQueue("new", true) || v.router.GetConditions() != 0 {
		t.Errorf("after the shortage, viewers are still queued or the conditions are %b", v.router.GetConditions())
	}
	v.expectAllMedia(idleDelay)
}

func TestBudgetLimitsRecoveryToATenthOnlyWhileItApplies(t *testing.T) {
	const rate, cost = 1_000_000, 2000
	now, r := time.Unix(1000, 0), recovery{demandRate: rate}
	sources := []*Source{{Node: topology.Node{Role: topology.RoleOrigin}, isHealthy: true}}
	r.congestedAt = now
	paidSize := 0.0
	for range 10 {
		for r.update(sources, rate/10, now); r.tryPay(cost); {
			paidSize += cost
		}
	}
	if paidSize < rate/20 || paidSize > rate/10 {
		t.Errorf("a second of %d bytes paid for %v, expected 5 to 10%%", rate, paidSize)
	}
	r.update(sources, 0, now.Add(timing.SteadyTime))
	for range 2 {
		if !r.tryPay(10 * rate) {
			t.Error("a steady relay was refused")
		}
	}
}

func TestEmptyBudgetDiscardsACursorOnlyAfterACut(t *testing.T) {
	now := time.Unix(1000, 0)
	demand := live.RenditionDemand{Active: true, Cursor: live.Cursor{After: 7}}
	for _, wasCut := range []bool{false, true} {
		r := &Router{recovery: recovery{isLimited: true, balance: -1, manyLateAt: now}}
		expected := demand.Cursor
		if wasCut {
			r.recovery.sharedCutAt = now
			expected.After = live.FutureCursor
		}
		stream := live.NewOriginTable().Acquire(testStream)
		p := &path{target: target{source: new(Source)}, route: &route{stream: stream}}
		if cursor := r.limitCursor(p, demand, true, now); cursor != expected {
			t.Errorf("wasCut %v: the cursor is %v, expected %v", wasCut, cursor, expected)
		}
	}
}

func TestSourceThatPacesABacklogIsNotLeft(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, test := range []struct {
		sinceCut, silence time.Duration
		expected          bool
	}{
		{5 * time.Second, 0, true},
		{5 * time.Second, link.StalenessLimit, false},
		{shortageDelayAfterCut, 0, false},
	} {
		r := recovery{cutAt: now.Add(-test.sinceCut)}
		late := &Source{connection: new(Connection), lag: maxQueueingGap, peer: link.PeerState{Silence: test.silence}}
		if r.explainsLag(late, now) != test.expected {
			t.Errorf("%+v: explainsLag is %v", test, !test.expected)
		}
	}
}

func TestShortageSparesTheMostWatchedStreamAtAnyBitrate(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	n.addTail(v.node, 4)
	popular := v.router.routesByName[testStream]
	popular.rate = 1e9
	v.router.rankRoutes()
	if v.router.shedAt(popular.paths[0].source, n.now); popular.state == stateShed {
		t.Errorf("%s was shed, although it has the most viewers", testStream)
	}
}

// Under heavy loss, the TCP connections of all parents can wait for a retransmission at the same time.
func TestSilenceOfCongestedParentsDoesNotPostponeAShortage(t *testing.T) {
	for _, isSiteCut := range []bool{false, true} {
		n := newNetwork(t, 1)
		v, _ := n.startViewer(false)
		n.addTail(v.node, 40)
		for _, server := range n.nodes[:4] {
			server.backlogDelay = time.Second
		}
		silentIndexes := []int{2, 3}
		if isSiteCut {
			silentIndexes = []int{0, 1, 2, 3}
		}
		n.run(2 * time.Second)
		n.cutSite([]*node{v.node}, true, silentIndexes...)
		n.run(time.Second)
		n.cutSite([]*node{v.node}, false, silentIndexes...)
		if n.run(shortageDelay); v.router.recovery.isShort(n.now) == isSiteCut {
			t.Errorf("isSiteCut is %v, and isShort is %v", isSiteCut, isSiteCut)
		}
	}
}

func TestMostWatchedStreamDrawsOnTheBudgetFirstAtAnyBitrate(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	n.addTail(v.node, 4)
	v.router.routesByName[testStream].rate = 1e9
	if v.router.rankRoutes(); v.router.routes[0].stream.Name != testStream {
		t.Errorf("the first route is that of %s, expected %s", v.router.routes[0].stream.Name, testStream)
	}
}

func TestCatchUpOfAFailoverCausesNoFurtherMove(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startViewer(false)
	other := getOtherParent(parent)
	v.isCutFrom[parent] = true
	n.run(time.Second)
	v.expectSources(other.ID)
	other.backlogDelay = link.StalenessLimit + 100*time.Millisecond
	n.run(time.Second)
	v.expectSources(other.ID)
	other.backlogDelay = slowedLagLimit
	if n.run(time.Second); v.router.routesByName[testStream].hasPathAt(v.router.sourcesByID[other.ID]) {
		t.Errorf("the route stays at %s, expected it to leave at a lag of %v", other.ID, slowedLagLimit)
	}
}

func TestQueueThatDrainsEachSecondQueuesNoNewcomer(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	n.addTail(v.node, 40)
	v.setAudience(secondFeedAudience)
	for step := range 2 * int(shortageDelay/idleDelay) {
		for _, parent := range n.nodes[2:4] {
			parent.backlogDelay = time.Duration(step%8) * idleDelay
		}
		if n.run(idleDelay); v.router.MustQueue("new", true) || len(v.listSources()) != 2 {
			t.Fatalf("at step %d the edge queues a newcomer, or has the feeds %v", step, v.listSources())
		}
	}
	if !v.router.IsCongested() {
		t.Error("the bursts did not congest the edge, expected that they do")
	}
}
