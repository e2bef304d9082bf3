package admission

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
)

func TestUpgradesWaitThroughAPauseOfASurgeButNotAfterItsEnd(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	for range 5 * time.Second / TickInterval {
		relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, Rate: 0.01 * testRate, Deficit: 0.04 * testRate})
		c.tick()
	}
	for elapsed := TickInterval; elapsed <= 4*time.Second; elapsed += TickInterval {
		c.tick()
		free := relay.GetFree(ledger.PriorityUpgrade)
		if elapsed <= time.Second && free > 0 || elapsed >= 3*time.Second && free < 0.7*testRate {
			t.Errorf("%v after the last newcomer, %.0f of %.0f is free for upgrades", elapsed, free, testRate)
		}
	}
}

// addNewcomers admits count first attempts for the highest rendition, and returns the rendition of the last.
func addNewcomers(c *testCluster, relay *Controller, count int, acceptsLower bool) (rendition int) {
	for range count {
		client := Client{Stream: "star", Pinned: true}
		request := ViewerRequest{Client: client, Rates: testRates, Requested: 2, AcceptLower: acceptsLower}
		rendition = relay.AdmitViewer(c.now, &request).Rendition
	}
	return rendition
}

func TestSurgeStartsLowAfterItsFirstTick(t *testing.T) {
	c := newTestCluster(1, 1)
	relay, surgeCount := c.relays["edge-0"], int(0.15*testRate/testRates[2])
	addNewcomers(c, relay, 1, true)
	c.tick()
	if rendition := addNewcomers(c, relay, max(surgeCount, 12), true); rendition != 2 {
		t.Errorf("rendition = %d after a single newcomer, expected 2", rendition)
	}
	c.tick()
	if rendition := addNewcomers(c, relay, 1, true); rendition != 0 {
		t.Errorf("rendition = %d after a tick of a surge, expected 0", rendition)
	}
}

func TestSurgeThatWouldFillARelayWithinOneTickStartsLow(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	c.tick()
	fittingCount := int(relay.GetFree(ledger.PriorityUpgrade) / testRates[2])
	if rendition := addNewcomers(c, relay, fittingCount*2/3, true); rendition != 0 {
		t.Errorf("rendition = %d after two thirds of the %d viewers that fit, expected 0", rendition, fittingCount)
	}
}

func TestSurgeStartsLowWithinOneTickAfterMildGrowth(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	for range surgeEndTicks {
		addNewcomers(c, relay, 1, true)
		c.tick()
	}
	fittingCount := int(relay.GetFree(ledger.PriorityUpgrade) / testRates[2])
	if rendition := addNewcomers(c, relay, 1, true); rendition != 2 {
		t.Fatalf("rendition = %d during the mild growth, expected 2", rendition)
	}
	if growth := relay.getGrowth(); growth == 0 {
		t.Fatal("growth = 0, expected a positive one")
	}
	if rendition := addNewcomers(c, relay, fittingCount*2/3, true); rendition != 0 {
		t.Errorf("rendition = %d after two thirds of the %d viewers that fit, expected 0", rendition, fittingCount)
	}
}

func TestOnlyOfflineViewersBeyondTheUsualShareAreHeld(t *testing.T) {
	const rate = 0.0005 * testRate
	c := newTestCluster(4, 1)
	relay := c.relays["edge-0"]
	leave := func(count int, isOffline bool) {
		for range count {
			entry := relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, Rate: rate})
			if isOffline {
				relay.HoldForResume(entry)
			}
			relay.Release(entry)
		}
	}
	for range 100 {
		leave(9, false)
		leave(1, true)
	}
	if held := relay.SumHolds(ledger.HoldOfflineViewers); held != 0 {
		t.Errorf("%.0f is held after a tenth of the exits were unclean, expected 0", held)
	}
	leave(1000, true)
	minHeld := 1000*rate - uncleanExitBurstShare*relay.cluster.reserveShare*testRate
	if held := relay.SumHolds(ledger.HoldOfflineViewers); held < minHeld {
		t.Errorf("%.0f is held after an outage, expected at least %.0f", held, minHeld)
	}
}

func TestSealWaitsUntilAnUnreachableViewerHasTimedOut(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	entry := relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, Rate: testRates[0]})
	relay.HoldForResume(entry)
	relay.Release(entry)
	closedAt := c.now
	for !relay.Seal() && c.now.Sub(closedAt) < time.Minute {
		c.tick()
	}
	if delay := c.now.Sub(closedAt); delay != timing.ViewerSilenceTimeout+TickInterval {
		t.Errorf("the relay sealed after %v, expected the first tick after %v", delay, timing.ViewerSilenceTimeout)
	}
}
