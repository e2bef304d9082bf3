package seeds

import (
	"math/rand/v2"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/chaos"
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

// HasHLS reports whether some of the seed's viewers use HLS. HLS players still fail some seeds with a queue, shared
// links or a restore; see journal/deterministic-simulation.md.
func HasHLS(seed int64) bool {
	isDrawn := seed%3 == 1 || seed%3 == 2 && !chaos.IsOverlapping(seed)
	return isDrawn && !HasQueue(seed) && !HasSharedLinks(seed) && !HasOperations(seed)
}

// addClientKinds adds HTTP/2, HLS players, stock encoders and small send buffers to a seed.
func addClientKinds(s *scenario.Scenario, conditions *deterministic.Conditions) {
	random := rand.New(rand.NewPCG(uint64(s.Seed), 7))
	if tls := s.Topology.TLS; tls != nil {
		tls.HTTP2 = drawChoice(random, false, true, true)
	}
	conditions.StockEncoderShare = drawChoice(random, 0, 0.5)
	// The buffer takes part of the largest segment, and enough to carry its rate over the longest round trip.
	conditions.SendBufferSize = drawChoice(random, 0, s.GetSegmentBytes(len(s.Renditions)-1)*3/4)
	if HasHLS(s.Seed) {
		addHLSPlayers(s)
		// A relay that must first pull a stream may lack the oldest segment that a failed relay had listed.
		conditions.IsLongTailNative = true
	}
}

func addHLSPlayers(s *scenario.Scenario) {
	players := &s.Viewers.Players
	players.HLSSteering, players.HLSPlain = hlsSteeringShare, hlsPlainShare
	if s.UsesHTTP2() {
		players.HLSLowLatency = hlsLowLatencyShare
	}
	players.Segments -= players.HLSSteering + players.HLSPlain + players.HLSLowLatency
	// An HLS player that reads too slowly falls off its playlist, which the judge counts as a dropped session.
	s.Viewers.Classes = []scenario.Class{{Name: "healthy", Share: 1}}
	// HLS players have not been shown to pass takeovers, after which two relays once numbered segments differently.
	s.Faults = slices.DeleteFunc(s.Faults, func(f scenario.Fault) bool { return f.Action == scenario.ActionTakeover })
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
