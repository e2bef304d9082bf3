package admission

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

func TestUpgradesWaitThroughAPauseOfASurgeButNotAfterItsEnd(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	for range 5 * time.Second / TickInterval {
		relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, Rate: 0.01 * testRate, Deficit: 0.04 * testRate})
		c.tick()
	}
	for elapsed := TickInterval; elapsed <= 4*time.Second; elapsed += TickInterval {
		c.tick()
		free := relay.GetFree(ledger.PriorityUpgrade)
		if elapsed <= time.Second && free > 0 || elapsed >= 3*time.Second && free < 0.7*testRate {
			t.Errorf("%v after the last newcomer, %.0f of %.0f is free for upgrades", elapsed, free, testRate)
		}
	}
}
