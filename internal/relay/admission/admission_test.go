package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testRate = 1e6

var testRates = []float64{1000, 3000, 6400}

func forStar(client Client) Client {
	client.Stream = "star"
	return client
}

func (c *Controller) getLimit(priority ledger.Priority) float64 {
	return c.cluster.ownShares[priority] * testRate
}

// testCluster is edges that exchange loads at every tick.
type testCluster struct {
	now      time.Time
	view     *topology.View
	relays   map[string]*Controller // by ID, which is also the URL
	random   *rand.Rand
	evidence ledger.Evidence
}

func newTestCluster(count int, seed uint64) *testCluster {
	c := &testCluster{now: time.Unix(1000, 0), view: &topology.View{Nodes: map[string]*topology.Node{}}, relays: map[string]*Controller{}, random: rand.New(rand.NewPCG(seed, 1))}
	for index := range count {
		id := fmt.Sprint("edge-", index)
		c.view.Nodes[id] = &topology.Node{ID: id, PublicURL: id, Role: topology.RoleRelay, Tier: topology.TierEdge, EgressRate: testRate, Alive: true, State: topology.StateActive}
		c.relays[id] = NewController(*c.view.Nodes[id], Settings{}, seed+uint64(index))
	}
	for _, relay := range c.relays {
		relay.SetAccepting(true)
		relay.SetView(c.view)
	}
	for range releaseHoldTicks {
		c.tick()
	}
	return c
}

func (c *testCluster) tick() {
	c.now = c.now.Add(TickInterval)
	loads := topology.Loads{ReceivedAt: c.now}
	for index := range len(c.relays) {
		var report topology.Report
		id := fmt.Sprint("edge-", index)
		c.relays[id].FillReport(&report)
		loads.Relays = append(loads.Relays, topology.RelayLoad{NodeID: id, Free: report.Free, ReserveFree: report.ReserveFree, Spare: report.Spare, Refill: report.Refill, ServedWait: report.ServedWait})
		loads.Queue.Add(&report)
		loads.QueuedRate, loads.ReserveUsed, loads.Refill = loads.QueuedRate+report.QueuedRate, loads.ReserveUsed+report.ReserveUsed+report.DisplacedRate, loads.Refill+report.Refill
	}
	for _, relay := range c.relays {
		relay.SetLoads(&loads)
		relay.Tick(c.now, &c.evidence)
	}
}

// join follows redirects from relay id, and returns the last relay and its decision.
func (c *testCluster) join(id string, request ViewerRequest) (string, Decision) {
	for ; ; request.Hops++ {
		decision := c.relays[id].AdmitViewer(c.now, &request)
		if decision.Action != Redirect {
			return id, decision
		}
		id = decision.URL
	}
}

// fill offers twice the cluster's capacity at edge-0 and random edges, and returns the admitted renditions by relay.
func (c *testCluster) fill() map[string][]int {
	admitted := map[string][]int{}
	for range 40 {
		for range 14 * len(c.relays) {
			entry := fmt.Sprint("edge-", c.random.IntN(len(c.relays))*c.random.IntN(2))
			if id, decision := c.join(entry, ViewerRequest{Client: Client{Stream: "star"}, Rates: testRates, Requested: c.random.IntN(3)}); decision.Action == Admit {
				admitted[id] = append(admitted[id], decision.Rendition)
			}
		}
		c.tick()
	}
	return admitted
}

func TestSkewedSurgeFillsEveryLinkAndOverfillsNone(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(12, seed)
		c.fill()
		for id, relay := range c.relays {
			if reserved := relay.GetReserved(); reserved < relay.getLimit(ledger.PriorityCrowd)-0.02*testRate || reserved > relay.getLimit(ledger.PriorityNewcomer)+testRates[2] {
				t.Fatalf("seed %d: %s has reserved %.0f, expected about %.0f", seed, id, reserved, relay.getLimit(ledger.PriorityCrowd))
			}
		}
	}
}

func TestReserveHoldsAFailedRelaysViewersInAFullCluster(t *testing.T) {
	for seed := range uint64(50) {
		c := newTestCluster(3+int(seed%15), seed)
		displaced := c.fill()["edge-0"]
		failed := c.relays["edge-0"]
		failed.SetAccepting(false)
		for _, rendition := range displaced {
			request := ViewerRequest{Client: forStar(Client{Resume: true}), Rates: testRates, Requested: rendition, Current: rendition}
			id, decision := c.join(failed.PickFallbacks()[0], request)
			if decision.Action != Admit {
				id, decision = c.join(failed.PickFallbacks()[1], request)
			}
			if decision.Action != Admit || decision.Rendition != rendition || c.relays[id].GetReserved() > c.relays[id].getLimit(ledger.PriorityLastResort) {
				t.Fatalf("seed %d: resume at rendition %d got %+v from %s", seed, rendition, decision, id)
			}
		}
	}
}

func TestViewersOfHigherBitratesLeaveHalfOfTheReserve(t *testing.T) {
	c := newTestCluster(6, 1)
	c.fill()
	admittedCount := 0
	for index := range 1000 {
		request := ViewerRequest{Client: forStar(Client{Resume: true, Displaced: true}), Rates: testRates, Requested: 2, Current: 2}
		if _, decision := c.join(fmt.Sprint("edge-", index%6), request); decision.Action == Admit {
			admittedCount++
		}
	}
	for id, relay := range c.relays {
		if reserved := relay.GetReserved(); admittedCount == 0 || reserved > relay.getLimit(ledger.PriorityDrain) {
			t.Errorf("%s has reserved %.0f after %d admissions, expected some admissions and at most %.0f", id, reserved, admittedCount, relay.getLimit(ledger.PriorityDrain))
		}
	}
}

func TestQueueServesOldestFirstAndIgnoresEarlyRetries(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	c.fill()
	admitted := map[string]int{}
	clients := map[string]Client{"new": {}, "old": {Waited: 30 * time.Second}, "early": {Waited: time.Minute, Early: time.Second}}
	for step := range 80 {
		for freed := 0.0; freed < 3000; {
			viewers := slices.Collect(relay.ledger.ListViewers())
			freed += viewers[len(viewers)-1].Rate
			relay.Release(viewers[len(viewers)-1])
		}
		for _, name := range []string{"early", "new", "new", "new", "old", "old", "old", "old"} {
			decision := relay.AdmitViewer(c.now, &ViewerRequest{Client: forStar(clients[name]), Rates: testRates, Requested: 1})
			if decision.Action == Admit && step > 20 {
				admitted[name]++
			} else if decision.Action != Admit && (decision.RetryAfter <= 0 || decision.EstimatedWait < decision.RetryAfter) {
				t.Fatalf("refusal %+v lacks a hint", decision)
			}
		}
		c.tick()
	}
	if admitted["old"] < 50 || admitted["new"] > 0 || admitted["early"] > 0 {
		t.Fatalf("admitted %v, expected only old tickets", admitted)
	}
}

func TestDominantStreamDoesNotLockOutOthers(t *testing.T) {
	c := newTestCluster(12, 1)
	c.fill()
	if _, decision := c.join("edge-1", ViewerRequest{Client: Client{Stream: "star"}, Rates: testRates}); decision.Action != Queue {
		t.Fatalf("crowd got %+v, expected the queue", decision)
	}
	if _, decision := c.join("edge-1", ViewerRequest{Client: Client{Stream: "small"}, Rates: testRates}); decision.Action != Admit {
		t.Fatalf("small stream got %+v, expected admission", decision)
	}
}

func TestExpensiveDominantStreamDoesNotLockOutACheapOne(t *testing.T) {
	c := newTestCluster(1, 1)
	for range 100 {
		c.join("edge-0", ViewerRequest{Client: Client{Stream: "star"}, Rates: []float64{0.07 * testRate}})
	}
	if _, decision := c.join("edge-0", ViewerRequest{Client: Client{Stream: "small"}}); decision.Action != Subscribe {
		t.Fatalf("a stream of unknown bitrates got %+v, expected a subscription", decision)
	}
	if _, decision := c.join("edge-0", ViewerRequest{Client: Client{Stream: "small"}, Rates: testRates}); decision.Action != Admit {
		t.Fatalf("a cheap stream got %+v, expected admission", decision)
	}
	if _, decision := c.join("edge-0", ViewerRequest{Client: Client{Stream: "large"}, Rates: []float64{0.065 * testRate}}); decision.Action != Queue {
		t.Fatalf("a stream that does not fit got %+v, expected the queue", decision)
	}
}

func TestOnlyASurgeAdmitsLowAndOnlyWithConsent(t *testing.T) {
	c := newTestCluster(1, 1)
	getRendition := func(acceptLower bool) int {
		_, decision := c.join("edge-0", ViewerRequest{Client: Client{Stream: "star"}, Rates: testRates, Requested: 2, AcceptLower: acceptLower})
		return decision.Rendition
	}
	if rendition := getRendition(true); rendition != 2 {
		t.Fatalf("calm relay admitted at rendition %d, expected 2", rendition)
	}
	for range 4 {
		for range 10 {
			getRendition(false)
		}
		c.tick()
	}
	if acceptsLower, rejectsLower := getRendition(true), getRendition(false); acceptsLower != 0 || rejectsLower != 2 {
		t.Fatalf("surge admitted at renditions %d and %d, expected 0 and 2", acceptsLower, rejectsLower)
	}
}

func TestClosedRelayAdmitsNobody(t *testing.T) {
	c := newTestCluster(3, 1)
	relay := c.relays["edge-0"]
	relay.SetAccepting(false)
	for _, client := range []Client{{}, {Pinned: true}, {Resume: true}, {Resume: true, Hops: 9}, {Resume: true, Handoff: wire.HandoffDrain}} {
		relay.AdmitViewer(c.now, &ViewerRequest{Client: forStar(client), Rates: testRates})
		relay.AdmitBroadcaster(c.now, client, 1000, nil)
		if relay.countClients() != 0 {
			t.Fatalf("client %+v was admitted", client)
		}
	}
}

func TestPeersFollowTheView(t *testing.T) {
	c := newTestCluster(4, 1)
	relay := c.relays["edge-0"]
	moved, dead := *c.view.Nodes["edge-1"], *c.view.Nodes["edge-2"]
	moved.PublicURL, dead.Alive = "moved", false
	relay.SetView(&topology.View{Nodes: map[string]*topology.Node{"edge-1": &moved, "edge-2": &dead, "edge-3": c.view.Nodes["edge-3"]}})
	for url, expected := range map[string]bool{"edge-1": false, "moved": true, "edge-2": false, "edge-3": true} {
		if usable := relay.AreFallbacksUsable([]string{url}); usable != expected {
			t.Errorf("fallback %q is usable: %v, expected %v", url, usable, expected)
		}
	}
	if relay.SetView(c.view); len(relay.cluster.peers) != 3 || relay.AreFallbacksUsable([]string{"moved"}) {
		t.Errorf("the first view again gives %d peers, expected 3 without the moved one", len(relay.cluster.peers))
	}
}

// countSpills returns how many newcomers of testRates[0] a relay redirects before its next hint.
func countSpills(relay *Controller, loads topology.Loads) (count int) {
	relay.SetLoads(&loads)
	for relay.drawSpillTarget(testRates[0]) != nil {
		count++
	}
	return count
}

func TestFleetDoesNotOverrunOneFreeRelay(t *testing.T) {
	const relayCount, sampleSize = 200, 20
	c := newTestCluster(relayCount, 1)
	cloud := &topology.Node{ID: "cloud", PublicURL: "cloud", Role: topology.RoleRelay, Tier: topology.TierCloud, EgressRate: testRate, Alive: true, State: topology.StateActive}
	c.view.Nodes[cloud.ID] = cloud
	loads := topology.Loads{ReceivedAt: c.now, FreeCloudCount: 1, Relays: []topology.RelayLoad{{NodeID: cloud.ID, Free: testRate, ReserveFree: testRate}}}
	for index := range sampleSize {
		loads.Relays = append(loads.Relays, topology.RelayLoad{NodeID: fmt.Sprint("edge-", index)})
	}
	for _, test := range []struct{ queuedRate, minShare, maxShare float64 }{{0, 1.2, 1.8}, {10 * testRate, 0.1, 0.3}} {
		loads.QueuedRate = test.queuedRate
		share := 0.0
		for _, relay := range c.relays {
			relay.SetView(c.view)
			share += float64(countSpills(relay, loads)) * testRates[0] / testRate
		}
		if share < test.minShare || share > test.maxShare {
			t.Errorf("with QueuedRate %.0f the fleet sent %.2f of the cloud relay's link, expected %.1f to %.1f", test.queuedRate, share, test.minShare, test.maxShare)
		}
	}
}
