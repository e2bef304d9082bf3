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
	return result
}

func TestEverySegmentOfALongCutIsAcknowledged(t *testing.T) {
	t.Parallel()
	result := runSellers(t, 0.5, func(s *scenario.Scenario) {
		s.DurationS = 110
		site := scenario.Target{Tier: scenario.TierSite}
		s.Faults = []scenario.Fault{{AtS: 12, Action: scenario.ActionPartition, Target: site, ForS: 30}}
	})
	counts, lostCount := result.Statistics.BacklogCounts, result.Statistics.LostSegmentCount
	if peak, last := slices.Max(counts), counts[len(counts)-1]; peak < 1500 || last > 0 || lostCount > 0 {
		t.Errorf("of a backlog of %d segments, %d remain and %d are lost", peak, last, lostCount)
	}
}

func TestMostWatchedStreamStaysOnTimeOnAFullIngress(t *testing.T) {
	t.Parallel()
	result := runSellers(t, 1.2, func(s *scenario.Scenario) {
		s.Expect.Reach = []scenario.Window{{FromS: 12, ToS: 36, Channel: "star"}}
	})
	reach, backlogCount := result.Report.Metrics.Reach[0], slices.Max(result.Statistics.BacklogCounts)
	if reach < 0.95 || backlogCount == 0 {
		t.Errorf("the reach of star is %.3f with %d segments deferred, expected 0.95 and some", reach, backlogCount)
	}
}
