package admission

import (
	"math"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func (c *Controller) hasCapacityForReplay() bool {
	return c.GetFree(ledger.PriorityOptional) > 0
}

func TestCapacityIsTheMinimumOverAllResources(t *testing.T) {
	const viewerCores, viewerMemory = 100e-6, 50e3
	for name, test := range map[string]struct {
		limits             resource.Sample
		minCount, maxCount int
	}{
		"link":        {resource.Sample{CoreLimit: 4, MemoryLimit: 1e10, DescriptorLimit: 1e6}, 900, 936},
		"CPU":         {resource.Sample{CoreLimit: 0.05, MemoryLimit: 1e10, DescriptorLimit: 1e6}, 300, 400},
		"memory":      {resource.Sample{CoreLimit: 4, MemoryLimit: 50e6, DescriptorLimit: 1e6}, 300, 450},
		"descriptors": {resource.Sample{CoreLimit: 4, MemoryLimit: 1e10, DescriptorLimit: 300}, 260, 270},
	} {
		c, sample := newTestCluster(1, 1), test.limits
		relay := c.relays["edge-0"]
		for range 1000 {
			count := float64(relay.countClients())
			sample.At, sample.Memory = c.now, 8e6+count*viewerMemory
			sample.CPUTime += time.Duration((0.004 + count*viewerCores) * float64(TickInterval))
			c.evidence.Resources = sample
			relay.AdmitViewer(c.now, &ViewerRequest{Client: Client{Stream: "star"}, Rates: testRates})
			c.tick()
		}
		var report topology.Report
		relay.FillReport(&report)
		if report.Viewers < test.minCount || report.Viewers > test.maxCount || report.Free > testRates[0] || report.Limit > report.ViewerRate+testRates[0] || relay.GetOverload() > 0 {
			t.Errorf("limited by %s: report = %+v, expected %d to %d viewers and no free capacity", name, report, test.minCount, test.maxCount)
		}
	}
}

func TestBroadcastersAreAdmittedByCPU(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	c.evidence.Resources = resource.Sample{At: c.now, CoreLimit: 0.02}
	c.tick()
	for relay.AdmitBroadcaster(c.now, Client{}, 1000, nil).Action == Admit {
	}
	if count := relay.countClients(); count < 20 || count > 50 || relay.hasCapacityForReplay() {
		t.Fatalf("0.02 cores took %d broadcasters, expected about 40 and no spare CPU", count)
	}
}

func TestSubscriptionsWithoutRateLeaveTheCapacityFree(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	relay.SetSubscriptions(5, 0)
	c.evidence.Resources = resource.Sample{At: c.now, CoreLimit: 1}
	c.tick()
	var report topology.Report
	if relay.FillReport(&report); math.Abs(report.Free-relay.getLimit(ledger.PriorityCrowd)) > 1 || relay.AdmitBroadcaster(c.now, Client{}, 1000, nil).Action != Admit {
		t.Fatalf("report = %+v, expected the whole link to be free, and a broadcaster to be admitted", report)
	}
}

func TestRelayThatIsBusyWithHandshakesAsksForFewRedirects(t *testing.T) {
	const handshakeTime = 3 * time.Millisecond
	// The relay has one core. Its clients leave at once, so its link stays free.
	for joinsPerTick, expectedCount := range map[int]float64{25: 935, 60: (0.85 - 0.72) / 0.003 / spillFactor, 80: 0} {
		c, sample := newTestCluster(1, 1), resource.Sample{CoreLimit: 1}
		relay := c.relays["edge-0"]
		for range 40 {
			for range joinsPerTick {
				request := ViewerRequest{Client: Client{Stream: "star"}, Rates: testRates}
				if decision := relay.AdmitViewer(c.now, &request); decision.Action == Admit {
					relay.Release(decision.Entry)
				}
				sample.CPUTime += handshakeTime
			}
			sample.At, sample.ElasticTime = c.now, sample.CPUTime
			c.evidence.Resources = sample
			c.tick()
		}
		var report topology.Report
		if relay.FillReport(&report); math.Abs(report.Free/testRates[0]-expectedCount) > 1 || report.ReserveFree < 0.9*testRate {
			t.Errorf("at %d joins per tick: report = %+v, expected capacity for %.0f newcomers and the whole reserve", joinsPerTick, report, expectedCount)
		}
	}
}

func TestHandshakesThatSaturateTheCPUSuspendOptionalWork(t *testing.T) {
	c, sample := newTestCluster(1, 1), resource.Sample{CoreLimit: 1}
	relay := c.relays["edge-0"]
	relay.AdmitViewer(c.now, &ViewerRequest{Client: Client{Stream: "star"}, Rates: testRates}) // redirects are counted in viewers of a known cost
	for _, phase := range []struct {
		handshakeCores float64
		tickCount      int
		expected       bool
	}{
		{0.8, 40, true}, {0.95, 4, false}, {0.95, 40, false}, {0.7, 1, true}, {refusalCPUShare, 40, true},
	} {
		for range phase.tickCount {
			sample.CPUTime += time.Duration(phase.handshakeCores * float64(TickInterval))
			sample.At, sample.ElasticTime = c.now, sample.CPUTime
			c.evidence.Resources = sample
			c.tick()
		}
		var report topology.Report
		if relay.FillReport(&report); relay.hasCapacityForReplay() != phase.expected || !phase.expected && report.Free > 0 {
			t.Errorf("after phase %+v, hasCapacityForReplay() = %v and Free = %.0f, which must be 0 without spare CPU", phase, relay.hasCapacityForReplay(), report.Free)
		}
	}
}
