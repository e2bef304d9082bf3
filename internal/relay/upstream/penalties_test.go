package upstream

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestSecondParentThatStallsIsLeftAsSoonAsTheFirst(t *testing.T) {
	n, viewers := startStandInNetwork(t)
	first := n.findNode(viewers[0].listSources()[0])
	first.isPaused = true
	n.run(1500 * time.Millisecond)
	getOtherParent(first).isPaused = true
	for range 15 {
		n.run(timing.RouteTickInterval)
		if handedOff := viewers[0].handedOff; len(handedOff) > 0 {
			t.Fatalf("the edge hands off %q, expected it to change its parent", handedOff)
		}
	}
	for _, v := range viewers {
		v.expectAllMedia(2 * failoverDelay)
	}
}

func TestSilentParentIsStalledOnlyIfAnotherSourceMetNoQueue(t *testing.T) {
	for name, test := range map[string]struct {
		queuedTick int // of the witness; the parent is silent from tick 10
		tier       topology.Tier
		isStalled  bool
	}{
		"clear path":               {queuedTick: 5, tier: topology.TierCentral, isStalled: true},
		"queue during the silence": {queuedTick: 15, tier: topology.TierCentral},
		"witness outside the site": {queuedTick: 5, tier: topology.TierCloud},
	} {
		parent, witness := &Source{Node: newParent(0)}, &Source{Node: newParent(1)}
		witness.Node.Tier = test.tier
		router, now := &Router{sources: []*Source{parent, witness}}, time.Unix(1000, 0)
		for tick := range 25 {
			now = now.Add(timing.RouteTickInterval)
			silence := time.Duration(max(tick-10, 0)) * timing.RouteTickInterval
			parent.peer = link.PeerState{HasHeartbeat: true, Silence: silence, Staleness: silence}
			witness.peer = link.PeerState{HasHeartbeat: true}
			if tick == test.queuedTick {
				witness.peer.Staleness = minSlowdown
			}
			router.detectStalledParents(now)
		}
		if isStalled := parent.isStalled(now); isStalled != test.isStalled {
			t.Errorf("%s: isStalled = %v, expected %v", name, isStalled, test.isStalled)
		}
	}
}
