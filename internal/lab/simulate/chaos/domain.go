package chaos

import (
	"math"
	"math/rand/v2"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	minDomainLossS, maxDomainLossS = 4, 12
	// domainLossStream keeps the draws of a domain's loss apart from those of the other faults.
	domainLossStream = 2
)

// drawDomainLoss returns the fault that every overlapping schedule has: a region loses its power, its network, or its
// way to the site.
func drawDomainLoss(seed int64, size Size) scenario.Fault {
	g := &generator{random: rand.New(rand.NewPCG(uint64(seed), domainLossStream))}
	lengthS := roundToTenth(minDomainLossS + (maxDomainLossS-minDomainLossS)*g.random.Float64())
	latestS := size.durationS - quietS - maxDomainLossS
	fault := scenario.Fault{
		AtS:       roundToTenth(firstFaultS + (latestS-firstFaultS)*g.random.Float64()),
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
