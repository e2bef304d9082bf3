package ledger

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestReplayTakesNothingFromViewersAndYieldsToThem(t *testing.T) {
	const linkRate, responseSize = 1e9, 3e5
	l := New(topology.Node{Tier: topology.TierEdge, EgressRate: linkRate})
	free, limit := l.GetFree(PriorityCrowd), l.GetReplayLimit(responseSize)
	now := time.Now()
	l.Observe(now, &Evidence{})
	l.RecordReplay(int(limit * TickInterval.Seconds()))
	l.Observe(now.Add(TickInterval), &Evidence{})
	if limit != optionalShare*linkRate || l.GetFree(PriorityCrowd) != free {
		t.Fatalf("replay has %g, and leaves viewers %g of %g", limit, l.GetFree(PriorityCrowd), free)
	}
	l.Open(time.Now(), "shop", Cost{Kind: KindViewer, Rate: linkRate / 2})
	if actual := l.GetReplayLimit(responseSize); actual != limit-linkRate/2 {
		t.Errorf("beside the viewer replay has %g, expected %g", actual, limit-linkRate/2)
	}
}
