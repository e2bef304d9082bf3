package upstream

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func (n *node) setAudience(viewerCount int) {
	n.router.Observe(Observations{ViewerCounts: map[string]int{testStream: viewerCount}})
	n.run(rankInterval + idleDelay)
}

// startLargeAudience returns a viewer whose edge has two feeds, and the parent of the first.
func (n *network) startLargeAudience(hasParts bool) (*viewer, *node) {
	v, parent := n.startViewer(hasParts)
	v.setAudience(secondFeedAudience)
	v.expectSources("parent-0", "parent-1")
	return v, parent
}

func TestSecondFeedFollowsTheAudience(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startViewer(false)
	v.setAudience(secondFeedAudience - 1)
	v.expectSources(parent.ID)
	v.setAudience(secondFeedAudience)
	v.setAudience(secondFeedAudience / 2)
	v.expectSources("parent-0", "parent-1")
	v.setAudience(secondFeedAudience/2 - 1)
	v.expectSources(parent.ID)
	v.expectAllMedia(idleDelay)
}

func TestFailureOfEitherFeedDelaysNothing(t *testing.T) {
	faults := map[string]func(parent *node){
		"killed":  func(parent *node) { parent.isDown = true },
		"paused":  func(parent *node) { parent.isPaused = true },
		"cut off": func(parent *node) { parent.cutLinks(parent, "hall-a", "hall-b") },
	}
	for name, inject := range faults {
		for _, parentID := range []string{"parent-0", "parent-1"} {
			t.Run(name+" "+parentID, func(t *testing.T) {
				runWithBothGranularities(t, func(t *testing.T, hasParts bool) {
					n := newNetwork(t, 1)
					v, _ := n.startLargeAudience(hasParts)
					inject(n.findNode(parentID))
					n.run(5 * time.Second)
					v.expectAllMedia(idleDelay)
				})
			})
		}
	}
}

func TestParentsThatStallInTurnDelayNothing(t *testing.T) {
	runWithBothGranularities(t, func(t *testing.T, hasParts bool) {
		n := newNetwork(t, 1)
		v, stalled := n.startLargeAudience(hasParts)
		for range 10 {
			stalled.isPaused = true
			n.run(1500 * time.Millisecond)
			stalled.isPaused, stalled = false, getOtherParent(stalled)
			n.run(idleDelay)
		}
		v.expectAllMedia(idleDelay)
	})
}

func TestSecondFeedIsInTheOtherHall(t *testing.T) {
	for loneIndex := range 4 {
		n := newNetwork(t, 1)
		n.changeView(func(view *topology.View) {
			for index := range 4 {
				id, hall := fmt.Sprint("extra-", index), topology.Halls[countIf(index == loneIndex)]
				n.addNode(topology.Node{ID: id, Role: topology.RoleRelay, Tier: topology.TierCentral, Hall: hall})
				slot := topology.Slot{ID: id, Holder: id, Token: 1}
				view.HotStreams[testStream] = append(view.HotStreams[testStream], slot)
			}
			view.Groups[topology.GetGroup(testStream)] = nil
		})
		v, _ := n.startViewer(false)
		v.setAudience(secondFeedAudience)
		if ids := v.listSources(); len(ids) != 2 || n.findNode(ids[0]).Hall == n.findNode(ids[1]).Hall {
			t.Errorf("with only extra-%d in hall b, the edge pulls from %v, expected both halls", loneIndex, ids)
		}
	}
}

func TestSecondFeedRanksLastUntilItIsTheOnlyOne(t *testing.T) {
	n := newNetwork(t, 1)
	_, parent := n.startLargeAudience(false)
	second := getOtherParent(parent).table.Acquire(testStream)
	if audience := second.GetRemoteAudience(); audience != 1 {
		t.Errorf("the second parent counts %d viewers, expected 1", audience)
	}
	parent.isDown = true
	if n.run(idleDelay); second.GetRemoteAudience() != secondFeedAudience {
		t.Errorf("the only parent counts %d viewers, expected %d", second.GetRemoteAudience(), secondFeedAudience)
	}
}

func TestSecondFeedYieldsToAShortLinkAndReturnsLater(t *testing.T) {
	n := newNetwork(t, 1)
	v, parent := n.startLargeAudience(false)
	setDelays := func(delay time.Duration) {
		parent.backlogDelay, getOtherParent(parent).backlogDelay = delay, min(delay, 2*minDelay)
	}
	setDelays(time.Second)
	n.run(timing.MaxSegmentDuration + 2*idleDelay)
	if ids := v.listSources(); len(ids) != 1 || v.displaced != nil {
		t.Fatalf("on a short link the edge pulls from %v and sheds %v, expected one feed and no shedding",
			ids, v.displaced)
	}
	setDelays(0)
	n.run(secondFeedBackoff - time.Second)
	v.expectSources(parent.ID)
	n.run(secondFeedBackoff + time.Second)
	v.expectSources("parent-0", "parent-1")
	v.expectAllMedia(failoverDelay)
}
