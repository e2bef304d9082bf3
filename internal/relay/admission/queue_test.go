package admission

import (
	"math"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

func TestEstimateCountsDownAndThenGrowsWithoutAnnouncedCapacity(t *testing.T) {
	c := newTestCluster(1, 1)
	for waitedSeconds, expectedSeconds := range map[time.Duration]time.Duration{0: 60, 25: 35, 40: 20, 90: 90} {
		if estimate := c.relays["edge-0"].estimateWait(c.now, Client{Waited: waitedSeconds * time.Second}, 2*time.Second); estimate != expectedSeconds*time.Second {
			t.Errorf("after %d s the estimate is %v, expected %d s", waitedSeconds, estimate, expectedSeconds)
		}
	}
}

func TestEstimateFollowsThePositionInAQueueThatMoves(t *testing.T) {
	const viewerCount, queuedCount, servedPerSecond, queueAge = 2000, 200, 2, 100
	c := newTestCluster(1, 1)
	relay, rate := c.relays["edge-0"], testRates[0]/4
	for range viewerCount {
		relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, Rate: rate})
	}
	q := &relay.queue
	q.total = queueSize{rate: queuedCount * rate, viewerCount: queuedCount}
	for index := range queuedCount {
		q.allStreams.recordArrival(time.Duration(index)*queueAge*time.Second/queuedCount, rate)
	}
	q.allStreams.minimumBucket = getWaitBucket(queueAge * time.Second)
	q.service.newlyServed, relay.forecast.released = servedPerSecond*rate, servedPerSecond*rate
	relay.observeService(time.Second)
	for waited := 0.0; waited < queueAge; waited += 8 {
		estimate := relay.estimateWait(c.now, Client{Waited: scaleDuration(time.Second, waited)}, time.Second).Seconds()
		if expected := queueAge - waited; math.Abs(estimate-expected) > max(3, 0.1*expected) {
			t.Errorf("after %.0f s the estimate is %.1f s, expected about %.0f s", waited, estimate, expected)
		}
	}
}

func TestEstimateMovesSmoothlyFromWhatTheClientWasTold(t *testing.T) {
	c := newTestCluster(1, 1)
	relay, client := c.relays["edge-0"], Client{Waited: 5 * time.Second, Estimate: 40 * time.Second}
	for _, untilCapacity := range []time.Duration{time.Second, 200 * time.Second} {
		relay.cluster.nextCapacityAt = c.now.Add(untilCapacity)
		if estimate := relay.estimateWait(c.now, client, time.Second); estimate < 30*time.Second || estimate > 55*time.Second {
			t.Errorf("with a boot in %v, an estimate of 40 s becomes %v", untilCapacity, estimate)
		}
	}
}

func TestQueueOfOneRelaySpreadsOverTheCluster(t *testing.T) {
	const queuedCount = 1200
	c := newTestCluster(12, 1)
	c.fill()
	for range 80 { // those clients do not retry
		c.tick()
	}
	for range 8 {
		for range queuedCount / 8 {
			c.join("edge-0", ViewerRequest{Client: Client{Stream: "star"}, Rates: testRates, Requested: 2})
		}
		c.tick()
	}
	if count := c.relays["edge-0"].queue.total.viewerCount; count == 0 || count > queuedCount/2 {
		t.Fatalf("the entry relay holds %d of %d clients, expected only those of the first hints", count, queuedCount)
	}
}

func TestEvenSurgeWaitsWhereItArrives(t *testing.T) {
	c := newTestCluster(12, 1)
	c.fill()
	for range 80 {
		c.tick()
	}
	for range 8 {
		for id := range c.relays {
			for range 100 {
				request := ViewerRequest{Client: Client{Stream: "star"}, Rates: testRates, Requested: 2}
				if lastID, decision := c.join(id, request); lastID != id && decision.Action == Queue {
					t.Fatalf("a client of %s was sent to wait at %s, whose queue is as long", id, lastID)
				}
			}
		}
		c.tick()
	}
}
