package admission

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestDistantViewerIsGatheredOnlyWhileCopiesMayBeScarce(t *testing.T) {
	c := newTestCluster(12, 1)
	entry := c.relays["edge-0"]
	if c.joinSmallStream(t, "edge-0") == "edge-0" {
		entry = c.relays["edge-1"]
	}
	c.view.Nodes["central"] = &topology.Node{
		ID: "central", Role: topology.RoleRelay, Tier: topology.TierCentral, EgressRate: testRate,
		Alive: true, State: topology.StateActive,
	}
	entry.SetView(c.view)
	const distant = 70 * time.Millisecond
	quiet := topology.SiteLinkUse{IsMeasured: true}
	queueing := topology.SiteLinkUse{IsMeasured: true, QueueShare: 0.5}
	type step struct {
		elapsed, roundTrip time.Duration
		use                topology.SiteLinkUse
		expected           Action
	}
	steps := []step{
		{time.Second, distant, topology.SiteLinkUse{CopyRate: testRate / 10}, Redirect},
		{time.Second, distant, topology.SiteLinkUse{}, Subscribe},
		{time.Second, distant, quiet, Subscribe},
		{time.Second, time.Millisecond, quiet, Redirect},
		{time.Second, distant, queueing, Redirect},
		{minGatherHoldTime / 2, distant, quiet, Redirect},
		{minGatherHoldTime, distant, quiet, Subscribe},
	}
	for range 200 {
		steps = append(steps, step{time.Second, distant, queueing, Redirect})
	}
	steps = append(steps,
		step{maxGatherHoldTime / 2, distant, quiet, Redirect},
		step{maxGatherHoldTime * 3 / 5, distant, quiet, Subscribe},
		step{2 * time.Minute, distant, queueing, Redirect}, step{2 * minGatherHoldTime, distant, quiet, Subscribe})
	for index, step := range steps {
		c.now = c.now.Add(step.elapsed)
		c.tick()
		entry.SetLoads(&topology.Loads{ReceivedAt: c.now, SiteLink: topology.SiteLinkHint{SiteLinkUse: step.use}})
		request := ViewerRequest{Client: Client{Stream: "small"}, RoundTrip: step.roundTrip}
		if action := entry.AdmitViewer(c.now, &request).Action; action != step.expected {
			t.Errorf("at step %d, the action is %v, expected %v", index, action, step.expected)
		}
	}
}

func TestGatheringDoesNotOscillateWhenItEndsTheShortage(t *testing.T) {
	// The link queues from fillTimeS seconds after gathering ends, until drainTimeS seconds after it starts.
	const fillTimeS, durationS, maxShortageCount = 8, 600, 8
	for _, drainTimeS := range []int{1, 3, 7} {
		relay, now := newTestCluster(2, 1).relays["edge-0"], time.Unix(2000, 0)
		shortageCount, ungatheredS, remainingS := 0, 0, 0
		for range durationS {
			if now = now.Add(time.Second); now.After(relay.copySupply.shortUntil) {
				ungatheredS++
			}
			if ungatheredS == fillTimeS {
				shortageCount, ungatheredS, remainingS = shortageCount+1, 0, drainTimeS
			}
			use := topology.SiteLinkUse{IsMeasured: true}
			if remainingS > 0 {
				use.QueueShare, remainingS = 1, remainingS-1
			}
			relay.SetLoads(&topology.Loads{ReceivedAt: now, SiteLink: topology.SiteLinkHint{SiteLinkUse: use}})
		}
		if shortageCount > maxShortageCount {
			t.Errorf("drainTimeS = %d: %d shortages in %d s, expected at most %d",
				drainTimeS, shortageCount, durationS, maxShortageCount)
		}
	}
}

func TestDistantNewcomerNeedsOnlyItsOwnRateUnlessOthersWait(t *testing.T) {
	const distant, near, lowRate = minDistantRoundTrip, time.Millisecond, 0.001 * testRate
	type step struct {
		roundTrip time.Duration
		expected  Action
	}
	for name, test := range map[string]struct {
		freeRate float64 // beside the hold for offline viewers
		steps    []step
	}{
		"less than a typical rate is free": {3 * lowRate, []step{{distant, Admit}, {near, Queue}, {distant, Queue}}},
		"offline viewers need the rest":    {lowRate / 2, []step{{distant, Queue}}},
	} {
		c := newTestCluster(1, 1)
		relay := c.relays["edge-0"]
		request := ViewerRequest{Client: Client{Stream: "star", Pinned: true}, Rates: []float64{100 * lowRate}}
		request.Cost.Kind = ledger.KindViewer
		relay.AdmitViewer(c.now, &request) // sets the typical rate
		heldRate := relay.GetFree(ledger.PriorityNewcomer) - test.freeRate
		relay.HoldForResume(&ledger.Entry{Cost: ledger.Cost{Rate: heldRate}})
		for index, step := range test.steps {
			request.RoundTrip, request.Rates = step.roundTrip, []float64{lowRate}
			if action := relay.AdmitViewer(c.now, &request).Action; action != step.expected {
				t.Errorf("%s: at step %d, the action is %v, expected %v", name, index, action, step.expected)
			}
		}
	}
}

func TestDistantNewcomersExceedTheLimitOnlyWhileOtherRelaysHaveCapacity(t *testing.T) {
	const lowRate = 0.001 * testRate
	for name, test := range map[string]struct {
		roundTrip                   time.Duration
		isClusterFull               bool
		offlineShare, expectedShare float64 // of the reserve
	}{
		"near":                      {roundTrip: minDistantRoundTrip - 1},
		"distant":                   {roundTrip: minDistantRoundTrip, expectedShare: allowanceShare},
		"very distant":              {roundTrip: time.Second, expectedShare: maxAllowanceShare},
		"full cluster":              {roundTrip: time.Second, isClusterFull: true},
		"small hold":                {roundTrip: time.Second, offlineShare: 0.2, expectedShare: maxAllowanceShare},
		"hold beyond the allowance": {roundTrip: time.Second, offlineShare: 0.7},
	} {
		c := newTestCluster(12, 1)
		relay := c.relays["edge-0"]
		for id, other := range c.relays {
			for (other == relay || test.isClusterFull) && other.GetFree(ledger.PriorityCrowd) > 0 {
				c.addViewer(id, "viewer", ledger.KindViewer, lowRate)
			}
		}
		request := ViewerRequest{Client: Client{Stream: "star", Pinned: true}, Rates: []float64{lowRate}}
		request.Cost.Kind, request.RoundTrip = ledger.KindViewer, test.roundTrip
		for range 10 * releaseHoldTicks {
			relay.popularity.record(topology.HashString("star"))
			c.tick()
		}
		fullRate := relay.GetReserved()
		reserveRate := relay.cluster.reserveShare * fullRate
		relay.ledger.SetHold(ledger.Hold{
			Reason: ledger.HoldOfflineViewers, Rate: test.offlineShare * reserveRate,
			BlockedPriorities: ledger.NewClientLoad,
		})
		for relay.AdmitViewer(c.now, &request).Action == Admit {
		}
		if share := (relay.GetReserved() - fullRate) / reserveRate; math.Abs(share-test.expectedShare) > 0.04 {
			t.Errorf("%s: newcomers took %.2f of the reserve, expected %.2f", name, share, test.expectedShare)
		}
	}
}

func TestThrottledRelayAdmitsNoDistantNewcomer(t *testing.T) {
	for cause, throttle := range map[string]func(*testCluster, *Controller){
		"pause": func(c *testCluster, relay *Controller) {
			c.now = c.now.Add(2 * time.Second)
			relay.Tick(c.now, &c.evidence)
		},
		"busy host": runOnBusyHost,
	} {
		c := newTestCluster(6, 1)
		relay := c.relays["edge-0"]
		for range 300 {
			c.addViewer("edge-0", "viewer", ledger.KindViewer, testRates[0])
		}
		for range 40 {
			c.tick()
		}
		throttle(c, relay)
		request := ViewerRequest{Client: forStar(Client{}), Rates: testRates, RoundTrip: time.Second}
		if action := relay.AdmitViewer(c.now, &request).Action; action != Redirect {
			t.Errorf("%s: the action is %v, expected a redirect", cause, action)
		}
	}
}

func TestReserveHoldsAFailedRelaysViewersAfterASurgeOfDistantNewcomers(t *testing.T) {
	for seed := range uint64(30) {
		c := newTestCluster(3+int(seed%15), seed)
		for isQueued := false; !isQueued; c.tick() {
			for range 4 * len(c.relays) {
				entry := fmt.Sprint("edge-", c.random.IntN(len(c.relays))*c.random.IntN(2))
				request := ViewerRequest{Client: forStar(Client{}), Rates: testRates, RoundTrip: time.Second}
				_, decision := c.join(entry, request)
				isQueued = isQueued || decision.Action == Queue
			}
		}
		failed := c.relays["edge-0"]
		failed.SetAccepting(false)
		for range failed.ledger.GetViewerTotal().Count {
			request := ViewerRequest{Client: forStar(Client{Resume: true}), Rates: testRates}
			if id, decision := c.join(failed.PickFallbacks()[0], request); decision.Action != Admit {
				t.Fatalf("seed %d: a resume got %+v from %s", seed, decision, id)
			}
		}
	}
}
