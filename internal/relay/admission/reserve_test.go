package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const testSellerRate = 2000

// fillWithSellers admits new sellers at relay until it refuses one.
func (c *testCluster) fillWithSellers(relay *Controller) {
	for relay.AdmitBroadcaster(c.now, Client{Stream: "new", Pinned: true}, testSellerRate, nil).Action == Admit {
	}
}

func TestReturningSellerPassesTheQueue(t *testing.T) {
	c := newTestCluster(5, 1)
	relay := c.relays["edge-0"]
	c.fillWithSellers(relay)
	client := Client{Stream: "shop", Pinned: true, HasReservation: true}
	if decision := relay.AdmitBroadcaster(c.now, client, testSellerRate, nil); decision.Action != Admit {
		t.Errorf("decision = %+v, expected Admit", decision)
	}
}

func TestNewSellerDoesNotOvertakeAWaitingOne(t *testing.T) {
	for _, hasReturned := range []bool{true, false} {
		c := newTestCluster(5, 1)
		relay := c.relays["edge-0"]
		admitSeller := func(stream string, waited time.Duration) Decision {
			return relay.AdmitBroadcaster(c.now, Client{Stream: stream, Pinned: true, Waited: waited}, testSellerRate, nil)
		}
		leaving := admitSeller("leaving", 0)
		c.fillWithSellers(relay)
		hint := admitSeller("waiting", time.Minute).RetryAfter
		relay.Release(leaving.Entry)
		if decision := admitSeller("newcomer", 0); decision.Action != Queue {
			t.Errorf("the newcomer's decision is %+v, expected Queue", decision)
		}
		next, waited := "waiting", time.Minute
		if !hasReturned {
			c.now, next, waited = c.now.Add(hint+time.Second), "newcomer", hint+2*time.Second
		}
		if decision := admitSeller(next, waited); decision.Action != Admit {
			t.Errorf("the decision for %q is %+v, expected Admit", next, decision)
		}
	}
}

// checkReserve fails unless the other relays can take the load of edge-0.
func (c *testCluster) checkReserve(t *testing.T) {
	t.Helper()
	free := 0.0
	for id, relay := range c.relays {
		if id != "edge-0" {
			free += relay.GetFree(ledger.PriorityResume)
		}
	}
	if load := c.relays["edge-0"].GetReserved(); load == 0 || free < load {
		t.Errorf("edge-0 has a load of %.0f, expected above 0 and at most the others' reserves of %.0f", load, free)
	}
}

func TestNewSellersLeaveAReserveForTheLargestRelay(t *testing.T) {
	for _, count := range []int{3, 5, 12} {
		c := newTestCluster(count, 1)
		c.fill()
		for _, relay := range c.relays {
			c.fillWithSellers(relay)
		}
		c.checkReserve(t)
	}
}

// newUnevenCluster gives edge-0 eight times the rate of the other two edges.
func newUnevenCluster() *testCluster {
	c := newTestCluster(3, 1)
	large := *c.view.Nodes["edge-0"]
	large.EgressRate = 8 * testRate
	c.view.Nodes[large.ID], c.relays[large.ID] = &large, NewController(large, Settings{}, 1)
	for _, relay := range c.relays {
		relay.SetAccepting(true)
		relay.SetView(c.view)
	}
	return c
}

func TestReserveHoldsAnEdgeWithMostOfTheRate(t *testing.T) {
	c := newUnevenCluster()
	c.fill()
	c.checkReserve(t)
}

func TestDominantStreamDoesNotLockOthersOutOfALimitedEdge(t *testing.T) {
	c := newUnevenCluster()
	c.fill()
	for range 5 {
		request := ViewerRequest{Client: Client{Stream: "small", Pinned: true}, Rates: testRates}
		if _, decision := c.join("edge-0", request); decision.Action != Admit {
			t.Fatalf("a small stream got %+v, expected admission", decision)
		}
	}
}

func TestOlderTicketsOfSmallStreamsAreAdmittedFirst(t *testing.T) {
	c := newTestCluster(1, 1)
	relay, requestCount := c.relays["edge-0"], 0
	admitViewer := func(waited time.Duration) Decision {
		requestCount++
		client := Client{Stream: fmt.Sprint("shop-", requestCount%12), Waited: waited}
		return relay.AdmitViewer(c.now, &ViewerRequest{Client: client, Rates: testRates, Requested: 2})
	}
	first := admitViewer(0)
	for admitViewer(0).Action == Admit {
	}
	for range 8 {
		for range 6 {
			admitViewer(20 * time.Second)
		}
		c.tick()
	}
	relay.Release(first.Entry)
	c.tick()
	if younger, older := admitViewer(2*time.Second), admitViewer(20*time.Second); younger.Action != Queue || older.Action != Admit {
		t.Errorf("the younger ticket got action %d and the older one %d, expected Queue and Admit", younger.Action, older.Action)
	}
}

func TestFailedOverHLSPlayerIsRedirectedToAnOwnedRelay(t *testing.T) {
	c := newTestCluster(4, 1)
	cloud := *c.view.Nodes["edge-3"]
	cloud.Tier = topology.TierCloud
	c.view.Nodes[cloud.ID] = &cloud
	for _, relay := range c.relays {
		relay.SetView(c.view)
	}
	c.tick()
	for range 2000 {
		request := ViewerRequest{Client: Client{Stream: "star", Resume: true, MayHaveLeftCloud: true}, Rates: testRates}
		if decision := c.relays["edge-0"].AdmitViewer(c.now, &request); decision.URL == cloud.GetResumeURL() {
			t.Fatal("the player was redirected to the cloud relay, which may be the one that has failed")
		}
	}
}
