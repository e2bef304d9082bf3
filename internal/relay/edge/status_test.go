package edge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestJoinOfAColdStreamWaitsForItsStatus(t *testing.T) {
	for _, answerDelay := range []time.Duration{100 * time.Millisecond, 2 * timing.StatusTimeout} {
		synctest.Test(t, func(t *testing.T) {
			c, start := newTestCore(t), time.Now()
			stream := c.Table.Acquire("star")
			defer time.AfterFunc(answerDelay, func() { stream.SetStatus(liveStatus) }).Stop()
			request := c.newResume("star", "")
			outcome := (&edge.Edge{Core: c.Core}).Admit(t.Context(), &request)
			expectedGrant := answerDelay < timing.StatusTimeout
			if elapsed := time.Since(start); (outcome.Grant != nil) != expectedGrant || elapsed != min(answerDelay, timing.StatusTimeout) {
				t.Errorf("with an answer after %v: outcome = %+v after %v", answerDelay, outcome, elapsed)
			}
		})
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
