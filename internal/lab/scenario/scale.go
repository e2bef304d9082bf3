package scenario

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
)

// Edge is one edge relay of the topology.
type Edge struct {
	// Index counts over all edges; IndexInRegion counts within the region.
	Index, IndexInRegion int
	Region               string
	RegionIndex          int
	// Mbps is nominal; see ScaleMbps.
	Mbps float64
}

// ListEdges returns all edges in file order. A region's edges are contiguous.
func (s *Scenario) ListEdges() []Edge {
	var edges []Edge
	rates := s.Topology.Edges.Mbps
	for regionIndex, region := range s.Topology.Edges.PerRegion {
		for indexInRegion := range region.EdgeCount {
			edges = append(edges, Edge{
				Index: len(edges), IndexInRegion: indexInRegion,
				Region: region.Name, RegionIndex: regionIndex,
				Mbps: rates[len(edges)%len(rates)],
			})
		}
	}
	return edges
}

// ScaleMbps converts a nominal link rate to the real one, in Mbit/s.
func (s *Scenario) ScaleMbps(nominalMbps float64) float64 { return nominalMbps / s.ByteDivisor }

// GetSegmentBytes returns the real payload size of a one-second segment.
func (s *Scenario) GetSegmentBytes(renditionIndex int) int {
	return int(math.Round(s.Renditions[renditionIndex].Kbps * 1000 / 8 / s.ByteDivisor))
}

// GetBitrate returns the real payload rate of a rendition, in bit/s.
func (s *Scenario) GetBitrate(renditionIndex int) int { return 8 * s.GetSegmentBytes(renditionIndex) }

// GetMeanKbps returns the nominal rate that a viewer requests on average.
func (s *Scenario) GetMeanKbps() float64 {
	weightedKbps, totalShare := 0.0, 0.0
	for _, rendition := range s.Renditions {
		weightedKbps += rendition.Kbps * rendition.Share
		totalShare += rendition.Share
	}
	return weightedKbps / totalShare
}

// GetShape returns the chunks of a segment.
func (b Broadcasters) GetShape() synthetic.Shape {
	return synthetic.Shape{ChunkDuration: time.Duration(b.ChunkMs) * time.Millisecond, KeyframeShare: b.KeyframeShare}
}
