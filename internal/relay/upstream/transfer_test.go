package upstream

import (
	"testing"
	"time"
)

func TestSmallLinkKeepsAParentWhoseHeartbeatWaitsBehindASegment(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startViewer(false)
	v.router.self.EgressRate = v.router.routesByName[testStream].rate / 0.4
	for range 5 {
		v.isCutFrom[parent] = true
		n.run(1200 * time.Millisecond)
		v.expectSources(parent.ID)
		if len(v.handedOff) > 0 {
			t.Fatalf("the edge hands off %q, expected it to wait for the segment", v.handedOff)
		}
		v.isCutFrom[parent] = false
		n.run(800 * time.Millisecond)
	}
	parent.isPaused = true
	n.run(1600 * time.Millisecond)
	v.expectSources(getOtherParent(parent).ID)
}
