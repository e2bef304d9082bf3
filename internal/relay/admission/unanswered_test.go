package admission

import (
	"math"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const unansweredViewerCost = 100

// busyEntry is a relay that serves 40 new connections a second.
type busyEntry struct {
	*Controller
	now    time.Time
	counts ConnectionCounts
}

func newBusyEntry() *busyEntry {
	e := &busyEntry{Controller: NewController(topology.Node{Tier: topology.TierEdge, EgressRate: 1e6}, Settings{}, 1), now: time.Unix(1000, 0)}
	e.ledger.RecordViewerRequest(ledger.Cost{Rate: unansweredViewerCost})
	return e
}

// run closes closedRate connections a second, and returns the last UnansweredRate. viewerShare of those served are viewers.
func (e *busyEntry) run(duration time.Duration, closedRate uint64, viewerShare float64) float64 {
	const servedPerTick = 10
	for range duration / TickInterval {
		e.now = e.now.Add(TickInterval)
		e.counts.Served, e.counts.Closed = e.counts.Served+servedPerTick, e.counts.Closed+closedRate/4
		for index := range servedPerTick {
			request := ViewerRequest{Client: Client{Stream: "unknown"}}
			if float64(index) < viewerShare*servedPerTick {
				request = ViewerRequest{Client: Client{Stream: "star"}, Rates: []float64{unansweredViewerCost}}
			}
			e.AdmitViewer(e.now, &request)
		}
		e.ObserveConnections(e.now, e.counts)
	}
	var report topology.Report
	e.FillReport(&report)
	return report.UnansweredRate
}

func TestClosedConnectionsCountAsFarAsTheServedOnesAreViewers(t *testing.T) {
	for _, viewerShare := range []float64{1, 0.5, 0} {
		e, expected := newBusyEntry(), viewerShare*1000*waitPerClose.Seconds()*unansweredViewerCost
		if rate := e.run(15*time.Second, 1000, viewerShare); math.Abs(rate-expected) > 0.01*expected {
			t.Errorf("UnansweredRate = %.0f with viewerShare %g, expected %.0f", rate, viewerShare, expected)
		}
		if rate := e.run(15*time.Second, 0, viewerShare); rate != 0 {
			t.Errorf("UnansweredRate = %.0f after the last close, expected 0", rate)
		}
	}
}

func TestFloodOfValidRequestsCountsAsOneLinkForALimitedTime(t *testing.T) {
	e := newBusyEntry()
	if rate := e.run(100*time.Second, 100_000, 1); rate != e.self.EgressRate {
		t.Errorf("UnansweredRate = %.0f, expected the link's %.0f", rate, e.self.EgressRate)
	}
	if rate := e.run(30*time.Second, 100_000, 1); rate != 0 {
		t.Errorf("UnansweredRate = %.0f after 130 s, expected 0", rate)
	}
	e.run(5*time.Minute, 0, 1)
	if rate := e.run(100*time.Second, 1000, 1); rate == 0 {
		t.Error("UnansweredRate = 0 for a crowd 5 minutes after the flood")
	}
}

func TestNewcomersLeaveTheLinkThatACrowdsAnswersNeed(t *testing.T) {
	for viewerShare, expectedHold := range map[float64]float64{0: 0, 1: maxIntakeHoldShare * 1e6} {
		e := newBusyEntry()
		e.SetView(&topology.View{})
		before := e.getFree(ledger.PriorityCrowd)
		e.SetRefusalCost(0, 4000)
		e.run(2*TickInterval, 0, viewerShare)
		if hold := before - e.getFree(ledger.PriorityCrowd); math.Abs(hold-expectedHold) > 1 {
			t.Errorf("with viewerShare %g, %.0f is held back, expected %.0f", viewerShare, hold, expectedHold)
		}
	}
}
