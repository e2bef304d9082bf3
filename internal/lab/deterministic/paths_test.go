package deterministic

import (
	"fmt"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// pathScenarioFormat takes the viewers' player and the keys of their path class.
const pathScenarioFormat = `
name: paths
duration_s: 30
byte_divisor: 4
renditions: [{name: low, kbps: 400, share: 0}, {name: mid, kbps: 1200, share: 0}, {name: high, kbps: 2560, share: 1}]
topology:
  tls: {key: ecdsa, http2: true}
  edges: {per_region: {r01: 2}, mbps: [200]}
  central: {count: 2, mbps: 200}
  origins: {ingress_mbps: 1000, egress_mbps: 3000}
broadcasters: {count: [[0, 1]], chunk_ms: 200}
channels: [{name: star, viewers: [[4, 0], [8, 10]]}]
viewers: {players: {%s: 1}, accept_lower_share: 1}
paths: {viewers: [{name: phone, share: 1, %s}]}
expect:
  reach: [{from_s: 18, to_s: 26, min: 0}]
`

func runOnPath(t *testing.T, player, classKeys string) *verify.Report {
	t.Helper()
	s, err := scenario.Parse("paths.yaml", fmt.Appendf(nil, pathScenarioFormat, player, classKeys))
	testutil.RequireNoError(t, err)
	result, err := Run(t.Context(), s, Options{})
	testutil.RequireNoError(t, err)
	return result.Report
}

func TestPathsDelayTheFirstPicture(t *testing.T) {
	near, far := runOnPath(t, "parts", "rtt_ms: 0"), runOnPath(t, "parts", "rtt_ms: 70")
	// TCP, TLS and the request take one round trip each.
	if added := far.Metrics.FirstPictureP50S - near.Metrics.FirstPictureP50S; added < 0.18 || added > 0.3 {
		t.Errorf("a round trip of 0.07 s added %g s, expected about 0.21", added)
	}
}

func TestEveryPlayerStepsDownOnASlowPath(t *testing.T) {
	for _, player := range []string{"segments", "parts", "hls_plain", "hls_steering", "hls_low_latency"} {
		t.Run(player, func(t *testing.T) {
			t.Parallel()
			// An HLS player starts three segments behind, and misses several while it catches up.
			report := runOnPath(t, player, "rtt_ms: 30, mbps: 1.8, max_missed_share: 0.5")
			if !report.Passed || report.Metrics.Reach[0] < 0.95 || report.Details.RenditionChoices < 10 {
				t.Errorf("%d choices gave reach %v and %+v",
					report.Details.RenditionChoices, report.Metrics.Reach, report.Examples)
			}
		})
	}
}
