package ledger

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestSmallInstancesDoNotLowerTheCapacityOfCentralRelays(t *testing.T) {
	const centralRate, instanceRate = 100, 10
	computeCapacity := func(centralCount, instanceCount int) float64 {
		var links Links
		links.Add(topology.TierCentral, centralRate, centralCount)
		links.Add(topology.TierCloud, instanceRate, instanceCount)
		computeLimit := func(tier topology.Tier, linkRate float64) float64 {
			share := GetShares(tier, links.ComputeFleet(DefaultReserveFactor))[PriorityCrowd]
			return min(share*linkRate, links.ComputeMaxViewerRate(tier, linkRate, DefaultReserveFactor))
		}
		return float64(centralCount)*computeLimit(topology.TierCentral, centralRate) + float64(instanceCount)*computeLimit(topology.TierCloud, instanceRate)
	}
	for centralCount := 1; centralCount <= 4; centralCount++ {
		for instanceCount := 1; instanceCount <= 30; instanceCount++ {
			if capacity, owned := computeCapacity(centralCount, instanceCount), computeCapacity(centralCount, 0); capacity < owned-1e-6 {
				t.Errorf("%d instances lower the capacity of %d central relays from %.1f to %.1f", instanceCount, centralCount, owned, capacity)
			}
		}
	}
}
