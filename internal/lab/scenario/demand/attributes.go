package demand

import (
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// Domains separate the random streams, so that changing one part of a scenario
// leaves the other parts of the plan unchanged.
const (
	domainBroadcasters = iota + 1
	domainNamedViewers
	domainLongTail
	domainAttributes
	domainRedraw
)

// seedSource spreads consecutive indexes over the generator's state space.
func seedSource(source *rand.PCG, seed int64, domain, index uint64) {
	source.Seed(uint64(seed)*0x9e3779b97f4a7c15+domain, index)
	source.Seed(source.Uint64(), source.Uint64())
}

func newRandom(seed int64, domain, index uint64) *rand.Rand {
	source := new(rand.PCG)
	seedSource(source, seed, domain, index)
	return rand.New(source)
}

// accumulateWeights returns the running totals of the elements' weights.
func accumulateWeights[T any](elements []T, getWeight func(T) float64) []float64 {
	totals, total := make([]float64, len(elements)), 0.0
	for index, element := range elements {
		total += getWeight(element)
		totals[index] = total
	}
	return totals
}

func accumulatePathShares(s *scenario.Scenario, tier scenario.Tier) []float64 {
	return accumulateWeights(s.ListPathClasses(tier), func(class scenario.PathClass) float64 { return class.Share })
}

// drawIndex returns an index with the probability of its weight.
func drawIndex(random *rand.Rand, cumulativeWeights []float64) int {
	last := len(cumulativeWeights) - 1
	value := random.Float64() * cumulativeWeights[last]
	return sort.Search(last, func(index int) bool { return cumulativeWeights[index] > value })
}

// identity determines a viewer's attributes. A viewer that switches channels keeps it.
type identity struct {
	id int64
	// regionShares applies to the viewers outside homeShare, which live in homeRegion.
	regionShares []float64
	homeShare    float64
	homeRegion   int
}

// attributeSampler draws what a client is like. All its shares are cumulative.
type attributeSampler struct {
	scenario *scenario.Scenario
	// firstEdges holds the index of each region's first edge.
	firstEdges                                             []int
	edgeShares, renditionShares, classShares, playerShares []float64
	pathShares                                             []float64
	channelRegionShares                                    [][]float64
	// source is the state of random, and is seeded again for every viewer.
	source rand.PCG
	random *rand.Rand
}

func newAttributeSampler(s *scenario.Scenario) *attributeSampler {
	regions := s.Topology.Edges.PerRegion
	sampler := &attributeSampler{
		scenario:        s,
		pathShares:      accumulatePathShares(s, scenario.TierViewer),
		edgeShares:      accumulateWeights(regions, func(r scenario.Region) float64 { return float64(r.EdgeCount) }),
		renditionShares: accumulateWeights(s.Renditions, func(r scenario.Rendition) float64 { return r.Share }),
		playerShares:    accumulateWeights(s.Viewers.Players.ListShares(), func(share float64) float64 { return share }),
		classShares:     accumulateWeights(s.Viewers.Classes, func(c scenario.Class) float64 { return c.Share }),
	}
	sampler.random = rand.New(&sampler.source)
	for _, edge := range s.ListEdges() {
		if edge.IndexInRegion == 0 {
			sampler.firstEdges = append(sampler.firstEdges, edge.Index)
		}
	}
	for _, channel := range s.Channels {
		sampler.channelRegionShares = append(sampler.channelRegionShares, accumulateWeights(regions, func(r scenario.Region) float64 {
			if weight, found := channel.RegionWeights[r.Name]; found {
				return weight * float64(r.EdgeCount)
			}
			return float64(r.EdgeCount)
		}))
	}
	return sampler
}

func (a *attributeSampler) drawViewer(viewer *Viewer, identity identity) {
	seedSource(&a.source, a.scenario.Seed, domainAttributes, uint64(identity.id))
	random, behavior := a.random, &a.scenario.Viewers
	region := identity.homeRegion
	if random.Float64() >= identity.homeShare {
		region = drawIndex(random, identity.regionShares)
	}
	viewer.Region, viewer.Entries = uint8(region), a.drawEntries(random, region)
	viewer.Rendition = uint8(drawIndex(random, a.renditionShares))
	viewer.Class = uint8(drawIndex(random, a.classShares))
	viewer.AcceptLower = random.Float64() < behavior.AcceptLowerShare
	viewer.UncleanExit = random.Float64() < behavior.UncleanExitShare
	viewer.IgnoreHint = behavior.IgnoreHint != nil && random.Float64() < behavior.IgnoreHint.Share
	remainder := random.Float64()
	for _, giveUp := range behavior.GiveUp {
		if remainder -= giveUp.Share; remainder < 0 {
			viewer.GiveUpAfter = scenario.Seconds(giveUp.AfterS)
			break
		}
	}
	viewer.Player = scenario.Player(drawIndex(random, a.playerShares))
	if len(a.pathShares) > 0 {
		viewer.PathClass = uint8(drawIndex(random, a.pathShares))
	}
}

func (a *attributeSampler) drawEntries(random *rand.Rand, region int) (entries [EntryCount]int32) {
	edgeCount := a.scenario.Topology.Edges.PerRegion[region].EdgeCount
	for index := 0; index < EntryCount; {
		entries[index] = int32(a.firstEdges[region] + random.IntN(edgeCount))
		if index >= edgeCount || !slices.Contains(entries[:index], entries[index]) {
			index++
		}
	}
	return entries
}
