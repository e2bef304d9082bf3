package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

const (
	// rankIneligible excludes a peer from pool.drawBest.
	rankIneligible = math.MaxInt
	// quickDrawCount draws usually find a peer of rank 0, and so spare a scan of the pool.
	quickDrawCount = 4
)

// pool draws peers at random in proportion to a weight.
type pool struct {
	peers  []*peer
	totals []float64 // running sum of weights
	budget float64   // rate that may still be sent to the pool before the next loads
}

func (p *pool) reset() { p.peers, p.totals, p.budget = p.peers[:0], p.totals[:0], 0 }

func (p *pool) add(member *peer, weight float64) {
	if weight > 0 {
		p.peers, p.totals = append(p.peers, member), append(p.totals, p.getTotal()+weight)
	}
}

func (p *pool) remove(member *peer) {
	index := slices.Index(p.peers, member)
	if index < 0 {
		return
	}
	weight := p.totals[index]
	if index > 0 {
		weight -= p.totals[index-1]
	}
	p.peers, p.totals = slices.Delete(p.peers, index, index+1), slices.Delete(p.totals, index, index+1)
	for ; index < len(p.totals); index++ {
		p.totals[index] -= weight
	}
}

func (p *pool) getTotal() float64 {
	if len(p.totals) == 0 {
		return 0
	}
	return p.totals[len(p.totals)-1]
}

func (p *pool) draw(random *rand.Rand) *peer {
	if len(p.peers) == 0 {
		return nil
	}
	return p.peers[sort.SearchFloat64s(p.totals, random.Float64()*p.getTotal())]
}

// drawOther is draw without the peers that have tag.
func (p *pool) drawOther(random *rand.Rand, tag Tag) *peer {
	return p.drawMatching(random, func(member *peer) bool { return computeTag(member.hash) != tag })
}

// drawMatching is draw among the peers for which isEligible holds.
func (p *pool) drawMatching(random *rand.Rand, isEligible func(*peer) bool) *peer {
	return p.drawBest(random, func(member *peer) int {
		if isEligible(member) {
			return 0
		}
		return rankIneligible
	})
}

// drawBest is draw among the peers with the lowest rank, which is at least 0.
func (p *pool) drawBest(random *rand.Rand, rank func(*peer) int) (best *peer) {
	for range min(quickDrawCount, len(p.peers)) {
		if drawn := p.draw(random); rank(drawn) == 0 {
			return drawn
		}
	}
	bestRank, bestTotal, previousTotal := rankIneligible-1, 0.0, 0.0
	for index, member := range p.peers {
		weight, memberRank := p.totals[index]-previousTotal, rank(member)
		previousTotal = p.totals[index]
		if memberRank > bestRank {
			continue
		}
		if memberRank < bestRank {
			bestRank, bestTotal = memberRank, 0
		}
		if bestTotal += weight; random.Float64()*bestTotal <= weight {
			best = member
		}
	}
	return best
}

// drawWithinBudget draws a peer and charges cost to the budget. A budget below cost succeeds in proportion.
func (p *pool) drawWithinBudget(random *rand.Rand, cost float64) *peer {
	if len(p.peers) == 0 || p.budget <= 0 {
		return nil
	}
	affordable := p.budget >= cost*random.Float64()
	p.budget -= cost
	if !affordable {
		return nil
	}
	return p.draw(random)
}

// drawMatchingWithinBudget is drawWithinBudget among the peers for which isEligible holds.
func (p *pool) drawMatchingWithinBudget(random *rand.Rand, cost float64, isEligible func(*peer) bool) *peer {
	if !slices.ContainsFunc(p.peers, isEligible) {
		return nil
	}
	if drawn := p.drawWithinBudget(random, cost); drawn == nil || isEligible(drawn) {
		return drawn
	}
	return p.drawMatching(random, isEligible)
}
