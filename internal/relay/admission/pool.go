package admission

import (
	"math/rand/v2"
	"sort"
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
	drawn := p.draw(random)
	if drawn == nil || isEligible(drawn) {
		return drawn
	}
	var others pool
	previousTotal := 0.0
	for index, member := range p.peers {
		if isEligible(member) {
			others.add(member, p.totals[index]-previousTotal)
		}
		previousTotal = p.totals[index]
	}
	return others.draw(random)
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
