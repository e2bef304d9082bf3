package plan

import (
	"context"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

func loadScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func runScenario(t *testing.T, s *scenario.Scenario, options Options) *Result {
	t.Helper()
	result, err := Run(t.Context(), s, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// TestModelMeetsScenarioLimits is a regression test of the planner and admission
// together. It does not replace a real run of these scenarios.
func TestModelMeetsScenarioLimits(t *testing.T) {
	for _, name := range []string{"flash-sale", "announced-sale", "cold-burst", "seller-surge", "origin-overload", "split-ownership", "wrong-calendar"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := loadScenario(t, name)
			result := runScenario(t, s, Options{})
			checkWindows := func(metric string, expected []scenario.Window, actual []Window) {
				for index, window := range expected {
					if actual[index].Value < window.Min {
						t.Errorf("%s is %+v, expected at least %v", metric, actual[index], window.Min)
					}
				}
			}
			checkWindows("goodput", s.Expect.Goodput, result.Goodput)
			checkWindows("reach", s.Expect.Reach, result.Reach)
			metrics := map[string]float64{
				"cloud_node_s": result.CloudNodeS, "cloud_nodes_at_end": float64(result.CloudNodesAtEnd),
				"wait_p99_s": result.WaitP99S, "group_fairness": result.GroupFairness, "acked_share": result.OnAirShare,
			}
			for _, limit := range s.Expect.ListLimits() {
				value, modelled := metrics[limit.Metric]
				if modelled && (limit.IsMinimum && value < limit.Value || !limit.IsMinimum && value > limit.Value) {
					t.Errorf("%s is %v, and %s is %v", limit.Metric, value, limit.Key, limit.Value)
				}
			}
			if result.DroppedCount > 0 {
				t.Errorf("%d sessions were dropped", result.DroppedCount)
			}
		})
	}
}

func TestResultIsDeterministicAndConservesClients(t *testing.T) {
	s := loadScenario(t, "second-wave")
	result := runScenario(t, s, Options{})
	if !reflect.DeepEqual(result, runScenario(t, s, Options{})) {
		t.Error("two runs of one scenario differ")
	}
	for _, sample := range result.Timeline {
		// A sample reflects the arrivals up to the start of its last tick.
		expected := s.CountViewers(float64(sample.Second) - tickInterval.Seconds())
		if sample.Admitted+sample.Queued != sample.Demand || math.Abs(float64(sample.Demand)-expected) > 0.01*expected+50 {
			t.Errorf("sample is %+v, expected admitted and queued to add up to a demand of %.0f", sample, expected)
		}
	}
	var text strings.Builder
	if err := result.WriteText(&text); err != nil || !strings.Contains(text.String(), "node-seconds") {
		t.Errorf("text is %q with error %v, expected the cloud cost", text.String(), err)
	}
}

func TestOptionsChangeTheOutcome(t *testing.T) {
	s := loadScenario(t, "wrong-calendar")
	defaults := runScenario(t, s, Options{})
	if result := runScenario(t, s, Options{AdmitAsRequested: true}); result.Reach[0].Value >= defaults.Reach[0].Value {
		t.Errorf("reach is %v as requested and %v when admitting low, expected less", result.Reach, defaults.Reach)
	}
	if result := runScenario(t, s, Options{DisableCalendar: true}); result.CloudNodeS >= defaults.CloudNodeS {
		t.Errorf("cost is %v without the wrong calendar and %v with it, expected less", result.CloudNodeS, defaults.CloudNodeS)
	}
}

func TestReserveTradesReachForFailover(t *testing.T) {
	s := loadScenario(t, "cold-burst")
	// Six large edges carry more than the central relays could take even when idle.
	s.Faults = []scenario.Fault{{
		AtS: 60, Action: scenario.ActionKill, Target: scenario.Target{Tier: scenario.TierEdge, Select: scenario.SelectMostViewers, Count: 6},
	}}
	s.Expect.Reach = []scenario.Window{{FromS: 45, ToS: 60}}
	small, large := runScenario(t, s, Options{ReserveFactor: 0.5}), runScenario(t, s, Options{ReserveFactor: 8})
	// No reserve helps a client whose fallbacks and entries are all among the six.
	if small.DroppedCount <= 50*large.DroppedCount {
		t.Errorf("six failures dropped %d sessions with a reserve of 0.5 and %d with 8, expected over 50 times fewer", small.DroppedCount, large.DroppedCount)
	}
	if small.Reach[0].Value <= large.Reach[0].Value {
		t.Errorf("reach is %v with the small reserve and %v with the large one, expected more", small.Reach, large.Reach)
	}
	s.Faults[0].Target.Count = 3
	if result := runScenario(t, s, Options{ReserveFactor: 4}); result.DroppedCount > 0 {
		t.Errorf("three failures dropped %d sessions with a reserve of 4, expected none", result.DroppedCount)
	}
}

func TestScalingDownKeepsThePrediction(t *testing.T) {
	s := loadScenario(t, "second-wave")
	exact, scaled := runScenario(t, s, Options{}), runScenario(t, scaleDown(s, 4, 1), Options{})
	if math.Abs(scaled.Reach[0].Value/exact.Reach[0].Value-1) > 0.05 || math.Abs(scaled.CloudNodeS/exact.CloudNodeS-1) > 0.2 {
		t.Errorf("reach and cost are %v and %v when scaled down, expected close to %v and %v", scaled.Reach, scaled.CloudNodeS, exact.Reach, exact.CloudNodeS)
	}
	sumOwnedMbps := func(s *scenario.Scenario) float64 {
		total := float64(s.Topology.Central.Count) * s.Topology.Central.Mbps
		for _, edge := range s.ListEdges() {
			total += edge.Mbps
		}
		return total
	}
	if fewer := scaleDown(s, 4, 2); len(fewer.ListEdges()) != 7 || math.Abs(4*sumOwnedMbps(fewer)-sumOwnedMbps(s)) > 1e-6 {
		t.Errorf("topology is %+v, expected 7 edges and a quarter of %v Mbit/s", fewer.Topology, sumOwnedMbps(s))
	}
	if !reflect.DeepEqual(s, loadScenario(t, "second-wave")) {
		t.Error("scaleDown modified its argument")
	}
}

func TestRunStopsWhenCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, loadScenario(t, "cold-burst"), Options{}); err != context.Canceled {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}

func TestCalendarWorksBeforeTheFirstViewer(t *testing.T) {
	s := loadScenario(t, "wrong-calendar")
	s.LongTail, s.Faults, s.DurationS = nil, nil, 10
	for index := range s.Channels {
		s.Channels[index].Viewers = scenario.Curve{{0, 0}}
	}
	if result := runScenario(t, s, Options{}); result.LaunchCount == 0 {
		t.Error("no instance was launched for a sale of 24,000 viewers")
	}
}
