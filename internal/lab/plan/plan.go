// Package plan predicts the outcome of a scenario with the deterministic simulator, after scaling a large one down.
package plan

import (
	"context"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Options select what-if variants. The zero value is the system's defaults;
// journal/predictive-scaling.md has what each variant gains and costs.
type Options struct {
	DisableForecast, DisableCalendar bool
	// AdmitAsRequested treats every viewer as one that accepts no lower rendition.
	AdmitAsRequested bool
	// ReserveFactor is the cluster's failover reserve, as a multiple of the
	// largest relay's load; 0 for the default.
	ReserveFactor float64
	// ReservesDomain sets the policy topology.ReserveDomain.
	ReservesDomain bool
	// Exact simulates every client, however large the scenario.
	Exact bool
	// ReportProgress, if set, is called after each simulated second.
	ReportProgress func(elapsed time.Duration)
}

// Run simulates the valid scenario s. The result depends only on s and options.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Result, error) {
	if options.Exact {
		return runScaled(ctx, s, weights{1, 1}, options)
	}
	if estimateClientWork(s) > maxClientWorkS {
		s = simplifyTraffic(s)
	}
	return runScaled(ctx, s, chooseWeights(s), options)
}

// getSegmentTime returns how long the largest segment takes on the slowest edge's link.
func getSegmentTime(s *scenario.Scenario) time.Duration {
	return scenario.Seconds(s.Renditions[len(s.Renditions)-1].Kbps / 1000 / slices.Min(s.Topology.Edges.Mbps))
}

func runScaled(ctx context.Context, s *scenario.Scenario, w weights, options Options) (*Result, error) {
	scaled := w.scaleDown(s)
	for _, windows := range []*[]scenario.Window{&scaled.Expect.Goodput, &scaled.Expect.Reach} {
		if len(*windows) == 0 {
			*windows = []scenario.Window{{ToS: s.DurationS}}
		}
	}
	// A segment takes longer on a link that has been scaled down, and must not overflow its queue for that reason.
	extraQueueTime := 2 * (getSegmentTime(scaled) - getSegmentTime(s))
	var operations deterministic.Operations
	if options.ReservesDomain {
		operations.Reserve = topology.ReserveDomain
	}
	outcome, err := deterministic.Run(ctx, scaled, deterministic.Options{
		Operations:      operations,
		Conditions:      deterministic.Conditions{ExtraQueueTime: max(extraQueueTime, 0)},
		ReportProgress:  options.ReportProgress,
		DisableForecast: options.DisableForecast, DisableCalendar: options.DisableCalendar,
		Admission: admission.Settings{ReserveFactor: options.ReserveFactor, DisableAdmitLow: options.AdmitAsRequested},
	})
	if err != nil {
		return nil, err
	}
	return buildResult(scaled, w, outcome), nil
}
