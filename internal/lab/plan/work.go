package plan

import "github.com/vokalo-live/vokalo/internal/lab/scenario"

// The simulator's own CPU time, in seconds. journal/plan-time.md has the measurements.
const (
	messageCostS = 15e-6
	// A whole segment is sent from shared memory. Parts, HLS and HTTP/2 copy each viewer's bytes.
	sharedByteCostS, copiedByteCostS = 0.1e-9, 0.8e-9
	// A broadcaster's chunk passes a gateway, two halls and the tree.
	chunkCostS, ingestByteCostS = 60e-6, 4e-9
	// An HLS player requests a playlist and the media, and gets a response to each.
	hlsMessageCount = 4
)

// estimateClientWork returns about how many seconds the simulation of all of s's clients takes.
func estimateClientWork(s *scenario.Scenario) float64 {
	players, chunkCount := s.Viewers.Players, float64(s.Broadcasters.GetShape().CountChunks())
	segmentHLSShare := players.HLSSteering + players.HLSPlain
	messageCount := players.Segments + players.Parts*chunkCount +
		hlsMessageCount*(segmentHLSShare+players.HLSLowLatency*chunkCount)
	sharedShare := players.Segments
	if s.UsesHTTP2() {
		sharedShare = 0
	}
	byteCostS := sharedShare*sharedByteCostS + (1-sharedShare)*copiedByteCostS
	var viewerBytes, broadcasterBytes float64
	for index, rendition := range s.Renditions {
		viewerBytes += rendition.Share * float64(s.GetSegmentBytes(index))
		broadcasterBytes += float64(s.GetSegmentBytes(index))
	}
	viewerCostS := messageCount*messageCostS + viewerBytes*byteCostS
	broadcasterCostS := chunkCount*chunkCostS + broadcasterBytes*ingestByteCostS
	viewerS, broadcasterS := s.IntegrateViewers(0, s.DurationS), s.Broadcasters.Count.Integrate(0, s.DurationS)
	return viewerS*viewerCostS + broadcasterS*broadcasterCostS
}
