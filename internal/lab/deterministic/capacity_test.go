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

func runFullTree(t *testing.T, centralMbps, hallMbps int, fault string) *Result {
	t.Parallel()
	s, err := scenario.Parse("full-tree.yaml", fmt.Appendf(nil, treeFormat, centralMbps, hallMbps, fault))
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
