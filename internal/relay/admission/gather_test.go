package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// joinSmallStream returns the relay that subscribes for a viewer that has dialled relay id.
func (c *testCluster) joinSmallStream(t *testing.T, id string) string {
	t.Helper()
	target, decision := c.join(id, ViewerRequest{Client: Client{Stream: "small"}})
	if decision.Action != Subscribe {
		t.Fatalf("%s answers %+v, expected it to subscribe", target, decision)
	}
	return target
}

// countGatherTargets joins once at each relay.
func (c *testCluster) countGatherTargets(t *testing.T) map[string]int {
	t.Helper()
	counts := map[string]int{}
	for index := range len(c.relays) {
		target := c.joinSmallStream(t, fmt.Sprint("edge-", index))
		counts[target]++
	}
	return counts
}

func TestSmallStreamIsGatheredOnOneEdge(t *testing.T) {
	if counts := newTestCluster(12, 1).countGatherTargets(t); len(counts) != 1 {
		t.Fatalf("viewers went to %v, expected one edge", counts)
	}
}

func TestEdgeKeepsOnlyTheViewersOfRenditionsThatItReceives(t *testing.T) {
	c := newTestCluster(12, 1)
	targetID := c.joinSmallStream(t, "edge-0")
	entryID := map[bool]string{false: "edge-0", true: "edge-1"}[targetID == "edge-0"]
	for rendition, expectedID := range []string{entryID, targetID} {
		request := ViewerRequest{Client: Client{Stream: "small"}, Rates: testRates, Requested: rendition, Unreserved: 1 << 1}
		if id, _ := c.join(entryID, request); id != expectedID {
			t.Errorf("a viewer of rendition %d went to %s, expected %s", rendition, id, expectedID)
		}
	}
}

func TestFullGatherTargetPassesAllViewersToOneOtherEdge(t *testing.T) {
	for _, isHintCurrent := range []bool{false, true} {
		c := newTestCluster(12, 1)
		fullID := c.joinSmallStream(t, "edge-0")
		full := c.relays[fullID]
		full.Open(c.now, "other", ledger.Cost{Kind: ledger.KindViewer, Rate: full.GetFree(ledger.PriorityNewcomer)})
		if isHintCurrent {
			c.tick()
		}
		if counts := c.countGatherTargets(t); len(counts) != 1 || counts[fullID] > 0 {
			t.Errorf("with isHintCurrent %v, viewers went to %v, expected one edge but %s",
				isHintCurrent, counts, fullID)
		}
	}
}

func TestGatheringFollowsTheConcurrentAudience(t *testing.T) {
	const arrivalInterval = 500 * time.Millisecond
	cases := map[time.Duration]bool{2 * time.Second: true, time.Minute: false}
	for sessionDuration, isGatheringExpected := range cases {
		c := newTestCluster(4, 1)
		targetID := c.joinSmallStream(t, "edge-0")
		entryID := map[bool]string{false: "edge-0", true: "edge-1"}[targetID == "edge-0"]
		for entry := c.relays[entryID]; entry.audiences.sessionDuration.Round(time.Second) != sessionDuration; {
			entry.Release(entry.Open(c.now.Add(-sessionDuration), "other", ledger.Cost{Kind: ledger.KindViewer}))
		}
		var lastID string
		for range 40 {
			lastID = c.joinSmallStream(t, entryID)
			for range arrivalInterval / TickInterval {
				c.tick()
			}
		}
		if isGathered := lastID == targetID; isGathered != isGatheringExpected {
			t.Errorf("with sessions of %v, a viewer of %s went to %s; the gather target is %s",
				sessionDuration, entryID, lastID, targetID)
		}
	}
}

func TestBurstIsNotGatheredBeyondItsTargetsCapacity(t *testing.T) {
	c := newTestCluster(100, 1)
	redirectCount := 0
	for _, relay := range c.relays {
		relay.AdmitViewer(c.now, &ViewerRequest{Client: forStar(Client{}), Rates: testRates, Requested: 1})
		for range maxLocalAudience {
			request := ViewerRequest{Client: Client{Stream: "raid"}}
			if relay.AdmitViewer(c.now, &request).Action == Redirect {
				redirectCount++
			}
		}
	}
	if limit := int(maxGatherEdgeCount * testRate / testRates[1]); redirectCount == 0 || redirectCount > limit {
		t.Errorf("%d viewers were gathered, expected 1 to %d", redirectCount, limit)
	}
}

func TestEdgesAgreeToGatherFewerStreamsAtALoadedEdge(t *testing.T) {
	const streamCount = 400
	c := newTestCluster(4, 1)
	c.relays["edge-0"].Open(c.now, "other", ledger.Cost{Kind: ledger.KindViewer, Rate: testRate / 2})
	for range 4 * gatherWeightSmoothing / TickInterval {
		c.tick()
	}
	counts := map[string]int{}
	for index := range streamCount {
		request := ViewerRequest{Client: Client{Stream: fmt.Sprint("tail-", index)}}
		first, _ := c.join("edge-0", request)
		if second, _ := c.join("edge-1", request); second != first {
			t.Fatalf("edge-0 gathers %s at %s, and edge-1 at %s", request.Stream, first, second)
		}
		counts[first]++
	}
	if count := counts["edge-0"]; count == 0 || count > streamCount/8 {
		t.Errorf("the streams went to %v, expected under half of an even share at edge-0, which is half full", counts)
	}
}

func TestRetryIsNotGatheredWithoutHints(t *testing.T) {
	c := newTestCluster(12, 1)
	targetID := c.joinSmallStream(t, "edge-0")
	entry := c.relays[map[bool]string{false: "edge-2", true: "edge-1"}[targetID != "edge-1"]]
	tickWithoutHints := func(duration time.Duration) {
		for range duration / TickInterval {
			c.now = c.now.Add(TickInterval)
			entry.Tick(c.now, &c.evidence)
		}
	}
	tickWithoutHints(staleLoadsAge)
	request := ViewerRequest{Client: Client{Stream: "small"}}
	if decision := entry.AdmitViewer(c.now, &request); decision.URL != targetID {
		t.Fatalf("the first attempt gets %+v, expected a redirect to %s", decision, targetID)
	}
	tickWithoutHints(timing.AttemptTimeout)
	if decision := entry.AdmitViewer(c.now, &request); decision.Action != Subscribe {
		t.Errorf("the retry gets %+v, expected a subscription", decision)
	}
}
