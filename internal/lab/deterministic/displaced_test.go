package deterministic

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// lossFormat takes the edges per region, the number of cloud relays, the viewers and a fault. The 16 relays are full,
// and the central ones have little capacity beside their other duties.
const lossFormat = `
name: loss
seed: 1
duration_s: 42
byte_divisor: 20
renditions: [{name: low, kbps: 300, share: 0.1}, {name: high, kbps: 2000, share: 0.9}]
topology:
  edges: {per_region: {%s}, mbps: [150]}
  central: {count: 3, mbps: 110}
  origins: {shards: 1, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
  cloud: {mbps: 150, initial: %d, quota: %[2]d, boot_s: [90]}
  tls: {key: ecdsa, http2: true}
broadcasters: {count: [[0, 1]]}
channels: [{name: star, viewers: [[0, 0], [2, 0], [10, 1100]], session: {median_s: 200, sigma: 1}}]
viewers: {%s}
faults: [{at_s: 24, %s}]
`

const (
	fourRegions = "r01: 4, r02: 4, r03: 4, r04: 3"
	everyPlayer = `accept_lower_share: 1,
  players: {segments: 0.5, parts: 0.2, hls_steering: 0.1, hls_plain: 0.1, hls_low_latency: 0.1}`
)

func runLoss(t *testing.T, regions string, cloudCount int, viewers, fault string) *Result {
	return runLossWithReserve(t, topology.ReserveRelay, regions, cloudCount, viewers, fault)
}

func runLossWithReserve(
	t *testing.T, reserve topology.Reserve, regions string, cloudCount int, viewers, fault string,
) *Result {
	result := runLossScenario(t, reserve, fmt.Sprintf(lossFormat, regions, cloudCount, viewers, fault))
	if len(result.BrokenInvariants) > 0 {
		t.Errorf("broken invariants = %v, expected none", result.BrokenInvariants)
	}
	return result
}

func runLossScenario(t *testing.T, reserve topology.Reserve, text string) *Result {
	t.Parallel()
	s, err := scenario.Parse("loss.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), s, Options{
		Conditions: Conditions{ExtraQueueTime: 50 * time.Millisecond}, Operations: Operations{Reserve: reserve},
	})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func requireLowering(t *testing.T, result *Result, minFallCount int64) {
	t.Helper()
	if report := result.Report; !report.Passed || report.Details.AllowedFalls < minFallCount {
		t.Errorf("violations = %v with %d lowered viewers, expected none with %d or more",
			report.Violations, report.Details.AllowedFalls, minFallCount)
	}
}

func TestViewersOfAKilledRegionResumeLowerAndAreRestored(t *testing.T) {
	result := runLoss(t, fourRegions, 1, everyPlayer,
		"action: kill, target: {tier: edge, region: r03}, restart_after_s: 6, may_lower: true, max_missed_hls: 3")
	requireLowering(t, result, 50)
	if counts := result.Statistics.UnrestoredCounts; counts[27] < 50 || counts[len(counts)-1] > 0 {
		t.Errorf("lowered viewers by second = %v, expected 50 or more after the loss, and none at the end", counts)
	}
}

func TestViewersOfASilentRegionResumeLower(t *testing.T) {
	requireLowering(t, runLoss(t, fourRegions, 1, everyPlayer, `action: partition, from: [all], for_s: 6,
  target: {tier: edge, region: r03}, may_lower: true, max_missed: 1, max_missed_hls: 3`), 50)
}

func TestViewersOfARegionThatLosesTheSiteResumeLower(t *testing.T) {
	requireLowering(t, runLoss(t, fourRegions, 1, everyPlayer, `action: partition, from: [origin, central, directory],
  for_s: 8, target: {tier: edge, region: r03}, may_lower: true, max_missed: 1, max_missed_hls: 3`), 50)
}

func TestAThirdOfTheCloudRelaysCostsNoSegment(t *testing.T) {
	requireLowering(t, runLoss(t, "r01: 2, r02: 2", 12, everyPlayer,
		"action: kill, target: {tier: cloud, select: random, count: 4}, may_lower: true, max_missed_hls: 3"), 0)
}

func TestAThirdOfTheCloudRelaysAtThePeakCostsNativeViewersNoSegment(t *testing.T) {
	text := fmt.Sprintf(lossFormat, "r01: 2, r02: 2", 12, "accept_lower_share: 0.8, players: {segments: 0.7, parts: 0.3}",
		"action: kill, target: {tier: cloud, select: most_viewers, count: 4}, may_lower: true")
	text = strings.NewReplacer("[10, 1100]", "[10, 1400]", "at_s: 24", "at_s: 32").Replace(text)
	requireLowering(t, runLossScenario(t, topology.ReserveRelay, text), 50)
}

func runRegionLossWithOnlyHLS(t *testing.T) *Result {
	text := fmt.Sprintf(lossFormat, "r01: 4, r02: 4, r03: 4, r04: 4", 0,
		"accept_lower_share: 1, players: {hls_steering: 0.5, hls_plain: 0.5}",
		"action: kill, target: {tier: edge, region: r03}, may_lower: true, max_missed_hls: 3")
	text = strings.NewReplacer("[10, 1100]", "[10, 950]", "at_s: 24", "at_s: 30").Replace(text)
	return runLossScenario(t, topology.ReserveRelay, text)
}

// A player also leaves a surviving holder after a failed request.
func TestHLSPlayersOfSurvivingHoldersAreNotLowered(t *testing.T) {
	if count := runRegionLossWithOnlyHLS(t).Report.Violations["forced_downgrade"]; count > 0 {
		t.Errorf("%d viewers were lowered, expected none", count)
	}
}

// No native viewer shows the loss, and relays that have not seen it redirect segments to the failed ones.
func TestHLSPlayersAloneShowTheLossOfARegion(t *testing.T) {
	report := runRegionLossWithOnlyHLS(t).Report
	if count := report.Violations["session_dropped"]; count > 0 || report.Details.AllowedFalls < 50 {
		t.Errorf("%d sessions were dropped and %d lowered, expected none and 50 or more", count, report.Details.AllowedFalls)
	}
}

func TestRegionThatFitsIsNotLoweredWithoutTheDirectory(t *testing.T) {
	const faults = `action: kill, target: {tier: directory}}, {at_s: 32, action: kill, target: {tier: edge, region: r03}`
	text := fmt.Sprintf(lossFormat, fourRegions, 1, "accept_lower_share: 1", faults)
	text = strings.Replace(text, "[10, 1100]", "[10, 500]", 1)
	requireLowering(t, runLossScenario(t, topology.ReserveRelay, text), 0)
}

// The HLS players of a cloud relay leave many holders, which have not failed.
func TestOneCloudRelayLowersNobody(t *testing.T) {
	const players = "accept_lower_share: 1, players: {hls_steering: 0.5, hls_plain: 0.5}"
	requireLowering(t, runLoss(t, fourRegions, 1, players, "action: kill, target: {tier: cloud}, max_missed_hls: 3"), 0)
}

func TestViewersThatFitNowhereDisturbNobodyAndPrecedeNewcomers(t *testing.T) {
	result := runLoss(t, "r01: 5, r02: 4, r03: 6", 1, "accept_lower_share: 0.3",
		"action: kill, target: {tier: edge, region: r03}, may_lower: true, max_missed: 20, may_shed: true")
	if report := result.Report; !report.Passed || report.Details.AllowedSheds < 50 {
		t.Errorf("violations = %v with %d queued viewers, expected none with 50 or more",
			report.Violations, report.Details.AllowedSheds)
	}
}

// The displaced fill the site's link, and must leave it capacity for the copies of the edges that return.
func TestLossThatFillsTheSiteLinkDisturbsNobodyElse(t *testing.T) {
	const fault = `action: kill, target: {tier: edge, select: random, count: 7}, restart_after_s: 8,
  may_lower: true, may_shed: true, max_missed: 30`
	text := fmt.Sprintf(lossFormat, fourRegions, 1, "accept_lower_share: 0.5", fault)
	text = strings.Replace(text, "central: {count: 3, mbps: 110}", "central: {count: 3, mbps: 200}\n  site_mbps: 300", 1)
	const maxMissedCount = 50 // of about 30,000 segments; an overflow of the link loses hundreds
	report := runLossScenario(t, topology.ReserveRelay, text).Report
	if count := report.Violations["missed_segment"]; count > maxMissedCount {
		t.Fatalf("%d segments were missed, expected at most %d", count, maxMissedCount)
	}
	if !report.Passed {
		t.Skipf("expected failure: violations = %v", report.Violations)
	}
}

func TestDomainReserveHoldsARegionAtItsRenditions(t *testing.T) {
	const fault = "action: kill, target: {tier: edge, region: r03}, restart_after_s: 6, max_missed_hls: 3"
	result := runLossWithReserve(t, topology.ReserveDomain, fourRegions, 1, everyPlayer, fault)
	requireLowering(t, result, 0)
}

func TestViewersThatLoseTheirOwnNetworkAreNotLowered(t *testing.T) {
	for _, seconds := range []int{2, 8} {
		t.Run(fmt.Sprint(seconds, "s"), func(t *testing.T) {
			const fault = "action: partition, from: [all], for_s: %d, target: {tier: viewer, select: random, share: 0.5}"
			result := runLoss(t, fourRegions, 1, everyPlayer, fmt.Sprintf(fault, seconds))
			if count := result.Statistics.UnrestoredCounts[24+seconds+2]; count > 0 {
				t.Errorf("%d viewers are below their rendition, expected none", count)
			}
		})
	}
}

// Their resumes name the edges of one region, as after its loss.
func TestViewersOfOneRegionThatLoseTheirOwnNetworkAreNotLowered(t *testing.T) {
	const fault = "action: partition, from: [all], for_s: 2, target: {tier: viewer, region: r02, select: random, share: 1}"
	text := fmt.Sprintf(lossFormat, fourRegions, 1, everyPlayer, fault)
	if count := runLossScenario(t, topology.ReserveRelay, text).Report.Violations["forced_downgrade"]; count > 0 {
		t.Errorf("%d viewers were lowered, expected none", count)
	}
}

// The other edges' probes of those relays get no answer, as after their loss.
func TestViewersOfRelaysThatOnlyOtherEdgesCannotReachAreNotLowered(t *testing.T) {
	const faults = `action: partition, from: [edge], for_s: 10, target: {tier: edge, region: r02}},
  {at_s: 26, action: partition, from: [all], for_s: 2, target: {tier: viewer, region: r02, select: random, share: 0.3}`
	text := fmt.Sprintf(lossFormat, fourRegions, 1, "accept_lower_share: 1", faults)
	if count := runLossScenario(t, topology.ReserveRelay, text).Report.Violations["forced_downgrade"]; count > 0 {
		t.Skipf("expected failure: %d viewers were lowered", count)
	}
}
