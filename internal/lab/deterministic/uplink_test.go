package deterministic

import (
	"fmt"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// uplinkScenarioFormat takes the viewers' player, the second at which they start to join, the keys of the
// broadcaster's path class, and the faults.
const uplinkScenarioFormat = `
name: uplink
duration_s: 55
byte_divisor: 4
renditions: [{name: low, kbps: 400, share: 0}, {name: mid, kbps: 1200, share: 0}, {name: high, kbps: 2560, share: 1}]
topology:
  tls: {key: ecdsa, http2: true}
  edges: {per_region: {r01: 2}, mbps: [200]}
  central: {count: 2, mbps: 200}
  origins: {ingress_mbps: 1000, egress_mbps: 3000}
broadcasters: {count: [[0, 1]], chunk_ms: 200, keyframe_share: 0.3, accept_lower_share: 1}
channels: [{name: star, viewers: [[%[2]d, 0], [%[2]d.5, 6]]}]
viewers: {players: {%[1]s: 1}, accept_lower_share: 0.5}
paths: {broadcasters: [{name: phone, share: 1, %[3]s}]}
faults: [%[4]s]
expect:
  goodput: [{from_s: 45, to_s: 51, min: 0}]
`

// runOnUplink also returns the viewers' mean bitrate at the end.
func runOnUplink(t *testing.T, player string, joinSecond int, classKeys, faults string) (*verify.Report, float64) {
	t.Helper()
	s, err := scenario.Parse("uplink.yaml", fmt.Appendf(nil, uplinkScenarioFormat, player, joinSecond, classKeys, faults))
	testutil.RequireNoError(t, err)
	result, err := Run(t.Context(), s, Options{})
	testutil.RequireNoError(t, err)
	return result.Report, result.Report.Metrics.Goodput[0] * s.GetMeanKbps()
}

func TestHLSPlayerThatJoinsALowLadderIsUpgraded(t *testing.T) {
	t.Parallel()
	report, kbps := runOnUplink(t, "hls_plain", 1, "rtt_ms: 180, mbps: 8", "")
	if !report.Passed {
		t.Fatalf("the run has violations: %+v", report.Examples)
	}
	if kbps < 2500 {
		t.Errorf("viewers end at %.0f of 2560 kbit/s", kbps)
	}
}

func TestEveryPlayerFollowsItsBroadcastersLadder(t *testing.T) {
	const throttle = "{at_s: 6, action: throttle, target: {tier: broadcaster}, factor: 0.15, for_s: 8}"
	for name, test := range map[string]struct {
		classKeys, faults string
		joinSecond        int
		expectedKbps      float64
	}{
		"drop":            {"rtt_ms: 60, mbps: 3.6", "", 1, 1200},
		"drop and return": {"rtt_ms: 60, mbps: 20", throttle, 1, 2560},
		"low start":       {"rtt_ms: 180, mbps: 2.5", "", 20, 1200},
	} {
		for _, player := range []string{"segments", "parts", "hls_plain", "hls_steering", "hls_low_latency"} {
			t.Run(name+"/"+player, func(t *testing.T) {
				t.Parallel()
				report, kbps := runOnUplink(t, player, test.joinSecond, test.classKeys, test.faults)
				if !report.Passed || kbps < 0.99*test.expectedKbps || kbps > 1.01*test.expectedKbps {
					t.Errorf("viewers end at %.0f kbit/s with %+v, expected %.0f and no violation",
						kbps, report.Examples, test.expectedKbps)
				}
			})
		}
	}
}
