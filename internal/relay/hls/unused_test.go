package hls

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// startSmallRelay returns an edge of whose link each viewer reserves 1%.
func startSmallRelay(t *testing.T) (*testCluster, *testRelay) {
	c := startCluster(t, "", "edge-0")
	c.setBroadcast(0.08 * testLinkRate)
	c.publish(4)
	return c, c.relays["edge-0"]
}

// countAdmittedJoins requests index.m3u8 joinCount times, with userAgentCount different User-Agents.
func (c *testCluster) countAdmittedJoins(joinCount int, userAgent string, userAgentCount int) (admittedCount int) {
	for index := range joinCount {
		c.userAgent = fmt.Sprint(userAgent, index%userAgentCount)
		if response, _ := c.fetch(c.relays["edge-0"].url+FormatEntryPath("shop"), 0); response.StatusCode == http.StatusOK {
			admittedCount++
		}
	}
	return admittedCount
}

func (c *testCluster) requireBoundedBurst() {
	c.t.Helper()
	r := c.relays["edge-0"]
	previousCount := r.getReport().Viewers
	admittedCount := c.countAdmittedJoins(110, "player", 110)
	r.sweep(-time.Since(c.start)) // before any timeout
	if report := r.getReport(); admittedCount < 50 || report.Viewers != previousCount+admittedCount || r.Admission.GetFree(ledger.PriorityResume) < 0 {
		c.t.Errorf("%d of 110 joins were admitted, and %d hold a reservation", admittedCount, report.Viewers-previousCount)
	}
}

func TestBurstOfJoinsIsAdmittedOnlyWithReservations(t *testing.T) {
	c, r := startSmallRelay(t)
	c.countAdmittedJoins(10, "prefetcher", 10) // too few for a flood
	r.sweep(reservationTimeout + time.Second)
	c.requireBoundedBurst()
}

func TestSessionsThatNeverFetchHoldLittleAndNotForLong(t *testing.T) {
	c, r := startSmallRelay(t)
	c.userAgent = "flood0"
	c.play(c.join("edge-0", "")[0], "edge-0", 0)
	r.mutex.Lock()
	floodIdentity := r.listSessions()[0].identity
	r.mutex.Unlock()
	c.countAdmittedJoins(60, "flood", 1)
	last := c.join("edge-0", "")[0]
	c.countAdmittedJoins(50, "flood", 1)
	for index := 0; c.countAdmittedJoins(1, fmt.Sprint("player-", index), 1) == 1; index++ {
		r.mutex.Lock()
		r.releaseRevoked()
		r.mutex.Unlock()
	}
	var heldRate float64
	r.mutex.Lock()
	for _, current := range r.listSessions() {
		if current.identity == floodIdentity && current.fetchedAt.Load() == 0 {
			heldRate += current.entry.Rate
		}
	}
	r.mutex.Unlock()
	if heldRate > (unusedShare+0.011)*testLinkRate {
		t.Errorf("one client's unused sessions reserve %.0f while other clients are queued", heldRate)
	}
	if free := r.Admission.GetFree(ledger.PriorityCrowd); free < -0.011*testLinkRate {
		t.Errorf("the reservations exceed the newcomers' limit by %.0f", -free)
	}
	c.play(last, "edge-0", 0) // it lost its reservation, and reserves on use
	if r.sweep(reservationTimeout + time.Second); r.getReport().Viewers != 0 || len(r.sessions) != 2 || len(r.unlistedWeights) != 0 {
		t.Errorf("%d sessions and the weights %v are left, with the report %+v", len(r.sessions), r.unlistedWeights, r.getReport())
	}
}

func TestDetectedFloodHoldsLittleAndNotForLong(t *testing.T) {
	for _, userAgentCount := range []int{1, 50} {
		t.Run(fmt.Sprint(userAgentCount, " clients"), func(t *testing.T) {
			c, r := startSmallRelay(t)
			c.countAdmittedJoins(110, "flood", userAgentCount)
			for range 2 {
				r.sweep(reservationTimeout + time.Second)
				admittedCount := c.countAdmittedJoins(110, "flood", userAgentCount)
				if report := r.getReport(); admittedCount != 110 || report.ViewerRate > (unusedShare+0.011)*testLinkRate {
					t.Errorf("%d of 110 joins were admitted, and %d sessions reserve %.0f", admittedCount, report.Viewers, report.ViewerRate)
				}
			}
			variant := c.join("edge-0", "")[0]
			c.publish(4)
			c.play(variant, "edge-0", 0) // it has no reservation, and reserves on use
			if r.sweep(reservationTimeout + time.Second); r.getReport().Viewers != 0 || len(r.sessions) != 1 {
				t.Errorf("%d sessions are left, with the report %+v", len(r.sessions), r.getReport())
			}
			r.sweep(time.Minute)
			c.requireBoundedBurst()
		})
	}
}

func TestFloodOfOneClientLeavesOtherJoinsTheirReservations(t *testing.T) {
	c, r := startSmallRelay(t)
	c.countAdmittedJoins(110, "flood", 1)
	r.sweep(reservationTimeout + time.Second)
	c.countAdmittedJoins(110, "flood", 1)
	c.requireBoundedBurst()
}

func TestFloodIsNoSuddenLossOfViewers(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	c.setBroadcast(0.08 * testLinkRate)
	r := c.relays["edge-0"]
	r.flood.isActive, r.flood.admittedAt = true, r.getInstant()+time.Hour
	r.Admission.SetLoads(&topology.Loads{ReceivedAt: time.Now(), QueuedRate: 1})
	for range 12 { // the hold of a relay that has just started
		r.Admission.Tick(c.start, &ledger.Evidence{})
		c.start = c.start.Add(admission.TickInterval)
	}
	freeRate := r.getReport().Free
	if admittedCount := c.countAdmittedJoins(110, "flood", 1); admittedCount != 110 {
		t.Errorf("%d of 110 joins were admitted while a queue stood", admittedCount)
	}
	if r.sweep(reservationTimeout + time.Second); r.getReport().Free < 0.99*freeRate {
		t.Errorf("%.0f is free after the reservations have expired, expected %.0f", r.getReport().Free, freeRate)
	}
}

func TestFloodDetectorFollowsTheOutcomes(t *testing.T) {
	var detector floodDetector
	for index, step := range []struct {
		outcomes         []joinOutcome
		isFirstSuspected bool
		isOtherSuspected bool
	}{
		{outcomes: []joinOutcome{{identity: 1, weight: 1}, {identity: 2, weight: 1}, {identity: 3, weight: 2, isUsed: true}}},
		{outcomes: []joinOutcome{{identity: 1, weight: 2}, {identity: 3, weight: 4, isUsed: true}}, isFirstSuspected: true},
		{outcomes: []joinOutcome{{identity: 1, weight: 1}, {identity: 2, weight: 4}}, isFirstSuspected: true, isOtherSuspected: true},
		{outcomes: []joinOutcome{{identity: 1, weight: 1}, {identity: 3, weight: 1, isUsed: true}}},
	} {
		detector.outcomes = step.outcomes
		if detector.updateState(0); detector.isSuspect(1) != step.isFirstSuspected || detector.isSuspect(3) != step.isOtherSuspected {
			t.Fatalf("step %d: got %+v, expected %+v", index, detector, step)
		}
	}
}

func TestOnlyASingleSourceIsLimitedAfterAPause(t *testing.T) {
	for secondIdentity, expected := range map[uint64]bool{1: true, 2: false} {
		detector := floodDetector{outcomes: []joinOutcome{{identity: 1, weight: 1}, {identity: secondIdentity, weight: 1}}}
		detector.updateState(0)
		if detector.recordAdmission(outcomeWindow + time.Second); detector.isSuspect(1) != expected {
			t.Errorf("with identities 1 and %d, got %+v at the next join", secondIdentity, detector)
		}
		if detector.updateState(2 * outcomeWindow); detector.isSuspect(1) != expected {
			t.Errorf("with identities 1 and %d, got %+v after outcomeWindow", secondIdentity, detector)
		}
		if detector.updateState(floodSourceTimeout); detector.isActive {
			t.Error("the flood has outlasted floodSourceTimeout")
		}
	}
}

func TestCloudRelayHoldsAReservationDuringTheWaitForAKeyframe(t *testing.T) {
	c := startCluster(t, "", "edge-0", "cloud-0")
	for _, kind := range "K......" {
		c.stream.PublishParts(segment.NewSingleParts(c.buildSet(kind == 'K')), 0)
	}
	r := c.relays["cloud-0"]
	c.join("cloud-0", "")
	if r.sweep(reservationTimeout + time.Second); r.getReport().Viewers != 1 {
		t.Error("the reservation was released within the keyframe interval")
	}
	if r.sweep(sessionTimeout); r.getReport().Viewers != 0 {
		t.Error("the reservation did not expire")
	}
}
