package deterministic

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// runSellers runs testdata/sellers.yaml, as changed by edit, with the site's ingress used to ingressLoad from 10 s on.
func runSellers(t *testing.T, ingressLoad float64, edit func(*scenario.Scenario)) *Result {
	s, err := scenario.Load("testdata/sellers.yaml")
	if err != nil {
		t.Fatal(err)
	}
	edit(s)
	loads := SharedLoads{From: 10 * time.Second, SiteIngress: ingressLoad}
	result, err := Run(t.Context(), s, Options{Conditions: Conditions{Loads: loads}})
	if err != nil {
		t.Fatal(err)
	}
	if !result.Report.Passed || len(result.BrokenInvariants) > 0 {
		report := result.Report
		t.Errorf("the run failed: %v, %v, %v, %v", report.Violations, report.Limits, report.Problems, result.BrokenInvariants)
	}
	return result
}

func TestEverySegmentOfALongCutIsAcknowledged(t *testing.T) {
	t.Parallel()
	result := runSellers(t, 0.9, func(s *scenario.Scenario) {
		s.DurationS = 200
		site := scenario.Target{Tier: scenario.TierSite}
		s.Faults = []scenario.Fault{{AtS: 12, Action: scenario.ActionPartition, Target: site, ForS: 10, MaxMissed: 20}}
	})
	counts := result.Statistics.BacklogCounts
	if peak, last := slices.Max(counts), counts[len(counts)-1]; peak < 450 || last > 0 {
		t.Errorf("of a backlog of %d segments, %d remain; expected at least 450, and none", peak, last)
	}
}

func TestBroadcastersThatEndAfterACutStoreTheirBacklogs(t *testing.T) {
	t.Parallel()
	result := runSellers(t, 0, func(s *scenario.Scenario) {
		s.DurationS, s.Channels[0].Viewers, s.LongTail.Viewers = 120, scenario.Curve{{0, 2}}, scenario.Curve{{0, 0}}
		s.Broadcasters.Count = scenario.Curve{{0, 1}, {3, 21}, {15, 21}, {21, 1}} // half of them end within the cut
		site := scenario.Target{Tier: scenario.TierSite}
		s.Faults = []scenario.Fault{{AtS: 12, Action: scenario.ActionPartition, Target: site, ForS: 6, MaxMissed: 12}}
	})
	backlogCount, details := result.Statistics.BacklogCounts[24], result.Report.Details
	if backlogCount < 20 || details.SegmentsAcked != details.SegmentsCaptured {
		t.Errorf("the backlog at 25 s is %d segments, and %d of %d are acknowledged; expected at least 20, and all",
			backlogCount, details.SegmentsAcked, details.SegmentsCaptured)
	}
}

func TestMostWatchedStreamStaysOnTimeOnAFullIngress(t *testing.T) {
	t.Parallel()
	result := runSellers(t, 1.2, func(s *scenario.Scenario) {
		// This throttle has no effect. It declares the shortage, in which the least watched streams miss segments.
		site := scenario.Target{Tier: scenario.TierSite}
		s.Faults = []scenario.Fault{{AtS: 11, Action: scenario.ActionThrottle, Target: site, Factor: 0.999, ForS: 28, MaxMissed: 28}}
		s.Expect.Reach = []scenario.Window{{FromS: 12, ToS: 36, Channel: "star", Min: 0.95}}
	})
	if peak := slices.Max(result.Statistics.BacklogCounts); peak < 100 {
		t.Errorf("broadcasters deferred %d segments, expected a shortage that defers at least 100", peak)
	}
}

func TestDrainHandsOffBackfills(t *testing.T) {
	t.Parallel()
	result := runSellers(t, 0, func(s *scenario.Scenario) {
		s.DurationS, s.Channels[0].Viewers, s.LongTail.Viewers = 130, scenario.Curve{{0, 2}}, scenario.Curve{{0, 0}}
		s.Broadcasters.Count = scenario.Curve{{0, 1}, {3, 21}, {20, 21}, {22, 1}}
		s.Faults = []scenario.Fault{
			{AtS: 12, Action: scenario.ActionPartition, Target: scenario.Target{Tier: scenario.TierSite}, ForS: 6, MaxMissed: 12},
			{AtS: 35, Action: scenario.ActionDrain, Target: scenario.Target{Tier: scenario.TierCentral, Select: scenario.SelectMostBroadcasters, Count: 1}, WithinS: 20},
		}
	})
	if backlogCount, details := result.Statistics.BacklogCounts[35], result.Report.Details; backlogCount < 20 || details.SegmentsAcked != details.SegmentsCaptured {
		t.Errorf("the backlog at the drain is %d segments, and %d of %d are acknowledged; expected at least 20, and all", backlogCount, details.SegmentsAcked, details.SegmentsCaptured)
	}
}
