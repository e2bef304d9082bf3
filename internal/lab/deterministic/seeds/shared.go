package seeds

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	sharedBroadcasterCount = 200
	sharedTailViewerCount  = 700
	sharedStarViewerCount  = 200
	sharedByteDivisor      = 50
	// The links get their rates at limitedFromS, once the audience has joined.
	limitedFromS = 20
	// sharedRecoveryS follows each fault: 10 s for the recovery, and the rest to see that it lasts.
	sharedRecoveryS = 20
	// A cut costs the segments of its length, and of the time that TCP and the links need to notice its end.
	reconnectS = 6
	// A nearly full link clears the rest of its backlog within drainS more.
	drainS = 4
	// A throttle leaves the site's link shortageShare of its load, for shortageS.
	shortageShare, shortageS = 0.85, 15
	minSaleReach             = 0.9
)

// HasSharedLinks reports whether the seed limits the site's link and the regions' backhauls.
// That is one seed in sixteen.
func HasSharedLinks(seed int64) bool { return seed&15 == 4 }

// shareLinks gives s a long tail whose streams load the shared links, and faults that hit those, one at a time.
func shareLinks(random *rand.Rand, s *scenario.Scenario) deterministic.SharedLoads {
	loads := deterministic.SharedLoads{
		From:        limitedFromS * time.Second,
		SiteEgress:  drawChoice(random, 0.5, 0.7, 0.8, 0.9),
		SiteIngress: drawChoice(random, 0, 0.7, 0.9),
		Region:      drawChoice(random, 0, 0.6, 0.8),
	}
	nodes := &s.Topology
	nodes.Central = scenario.Central{Count: drawChoice(random, 3, 4, 6), Mbps: 2000}
	nodes.Edges.Mbps, nodes.Edges.CPUCores, nodes.TLS = []float64{300}, 0, nil
	s.ByteDivisor = sharedByteDivisor
	nodes.Cloud.Quota, nodes.Cloud.Initial = 0, 0
	nodes.SiteMbps = float64(nodes.Central.Count) * nodes.Central.Mbps // until loads.From
	s.Broadcasters.Count = scenario.Curve{{0, 20}, {5, sharedBroadcasterCount}}
	s.Broadcasters.MeanSessionS = 600
	s.Channels[0].Viewers = scenario.Curve{{0, 0}, {10, sharedStarViewerCount}}
	s.LongTail.Viewers = scenario.Curve{{0, 0}, {5, 0}, {10, sharedTailViewerCount}}
	s.Viewers.Classes = []scenario.Class{{Name: "healthy", Share: 1}} // so that every miss counts against reach
	s.Faults = nil
	for atS := limitedFromS + 2 + random.Float64(); ; {
		fault, lengthS := drawSharedFault(random, loads)
		fault.AtS = math.Round(atS*100) / 100
		if atS += lengthS + sharedRecoveryS + random.Float64(); atS > s.DurationS+sharedRecoveryS/4 {
			return loads
		}
		// An earlier fault may have left viewers at central relays, and a cut ends their sessions.
		fault.MayShed = fault.MayShed || fault.Target.Tier == scenario.TierSite && len(s.Faults) > 0
		s.Faults = append(s.Faults, fault)
		if fault.Target.Tier != scenario.TierSite && loads.IsNearlyFull() {
			s.Faults = append(s.Faults, allowMisses(fault))
		}
		if fault.Action == scenario.ActionThrottle {
			s.Expect.Reach = append(s.Expect.Reach, scenario.Window{
				FromS: math.Ceil(fault.AtS), ToS: math.Floor(fault.AtS + lengthS), Channel: s.Channels[0].Name,
				Min: minSaleReach,
			})
		}
	}
}

// allowMisses returns a fault without effect that lets every viewer miss segments during nodeFault.
// A nearly full link has no room for the catch-up of a failover.
func allowMisses(nodeFault scenario.Fault) scenario.Fault {
	return scenario.Fault{
		Action: scenario.ActionThrottle, Target: scenario.Target{Tier: scenario.TierSite}, Factor: 0.999,
		AtS: nodeFault.AtS, ForS: nodeFault.ForS, MaxMissed: int(nodeFault.ForS) + drainS,
	}
}

// drawSharedFault returns a fault and its length.
func drawSharedFault(random *rand.Rand, loads deterministic.SharedLoads) (fault scenario.Fault, lengthS float64) {
	site := scenario.Target{Tier: scenario.TierSite}
	lengthS = drawChoice(random, 0.5, 1, 1, 2, 3, 5, 10)
	switch random.IntN(8) {
	case 0:
		return scenario.Fault{
			Action: scenario.ActionThrottle, Target: site, Factor: shortageShare * loads.SiteEgress, ForS: shortageS,
			MaxMissed: shortageS + 2*reconnectS, MayShed: true,
		}, shortageS
	case 1:
		return scenario.Fault{
			Action: scenario.ActionPartition,
			Target: scenario.Target{Tier: scenario.TierEdge, Select: scenario.SelectMostViewers},
			From:   []scenario.Tier{scenario.TierCentral, scenario.TierOrigin}, Direction: scenario.DirectionBoth,
			ForS: lengthS,
		}, lengthS
	case 2:
		target := scenario.Target{Tier: scenario.TierCentral, Select: scenario.SelectMostSubscribers}
		return scenario.Fault{Action: scenario.ActionPause, Target: target, ForS: lengthS}, lengthS
	}
	maxMissed := int(math.Ceil(lengthS)) + reconnectS
	if loads.IsNearlyFull() {
		maxMissed += drainS
	}
	return scenario.Fault{Action: scenario.ActionPartition, Target: site, ForS: lengthS, MaxMissed: maxMissed}, lengthS
}
