package upstream

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	largeFleetSize = 1600
	// testDialDelay is a handshake at a round trip of 60 ms.
	testDialDelay = 180 * time.Millisecond
)

func newParent(index int) topology.Node {
	return topology.Node{
		ID: fmt.Sprint("central-", index), Role: topology.RoleRelay, Tier: topology.TierCentral,
		Hall: topology.Halls[index%2],
	}
}

// padFleet adds relays that are not running.
func padFleet(view *topology.View) {
	for index := len(view.Nodes); index < largeFleetSize; index++ {
		id := fmt.Sprint("absent-", index)
		view.Nodes[id] = &topology.Node{ID: id, Role: topology.RoleRelay, Tier: topology.TierEdge}
	}
}

// newLargeNetwork returns an edge of a fleet of largeFleetSize, which has no standing link to a holder of testStream.
// That stream has holderCount holders, in alternate halls.
func newLargeNetwork(t *testing.T, holderCount int) *node {
	const parentCount = 16
	n := newNetwork(t, 1)
	edge := n.findNode("edge-0")
	n.dialDelay = testDialDelay
	n.changeView(func(view *topology.View) {
		var parents []*topology.Node
		for index := range parentCount {
			n.addNode(newParent(index))
			parents = append(parents, view.Nodes[newParent(index).ID])
		}
		padFleet(view)
		newSlot := func(group, index int, holder *topology.Node) topology.Slot {
			return topology.Slot{ID: fmt.Sprint(group, ".", index), Holder: holder.ID, Token: 2}
		}
		for group := range view.Groups {
			first := 2 * group % parentCount
			view.Groups[group] = []topology.Slot{newSlot(group, 0, parents[first]), newSlot(group, 1, parents[first+1])}
		}
		standing, group := selectStandingParents(view, parents, edge.router.selfHash), topology.GetGroup(testStream)
		var slots []topology.Slot
		for _, parent := range parents {
			isNext := len(slots) < holderCount && parent.Hall == topology.Halls[len(slots)%2]
			if isNext && !slices.Contains(standing, parent) {
				slots = append(slots, newSlot(group, len(slots), parent))
			}
		}
		view.Groups[group], view.HotStreams[testStream] = slots[:2], slots[2:]
	})
	edge.expectParentLinkCount(minStandingLinkCount)
	return edge
}

func (n *node) expectParentLinkCount(expected int) {
	n.Helper()
	count := 0
	for _, source := range n.sources {
		count += countIf(source.Node.Tier == topology.TierCentral)
	}
	if count != expected {
		n.Fatalf("%s has %d links to parents, expected %d", n.ID, count, expected)
	}
}

func TestStandingLinksPerParentDoNotGrowWithTheFleet(t *testing.T) {
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	var parents []*topology.Node
	for index := range 80 {
		parent := newParent(index)
		parents, view.Nodes[parent.ID] = append(parents, &parent), &parent
	}
	padFleet(view)
	linkCounts := map[string]int{}
	for id := range view.Nodes {
		halls := map[string]bool{}
		for _, parent := range selectStandingParents(view, parents, topology.HashString(id)) {
			linkCounts[parent.ID]++
			halls[parent.Hall] = true
		}
		if len(halls) != len(topology.Halls) {
			t.Fatalf("%s has standing links to the halls %v, expected both", id, halls)
		}
	}
	for _, parent := range parents {
		if count := linkCounts[parent.ID]; count < standingLinksPerParent/2 || count > 3*standingLinksPerParent/2 {
			t.Errorf("%s has %d standing links, expected about %d", parent.ID, count, standingLinksPerParent)
		}
	}
}

func TestRouteKeepsOnlyTheLinksThatItUses(t *testing.T) {
	edge := newLargeNetwork(t, 6)
	v := edge.addViewer(false)
	if edge.run(testDialDelay + idleDelay); len(v.segments) != 1 || !edge.router.IsSteady() {
		t.Fatalf("after one dial the viewer has %d segments, and IsSteady is %v",
			len(v.segments), edge.router.IsSteady())
	}
	edge.expectParentLinkCount(minStandingLinkCount + 1)
	edge.setAudience(secondFeedAudience)
	edge.run(2 * testDialDelay)
	edge.expectParentLinkCount(minStandingLinkCount + 2)
	if ids := v.listSources(); len(ids) != 2 || edge.findNode(ids[0]).Hall == edge.findNode(ids[1]).Hall {
		t.Errorf("the edge pulls from %v, expected both halls", ids)
	}
	v.subscription.Close()
	edge.run(timing.SubscriptionLinger + sourceIdleTimeout + time.Second)
	edge.expectParentLinkCount(minStandingLinkCount)
	if count := edge.nodes[0].subscribeCount + edge.nodes[1].subscribeCount; count != 4 {
		t.Errorf("the halls got %d subscriptions, expected 2 from each parent and no direct pull", count)
	}
}

func TestFailoverWithoutAStandingLinkIsOnTime(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(parent *node)
		maxDelay time.Duration
	}{
		"killed":  {func(parent *node) { parent.isDown = true }, testDialDelay + idleDelay},
		"paused":  {func(parent *node) { parent.isPaused = true }, failoverDelay},
		"cut off": {func(parent *node) { parent.cutLinks(parent, "hall-a", "hall-b") }, failoverDelay + testDialDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothGranularities(t, func(t *testing.T, hasParts bool) {
				for offset := time.Duration(0); offset < time.Second; offset += 330 * time.Millisecond {
					edge := newLargeNetwork(t, 2)
					v, parent := edge.startViewer(hasParts)
					v.worstDelay = 0 // without that of the first dial
					edge.run(offset)
					test.inject(parent)
					edge.run(5 * time.Second)
					if v.expectAllMedia(test.maxDelay); v.handedOff != nil {
						t.Fatalf("viewers of %v were handed off", v.handedOff)
					}
				}
			})
		})
	}
}

func TestJoinOutlastsTheDialOfASilentParent(t *testing.T) {
	edge := newLargeNetwork(t, 2)
	preferred := edge.router.listRankedSlots(edge.view, testStream, topology.HashString(testStream))[0]
	edge.isCutFrom[edge.findNode(preferred.Holder)] = true
	v := edge.addViewer(false)
	if edge.run(timing.StatusTimeout - idleDelay); len(v.segments) == 0 || v.handedOff != nil {
		t.Errorf("the viewer has %d segments, and the viewers of %v were handed off", len(v.segments), v.handedOff)
	}
}

func TestDialsDoNotDelayTheHandoffOfAnIsolatedEdge(t *testing.T) {
	edge := newLargeNetwork(t, 2)
	v, _ := edge.startViewer(false)
	for _, other := range edge.nodes {
		edge.isCutFrom[other] = true
	}
	if edge.run(failoverDelay + timing.UpstreamLostTimeout); !slices.Equal(v.handedOff, []string{testStream}) {
		t.Errorf("the isolated edge handed off %v, expected %s", v.handedOff, testStream)
	}
}

func TestStandInIsDialedWhenBothHoldersAreSilent(t *testing.T) {
	edge := newLargeNetwork(t, 2)
	v, _ := edge.startViewer(false)
	holders := edge.view.GetSlots(testStream)
	for _, slot := range holders {
		edge.isCutFrom[edge.findNode(slot.Holder)] = true
	}
	edge.run(5 * time.Second)
	v.expectAllMedia(failoverDelay + timing.StandbyDialLag)
	ids := v.listSources()
	if len(ids) != 1 || edge.findNode(ids[0]).Tier != topology.TierCentral || v.handedOff != nil {
		t.Errorf("the edge pulls from %v and has handed off %v, expected one central relay and no handoff",
			ids, v.handedOff)
	}
}
