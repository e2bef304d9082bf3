package seeds

import (
	"math/rand/v2"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	// These are the shares of the viewers in a seed with HLS. A Low-Latency player's playlists do not shrink with
	// byte_divisor, and cost more than its media.
	hlsSteeringShare, hlsPlainShare, hlsLowLatencyShare = 0.1, 0.1, 0.04
	// hlsMaxMissed is what the acceptance scenarios allow an HLS player at a relay that fails.
	hlsMaxMissed = 3
	// hlsDrainWithinS covers a steering interval, and then the time for which a relay keeps an idle session.
	hlsDrainWithinS = 30
)

// HasHLS reports whether some of the seed's viewers use HLS. That is two seeds in three, of every kind.
func HasHLS(seed int64) bool { return seed%3 != 0 }

// addClientKinds adds HTTP/2, stock encoders and small send buffers to a seed.
func addClientKinds(s *scenario.Scenario, conditions *deterministic.Conditions) {
	random := rand.New(rand.NewPCG(uint64(s.Seed), 7))
	if tls := s.Topology.TLS; tls != nil {
		tls.HTTP2 = drawChoice(random, false, true, true)
	}
	conditions.StockEncoderShare = drawChoice(random, 0, 0.5)
	// The buffer takes part of the largest segment, and enough to carry its rate over the longest round trip.
	conditions.SendBufferSize = drawChoice(random, 0, s.GetSegmentBytes(len(s.Renditions)-1)*3/4)
	conditions.ResolutionSegmentCount = drawChoice(random, 0, 7, 20)
}

func addHLSPlayers(s *scenario.Scenario) {
	players := &s.Viewers.Players
	players.HLSSteering, players.HLSPlain = hlsSteeringShare, hlsPlainShare
	if s.UsesHTTP2() {
		players.HLSLowLatency = hlsLowLatencyShare
	}
	players.Segments -= players.HLSSteering + players.HLSPlain + players.HLSLowLatency
	for index := range s.Faults {
		fault := &s.Faults[index]
		if fault.Action == scenario.ActionDrain {
			fault.WithinS = max(fault.WithinS, hlsDrainWithinS)
		}
		isFailure := fault.Action != scenario.ActionDrain && fault.Action != scenario.ActionFlood
		if isFailure && fault.Target.Tier.IsRelay() {
			fault.MaxMissedHLS = new(max(fault.MaxMissed, hlsMaxMissed))
		}
	}
}
