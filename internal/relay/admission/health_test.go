package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestPenalizedPeerIsNoFallback(t *testing.T) {
	c := newTestCluster(6, 1)
	relay, loads := c.relays["edge-0"], topology.Loads{ReceivedAt: c.now}
	loads.Health.Penalties = []topology.Penalty{{NodeID: "edge-1", Percent: 25}}
	relay.SetLoads(&loads)
	for range 200 {
		if urls := relay.PickFallbacks(); len(urls) != FallbackCount || slices.Contains(urls, "edge-1") {
			t.Fatalf("the fallbacks are %q, expected %d without edge-1", urls, FallbackCount)
		}
	}
	if relay.AreFallbacksUsable([]string{"edge-1"}) || !(*relay.GetDemotedIDs())["edge-1"] {
		t.Error("edge-1 stays in use as a fallback or holder")
	}
	if relay.AreFallbacksUsable([]string{"edge-2", "edge-3", "edge-1"}) {
		t.Error("edge-1 stays in use as the last fallback")
	}
	if c.tick(); !relay.AreFallbacksUsable([]string{"edge-1"}) || len(*relay.GetDemotedIDs()) > 0 {
		t.Error("edge-1 is avoided after its penalty")
	}
}

func TestPeersPenaltiesExpireWithoutTheDirectory(t *testing.T) {
	c := newTestCluster(6, 1)
	relay, loads := c.relays["edge-0"], topology.Loads{ReceivedAt: c.now}
	loads.Health.Penalties = []topology.Penalty{{NodeID: "edge-1"}}
	relay.SetLoads(&loads)
	for elapsed := TickInterval; elapsed <= maxPenaltyAge+time.Second; elapsed += TickInterval {
		relay.Tick(c.now.Add(elapsed), &c.evidence)
		if isUsable := relay.AreFallbacksUsable([]string{"edge-1"}); isUsable != (elapsed > maxPenaltyAge) {
			t.Fatalf("%v after the last hint, edge-1 is a usable fallback: %v", elapsed, isUsable)
		}
	}
}

func TestPausedRelayTakesResumesButNewcomersOnlyByASlowStart(t *testing.T) {
	c := newTestCluster(6, 1)
	relay := c.relays["edge-0"]
	limit := relay.GetFree(ledger.PriorityCrowd)
	relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, Rate: testRates[0]})
	c.now = c.now.Add(2 * time.Second)
	c.tick()
	var report topology.Report
	if relay.FillReport(&report); report.Free+report.ReserveFree > 0 || report.Health.WithheldRate < 0.45*limit {
		t.Errorf("report = %+v, expected no free capacity, and half of it for displaced viewers", report)
	}
	if faults := relay.ListHealthFaults(); len(faults) != 1 || faults[0].Kind != topology.FaultPenalized {
		t.Errorf("faults = %+v, expected the penalty", faults)
	}
	resume := &ViewerRequest{Client: forStar(Client{Resume: true, Previous: c.relays["edge-1"].GetTag()}), Rates: testRates}
	if decision := relay.AdmitViewer(c.now, resume); decision.Action != Admit {
		t.Errorf("a resume got action %d, expected its admission", decision.Action)
	}
	expectedFailovers := []topology.Failovers{{Tag: uint16(resume.Previous), Count: 1}}
	if relay.FillReport(&report); !slices.Equal(report.Failovers, expectedFailovers) {
		t.Errorf("failovers = %v, expected %v", report.Failovers, expectedFailovers)
	}
	for tick := range healthscore.BasePenalty / TickInterval {
		newcomer := ViewerRequest{Client: forStar(Client{Pinned: true}), Rates: testRates}
		for relay.GetFree(ledger.PriorityCrowd) > 0 && relay.AdmitViewer(c.now, new(newcomer)).Action == Admit {
		}
		if share := relay.GetReserved() / limit; tick*TickInterval <= 7*time.Second && share > 0.3 {
			t.Fatalf("the relay is %.2f full %v after the pause, expected at most 0.3", share, tick*TickInterval)
		}
		c.tick()
	}
	if capacity := relay.GetReserved() + relay.GetFree(ledger.PriorityCrowd); capacity < 0.999*limit {
		t.Errorf("the capacity after the penalty is %v, expected %v", capacity, limit)
	}
}

func TestHeartbeatsEndWithAnOverdueTickUnlessNoOtherRelayHasCapacity(t *testing.T) {
	for relayCount, expected := range map[int]healthscore.HeartbeatMode{
		1: healthscore.HeartbeatsUsual, 3: healthscore.HeartbeatsOff,
	} {
		c := newTestCluster(relayCount, 1)
		if mode := c.relays["edge-0"].GetHeartbeatMode(c.now.Add(time.Second)); mode != expected {
			t.Errorf("with %d relays, the mode is %d a second after the latest tick, expected %d", relayCount, mode, expected)
		}
	}
}
