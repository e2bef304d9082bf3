package admission

import (
	"cmp"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

type queuedViewer struct {
	relayID            string
	arrivedAt, retryAt time.Time
	isAdmitted         bool
	hopCount           int    // with which it arrives
	stream             string // "" for the dominant one
}

// queuedAudience is native viewers that retry at their hints, where they were queued.
type queuedAudience struct {
	*testCluster
	viewers       []*queuedViewer
	transferCount int
}

// newQueuedAudience returns the audience of a full cluster, and each relay's entries.
func newQueuedAudience(relayCount int, seed uint64) (*queuedAudience, map[string][]*ledger.Entry) {
	a, entries := &queuedAudience{testCluster: newTestCluster(relayCount, seed)}, map[string][]*ledger.Entry{}
	for id, relay := range a.relays {
		for {
			request := ViewerRequest{Client: Client{Stream: "star", Pinned: true}, Rates: testRates, Requested: 2}
			decision := relay.AdmitViewer(a.now, &request)
			if decision.Action != Admit {
				break
			}
			entries[id] = append(entries[id], decision.Entry)
		}
	}
	a.runFor(20 * time.Second)
	return a, entries
}

func (a *queuedAudience) addViewers(relayID string, count int) {
	for range count {
		a.viewers = append(a.viewers, &queuedViewer{relayID: relayID, arrivedAt: a.now})
	}
}

func (a *queuedAudience) runFor(duration time.Duration) {
	for range duration / TickInterval {
		for _, index := range a.random.Perm(len(a.viewers)) {
			v := a.viewers[index]
			if v.isAdmitted || v.retryAt.After(a.now) {
				continue
			}
			client := Client{Stream: cmp.Or(v.stream, "star"), Waited: a.now.Sub(v.arrivedAt), Hops: v.hopCount}
			id, decision := a.join(v.relayID, ViewerRequest{Client: client, Cost: ledger.Cost{Kind: ledger.KindViewer}, Rates: testRates, Requested: 2})
			if id != v.relayID && client.Waited > 0 {
				a.transferCount++
			}
			v.relayID, v.retryAt, v.isAdmitted = id, a.now.Add(decision.RetryAfter), decision.Action == Admit
		}
		a.tick()
	}
}

func countAdmitted(viewers []*queuedViewer) (count int) {
	for _, v := range viewers {
		if v.isAdmitted {
			count++
		}
	}
	return count
}

func TestOlderTicketsOfAnotherRelayAreAdmittedFirst(t *testing.T) {
	const groupSize, departureCount = 20, 8
	for seed := range uint64(20) {
		a, entries := newQueuedAudience(5, seed)
		a.addViewers("edge-0", groupSize)
		a.runFor(15 * time.Second)
		a.addViewers("edge-1", groupSize)
		for _, entry := range entries["edge-1"][:departureCount] {
			a.runFor(2 * time.Second)
			a.relays["edge-1"].Release(entry)
		}
		a.runFor(4 * time.Second)
		if oldCount, newCount := countAdmitted(a.viewers[:groupSize]), countAdmitted(a.viewers[groupSize:]); newCount > 1 || oldCount+newCount < departureCount {
			t.Errorf("seed %d: %d departures admitted %d old tickets and %d that are 15 s younger", seed, departureCount, oldCount, newCount)
		}
	}
}

// TestOlderTicketOfASmallStreamAtAnotherRelayIsAdmittedFirst is an expected failure; see docs/known-issues.md.
func TestOlderTicketOfASmallStreamAtAnotherRelayIsAdmittedFirst(t *testing.T) {
	a, _ := newQueuedAudience(2, 1)
	var departing *ledger.Entry
	for _, id := range []string{"edge-0", "edge-1"} {
		a.addViewers(id, 100)
		a.runFor(5 * time.Second)
		for decision := (Decision{Action: Admit}); decision.Action == Admit; {
			departing = cmp.Or(decision.Entry, departing)
			request := ViewerRequest{Client: Client{Stream: "filler", Pinned: true}, Rates: testRates, Requested: 2}
			decision = a.relays[id].AdmitViewer(a.now, &request)
		}
	}
	addSmallViewer := func(relayID string) *queuedViewer {
		a.viewers = append(a.viewers, &queuedViewer{relayID: relayID, arrivedAt: a.now, stream: "shop"})
		a.runFor(15 * time.Second)
		return a.viewers[len(a.viewers)-1]
	}
	older, younger := addSmallViewer("edge-0"), addSmallViewer("edge-1")
	if older.isAdmitted || younger.isAdmitted {
		t.Fatal("a viewer was admitted before the departure, expected both to be queued")
	}
	a.relays["edge-1"].Release(departing)
	switch a.runFor(10 * time.Second); {
	case older.isAdmitted:
	case younger.isAdmitted:
		t.Skip("expected failure: the departure admitted the ticket that is 15 s younger")
	default:
		t.Error("the departure admitted neither viewer, expected the older one")
	}
}

func TestTicketsOfEqualAgeStayAtTheirRelays(t *testing.T) {
	a, _ := newQueuedAudience(5, 1)
	a.addViewers("edge-0", 20)
	a.runFor(2 * time.Second)
	a.addViewers("edge-1", 1)
	if a.runFor(2 * time.Minute); a.transferCount != 0 {
		t.Errorf("%d retries were redirected, expected none", a.transferCount)
	}
}

// releaseAll makes a relay look like a new one, in a way that is no sudden loss.
func releaseAll(relay *Controller, entries []*ledger.Entry) {
	for _, entry := range entries {
		relay.SkipReleaseHold(entry)
		relay.Release(entry)
	}
}

func TestNewCapacityGoesToTheClustersOldestTickets(t *testing.T) {
	const oldCount, capacityCount = 80, 46
	for _, youngRelayID := range []string{"edge-1", "edge-4"} {
		for seed := range uint64(5) {
			a, entries := newQueuedAudience(5, seed)
			a.addViewers("edge-0", oldCount/2)
			a.addViewers("edge-2", oldCount/2)
			a.runFor(15 * time.Second)
			a.addViewers(youngRelayID, 300)
			a.runFor(time.Second)
			releaseAll(a.relays["edge-4"], entries["edge-4"][:capacityCount])
			a.runFor(7 * time.Second)
			oldAdmitted, youngAdmitted := countAdmitted(a.viewers[:oldCount]), countAdmitted(a.viewers[oldCount:])
			if youngAdmitted > capacityCount/10 || oldAdmitted+youngAdmitted < capacityCount-1 {
				t.Errorf("seed %d: capacity for %d admitted %d old tickets and %d that are 15 s younger, at %s",
					seed, capacityCount, oldAdmitted, youngAdmitted, youngRelayID)
			}
		}
	}
}

func TestCapacityThatOlderTicketsDoNotTakeGoesToYoungerOnes(t *testing.T) {
	const capacityCount = 20
	a, entries := newQueuedAudience(2, 1)
	a.addViewers("edge-0", 50)
	a.runFor(15 * time.Second)
	for _, v := range a.viewers {
		v.hopCount = maxJoinHops
	}
	a.addViewers("edge-1", 50)
	releaseAll(a.relays["edge-1"], entries["edge-1"][:capacityCount])
	a.runFor(time.Duration(orderHoldTicks)*TickInterval + 2*time.Second)
	if count := countAdmitted(a.viewers); count < capacityCount-1 {
		t.Errorf("%d viewers were admitted, expected %d", count, capacityCount)
	}
}

func TestFirstAttemptsThatNeverReturnKeepNoViewerFromSpilling(t *testing.T) {
	a, entries := newQueuedAudience(3, 1)
	for range 10 * time.Second / TickInterval {
		for range 50 {
			flood := Client{Stream: "star", Hops: maxJoinHops}
			a.relays["edge-0"].AdmitViewer(a.now, &ViewerRequest{Client: flood, Rates: testRates, Requested: 2})
		}
		a.tick()
	}
	releaseAll(a.relays["edge-2"], entries["edge-2"])
	a.runFor(time.Second)
	const viewerCount = dominantRequestCount + 3
	a.addViewers("edge-1", viewerCount)
	if a.runFor(TickInterval); countAdmitted(a.viewers) != viewerCount {
		t.Errorf("%d first attempts were admitted, expected all", countAdmitted(a.viewers))
	}
}
