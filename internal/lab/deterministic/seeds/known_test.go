package seeds

import (
	"io"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/chaos"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

func TestKnownIssuesExplainOnlyTheirOwnMisses(t *testing.T) {
	type run struct {
		verdict       *verify.Report
		loads         deterministic.SharedLoads
		otherFailures []string
	}
	addMiss := func(stream string, atS, lastAtS float64) func(*run) {
		return func(r *run) {
			examples := r.verdict.Examples
			miss := verify.Example{Stream: stream, AtS: atS, LastAtS: lastAtS}
			examples[verify.MissedSegment] = append(examples[verify.MissedSegment], miss)
		}
	}
	changes := map[string]func(*run){
		"a link with spare capacity": func(r *run) { r.loads.SiteIngress = 0.7 },
		"too many misses":            func(r *run) { r.verdict.Violations[verify.MissedSegment] = maxKnownMissCount + 1 },
		"a miss before the fault":    addMiss("tail-1", 49, 60),
		"a miss long after it":       addMiss("tail-1", 60, 71),
		"misses of unknown length":   addMiss("tail-1", 60, 0),
		"a miss of the sale":         addMiss("star", 60, 60),
		"a broken invariant":         func(r *run) { r.otherFailures = []string{"epoch_is_granted_once at 60 s"} },
	}
	for _, promise := range verify.ListPromises() {
		for _, violation := range promise.Violations {
			if violation != verify.MissedSegment {
				changes[string(violation)] = func(r *run) { r.verdict.Violations[violation] = 1 }
			}
		}
	}
	s := &scenario.Scenario{
		Channels: []scenario.Channel{{Name: "star"}},
		Faults:   []scenario.Fault{{Action: scenario.ActionPartition, Target: scenario.Target{Tier: scenario.TierSite}}},
	}
	findAfter := func(change func(*run)) string {
		r := &run{loads: deterministic.SharedLoads{SiteIngress: 0.9}, verdict: &verify.Report{
			Violations: map[verify.Violation]int64{verify.MissedSegment: 3},
			Examples:   map[verify.Violation][]verify.Example{verify.MissedSegment: {{Stream: "tail-1", AtS: 65, LastAtS: 66}}},
			Faults:     []verify.FaultMark{{StartS: 50, EndS: 55}},
		}}
		r.verdict.Details.SegmentsOnTime = 1000
		change(r)
		return findKnownIssues(s, r.loads, r.verdict, append(chaos.ListFailures(r.verdict), r.otherFailures...))
	}
	if names := findAfter(func(*run) {}); names != signatures[0].name {
		t.Errorf("the known issues are %q, expected %q", names, signatures[0].name)
	}
	for name, change := range changes {
		if names := findAfter(change); names != "" {
			t.Errorf("with %s the known issues are %q, expected none", name, names)
		}
	}
}

func TestSlowRelayExplainsOnlyItsOwnViewersMisses(t *testing.T) {
	s := &scenario.Scenario{Seed: 2, Faults: []scenario.Fault{{Action: scenario.ActionCPULimit}}}
	for relay, isExpected := range map[string]bool{"edge-1-1": true, "edge-1-10": false} {
		miss := verify.Example{AtS: 52, LastAtS: 53, Relays: []string{relay + " from 3.000 to 60.000"}}
		verdict := &verify.Report{
			Violations: map[verify.Violation]int64{verify.MissedSegment: 2},
			Examples:   map[verify.Violation][]verify.Example{verify.MissedSegment: {miss}},
			Faults:     []verify.FaultMark{{Targets: []string{"edge-1-1"}, StartS: 50, EndS: 55}},
		}
		names := findKnownIssues(s, deterministic.SharedLoads{}, verdict, []string{"missed_segment: 2"})
		if (names != "") != isExpected {
			t.Errorf("a viewer of %s has the known issues %q, expected one: %v", relay, names, isExpected)
		}
	}
}

func TestRejoinExplainsOnlyTheFirstSegmentOfAnEpoch(t *testing.T) {
	s := &scenario.Scenario{Faults: []scenario.Fault{{Action: scenario.ActionDrain}}}
	s.Viewers.Players.HLSLowLatency = 0.04
	for _, c := range []struct {
		player     scenario.Player
		detail     string
		isExpected bool
	}{
		{scenario.PlayerHLSLowLatency, "missed 1 segments (and 0 allowed) from 257:0 (captured at 48.000)", true},
		{scenario.PlayerHLSLowLatency, "missed 1 segments (and 0 allowed) from 257:1 (captured at 48.000)", false},
		{scenario.PlayerHLSLowLatency, "missed 2 segments (and 0 allowed) from 257:0 (captured at 48.000)", false},
		{scenario.PlayerParts, "missed 1 segments (and 0 allowed) from 257:0 (captured at 48.000)", false},
	} {
		miss := verify.Example{AtS: 52, LastAtS: 52, Detail: c.detail, Player: c.player}
		verdict := &verify.Report{
			Violations: map[verify.Violation]int64{verify.MissedSegment: 2},
			Examples:   map[verify.Violation][]verify.Example{verify.MissedSegment: {miss}},
			Faults:     []verify.FaultMark{{StartS: 50, EndS: 55}},
		}
		names := findKnownIssues(s, deterministic.SharedLoads{}, verdict, []string{"missed_segment: 2"})
		if (names != "") != c.isExpected {
			t.Errorf("%+v has the known issues %q", c, names)
		}
	}
}

func TestFrequentExpectedFailuresFailASeries(t *testing.T) {
	progress := &seriesProgress{Series: Series{Count: 200}, output: io.Discard}
	for seed := range int64(6) {
		progress.recordResult(seed, jobResult{Failures: []string{"missed_segment: 1"}, KnownIssues: signatures[0].name})
	}
	if len(progress.ExpectedFailures) != 4 || len(progress.Failures) != 2 {
		t.Errorf("got %+v, expected 4 expected failures and 2 failures", progress.Summary)
	}
}
