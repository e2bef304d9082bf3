// Package chaos draws a scenario with random faults from a seed.
package chaos

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// Size is the scale of a generated scenario.
type Size struct {
	durationS            float64
	edgeCountPerRegion   int
	shardCount           int
	viewerCount          float64
	broadcasterCount     float64
	overlappingFaultGapS float64
	// extraRecoveryS is added to recoveryS.
	extraRecoveryS float64
}

var (
	// Full fits 8 cores.
	Full = Size{durationS: 85, edgeCountPerRegion: 4, shardCount: 2, viewerCount: 2400, broadcasterCount: 60, overlappingFaultGapS: 3}
	// Short fits 2 cores.
	Short = Size{durationS: 42, edgeCountPerRegion: 2, shardCount: 1, viewerCount: 240, broadcasterCount: 10, overlappingFaultGapS: 2}
	// Virtual has 20 owned nodes, for the deterministic simulator. VirtualQueued leaves a full cluster time to refill its reserve.
	Virtual       = Size{durationS: 180, edgeCountPerRegion: 5, shardCount: 2, viewerCount: 600, broadcasterCount: 6, overlappingFaultGapS: 5}
	VirtualQueued = Size{durationS: 180, edgeCountPerRegion: 5, shardCount: 2, viewerCount: 600, broadcasterCount: 6, overlappingFaultGapS: 7, extraRecoveryS: 8}
)

const (
	channelName  = "star"
	centralCount = 3
	// firstFaultS leaves time for the audience to join.
	firstFaultS = 8
	// recoveryS separates one fault's end from the next one-at-a-time fault.
	recoveryS = 6
	// quietS is free of faults at the end of an overlapping schedule, so that
	// every drain can finish.
	quietS = 15
	// edgeUtilisation leaves capacity for the viewers of any one edge.
	edgeUtilisation = 0.6
)

var regionNames = []string{"r01", "r02"}

// IsOverlapping reports whether the seed's faults overlap (odd seeds). Such a
// run is judged on safety alone; the others must keep every promise.
func IsOverlapping(seed int64) bool { return seed%2 != 0 }

// GenerateScenario returns the scenario of seed.
func GenerateScenario(seed int64, size Size) *scenario.Scenario {
	s := newBaseScenario(seed, size)
	g := &generator{random: rand.New(rand.NewPCG(uint64(seed), 0)), isOverlapping: IsOverlapping(seed)}
	g.diskLossHall = drawChoice(g, "a", "b")
	for atS := float64(firstFaultS); ; {
		fault, lengthS := g.drawFault(roundToTenth(atS))
		if g.isOverlapping {
			if atS > size.durationS-quietS-2 {
				s.Faults = append(s.Faults, drawRegionLoss(seed, size))
				if hasHallLoss(seed) {
					s.Topology.Halls, s.Faults = true, append(s.Faults, drawHallLoss(seed, size)...)
				}
				return s
			}
			atS += g.random.ExpFloat64() * size.overlappingFaultGapS
			if fault.AtS+lengthS > size.durationS-quietS && fault.Action != scenario.ActionDrain {
				continue
			}
			if mayLackTarget(fault, s.Faults) {
				continue
			}
			if fault.Action == scenario.ActionDrain {
				fault.WithinS = roundToTenth(size.durationS - 1 - fault.AtS)
			}
		} else if atS += lengthS + recoveryS + size.extraRecoveryS + g.random.Float64(); atS > size.durationS {
			return s
		}
		s.Faults = append(s.Faults, fault)
	}
}

func newBaseScenario(seed int64, size Size) *scenario.Scenario {
	s := &scenario.Scenario{
		Name: fmt.Sprintf("chaos-%d", seed), Seed: seed, DurationS: size.durationS, ByteDivisor: 50,
		Renditions: []scenario.Rendition{{Name: "low", Kbps: 400, Share: 0.2}, {Name: "mid", Kbps: 1200, Share: 0.45}, {Name: "high", Kbps: 2560, Share: 0.35}},
	}
	newRamp := func(count float64) scenario.Curve { return scenario.Curve{{0, 0}, {5, count}} }
	edgeMbps := math.Ceil(size.viewerCount * s.GetMeanKbps() / 1000 / edgeUtilisation / float64(len(regionNames)*size.edgeCountPerRegion))
	s.Topology = scenario.Topology{
		Edges:     scenario.Edges{Mbps: []float64{edgeMbps}},
		Central:   scenario.Central{Count: centralCount, Mbps: 2000},
		Origins:   scenario.Origins{Shards: size.shardCount, IngressMbps: 1500, EgressMbps: 4000},
		Directory: scenario.Directory{Replicas: 3},
		Cloud:     &scenario.Cloud{Mbps: 1000, Quota: 3, Initial: 1, BootS: []scenario.Boot{{Seconds: 8}, {Fail: true}, {Seconds: 12}}},
	}
	for _, name := range regionNames {
		s.Topology.Edges.PerRegion = append(s.Topology.Edges.PerRegion, scenario.Region{Name: name, EdgeCount: size.edgeCountPerRegion})
	}
	s.Broadcasters = scenario.Broadcasters{Count: scenario.Curve{{0, size.broadcasterCount}}, MeanSessionS: 90, ResendBufferS: 90, UplinkXBitrate: 4, ChunkMs: 250}
	s.Channels = []scenario.Channel{{Name: channelName, Viewers: newRamp(size.viewerCount * 2 / 3), Session: &scenario.Session{MedianS: 60, Sigma: 1}}}
	s.LongTail = &scenario.LongTail{Viewers: newRamp(size.viewerCount / 3), Zipf: 1, HomeRegionShare: 0.5, Session: &scenario.Session{MedianS: 30, Sigma: 1.2}}
	s.Viewers = scenario.Viewers{Players: scenario.Players{Segments: 1}, AcceptLowerShare: 0.5, UncleanExitShare: 0.1, Classes: []scenario.Class{
		{Name: "healthy", Share: 0.96},
		{Name: "slow", Share: 0.02, LinkXBitrate: 0.6, Exempt: true},
		{Name: "background", Share: 0.02, Stalls: &scenario.Stalls{ForS: 8, EveryS: 25}, Exempt: true},
	}}
	return s
}

func roundToTenth(value float64) float64 { return math.Round(value*10) / 10 }
