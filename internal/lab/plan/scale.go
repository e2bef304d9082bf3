package plan

import (
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// A scenario is scaled down to these limits. The time is linear in the clients, and quadratic in the relays.
const (
	maxSimulatedEdges = 36
	// maxClientWorkS bounds estimateClientWork, unless that leaves an edge fewer than minViewersPerEdge at the peak.
	// Below that, the streams' copies and the heartbeats, which do not shrink, take too much of the links.
	maxClientWorkS    = 16
	minViewersPerEdge = 130
	// If that leaves over toleratedClientWorkS, sellers send whole segments, and then there are fewer edges.
	toleratedClientWorkS = 30
	minSimulatedEdges    = 12
)

// weights are how many real clients and nodes a simulated one stands for.
type weights struct{ client, node float64 }

func chooseWeights(s *scenario.Scenario) weights {
	w, edgeCount := chooseClientWeight(s, getMinNodeWeight(s)), float64(len(s.ListEdges()))
	for w.leavesTooMuchWork(s) && edgeCount/(w.node+1) >= minSimulatedEdges {
		w = chooseClientWeight(s, w.node+1)
	}
	return w
}

func getMinNodeWeight(s *scenario.Scenario) float64 {
	return math.Ceil(float64(len(s.ListEdges())) / maxSimulatedEdges)
}

func chooseClientWeight(s *scenario.Scenario, node float64) weights {
	maxClient := math.Floor(s.FindPeakViewers() / (float64(len(s.ListEdges())) / node) / minViewersPerEdge)
	client := min(math.Ceil(estimateClientWork(s)/maxClientWorkS), maxClient)
	return weights{max(node, client), node}
}

func (w weights) leavesTooMuchWork(s *scenario.Scenario) bool {
	return estimateClientWork(s)/w.client > toleratedClientWorkS
}

func divideCount(count int, weight float64) int { return int(math.Ceil(float64(count) / weight)) }

// mapCopy returns a copy of items to each element of which modify has been applied.
func mapCopy[S ~[]T, T any](items S, modify func(*T)) S {
	items = slices.Clone(items)
	for index := range items {
		modify(&items[index])
	}
	return items
}

// scaleDown returns a copy of s in which client counts and each tier's total rate and CPU quota are divided by
// w.client, and the numbers of relays and shards by w.node.
func (w weights) scaleDown(s *scenario.Scenario) *scenario.Scenario {
	divideCurve := func(curve scenario.Curve) scenario.Curve {
		return mapCopy(curve, func(point *scenario.Point) { point[1] /= w.client })
	}
	scaled := *s
	scaled.Broadcasters.Count = divideCurve(s.Broadcasters.Count)
	scaled.Channels = mapCopy(s.Channels, func(channel *scenario.Channel) { channel.Viewers = divideCurve(channel.Viewers) })
	scaled.Sales = mapCopy(s.Sales, func(sale *scenario.Sale) { sale.ExpectedViewers = divideCount(sale.ExpectedViewers, w.client) })
	scaled.Expect.Goodput = mapCopy(s.Expect.Goodput, func(window *scenario.Window) { window.CeilingViewerS /= w.client })
	if s.LongTail != nil {
		scaled.LongTail = new(*s.LongTail)
		scaled.LongTail.Viewers = divideCurve(s.LongTail.Viewers)
	}
	scaled.Faults = mapCopy(s.Faults, func(fault *scenario.Fault) {
		fault.CPUCores, fault.RequestsPerS = fault.CPUCores*w.node/w.client, fault.RequestsPerS*w.node/w.client
		if fault.Target.Tier.IsClient() {
			fault.Target.Count = divideCount(fault.Target.Count, w.client)
		} else if fault.Target.Tier != scenario.TierDirectory {
			fault.Target.Count = divideCount(fault.Target.Count, w.node)
		}
	})
	w.scaleTopology(&scaled.Topology)
	return &scaled
}

// scaleTopology replaces the slices and pointers of nodes instead of writing through them.
func (w weights) scaleTopology(nodes *scenario.Topology) {
	// scaleSizes multiplies a node's sizes so that keptCount nodes have the scaled total of count.
	scaleSizes := func(count, keptCount int, sizes ...*float64) {
		for _, size := range sizes {
			*size *= float64(count) / float64(max(keptCount, 1)) / w.client
		}
	}
	nodes.SiteMbps /= w.client
	edges, edgeCount, keptEdgeCount := &nodes.Edges, 0, 0
	edges.PerRegion = mapCopy(edges.PerRegion, func(region *scenario.Region) {
		edgeCount += region.EdgeCount
		region.EdgeCount = divideCount(region.EdgeCount, w.node)
		keptEdgeCount += region.EdgeCount
	})
	edges.Mbps = mapCopy(edges.Mbps, func(mbps *float64) { scaleSizes(edgeCount, keptEdgeCount, mbps) })
	scaleSizes(edgeCount, keptEdgeCount, &edges.CPUCores)

	// The limits of the central relays depend on their number while they are few.
	const minCentralCount = 8
	central := nodes.Central
	nodes.Central.Count = max(divideCount(central.Count, w.node), min(central.Count, minCentralCount))
	scaleSizes(central.Count, nodes.Central.Count, &nodes.Central.Mbps, &nodes.Central.CPUCores)

	origins, shardCount := &nodes.Origins, nodes.Origins.Shards
	origins.Shards = divideCount(shardCount, w.node)
	scaleSizes(shardCount, origins.Shards, &origins.IngressMbps, &origins.EgressMbps, &origins.CPUCores)

	if nodes.Cloud != nil {
		cloud := *nodes.Cloud
		cloud.Quota, cloud.Initial = divideCount(cloud.Quota, w.node), divideCount(cloud.Initial, w.node)
		scaleSizes(int(w.node), 1, &cloud.Mbps, &cloud.CPUCores)
		nodes.Cloud = &cloud
	}
}
