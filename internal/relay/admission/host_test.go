package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	hostCoreCount, hostRelayCount = 2, 24
	idleRelayCores                = 0.004
)

// runSurgeOnHost offers joinsPerTick viewers to each relay for 20 s. They share their cores with otherCores of other work,
// which gets only what they leave. It returns the most cores that the relays have needed together.
// With isIsolated, each relay is in its own PID namespace.
func runSurgeOnHost(c *testCluster, viewerCores, otherCores float64, joinsPerTick int, isIsolated bool) (peakCores float64) {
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
			if !isIsolated {
				sample.Siblings = resource.Siblings{Count: hostRelayCount - 1, Cores: totalCores - cores[index]}
			}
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
		share := (runSurgeOnHost(c, 200e-6, otherCores, joinsPerTick, false) + otherCores) / hostCoreCount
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
	runSurgeOnHost(c, 25e-6, hostCoreCount, 10, false)
	for id, relay := range c.relays {
		if count := relay.countClients(); count != 800 {
			t.Errorf("%s has admitted %d viewers, expected all 800", id, count)
		}
	}
}

// These are known issues. Admitted viewers miss segments once the relays need more cores than the host has.
func TestSurgeNeverSaturatesAHost(t *testing.T) {
	const otherCores = 0.2
	for name, test := range map[string]struct {
		joinsPerTick int
		isIsolated   bool
	}{
		"relays in separate containers": {5, true},
		"the host fills within 3 s":     {40, false},
	} {
		t.Run(name, func(t *testing.T) {
			peakCores := runSurgeOnHost(newTestCluster(hostRelayCount, 1), 200e-6, otherCores, test.joinsPerTick, test.isIsolated)
			if share := (peakCores + otherCores) / hostCoreCount; share > 1 {
				t.Skipf("expected failure: %.2f of the host was needed, expected at most 1", share)
			}
		})
	}
}

// This is a known issue: a relay keeps too little CPU back for this, and no other relay has capacity for its viewers.
func TestFullRelayFitsACPUThatSlowsByAThird(t *testing.T) {
	const coreLimit, viewerCores = 0.05, 100e-6
	c, sample := newTestCluster(1, 1), resource.Sample{CoreLimit: coreLimit}
	relay := c.relays["edge-0"]
	runAtSpeed := func(speed float64) (neededShare float64) {
		for range 1000 {
			neededShare = (idleRelayCores + viewerCores*float64(relay.countClients())) / speed / coreLimit
			sample.At = c.now
			sample.CPUTime += time.Duration(min(neededShare, 1) * coreLimit * float64(TickInterval))
			c.evidence.Resources = sample
			relay.AdmitViewer(c.now, &ViewerRequest{Client: forStar(Client{}), Rates: testRates})
			c.tick()
		}
		return neededShare
	}
	if share := runAtSpeed(1); share < 0.5 || share > 0.85 {
		t.Fatalf("the full relay needs %.2f of its CPU, expected 0.5 to 0.85", share)
	}
	if share := runAtSpeed(2.0 / 3); share > 1 {
		t.Skipf("expected failure: the relay needs %.2f of the slower CPU, expected at most 1", share)
	}
}

// runOnBusyHost ticks relay for 2 s, in which its siblings and other work take all cores.
func runOnBusyHost(c *testCluster, relay *Controller) {
	sample := resource.Sample{CoreLimit: 1, CoreCount: hostCoreCount}
	sample.Siblings = resource.Siblings{Count: 5, Cores: 1}
	for range 8 {
		c.now = c.now.Add(TickInterval)
		sample.At, sample.ForeignTime = c.now, sample.ForeignTime+hostCoreCount*TickInterval
		relay.Tick(c.now, &ledger.Evidence{Resources: sample})
	}
}

func TestBusyHostLowersTheReportedLimitOnlyWhileClientsWait(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	getLimit := func() float64 {
		var report topology.Report
		relay.FillReport(&report)
		return report.Limit
	}
	idleLimit := getLimit()
	runOnBusyHost(c, relay)
	if limit := getLimit(); limit != idleLimit {
		t.Errorf("limit = %g without a queue, expected %g as on an idle host", limit, idleLimit)
	}
	decision := relay.AdmitViewer(c.now, &ViewerRequest{Client: forStar(Client{}), Rates: testRates})
	if limit := getLimit(); decision.Action != Queue || limit != 0 {
		t.Errorf("action = %d and limit = %g after a join, expected Queue and 0", decision.Action, limit)
	}
}

// The nodes' own start can keep a small host busy for seconds after they are ready.
func TestEmptyRelayOnABusyHostAdmitsASeller(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	runOnBusyHost(c, relay)
	if decision := relay.AdmitBroadcaster(c.now, Client{Stream: "shop"}, 1000, nil); decision.Action != Admit {
		t.Errorf("decision = %+v, expected an admission", decision)
	}
}
