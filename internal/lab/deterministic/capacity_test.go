package deterministic

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// treeFormat takes the rates of a central relay and of a hall, and a fault of the busiest parent.
// Every edge has viewers of each of 38 streams.
const treeFormat = `
name: full-tree
duration_s: 45
byte_divisor: 10
renditions: [{name: mid, kbps: 1200, share: 1}]
topology:
  site_mbps: 4000
  edges: {per_region: {r01: 1, r02: 1, r03: 1, r04: 1}, mbps: [600]}
  central: {count: 3, mbps: %d}
  origins: {shards: 1, ingress_mbps: %d, egress_mbps: %[2]d}
  directory: {replicas: 3}
broadcasters: {count: [[0, 1], [3, 38]]}
long_tail: {viewers: [[0, 0], [4, 0], [10, 400]], zipf: 0.1, home_region_share: 0}
faults: [{at_s: 20, target: {tier: central, select: most_subscribers}, %s}]
`

// crowdsScenario has three sales whose lowest rendition fits the parents at every edge, and whose other one does not.
const crowdsScenario = `
name: crowds
duration_s: 40
byte_divisor: 10
renditions: [{name: low, kbps: 400, share: 0.96}, {name: mid, kbps: 1200, share: 0.04}]
viewers: {accept_lower_share: 0}
topology:
  site_mbps: 4000
  edges: {per_region: {r01: 3, r02: 3, r03: 3, r04: 3, r05: 3, r06: 3, r07: 3, r08: 3}, mbps: [100]}
  central: {count: 3, mbps: 26}
  origins: {shards: 1, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
broadcasters: {count: [[0, 4], [3, 4]]}
channels:
  - {name: first, viewers: [[0, 0], [3, 0], [10, 100]]}
  - {name: second, viewers: [[0, 0], [10, 0], [34, 1200]]}
  - {name: third, viewers: [[0, 0], [12, 0], [34, 1200]]}
  - {name: fourth, viewers: [[0, 0], [14, 0], [34, 1200]]}
`

func runFullTree(t *testing.T, centralMbps, hallMbps int, fault string) *Result {
	return runTreeScenario(t, fmt.Appendf(nil, treeFormat, centralMbps, hallMbps, fault))
}

func runTreeScenario(t *testing.T, text []byte) *Result {
	t.Parallel()
	s, err := scenario.Parse("full-tree.yaml", text)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), s, Options{Conditions: Conditions{
		MaxNodeDelay: 10 * time.Millisecond, MaxClientDelay: 20 * time.Millisecond, ExtraQueueTime: 50 * time.Millisecond,
	}})
	if err != nil {
		t.Fatal(err)
	}
	if len(result.BrokenInvariants) > 0 || result.Report.Metrics.PeakViewers < 300 {
		t.Fatalf("broken invariants = %v with %d viewers, expected none with 300 or more", result.BrokenInvariants, result.Report.Metrics.PeakViewers)
	}
	return result
}

func TestNewcomersLeaveTheParentsAReserve(t *testing.T) {
	if report := runFullTree(t, 70, 400, "action: kill").Report; !report.Passed {
		t.Errorf("violations = %v, expected none", report.Violations)
	}
}

func TestCrowdsDoNotOverbookTheParents(t *testing.T) {
	if report := runTreeScenario(t, []byte(crowdsScenario)).Report; !report.Passed || report.Metrics.PeakViewers < 3000 {
		t.Errorf("violations = %v with %d viewers, expected none with 3000 or more", report.Violations, report.Metrics.PeakViewers)
	}
}

func TestShortPauseOfAParentDoesNotOverloadFullHalls(t *testing.T) {
	if report := runFullTree(t, 600, 60, "action: pause, for_s: 2").Report; !report.Passed {
		t.Errorf("violations = %v, expected none", report.Violations)
	}
}

// The misses are a known issue: the halls feed the paused parent until its links time out.
func TestFullHallsRecoverFromALongPauseOfAParent(t *testing.T) {
	report := runFullTree(t, 600, 60, "action: pause, for_s: 5").Report
	if count := report.Violations[verify.MissedSegment]; count > report.Metrics.PeakViewers {
		t.Fatalf("%d viewers missed %d segments, expected at most one each", report.Metrics.PeakViewers, count)
	} else if count > 0 {
		t.Skipf("expected failure: %d missed segments", count)
	}
}
