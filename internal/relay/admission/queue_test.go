package admission

import (
	"testing"
	"time"
)

func TestEstimateCountsDownAndThenGrowsWithoutAnnouncedCapacity(t *testing.T) {
	c := newTestCluster(1, 1)
	for waitedSeconds, expectedSeconds := range map[time.Duration]time.Duration{0: 60, 25: 35, 50: 10, 90: 90} {
		if estimate := c.relays["edge-0"].estimateWait(c.now, Client{Waited: waitedSeconds * time.Second}, 2*time.Second); estimate != expectedSeconds*time.Second {
			t.Errorf("after %d s the estimate is %v, expected %d s", waitedSeconds, estimate, expectedSeconds)
		}
	}
}
