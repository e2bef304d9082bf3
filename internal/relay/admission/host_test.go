package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/resource"
)

const (
	hostCoreCount, hostRelayCount = 2, 24
	idleRelayCores                = 0.004
)

// runSurgeOnHost offers joinsPerTick viewers to each relay for 20 s. They share their cores with otherCores of other work,
// which gets only what they leave. It returns the most cores that the relays have needed together.
func runSurgeOnHost(c *testCluster, viewerCores, otherCores float64, joinsPerTick int) (peakCores float64) {
	samples := make([]resource.Sample, hostRelayCount)
	for range 80 {
		var cores [hostRelayCount]float64
		totalCores := 0.0
		for index := range cores {
			cores[index] = idleRelayCores + viewerCores*float64(c.relays[fmt.Sprint("edge-", index)].countClients())
			totalCores += cores[index]
		}
		peakCores, c.now = max(peakCores, totalCores), c.now.Add(TickInterval)
		for index := range samples {
			sample, relay := &samples[index], c.relays[fmt.Sprint("edge-", index)]
			sample.At, sample.CoreLimit, sample.CoreCount = c.now, 1, hostCoreCount
			sample.CPUTime += time.Duration(cores[index] * float64(TickInterval))
			sample.ForeignTime += time.Duration((min(totalCores+otherCores, hostCoreCount) - cores[index]) * float64(TickInterval))
			sample.Siblings = resource.Siblings{Count: hostRelayCount - 1, Cores: totalCores - cores[index]}
			relay.Tick(c.now, &ledger.Evidence{Resources: *sample})
			for range joinsPerTick {
				relay.AdmitViewer(c.now, &ViewerRequest{Client: forStar(Client{Pinned: true}), Rates: testRates})
			}
		}
	}
	return peakCores
}

func TestRelaysOfOneHostQueueNewcomersBeforeItIsSaturated(t *testing.T) {
	const otherCores = 0.2
	for _, joinsPerTick := range []int{5, 12} {
		c := newTestCluster(hostRelayCount, 1)
		// The links hold viewers for over 4 cores.
		share := (runSurgeOnHost(c, 200e-6, otherCores, joinsPerTick) + otherCores) / hostCoreCount
		if share < 0.75 || share > 0.9 {
			t.Errorf("at %d joins per tick, %.2f of the host was needed, expected 0.75 to 0.9", joinsPerTick, share)
		}
		relay := c.relays["edge-0"]
		resume := ViewerRequest{Client: forStar(Client{Resume: true}), Rates: testRates}
		if action, overload := relay.AdmitViewer(c.now, &resume).Action, relay.GetOverload(); action != Admit || overload > 0 {
			t.Errorf("a resume got action %d at an overload of %g, expected an admission and no overload", action, overload)
		}
	}
}

func TestBatchWorkOnTheHostQueuesNobody(t *testing.T) {
	c := newTestCluster(hostRelayCount, 1)
	runSurgeOnHost(c, 25e-6, hostCoreCount, 10)
	for id, relay := range c.relays {
		if count := relay.countClients(); count != 800 {
			t.Errorf("%s has admitted %d viewers, expected all 800", id, count)
		}
	}
}
