package plan

import (
	"context"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// smallSale has 240 viewers for edges that carry about 130, and a calendar entry for a sale that nobody attends.
const smallSale = `
name: small-sale
seed: 1
duration_s: 30
byte_divisor: 20
renditions: [{name: low, kbps: 400, share: 0.2}, {name: high, kbps: 1200, share: 0.8}]
topology:
  edges: {per_region: {r01: 4}, mbps: [55]}
  central: {count: 2, mbps: 40}
  origins: {ingress_mbps: 100, egress_mbps: 100}
  directory: {replicas: 1}
  cloud: {mbps: 55, quota: 20, boot_s: [15]}
broadcasters: {count: [[0, 1]]}
channels: [{name: star, viewers: [[0, 0], [2, 0], [6, 240]]}]
viewers: {accept_lower_share: 0.5}
sales: [{channel: star, announced_s: 20, opens_s: 60, ends_s: 90, expected_viewers: 600}]
expect:
  reach: [{from_s: 8, to_s: 16}]
`

func parseSmallSale(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse("small-sale.yaml", []byte(smallSale))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func loadScenario(t testing.TB, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func runSmallSale(t *testing.T, w weights, options Options) *Result {
	t.Helper()
	result, err := runScaled(t.Context(), parseSmallSale(t), w, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestResultIsDeterministicAndConservesClients(t *testing.T) {
	t.Parallel()
	result := runSmallSale(t, weights{2, 1}, Options{})
	if !reflect.DeepEqual(result, runSmallSale(t, weights{2, 1}, Options{})) {
		t.Error("two runs of one scenario differ")
	}
	for _, sample := range result.Timeline[7:] {
		if sample.Demand != 240 || sample.Admitted+sample.Queued != 240 {
			t.Errorf("sample is %+v, expected admitted and queued to add up to a demand of 240", sample)
		}
	}
	if result.PeakQueueLength == 0 || len(result.Violations) > 0 || result.Goodput[0].ToS != 30 {
		t.Errorf("queue, violations and goodput are %d, %v and %v, expected a queue, none, and the whole run", result.PeakQueueLength, result.Violations, result.Goodput)
	}
	var text strings.Builder
	if err := result.WriteText(&text); err != nil || !strings.Contains(text.String(), "node-seconds") {
		t.Errorf("text is %q with error %v, expected the cloud cost", text.String(), err)
	}
}

func TestOptionsChangeTheOutcome(t *testing.T) {
	t.Parallel()
	exact := weights{1, 1}
	defaults := runSmallSale(t, exact, Options{})
	for _, options := range []Options{{AdmitAsRequested: true}, {ReserveFactor: 0.1}} {
		if reach := runSmallSale(t, exact, options).Reach[0].Value; reach == defaults.Reach[0].Value || reach < defaults.Reach[0].Value != options.AdmitAsRequested {
			t.Errorf("reach is %v with %+v and %v by default, expected less as requested and more with a smaller reserve", reach, options, defaults.Reach)
		}
	}
	if result := runSmallSale(t, exact, Options{DisableCalendar: true, DisableForecast: true}); result.CloudNodeS >= defaults.CloudNodeS {
		t.Errorf("cost is %v for a reactive scaler and %v by default, expected less", result.CloudNodeS, defaults.CloudNodeS)
	}
}

func TestHeavyScenariosAreScaledToTheToleratedWork(t *testing.T) {
	for _, name := range []string{"browsers-tenth", "origin-overload", "seller-rush", "seller-surge"} {
		s := simplifyTraffic(loadScenario(t, name))
		scaled := chooseWeights(s).scaleDown(s)
		work, edgeCount := estimateClientWork(scaled), len(scaled.ListEdges())
		if work > toleratedClientWorkS || edgeCount < minSimulatedEdges {
			t.Errorf("%s is scaled to %.0f s of work on %d edges", name, work, edgeCount)
		}
	}
}

func TestScalingDownKeepsTheTotalsPerViewer(t *testing.T) {
	s := loadScenario(t, "full-scale")
	w := chooseWeights(s)
	scaled := w.scaleDown(s)
	listTotals := func(s *scenario.Scenario) []float64 {
		nodes, edgeMbps := &s.Topology, 0.0
		for _, edge := range s.ListEdges() {
			edgeMbps += edge.Mbps
		}
		return []float64{
			edgeMbps, float64(nodes.Central.Count) * nodes.Central.Mbps, float64(nodes.Origins.Shards) * nodes.Origins.IngressMbps,
			float64(nodes.Cloud.Quota) * nodes.Cloud.Mbps, s.FindPeakViewers(), s.Broadcasters.Count.FindPeak(), s.Expect.Goodput[0].CeilingViewerS,
		}
	}
	for index, expected := range listTotals(s) {
		if actual := w.client * listTotals(scaled)[index]; math.Abs(actual/expected-1) > 0.03 {
			t.Errorf("total %d is %v when multiplied back, expected %v", index, actual, expected)
		}
	}
	if scaled.FindPeakViewers() > 8000 || len(scaled.ListEdges()) > maxSimulatedEdges+len(s.Topology.Edges.PerRegion) {
		t.Errorf("weights %+v leave %v viewers and %d edges", w, scaled.FindPeakViewers(), len(scaled.ListEdges()))
	}
	if !reflect.DeepEqual(s, loadScenario(t, "full-scale")) {
		t.Error("scaleDown modified its argument")
	}
}

func TestSimplerTrafficAdmitsAsManyViewersForLessWork(t *testing.T) {
	s := loadScenario(t, "browser-crowd")
	simple := simplifyTraffic(s)
	countViewers := func(s *scenario.Scenario) float64 {
		return (s.Topology.Edges.Mbps[0] + s.Topology.Cloud.Mbps) / computeNominalViewerCost(s)
	}
	if actual, expected := countViewers(simple), countViewers(s); math.Abs(actual/expected-1) > 1e-9 {
		t.Errorf("the links hold %v viewers, expected %v", actual, expected)
	}
	if err := simple.Validate(); err != nil || estimateClientWork(simple) > estimateClientWork(s)/4 {
		t.Errorf("work is %v with error %v, expected a quarter of %v", estimateClientWork(simple), err, estimateClientWork(s))
	}
	if !reflect.DeepEqual(s, loadScenario(t, "browser-crowd")) {
		t.Error("simplifyTraffic modified its argument")
	}
}

func TestRunStopsWhenCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, parseSmallSale(t), Options{}); err != context.Canceled {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}

func BenchmarkFullScale(b *testing.B) {
	for s := loadScenario(b, "full-scale"); b.Loop(); {
		if _, err := Run(b.Context(), s, Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
