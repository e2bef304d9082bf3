package plan

import (
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// minByteDivisor makes bytes cheaper than messages, and still leaves handshakes and playlists a small share of a link.
const minByteDivisor = 8

// defaultChunkMs is what the ledger assumes of a broadcaster.
const defaultChunkMs = 250

const wholeSegmentChunkMs = 1000

// simplifyTraffic returns a copy of s that is cheaper to simulate for each viewer: it has fewer bytes, no parts and no
// HTTP/2. The links of edges and cloud relays are adjusted to admit as many viewers as before.
//
// Fewer clients alone cannot make such a scenario quick, because the streams' copies do not shrink with them.
func simplifyTraffic(s *scenario.Scenario) *scenario.Scenario {
	simple, players := *s, s.Viewers.Players
	simple.ByteDivisor = max(s.ByteDivisor, minByteDivisor)
	simple.Viewers.Players = scenario.Players{
		Segments:    players.Segments + players.Parts,
		HLSSteering: players.HLSSteering + players.HLSLowLatency,
		HLSPlain:    players.HLSPlain,
	}
	simple.Broadcasters.ChunkMs, simple.Broadcasters.KeyframeShare = defaultChunkMs, 0
	nodes := &simple.Topology
	if nodes.TLS != nil {
		nodes.TLS = new(*nodes.TLS)
		nodes.TLS.HTTP2 = false
	}
	linkFactor := computeNominalViewerCost(&simple) / computeNominalViewerCost(s)
	nodes.Edges.Mbps = mapCopy(nodes.Edges.Mbps, func(mbps *float64) { *mbps *= linkFactor })
	if nodes.Cloud != nil {
		nodes.Cloud = new(*nodes.Cloud)
		nodes.Cloud.Mbps *= linkFactor
	}
	if chooseClientWeight(&simple, getMinNodeWeight(&simple)).leavesTooMuchWork(&simple) {
		simple.Broadcasters.ChunkMs = wholeSegmentChunkMs
	}
	return &simple
}

// computeNominalViewerCost returns what a relay reserves for the mean viewer, before the division by byte_divisor.
func computeNominalViewerCost(s *scenario.Scenario) (cost float64) {
	players := s.Viewers.Players
	for index, rendition := range s.Renditions {
		bitrate := uint64(s.GetBitrate(index))
		renditionCost := players.Segments*budget.ComputeViewerCost(bitrate, false) +
			players.Parts*budget.ComputeViewerCost(bitrate, true) +
			(players.HLSSteering+players.HLSPlain)*budget.ComputeHLSViewerCost(bitrate, budget.HLSSegments) +
			players.HLSLowLatency*budget.ComputeHLSViewerCost(bitrate, budget.HLSPartsWithGzip)
		cost += rendition.Share * renditionCost
	}
	return cost * s.ByteDivisor
}
