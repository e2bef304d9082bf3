package deterministic

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

const hallScenario = `
name: halls
duration_s: 20
byte_divisor: 50
renditions: [{name: mid, kbps: 1200, share: 1}]
topology:
  halls: true
  site_mbps: 1000
  edges: {per_region: {r01: 2}, mbps: [200]}
  central: {count: 4, mbps: 200}
  origins: {ingress_mbps: 1000, egress_mbps: 3000}
broadcasters: {count: [[0, 1]]}
channels: [{name: star, viewers: [[0, 0], [2, 50]]}]
faults:
  - {at_s: 5, action: pause, target: {tier: central, hall: b}, for_s: 0.1, repeat: {every_s: 2, count: 3}}
  - {at_s: 5, action: pause, target: {tier: directory, hall: a}, for_s: 0.1}
expect:
  reach: [{from_s: 12, to_s: 16, min: 0.9}]
`

func TestHallsRepetitionsAndSiteRatio(t *testing.T) {
	s, err := scenario.Parse("halls.yaml", []byte(hallScenario))
	testutil.RequireNoError(t, err)
	var trace bytes.Buffer
	result, err := Run(t.Context(), s, Options{Trace: &trace})
	testutil.RequireNoError(t, err)
	for index, expected := range [][]string{{"central-2", "central-4"}, {"directory-1", "directory-3"}} {
		if actual := result.Report.Faults[index].Targets; !slices.Equal(actual, expected) {
			t.Errorf("fault %d hit %q, expected %q", index, actual, expected)
		}
	}
	if count := strings.Count(trace.String(), "fault 0: pause"); count != 6 {
		t.Errorf("fault 0 fired %d times, expected 3 on each of 2 relays", count)
	}
	// The site sends between 1 and a few copies for 50 viewers.
	if ratio := result.Report.Metrics.SiteBitsRatio; ratio < 1.0/50 || ratio > 0.5 {
		t.Errorf("site_bits_ratio is %g, expected 0.02 to 0.5", ratio)
	}
}
