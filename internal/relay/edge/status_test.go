package edge_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// idleSocket is the connection of a client that sends nothing more.
type idleSocket struct{ delivery.Socket }

func (idleSocket) GetUnsentSize() int         { return 0 }
func (idleSocket) GetBacklog() int            { return 0 }
func (idleSocket) GetBusyTime() time.Duration { return 0 }

func TestJoinOfAColdStreamWaitsForItsStatus(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, answerDelay := range []time.Duration{100 * time.Millisecond, 2 * timing.StatusTimeout} {
		c, start := newTestCore(t), time.Now()
		stream, request := c.Table.Acquire("star"), c.newResume("star", "")
		worker := delivery.NewWorker(nil, func() time.Time { return start })
		var outcome *edge.Outcome
		worker.Do(func() {
			_, x := worker.AddStream(idleSocket{}, netip.Addr{})
			(&edge.Edge{Core: c.Core}).AdmitJoin(x, &edge.Join{Request: &request}, func(o edge.Outcome) { outcome = &o })
		})
		var elapsed time.Duration
		for outcome == nil {
			if elapsed += step; elapsed == answerDelay {
				stream.SetStatus(liveStatus)
			}
			worker.Step(start.Add(elapsed))
		}
		isAcceptanceExpected := answerDelay < timing.StatusTimeout
		if (outcome.Acceptance != nil) != isAcceptanceExpected || elapsed != min(answerDelay, timing.StatusTimeout) {
			t.Errorf("with an answer after %v: outcome = %+v after %v", answerDelay, outcome, elapsed)
		}
	}
}

func TestFullRelayRedirectsToFreeCapacity(t *testing.T) {
	c := newTestCore(t)
	c.joinMany("star", 110)
	c.setPeer("peer", linkRate)
	if _, outcome := c.join(wire.WatchRequest{Stream: "star"}); outcome.RedirectURL != "peer" {
		t.Fatalf("outcome = %+v, expected a redirect to the peer's public URL", outcome)
	}
}

func TestAccessCheckFollowsThePolicyAndReservesNothing(t *testing.T) {
	c := newTestCore(t)
	e := &edge.Edge{Core: c.Core}
	public := e.CheckAccess("", "star")
	c.GetPlayback = func() topology.Playback { return topology.PlaybackToken }
	if protected := e.CheckAccess("", "star"); public != nil || protected == nil || protected.Code != wire.CodeUnauthorized || c.Admission.HasClients() {
		t.Fatalf("refusals without a token = %v when public and %v when protected, expected none and %q", public, protected, wire.CodeUnauthorized)
	}
}

func TestOnlyAViewerThatMustWaitKeepsItsConnection(t *testing.T) {
	for code, expected := range map[string]bool{wire.CodeQueued: true, wire.CodeUnknownStream: true, wire.CodeUnavailable: false} {
		if isKept := (edge.Outcome{Refusal: &wire.Refusal{Code: code}}).IsRetriedHere(); isKept != expected {
			t.Errorf("code %q keeps the connection: %t, expected %t", code, isKept, expected)
		}
	}
}
