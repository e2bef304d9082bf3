package placement

import (
	"cmp"
	"slices"
)

// indexDomains names, for each relay, the unit that a group's two holders must not share. That is the failure domain if
// the pool has several, else the rack, else the relay itself.
func (p *planner) indexDomains() {
	hasSeveralDomains := slices.ContainsFunc(p.pool, func(relay Relay) bool { return relay.Domain != p.pool[0].Domain })
	hasSeveralRacks := slices.ContainsFunc(p.pool, func(relay Relay) bool { return relay.Rack != p.pool[0].Rack })
	p.domains = make(map[string]string, len(p.Relays))
	for _, relay := range p.Relays {
		switch {
		case hasSeveralDomains:
			p.domains[relay.ID] = relay.Domain
		case hasSeveralRacks && relay.Rack != "":
			p.domains[relay.ID] = "rack " + relay.Rack
		default:
			p.domains[relay.ID] = "node " + relay.ID
		}
	}
}

// countInDomain returns how many of holders that keep their slots can fail together with the relay id.
func (p *planner) countInDomain(id string, holders ...string) (count int) {
	for _, holder := range holders {
		if p.relays[holder].Condition >= Unconfirmed && p.domains[holder] == p.domains[id] {
			count++
		}
	}
	return count
}

// interleaveDomains reorders relays so that every domain's first relay precedes any domain's second.
func interleaveDomains(relays []Relay) {
	counts, ranks := map[string]int{}, make(map[string]int, len(relays))
	for _, relay := range relays {
		ranks[relay.ID] = counts[relay.Domain]
		counts[relay.Domain]++
	}
	slices.SortStableFunc(relays, func(a, b Relay) int { return cmp.Compare(ranks[a.ID], ranks[b.ID]) })
}

// spreadGroup moves one slot of a group whose holders can fail together to another domain.
func (p *planner) spreadGroup(group int) {
	holders, index := p.Groups[group], 0
	if p.SpreadLimit <= 0 || p.countInDomain(holders[0], holders[:]...) < len(holders) {
		return
	}
	if p.excess[holders[1]] > p.excess[holders[0]] {
		index = 1
	}
	partner := holders[1-index]
	if p.relays[partner].Condition != Usable || p.hasMoved(group) {
		return
	}
	successor := p.findSuccessor(group, index)
	if successor != "" && !p.relays[successor].IsPenalized && p.countInDomain(successor, partner) == 0 {
		p.SpreadLimit--
		p.moveSlot(group, index, successor)
	}
}
