package ledger

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestHoldBlocksOnlyItsPrioritiesUntilItExpires(t *testing.T) {
	l, now := New(topology.Node{EgressRate: 1e6}), time.Unix(1000, 0)
	checkHeld := func(upgrade, seller float64) {
		t.Helper()
		expected := map[Priority]float64{PriorityUpgrade: upgrade, PrioritySeller: seller, PriorityResume: 0}
		for priority, rate := range expected {
			if held := l.GetHeldRate(priority); held != rate {
				t.Errorf("held rate at priority %d is %.0f, expected %.0f", priority, held, rate)
			}
		}
	}
	for _, lifetime := range []time.Duration{time.Second, time.Second, 2 * time.Second} {
		l.AddHold(Hold{Reason: HoldOfflineViewers, Rate: 10, ExpiresAt: now.Add(lifetime), BlockedPriorities: NewClientLoad})
	}
	l.SetHold(Hold{Reason: HoldRefill, Rate: 500, BlockedPriorities: NewViewerLoad})
	l.SetHold(Hold{Reason: HoldRefill, Rate: 100, BlockedPriorities: NewViewerLoad})
	checkHeld(130, 30)
	l.Observe(now.Add(time.Second), &Evidence{})
	checkHeld(110, 10)
	l.Observe(now.Add(time.Hour), &Evidence{})
	checkHeld(100, 0)
	l.SetHold(Hold{Reason: HoldRefill})
	checkHeld(0, 0)
}

func TestEveryHoldReasonHasALabel(t *testing.T) {
	for reason := range HoldReasonCount {
		if reason.String() == "" {
			t.Errorf("HoldReason %d has no name", reason)
		}
	}
}
