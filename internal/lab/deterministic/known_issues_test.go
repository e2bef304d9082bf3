package deterministic

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// knownIssueFormat takes the edges per region, the rates of an edge and of a central relay, the sale's audience, and further keys.
const knownIssueFormat = `
name: known-issue
duration_s: 40
byte_divisor: 20
renditions: [{name: mid, kbps: 1200, share: 1}]
topology:
  site_mbps: 4000
  edges: {per_region: {r01: %d, r02: %[1]d}, mbps: [%d]}
  central: {count: 3, mbps: %d}
  origins: {shards: 1, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
broadcasters: {count: [[0, 1], [3, 40]]}
channels: [{name: star, viewers: %s}]
long_tail: {viewers: [[0, 0], [3, 0], [5, 100]], zipf: 1.0, home_region_share: 0.5}
%s
`

// knownIssueSeedCount seeds are tried until one shows the issue, since any change of the product shifts a seed's timing.
const knownIssueSeedCount = 4

type knownIssue struct {
	edgeMbps, centralMbps int
	edgesPerRegion        int // 0 for 3
	edgeCores             float64
	firstSeed             int64
	audience, keys        string
	loads                 SharedLoads
	// invariant is the one that the issue breaks, or "" if admitted viewers miss segments.
	invariant string
}

// knownIssues are open bugs of docs/known-issues.md.
var knownIssues = map[string]knownIssue{
	"failover on links that are 90% used": {
		edgeMbps: 150, centralMbps: 1000, firstSeed: 13, audience: "[[0, 0], [5, 300]]",
		keys:  "faults: [{at_s: 20, action: pause, target: {tier: central, select: most_subscribers}, for_s: 3}]",
		loads: SharedLoads{From: 10 * time.Second, SiteEgress: 0.9, SiteIngress: 0.9},
	},
	"site cut with an ingress that is 90% used": {
		edgeMbps: 150, centralMbps: 1000, audience: "[[0, 0], [5, 20]]",
		keys:  "faults: [{at_s: 15, action: partition, target: {tier: site}, for_s: 2, max_missed: 12, may_shed: true}]",
		loads: SharedLoads{From: 10 * time.Second, SiteIngress: 0.9},
	},
	"viewers move behind a backhaul that is 80% used": {
		edgeMbps: 150, centralMbps: 1000, firstSeed: 4, audience: "[[0, 0], [5, 20]]",
		keys:  "faults: [{at_s: 20, action: partition, target: {tier: edge, select: most_viewers}, for_s: 3, from: [central, origin], direction: both}]",
		loads: SharedLoads{From: 10 * time.Second, Region: 0.8},
	},
	"recovery in a shortage exceeds its budget": {
		edgeMbps: 150, centralMbps: 1000, audience: "[[0, 0], [5, 300]]", invariant: invariantBudget,
		keys:  "faults: [{at_s: 15, action: throttle, target: {tier: site}, factor: 0.595, for_s: 20, max_missed: 27, may_shed: true}]",
		loads: SharedLoads{From: 10 * time.Second, SiteEgress: 0.7},
	},
	"both halls restart within one segment": {
		edgeMbps: 80, centralMbps: 250, edgeCores: 0.05, firstSeed: 18, audience: "[[0, 0], [5, 400]]",
		keys: `faults:
  - {at_s: 20, action: kill, target: {tier: origin, hall: a}, restart_after_s: 0.1}
  - {at_s: 20.3, action: kill, target: {tier: origin, hall: b}, restart_after_s: 0.1}`,
	},
}

const steeredPlayers = "viewers: {players: {segments: 0, hls_steering: 1}}"

// With 30 edges the failover reserve is too small for the players' first segments.
func TestHLSPlayersThatFillTheRelaysAtOnceMissNothing(t *testing.T) {
	for _, test := range []struct{ edgesPerRegion, playerCount, minAdmittedCount int }{{3, 600, 400}, {15, 2500, 1600}} {
		t.Run(fmt.Sprint(2*test.edgesPerRegion, " edges"), func(t *testing.T) {
			t.Parallel()
			surge := knownIssue{
				edgesPerRegion: test.edgesPerRegion, edgeMbps: 80, centralMbps: 250, keys: steeredPlayers,
				audience: fmt.Sprintf("[[0, 0], [10, 0], [10.5, %d]]", test.playerCount),
			}
			result := surge.runSeed(t, 0)
			if report := result.Report; !report.Passed || len(result.BrokenInvariants) > 0 || report.Metrics.PeakViewers < int64(test.minAdmittedCount) {
				t.Errorf("violations = %v, broken invariants = %v and %d viewers were on time, expected only %d or more viewers",
					report.Violations, result.BrokenInvariants, report.Metrics.PeakViewers, test.minAdmittedCount)
			}
		})
	}
}

// The parents' links need over a second for the cached segments of all these edges.
func TestHLSPlayersThatFillColdEdgesMissNothing(t *testing.T) {
	t.Parallel()
	surge := knownIssue{
		edgesPerRegion: 30, edgeMbps: 40, centralMbps: 250, keys: steeredPlayers,
		audience: "[[0, 0], [10, 0], [10.5, 2500]]",
	}
	if result := surge.runSeed(t, 1); !result.Report.Passed || len(result.BrokenInvariants) > 0 {
		t.Errorf("violations = %v and broken invariants = %v, expected none", result.Report.Violations, result.BrokenInvariants)
	}
}

func TestLinkAtATenthKeepsHLSPlayersWithinTheirAllowance(t *testing.T) {
	slowLink := knownIssue{
		edgeMbps: 80, centralMbps: 250, audience: "[[0, 0], [8, 1200]]",
		keys: `viewers: {players: {segments: 0.6, hls_steering: 0.4}}
faults: [{at_s: 20, action: throttle, target: {tier: edge, select: most_viewers}, factor: 0.1, for_s: 15, max_missed: 3}]`,
	}
	for seed := int64(10); seed < 10+knownIssueSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if symptom := slowLink.findSymptom(t, seed); symptom != "" {
				t.Errorf("the run had %s beyond the allowance, expected none", symptom)
			}
		})
	}
}

// TestKnownIssues skips each issue that is still there, as an expected failure. It fails if one breaks a further promise.
func TestKnownIssues(t *testing.T) {
	for name, issue := range knownIssues {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := issue.firstSeed; seed < issue.firstSeed+knownIssueSeedCount; seed++ {
				if symptom := issue.findSymptom(t, seed); symptom != "" {
					t.Skipf("expected failure with seed %d: %s", seed, symptom)
				}
			}
			t.Logf("the issue did not show with %d seeds", knownIssueSeedCount)
		})
	}
}

func (k *knownIssue) runSeed(t *testing.T, seed int64) *Result {
	text := fmt.Appendf(nil, knownIssueFormat, cmp.Or(k.edgesPerRegion, 3), k.edgeMbps, k.centralMbps, k.audience, k.keys)
	s, err := scenario.Parse("known-issue.yaml", text)
	if err != nil {
		t.Fatal(err)
	}
	s.Seed, s.Topology.Edges.CPUCores = seed, k.edgeCores
	result, err := Run(t.Context(), s, Options{Conditions: Conditions{
		Loads: k.loads, MaxNodeDelay: 10 * time.Millisecond, MaxClientDelay: 20 * time.Millisecond, ExtraQueueTime: 50 * time.Millisecond,
	}})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// findSymptom returns "" if the run with seed does not show the issue.
func (k *knownIssue) findSymptom(t *testing.T, seed int64) string {
	result := k.runSeed(t, seed)
	for violation, count := range result.Report.Violations {
		if count > 0 && violation != verify.MissedSegment && violation != verify.SessionDropped {
			t.Fatalf("seed %d has %d violations of kind %s, expected none", seed, count, violation)
		}
	}
	if k.invariant != "" {
		if index := slices.IndexFunc(result.BrokenInvariants, func(text string) bool { return strings.HasPrefix(text, k.invariant) }); index >= 0 {
			return result.BrokenInvariants[index]
		}
	} else if count := result.Report.Violations[verify.MissedSegment]; count > 0 {
		return fmt.Sprintf("%d missed segments", count)
	}
	return ""
}
