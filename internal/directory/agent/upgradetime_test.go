package agent

import (
	"context"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestUpgradeTimeOutlastsARestart(t *testing.T) {
	a, expected := &Agent{Session: newTestSession(), cache: newViewCache(t.TempDir())}, time.UnixMilli(1_800_000_000_123)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, upgradedBefore := range []time.Time{expected, {}} {
		a.loads.Store(&topology.Loads{UpgradedBefore: upgradedBefore})
		a.runUpgradeTimeWriter(ctx)
		if actual := (&Agent{cache: a.cache}).LoadUpgradeTime(); !actual.Equal(expected) {
			t.Errorf("after a hint of %v got %v, expected %v", upgradedBefore, actual, expected)
		}
	}
}
