package chaos

import (
	"math"
	"math/rand/v2"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	minDomainLossS, maxDomainLossS = 4, 12
	// These keep the draws of a domain's loss apart from those of the other faults.
	regionLossStream, hallLossStream = 2, 3
)

// drawLossTime returns a generator for stream, and the start and the length of a domain's loss.
func drawLossTime(seed int64, stream uint64, size Size) (g *generator, atS, lengthS float64) {
	g = &generator{random: rand.New(rand.NewPCG(uint64(seed), stream))}
	lengthS = roundToTenth(minDomainLossS + (maxDomainLossS-minDomainLossS)*g.random.Float64())
	latestS := size.durationS - quietS - maxDomainLossS
	return g, roundToTenth(firstFaultS + (latestS-firstFaultS)*g.random.Float64()), lengthS
}

// drawRegionLoss returns the fault that every overlapping schedule has: a region loses its power, its network, or its
// way to the site.
func drawRegionLoss(seed int64, size Size) scenario.Fault {
	g, atS, lengthS := drawLossTime(seed, regionLossStream, size)
	fault := scenario.Fault{
		AtS:       atS,
		Target:    scenario.Target{Tier: scenario.TierEdge, Region: drawChoice(g, regionNames...)},
		MaxMissed: int(math.Ceil(lengthS)) + 10, MayShed: true, MayLower: true,
	}
	if g.random.IntN(2) == 0 {
		fault.Action, fault.Disk, fault.RestartAfterS = scenario.ActionKill, scenario.DiskKept, &lengthS
		return fault
	}
	site := []scenario.Tier{scenario.TierOrigin, scenario.TierCentral, scenario.TierDirectory}
	fault.Action, fault.Direction, fault.ForS = scenario.ActionPartition, scenario.DirectionBoth, lengthS
	fault.From = drawChoice(g, []scenario.Tier{scenario.FromAll}, site)
	return fault
}

// hasHallLoss selects every second overlapping schedule.
func hasHallLoss(seed int64) bool { return seed&3 == 3 }

// drawHallLoss returns the faults with which one hall's origins, central relays and directory replicas lose their power
// or their network together.
func drawHallLoss(seed int64, size Size) (faults []scenario.Fault) {
	g, atS, lengthS := drawLossTime(seed, hallLossStream, size)
	fault := scenario.Fault{AtS: atS, MaxMissed: int(math.Ceil(lengthS)) + 10, MayShed: true, MayLower: true}
	if g.random.IntN(2) == 0 {
		fault.Action, fault.Disk, fault.RestartAfterS = scenario.ActionKill, scenario.DiskKept, &lengthS
	} else {
		fault.Action, fault.Direction, fault.ForS = scenario.ActionPartition, scenario.DirectionBoth, lengthS
		fault.From = []scenario.Tier{scenario.FromAll}
	}
	hall := drawChoice(g, "a", "b")
	for _, tier := range []scenario.Tier{scenario.TierOrigin, scenario.TierCentral, scenario.TierDirectory} {
		fault.Target = scenario.Target{Tier: tier, Hall: hall}
		faults = append(faults, fault)
	}
	return faults
}
