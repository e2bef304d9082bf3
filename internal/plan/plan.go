// Package plan predicts the outcome of a scenario in simulated time, with no sockets.
//
// The autoscale planner, the directory's state and each relay's admission logic
// are the real ones. Everything around them is a model: an admitted viewer receives every segment,
// a request takes no time, and a failed relay's clients resume at once. So a
// result predicts capacity, queueing and cost, and says nothing about the promises.
package plan

import (
	"context"
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/scenario"
)

// maxSimulatedViewers is the peak audience above which a scenario is scaled
// down. It keeps a run to a few seconds.
const maxSimulatedViewers = 150_000

// Options select what-if variants. The zero value is the system's defaults.
type Options struct {
	DisableForecast, DisableCalendar bool
	// AdmitAsRequested treats every viewer as one that accepts no lower rendition.
	AdmitAsRequested bool
	// ReserveFactor is the cluster's failover reserve, as a multiple of the
	// largest relay's load; 0 for the default.
	ReserveFactor float64
	// Exact simulates every client, however large the scenario.
	Exact bool
}

// Run simulates the valid scenario s. The result depends only on s and options.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Result, error) {
	weight := 1.0
	if !options.Exact {
		weight = max(1, math.Ceil(s.FindPeakViewers()/maxSimulatedViewers))
	}
	sim := newSimulation(scaleDown(s, weight), options)
	for sim.now < s.Duration() {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		sim.advanceTick()
	}
	return sim.buildResult(s, weight), nil
}

// scaleDown returns a copy of s with the same nodes, in which client counts and
// link rates are divided by weight.
func scaleDown(s *scenario.Scenario, weight float64) *scenario.Scenario {
	divideCurve := func(curve scenario.Curve) scenario.Curve {
		curve = slices.Clone(curve)
		for index := range curve {
			curve[index][1] /= weight
		}
		return curve
	}
	scaled := *s
	scaled.Broadcasters.Count = divideCurve(s.Broadcasters.Count)
	scaled.Channels, scaled.Sales = slices.Clone(s.Channels), slices.Clone(s.Sales)
	for index := range scaled.Channels {
		scaled.Channels[index].Viewers = divideCurve(s.Channels[index].Viewers)
	}
	for index := range scaled.Sales {
		scaled.Sales[index].ExpectedViewers /= int(weight)
	}
	if s.LongTail != nil {
		scaled.LongTail = new(*s.LongTail)
		scaled.LongTail.Viewers = divideCurve(s.LongTail.Viewers)
	}
	nodes := &scaled.Topology
	nodes.Edges.Mbps = slices.Clone(nodes.Edges.Mbps)
	for index := range nodes.Edges.Mbps {
		nodes.Edges.Mbps[index] /= weight
	}
	nodes.Central.Mbps /= weight
	nodes.Origins.IngressMbps /= weight
	if nodes.Cloud != nil {
		nodes.Cloud = new(*nodes.Cloud)
		nodes.Cloud.Mbps /= weight
	}
	return &scaled
}
