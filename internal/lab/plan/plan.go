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

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// A scenario whose peak audience exceeds maxSimulatedViewers is scaled down to
// both limits, which keeps a run to a few seconds. The time grows linearly with
// the clients and quadratically with the relays.
const (
	maxSimulatedViewers = 150_000
	maxSimulatedEdges   = 150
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
	// Exact simulates every client, however large the scenario.
	Exact bool
}

// Run simulates the valid scenario s. The result depends only on s and options.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Result, error) {
	weight, nodeWeight := 1.0, 1.0
	if peak := s.FindPeakViewers(); peak > maxSimulatedViewers && !options.Exact {
		nodeWeight = math.Ceil(float64(len(s.ListEdges())) / maxSimulatedEdges)
		weight = max(nodeWeight, math.Ceil(peak/maxSimulatedViewers))
	}
	sim := newSimulation(scaleDown(s, weight, nodeWeight), options)
	for sim.now < s.Duration() {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		sim.advanceTick()
	}
	return sim.buildResult(s, weight, nodeWeight), nil
}

// scaleDown returns a copy of s in which client counts and each tier's total
// rate are divided by weight, and the numbers of edge and cloud relays by nodeWeight.
func scaleDown(s *scenario.Scenario, weight, nodeWeight float64) *scenario.Scenario {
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
	scaleTopology(&scaled.Topology, weight, nodeWeight)
	return &scaled
}

// scaleTopology replaces the slices and pointers of nodes instead of writing through them.
func scaleTopology(nodes *scenario.Topology, weight, nodeWeight float64) {
	divideCount := func(count int) int { return int(math.Ceil(float64(count) / nodeWeight)) }
	edgeCount, keptEdgeCount := 0, 0
	nodes.Edges.PerRegion, nodes.Edges.Mbps = slices.Clone(nodes.Edges.PerRegion), slices.Clone(nodes.Edges.Mbps)
	for index := range nodes.Edges.PerRegion {
		region := &nodes.Edges.PerRegion[index]
		edgeCount += region.EdgeCount
		region.EdgeCount = divideCount(region.EdgeCount)
		keptEdgeCount += region.EdgeCount
	}
	for index := range nodes.Edges.Mbps {
		nodes.Edges.Mbps[index] *= float64(edgeCount) / float64(keptEdgeCount) / weight
	}
	// The central relays are few, and their limits depend on their number.
	nodes.Central.Mbps /= weight
	nodes.Origins.IngressMbps /= weight
	if nodes.Cloud != nil {
		cloud := *nodes.Cloud
		cloud.Quota, cloud.Initial, cloud.Mbps = divideCount(cloud.Quota), divideCount(cloud.Initial), cloud.Mbps*nodeWeight/weight
		nodes.Cloud = &cloud
	}
}
