package upstream

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// startStandInNetwork returns a viewer on each of 12 edges, and a network with further central relays that hold no slot.
func startStandInNetwork(t *testing.T) (n *network, viewers []*viewer) {
	n = newNetwork(t, 12)
	edges := slices.Clone(n.nodes[4:])
	view := *n.view
	view.Nodes, n.view = maps.Clone(view.Nodes), &view
	for index := range 6 {
		n.addNode(topology.Node{ID: fmt.Sprint("spare-", index), Role: topology.RoleRelay, Tier: topology.TierCentral})
	}
	for _, each := range n.nodes {
		each.applyView(n.view)
	}
	for _, edge := range edges {
		viewers = append(viewers, edge.addViewer(false))
	}
	n.run(3 * time.Second)
	return n, viewers
}

func requireOneStandIn(t *testing.T, viewers []*viewer) *node {
	t.Helper()
	sources := viewers[0].listSources()
	if len(sources) != 1 || !strings.HasPrefix(sources[0], "spare-") {
		t.Fatalf("the first edge pulls from %v, expected one stand-in", sources)
	}
	for _, v := range viewers {
		v.expectSources(sources[0])
		v.expectAllMedia(2 * failoverDelay)
		if len(v.handedOff) > 0 {
			t.Errorf("%s has handed off its viewers", v.ID)
		}
	}
	return viewers[0].findNode(sources[0])
}

func TestEdgesAgreeOnAStandInWithoutTheDirectory(t *testing.T) {
	n, viewers := startStandInNetwork(t)
	holders := []*node{n.findNode("parent-0"), n.findNode("parent-1")}
	holders[0].isDown, holders[1].isDown = true, true
	n.run(10 * time.Second)
	first := requireOneStandIn(t, viewers)
	first.expectSources("hall-a", "hall-b")
	first.isDown = true
	n.run(10 * time.Second)
	second := requireOneStandIn(t, viewers)
	if load := n.nodes[0].server.GetLoad(); load.Subscriptions != 1 || load.DirectRate > 0 {
		t.Errorf("a hall has the load %+v, expected the one subscription of %s", load, second.ID)
	}
	for _, holder := range holders {
		holder.start()
		holder.applyView(n.view)
	}
	n.run(4 * failbackDelay)
	second.expectSources()
	for _, v := range viewers {
		v.expectAllMedia(2 * failoverDelay)
	}
}

func TestParentThatRelapsesIsUsedAgainLater(t *testing.T) {
	n := newNetwork(t, 1)
	v, preferred := n.startViewer(false)
	for _, expectedDelay := range []time.Duration{failbackDelay, 2 * failbackDelay, 4 * failbackDelay} {
		preferred.isPaused = true
		n.run(1500 * time.Millisecond)
		preferred.isPaused = false
		n.run(expectedDelay - time.Second)
		v.expectSources(getOtherParent(preferred).ID)
		n.run(2 * time.Second)
		v.expectSources(preferred.ID)
	}
	v.expectAllMedia(failoverDelay)
}
