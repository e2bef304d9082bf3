package admission

import (
	"math"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestEstimateCountsDownAndThenGrowsWithoutAnnouncedCapacity(t *testing.T) {
	c := newTestCluster(1, 1)
	for waitedSeconds, expectedSeconds := range map[time.Duration]time.Duration{0: 60, 25: 35, 40: 20, 90: 90} {
		if estimate := c.relays["edge-0"].estimateWait(c.now, Client{Waited: waitedSeconds * time.Second}, 2*time.Second); estimate != expectedSeconds*time.Second {
			t.Errorf("after %d s the estimate is %v, expected %d s", waitedSeconds, estimate, expectedSeconds)
		}
	}
}

// newWaitHint returns the hint of 2,000 viewers and of 200 tickets, whose waits are even up to 100 s.
func newWaitHint(rate int64) (hint topology.QueueHint) {
	hint.ViewerRate = 2000 * rate
	for index := range 200 {
		hint.Waits = hint.Waits.Add(topology.GetWaitBucket(time.Duration(index)*time.Second/2), rate)
	}
	return hint
}

func TestEstimateFollowsThePositionInAQueueThatMoves(t *testing.T) {
	const rate, servedPerSecond, queueAge = 250, 2, 100
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	relay.cluster.queue, relay.cluster.usableFree = newWaitHint(rate), 0
	relay.cluster.queue.TurnoverRate = servedPerSecond * rate
	for range 1000 {
		relay.queue.turnover.observe(TickInterval, &relay.cluster.queue, rate)
	}
	for waited := 0.0; waited < queueAge; waited += 8 {
		client := Client{Waited: scaleDuration(time.Second, waited)}
		estimate := relay.estimateTicketWait(c.now, client, time.Second).Seconds()
		if expected := queueAge - waited; math.Abs(estimate-expected) > max(3, 0.1*expected) {
			t.Errorf("after %.0f s the estimate is %.1f s, expected about %.0f s", waited, estimate, expected)
		}
	}
}

func TestEstimateIsTheBootThatReachesThePosition(t *testing.T) {
	const rate = 250
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	relay.cluster.queue, relay.cluster.usableFree = newWaitHint(rate), 0
	for _, seconds := range []time.Duration{10, 30, 80} {
		boot := topology.Boot{ReadyIn: seconds * time.Second, Rate: 70 * rate}
		relay.cluster.queue.Boots = append(relay.cluster.queue.Boots, boot)
	}
	for waitedSeconds, expectedSeconds := range map[time.Duration]time.Duration{90: 10, 70: 10, 60: 30, 35: 30, 5: 80} {
		estimate := relay.estimateTicketWait(c.now, Client{Waited: waitedSeconds * time.Second}, time.Second)
		if (estimate - expectedSeconds*time.Second - fillTime).Abs() > time.Second {
			t.Errorf("after %d s the estimate is %v, expected %d s and %v",
				waitedSeconds, estimate, expectedSeconds, fillTime)
		}
	}
}

func TestEstimateMovesSmoothlyFromWhatTheClientWasTold(t *testing.T) {
	c := newTestCluster(1, 1)
	relay, client := c.relays["edge-0"], Client{Waited: 5 * time.Second, Estimate: 40 * time.Second}
	for _, untilCapacity := range []time.Duration{time.Second, 200 * time.Second} {
		relay.cluster.queue, relay.cluster.usableFree = newWaitHint(1), 0
		relay.cluster.queue.Boots = []topology.Boot{{ReadyIn: untilCapacity, Rate: testRate}}
		estimate := relay.estimateTicketWait(c.now, client, time.Second)
		if estimate < 30*time.Second || estimate > 55*time.Second {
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
