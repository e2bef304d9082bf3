// Package seeds draws a scenario and its conditions from a seed, runs it in the deterministic simulator, and judges it.
package seeds

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/chaos"
)

const (
	// A queue stands from queueStartS until the audience falls at queueEndS, which leaves time for the scale-in.
	queueStartS, queueEndS = 8, 115
	// queuedDemandFactor times the named channel's audience, which fills 40% of the edges, is more than the owned and rented relays carry.
	queuedDemandFactor = 5
	idleAudienceShare  = 0.3
	// A slow viewer reads its handoff record behind a backlog of up to 11 s.
	minDrainWithinS = 20
	// An edge carries about 100 viewers, so one segment, or one heartbeat to each, takes 17 ms of its link and not 1 ms.
	// extraQueueTime keeps such a write, on top of what the pacing allows, from overflowing the link's queue.
	extraQueueTime = 50 * time.Millisecond
	// Handshakes and refusals do not shrink with a seed's small links. These values keep the proportions of scenarios/starved.yaml:
	// the bytes of a segment, a quota per viewer, a starved relay's quota, and a flood that needs several times the quota.
	tlsByteDivisor                = 20
	edgeCPUCores, starvedCPUCores = 0.05, 0.003
	floodRequestsPerS             = 75
)

// HasQueue reports whether more viewers come than the seed's cluster can carry. That is one seed in four.
func HasQueue(seed int64) bool { return seed&6 == 2 }

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// Generate returns the scenario of seed and its conditions. Its faults are those of `vokalo chaos`, overlapping for
// an odd seed, and also CPU limits and floods.
func Generate(seed int64) (*scenario.Scenario, deterministic.Conditions) {
	random, size := rand.New(rand.NewPCG(uint64(seed), 1)), chaos.Virtual
	if HasQueue(seed) {
		size = chaos.VirtualQueued
	}
	s := chaos.GenerateScenario(seed, size)
	s.Name = fmt.Sprintf("seed-%d", seed)
	nodes := &s.Topology
	edgeMbps := nodes.Edges.Mbps[0]
	nodes.Directory.Replicas = drawChoice(random, 3, 3, 5)
	nodes.Cloud.Initial = random.IntN(3)
	if HasQueue(seed) {
		nodes.Central.Mbps, nodes.Cloud.Mbps = math.Round(2.5*edgeMbps), edgeMbps
		star := &s.Channels[0]
		base := star.Viewers.FindPeak()
		peak := queuedDemandFactor * base
		star.Viewers = scenario.Curve{{0, 0}, {5, base}, {queueStartS, base}, {queueStartS + 10, peak}, {queueEndS, peak}, {queueEndS + 5, base}}
		star.Session = drawChoice(random, star.Session, &scenario.Session{MedianS: 300, Sigma: 1}, nil)
		s.Viewers.IgnoreHint = &scenario.IgnoreHint{Share: 0.01, RetryS: 0.5}
	} else {
		// The run time is proportional to the audience, and the seeds with a queue cover full links.
		s.Channels[0].Viewers[1][1] *= idleAudienceShare
		s.LongTail.Viewers[1][1] *= idleAudienceShare
	}
	if random.IntN(2) == 0 {
		s.ByteDivisor, nodes.TLS, nodes.Edges.CPUCores = tlsByteDivisor, &scenario.TLS{Key: scenario.KeyECDSA}, edgeCPUCores
		if random.IntN(2) == 0 {
			nodes.TLS.Key, nodes.Edges.CPUCores = scenario.KeyRSA2048, 2*edgeCPUCores
		}
	}
	if partShare := drawChoice(random, 0, 0.1, 0.3); partShare > 0 {
		s.Viewers.Players = scenario.Players{Segments: 1 - partShare, Parts: partShare}
		s.Broadcasters.ChunkMs, s.Broadcasters.KeyframeShare = drawChoice(random, 100, 250, 250), drawChoice(random, 0, 0.3)
	}
	for index := range s.Faults {
		replaceFault(random, s, &s.Faults[index])
	}
	conditions := drawConditions(random, chaos.IsOverlapping(seed))
	if HasSharedLinks(seed) {
		conditions.Loads = shareLinks(random, s)
	} else {
		addClientKinds(s, &conditions)
	}
	if HasHLS(seed) {
		addHLSPlayers(s)
	}
	return s, conditions
}

// replaceFault turns some pauses of relays into CPU limits and floods of the same length.
func replaceFault(random *rand.Rand, s *scenario.Scenario, fault *scenario.Fault) {
	// A drain waits for capacity, so in a full cluster it would outlast its turn and overlap the next fault.
	if fault.Action == scenario.ActionDrain && HasQueue(s.Seed) && !chaos.IsOverlapping(s.Seed) && fault.AtS < queueEndS+10 {
		*fault = scenario.Fault{AtS: fault.AtS, Action: scenario.ActionKill, Target: fault.Target, Disk: scenario.DiskKept, RestartAfterS: new(5.0)}
	}
	if fault.Action == scenario.ActionDrain {
		fault.WithinS = max(fault.WithinS, minDrainWithinS)
	}
	if fault.Action != scenario.ActionPause || !fault.Target.Tier.IsRelay() {
		return
	}
	switch random.IntN(4) {
	case 0:
		// The acceptance scenarios allow a starved relay's viewers three misses.
		fault.Action, fault.CPUCores, fault.MaxMissed = scenario.ActionCPULimit, starvedCPUCores, max(fault.MaxMissed, 3)
	case 1:
		fault.Action, fault.RequestsPerS, fault.MaxMissed, fault.MayShed = scenario.ActionFlood, floodRequestsPerS*tlsByteDivisor/s.ByteDivisor, 0, false
		fault.Stream = drawChoice(random, s.Channels[0].Name, scenario.UnknownStream)
	}
}

// drawConditions adds packet loss only beside overlapping faults: promise 3 assumes that links carry their streams.
func drawConditions(random *rand.Rand, isOverlapping bool) deterministic.Conditions {
	conditions := deterministic.Conditions{
		MaxNodeDelay:   drawChoice(random, 0, 2*time.Millisecond, 15*time.Millisecond),
		MaxClientDelay: drawChoice(random, 0, 10*time.Millisecond, 25*time.Millisecond),
		MaxClockOffset: drawChoice(random, 0, 50*time.Millisecond, 25*time.Second), MaxClockDrift: drawChoice(random, 0, 200e-6),
		MaxSyncTime: drawChoice(random, 0, 10*time.Millisecond, 80*time.Millisecond), PowerLossShare: 0.5, ExtraQueueTime: extraQueueTime,
	}
	if isOverlapping {
		conditions.NodeLossRate, conditions.ClientLossRate = drawChoice(random, 0, 0.0005), drawChoice(random, 0, 0.005)
	}
	return conditions
}
