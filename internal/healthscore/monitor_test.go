package healthscore

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const tickInterval = 250 * time.Millisecond

type testRelay struct {
	*Monitor
	node     topology.Node
	evidence Evidence
	isPaused bool
}

// testTier is relays of equal size, and a directory that answers at every tick.
type testTier struct {
	now             time.Time
	relays          []*testRelay
	failovers       []topology.Failovers // as the first relay reports them
	isDirectoryDown bool
}

func newTestTier(count int) *testTier {
	tier := &testTier{now: startTime}
	for index := range count {
		tier.relays = append(tier.relays, &testRelay{
			Monitor:  NewMonitor(tickInterval),
			node:     topology.Node{ID: fmt.Sprint("edge-", index), Tier: topology.TierEdge, EgressRate: 1},
			evidence: Evidence{Cores: 1, NeededCores: 0.4, HasLoad: true, ClientCount: 100},
		})
	}
	tier.run(5 * time.Second)
	return tier
}

func (tier *testTier) run(duration time.Duration) {
	for range duration / tickInterval {
		tier.now = tier.now.Add(tickInterval)
		var reports []Relay
		for _, r := range tier.relays {
			if !r.isPaused {
				r.Observe(tier.now, &r.evidence)
			}
			r.evidence.DepartureCount, r.evidence.ArrivalCount = 0, 0
			reports = append(reports, Relay{Node: &r.node, Report: &topology.Report{Health: r.GetReport()}})
		}
		reports[0].Report.Failovers = tier.failovers
		assessment := Assess(reports)
		for index, r := range tier.relays {
			if hint := assessment.GetHint(&r.node); !tier.isDirectoryDown && !r.isPaused {
				r.SetHint(&hint, assessment.GetFactor(reports[index]) < 1)
			}
		}
	}
}

func (tier *testTier) pause(duration time.Duration, relays ...*testRelay) {
	for _, r := range relays {
		r.isPaused = true
	}
	tier.run(duration)
	for _, r := range relays {
		r.isPaused = false
	}
	tier.run(tickInterval)
}

func (r *testRelay) requireFactor(t *testing.T, expected float64, evidence string) {
	t.Helper()
	if actual := r.GetFactor(); math.Abs(actual-expected) > 1e-9 || !strings.Contains(r.Monitor.evidence, evidence) {
		t.Fatalf("%s has factor %v for %q, expected %v for %q", r.node.ID, actual, r.Monitor.evidence, expected, evidence)
	}
}

func TestOnlyALongPauseOfARelayWithClientsIsAFault(t *testing.T) {
	tier := newTestTier(10)
	short, long, idle := tier.relays[0], tier.relays[1], tier.relays[2]
	idle.evidence = Evidence{Cores: 1}
	tier.run(evidenceWindow)
	tier.pause(1500*time.Millisecond, long, idle)
	tier.pause(500*time.Millisecond, short)
	long.requireFactor(t, 0, "did not run for 1.5 s")
	for _, r := range []*testRelay{short, idle} {
		if r.requireFactor(t, 1, ""); r.IsSteady(tier.now) {
			t.Errorf("%s is steady just after a pause", r.node.ID)
		}
	}
	if !long.MayExceedFactor() {
		t.Error("a relay that has only paused offers nothing to resumes")
	}
	tier.run(BasePenalty)
	long.requireFactor(t, 1, "")
}

func TestShortStallsAreAFaultOnlyIfFrequent(t *testing.T) {
	for interval, expectedFactor := range map[time.Duration]float64{2 * time.Second: 0, 5 * time.Second: 1} {
		tier := newTestTier(10)
		for range 4 {
			tier.run(interval)
			tier.pause(500*time.Millisecond, tier.relays[0])
		}
		tier.relays[0].requireFactor(t, expectedFactor, "")
	}
}

func TestEmptiedRelaySeesItsCPUFallAgain(t *testing.T) {
	tier := newTestTier(10)
	r := tier.relays[0]
	for range 3 {
		r.evidence.Cores = 0.2
		tier.run(4 * time.Second)
		r.requireFactor(t, 0, "CPU supply fell to 0.2 cores")
		r.evidence = Evidence{Cores: 1}
		tier.run(6 * time.Second)
	}
	if level := r.GetReport().Level; level != 3 || !r.HasRelapsed() || r.MayExceedFactor() {
		t.Errorf("level = %v, expected 3 and no capacity beyond the factor", level)
	}
}

func TestLoadAndALastingSupplyAreNoFault(t *testing.T) {
	tier := newTestTier(10)
	overloaded, resized := tier.relays[0], tier.relays[1]
	overloaded.evidence.NeededCores, overloaded.evidence.IsShortOfCPU = 3, true
	resized.evidence.Cores, resized.evidence.NeededCores = 0.2, 0.15
	tier.run(maxShortageTime + BasePenalty)
	for range 120 {
		tier.run(time.Second)
		overloaded.requireFactor(t, 1, "")
		resized.requireFactor(t, 1, "")
	}
}

func TestFailoversCountOnlyForMostClientsThatReallyLeft(t *testing.T) {
	for _, test := range []struct {
		namedCount, departureCount, arrivalCount int
		expectedFactor                           float64
	}{{80, 80, 5, 0}, {30, 80, 0, 1}, {80, 5, 0, 1}, {80, 80, 70, 1}} {
		tier := newTestTier(10)
		r := tier.relays[1]
		tag := topology.ComputeTag(topology.HashString(r.node.ID))
		tier.failovers, r.evidence.DepartureCount = []topology.Failovers{{Tag: tag, Count: test.namedCount}}, test.departureCount
		r.evidence.ArrivalCount = test.arrivalCount
		tier.run(time.Second)
		r.requireFactor(t, test.expectedFactor, "")
		if tier.run(5 * time.Second); r.HasRelapsed() {
			t.Errorf("%+v: the same failovers count as a relapse", test)
		}
	}
}

func TestSharedFaultBlamesNobody(t *testing.T) {
	tier := newTestTier(10)
	for range 5 {
		tier.pause(2*time.Second, tier.relays[:6]...)
		for _, r := range tier.relays {
			r.requireFactor(t, 1, "")
		}
		tier.run(6 * time.Second)
	}
}

func TestFaultsThatSpreadOverMostRelaysBlameNoFurtherOne(t *testing.T) {
	tier := newTestTier(10)
	tier.pause(2*time.Second, tier.relays[:4]...)
	tier.run(sharedFaultWindow)
	tier.pause(time.Second, tier.relays[4:6]...)
	tier.relays[4].requireFactor(t, 1, "")
}

func TestPenaltiesTakeABoundedShareOfATier(t *testing.T) {
	tier := newTestTier(10)
	for round := range 20 {
		tier.pause(2*time.Second, tier.relays[:5]...)
		tier.run(3 * time.Second)
		totalFactor := 0.0
		for _, r := range tier.relays {
			totalFactor += r.GetFactor()
		}
		if ejectedShare := 1 - totalFactor/10; ejectedShare > MaxEjectedShare+1e-9 || ejectedShare < 0.3 {
			t.Fatalf("round %d: %.2f of the tier is ejected, expected 0.3 to %v", round, ejectedShare, MaxEjectedShare)
		}
	}
}

func TestPenaltyAppliesWithoutTheDirectory(t *testing.T) {
	tier := newTestTier(10)
	confirmed, unconfirmed := tier.relays[0], tier.relays[1]
	tier.pause(2*time.Second, confirmed)
	tier.isDirectoryDown = true
	tier.run(hintTimeout)
	tier.pause(2*time.Second, confirmed, unconfirmed)
	confirmed.requireFactor(t, 0, "did not run")
	unconfirmed.requireFactor(t, blindRelief, "did not run")
}

func TestOldFailoversBlameNobodyWhileTheDirectoryIsDown(t *testing.T) {
	tier := newTestTier(10)
	r := tier.relays[1]
	tier.failovers = []topology.Failovers{{Tag: topology.ComputeTag(topology.HashString(r.node.ID)), Count: 80}}
	tier.run(time.Second)
	tier.isDirectoryDown = true
	tier.run(hintTimeout)
	r.evidence.DepartureCount = 80
	tier.run(time.Second)
	r.requireFactor(t, 1, "")
}

func TestCollapsedRelayStaysEmptyWhileItIsDemoted(t *testing.T) {
	tier := newTestTier(10)
	collapsed, reduced := tier.relays[0], tier.relays[1]
	collapsed.evidence.Cores, collapsed.evidence.HasCollapsed, reduced.evidence.Cores = 0.2, true, 0.4
	tier.run(tickInterval)
	collapsed.evidence.Cores, collapsed.evidence.HasCollapsed, reduced.evidence.Cores = 1, false, 1
	tier.run(BasePenalty * 3 / 4)
	if !collapsed.MustEvacuate() || collapsed.GetReport().Factor > 0 || reduced.MustEvacuate() || reduced.GetFactor() == 0 {
		t.Errorf("factors = %v and %v, expected 0 only after the collapse", collapsed.GetFactor(), reduced.GetFactor())
	}
	if tier.run(BasePenalty / 4); collapsed.MustEvacuate() || collapsed.GetFactor() != 1 {
		t.Errorf("factor = %v after the penalty, expected 1", collapsed.GetFactor())
	}
}

func TestCollapseOfAWholeTierEvacuatesNobody(t *testing.T) {
	tier := newTestTier(10)
	for _, r := range tier.relays {
		r.evidence.Cores, r.evidence.HasCollapsed = 0.2, true
	}
	for range 20 {
		if tier.run(tickInterval); tier.relays[0].MustEvacuate() {
			t.Fatal("a relay evacuates, although all others have the same fault")
		}
	}
}

func TestThirdShortageOfCPUIsACollapse(t *testing.T) {
	tier := newTestTier(10)
	relay := tier.relays[0]
	usual := relay.evidence
	for _, isExpected := range []bool{false, false, true} {
		relay.evidence.Cores, relay.evidence.IsShortOfCPU = 0.4, true
		if tier.run(2 * tickInterval); relay.MustEvacuate() != isExpected {
			t.Errorf("MustEvacuate = %v, expected %v", !isExpected, isExpected)
		}
		relay.evidence = usual
		tier.run(BasePenalty)
	}
}
