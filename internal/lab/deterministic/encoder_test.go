package deterministic

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// encoderScenarioFormat takes a seed. Its directory is down from second 15 to the end, and a hall for a part of that.
const encoderScenarioFormat = `
name: resolution-changes
seed: %d
duration_s: 60
byte_divisor: 50
renditions: [{name: low, kbps: 400, share: 0.5}, {name: mid, kbps: 1200, share: 0.5}]
topology:
  edges: {per_region: {r01: 4}, mbps: [200]}
  central: {count: 3, mbps: 200}
  origins: {shards: 1, ingress_mbps: 1000, egress_mbps: 3000}
  directory: {replicas: 3}
broadcasters: {count: [[0, 6]]}
long_tail: {viewers: [[0, 0], [10, 120], [60, 120]], zipf: 1}
faults:
  - {at_s: 15, action: pause, target: {tier: directory}, for_s: 44}
  - {at_s: 30, action: kill, target: {tier: origin, hall: a}, restart_after_s: 8}
`

func TestResolutionChangesNeedNoDirectory(t *testing.T) {
	for seed := 1; seed <= 3; seed++ {
		s, err := scenario.Parse("encoders.yaml", fmt.Appendf(nil, encoderScenarioFormat, seed))
		if err != nil {
			t.Fatal(err)
		}
		conditions := Conditions{StockEncoderShare: 1, ResolutionSegmentCount: 4}
		result, err := Run(t.Context(), s, Options{Conditions: conditions})
		if err != nil {
			t.Fatal(err)
		}
		if !result.Report.Passed || len(result.BrokenInvariants) > 0 {
			t.Errorf("seed %d: got %+v and %q", seed, result.Report.Violations, result.BrokenInvariants)
		}
		if count := result.Statistics.ResolutionChangeCount; count < 6*13 {
			t.Errorf("seed %d: %d changes of resolution, expected one in 4 s from each of 6 encoders", seed, count)
		}
	}
}

func TestResolutionChangeAtACutOffRelayIsNotQueued(t *testing.T) {
	const fault = "faults: [{at_s: 23, action: partition, target: {tier: relay, select: most_broadcasters}, " +
		"from: [all], for_s: %v}]"
	format, _, _ := strings.Cut(encoderScenarioFormat, "faults:")
	for _, seconds := range []float64{4.2, 8} {
		s, err := scenario.Parse("encoders.yaml", fmt.Appendf(nil, format+fault, 1, seconds))
		if err != nil {
			t.Fatal(err)
		}
		conditions := Conditions{StockEncoderShare: 1, ResolutionSegmentCount: 4}
		result, err := Run(t.Context(), s, Options{Conditions: conditions})
		if err != nil {
			t.Fatal(err)
		}
		if !result.Report.Passed || len(result.BrokenInvariants) > 0 {
			t.Errorf("cut of %v s: got %+v and %q", seconds, result.Report.Violations, result.BrokenInvariants)
		}
	}
}
