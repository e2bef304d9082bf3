package upstream

import (
	"testing"
	"time"
)

// runBursts has both parents queue for half of each second.
func (n *network) runBursts(secondCount int) {
	for range secondCount {
		for _, delay := range []time.Duration{2 * minSlowdown, 0} {
			n.findNode("parent-0").backlogDelay, n.findNode("parent-1").backlogDelay = delay, delay
			n.run(time.Second / 2)
		}
	}
}

func (v *viewer) expectPrefetch(isExpected bool) {
	v.Helper()
	if hasParts := v.router.routesByName[testStream].paths[0].requests[0].hasParts; hasParts != isExpected {
		v.Fatalf("the request for parts is %v, expected %v", hasParts, isExpected)
	}
}

func TestOnlyPopularStreamsOnABurstyLinkArePrefetched(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	v.setAudience(prefetchAudience)
	v.expectPrefetch(false)
	v.setAudience(prefetchAudience - 1)
	n.runBursts(5)
	v.expectPrefetch(false)
	v.setAudience(prefetchAudience)
	v.expectPrefetch(true)
	v.setAudience(1)
	v.expectPrefetch(true)
	n.run(20 * time.Second)
	v.expectPrefetch(false)
	v.expectAllMedia(idleDelay)
}

func TestCrowdIsNotPrefetched(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	v.setAudience(prefetchAudience)
	n.runBursts(5)
	v.expectPrefetch(true)
	v.setAudience(secondFeedAudience)
	v.expectPrefetch(false)
	v.expectAllMedia(idleDelay)
}

func TestPrefetchedStreamFailsOverWithinASegment(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += chunkDuration {
		n := newNetwork(t, 1)
		v, parent := n.startViewer(false)
		v.setAudience(prefetchAudience)
		n.runBursts(5)
		v.expectPrefetch(true)
		n.run(offset)
		parent.isDown = true
		n.run(5 * time.Second)
		v.expectAllMedia(2 * idleDelay)
	}
}
