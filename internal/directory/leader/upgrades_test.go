package leader

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestUpgradeTimeStopsAtTheStepOfAnEarlierRelease(t *testing.T) {
	const now, step, recent = 1_800_000_000_000, 1_800_000_000_000 - 60_000, 1_800_000_000_000 - 4000
	backlog := &topology.UpgradeBacklog{WaitingRate: 1, StartTimes: [...]int64{recent, recent, recent, recent, recent}}
	for free, expected := range map[float64]int64{100: 0, 520: step, 1100: now - minUpgradeAge.Milliseconds()} {
		var demand upgradeDemand
		demand.add(&topology.Report{Deficit: 1000, UpgradeStep: step})
		demand.add(&topology.Report{Deficit: 1, UpgradeFree: free, UpgradeBacklog: backlog})
		if got := demand.advanceUpgradeTime(&loadIndex{}, now); got != expected {
			t.Errorf("UpgradedBefore = %d with %g free, expected %d", got, free, expected)
		}
	}
}
