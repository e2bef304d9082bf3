package deterministic

import (
	"fmt"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// outageScenarioFormat takes the outage's seconds and the misses that it allows. The cluster carries 1,100 viewers.
const outageScenarioFormat = `
name: viewer-outage
seed: 1
duration_s: 50
byte_divisor: 50
renditions: [{name: mid, kbps: 1200, share: 1}]
topology:
  edges: {per_region: {r01: 8}, mbps: [200]}
  central: {count: 3, mbps: 100}
  origins: {shards: 1, ingress_mbps: 1000, egress_mbps: 3000}
  directory: {replicas: 3}
broadcasters: {count: [[0, 1]]}
channels: [{name: star, viewers: [[0, 0], [10, 2000], [50, 2000]]}]
faults:
  - at_s: 25
    action: partition
    target: {tier: viewer, select: random, share: 0.5}
    from: [all]
    for_s: %d
    max_missed: %d
`

func TestViewersThatLoseTheirNetworkAreNotQueuedOnTheirReturn(t *testing.T) {
	for _, seconds := range []int{5, 10} {
		s, err := scenario.Parse("outage.yaml", fmt.Appendf(nil, outageScenarioFormat, seconds, seconds+2))
		if err != nil {
			t.Fatal(err)
		}
		result, err := Run(t.Context(), s, Options{})
		if err != nil {
			t.Fatal(err)
		}
		if !result.Report.Passed || len(result.BrokenInvariants) > 0 {
			t.Errorf("an outage of %d s caused %+v and %q", seconds, result.Report.Violations, result.BrokenInvariants)
		}
	}
}
