// Package placement decides which relays hold the parent slots. It is pure: the caller supplies the current holders,
// the relays' conditions and the rate limits, and commits the resulting moves.
package placement

import (
	"cmp"
	"hash/fnv"
	"math"
	"slices"
)

// fallbackCount bounds how many cloud or edge relays hold group slots. Every edge connects to every holder, so
// spreading slots over the whole fleet would make the connection count quadratic.
const fallbackCount = 8

// minImbalance is the difference in excess above which a move improves the balance, despite rounding.
const minImbalance = 1.001

// Condition is a relay's ability to hold slots.
type Condition uint8

const (
	// Removed relays lose their slots at once, even with no successor. A holder absent from Input.Relays is Removed.
	Removed Condition = iota
	// Draining relays lose each slot as soon as it has a successor.
	Draining
	// Expired relays are silent. They lose slots at a bounded rate, because the observer may be the one cut off.
	Expired
	// Unconfirmed relays have a valid lease but no recent report. They keep their slots and get no new ones.
	Unconfirmed
	// Usable relays can take slots.
	Usable
)

// Preference orders the tiers; lower values hold slots first.
type Preference uint8

// The preferences of the tiers.
const (
	Central Preference = iota
	Cloud
	Edge
)

// Relay is one candidate holder.
type Relay struct {
	ID         string
	Preference Preference
	Condition  Condition
	LinkRate   float64 // positive
	// Domain and Rack are as in topology.Node.GetFailureDomain and topology.Node.Rack.
	Domain, Rack string
	// A relay with IsPenalized gets a slot only if no other can take it. FaultLevel is healthscore.Score.GetLevel.
	IsPenalized bool
	FaultLevel  float64
}

// Input is everything that PlanMoves reads. It is not modified.
type Input struct {
	Relays []Relay
	// Groups holds the two holders of each group; "" is a vacant slot.
	Groups [][2]string
	// HotStreams lists the streams that have extra slots or a reported fan-out.
	HotStreams []HotStream
	// ExpiryLimit bounds the moves away from Expired relays, and of groups that only a less preferred tier holds.
	// SpreadLimit bounds the moves that part two holders of one failure domain, and RebalanceLimit the optional ones.
	ExpiryLimit, SpreadLimit, RebalanceLimit int
	// MayEvict says that the relays without a penalty could carry all slots.
	MayEvict bool
	// FirstGroup is where the scan starts. Varying it keeps successive moves away from the same group.
	FirstGroup int
}

// Move gives one slot to a new holder.
type Move struct {
	// Stream is empty for slot Index of Group, and otherwise names the owner of extra slot Index.
	Stream       string
	Group, Index int
	// Holder is empty to vacate the slot.
	Holder string
}

type planner struct {
	Input
	relays  map[string]Relay
	pool    []Relay           // the relays that should hold the group slots
	domains map[string]string // by relay ID; see indexDomains
	// excess is a relay's slot count less its share.
	excess map[string]float64
	// lowestExcess is at most the excess of every pool member.
	lowestExcess float64
	moves        []Move
}

// PlanMoves returns the moves to commit. The holders of a group are always distinct. Repeated application reaches a
// fixed point in which they are in different failure domains, and slots are otherwise shared in proportion to link rate.
func PlanMoves(input Input) []Move {
	p := planner{Input: input, relays: map[string]Relay{}, excess: map[string]float64{}}
	p.Groups = slices.Clone(input.Groups)
	for _, relay := range input.Relays {
		p.relays[relay.ID] = relay
	}
	for _, holders := range p.Groups {
		p.excess[holders[0]]++
		p.excess[holders[1]]++
	}
	p.selectPool()
	p.indexDomains()
	p.subtractShares()
	p.findLowestExcess()
	// Groups with no working holder use the expiry limit first.
	p.visitSlots(func(group, index int) {
		if p.relays[p.Groups[group][1-index]].Condition < Unconfirmed {
			p.replaceHolder(group, index)
		}
	})
	p.visitSlots(p.replaceHolder)
	for _, stream := range p.HotStreams {
		p.evictHolder(stream.Group, 0)
		p.evictHolder(stream.Group, 1)
		p.spreadGroup(stream.Group)
	}
	p.visitSlots(p.evictHolder)
	p.visitSlots(func(group, _ int) { p.spreadGroup(group) })
	p.visitSlots(p.rebalanceSlot)
	for _, stream := range p.HotStreams {
		p.planExtraSlots(stream)
	}
	return p.moves
}

func (p *planner) visitSlots(visit func(group, index int)) {
	for offset := range p.Groups {
		visit((p.FirstGroup+offset)%len(p.Groups), 0)
		visit((p.FirstGroup+offset)%len(p.Groups), 1)
	}
}

// selectPool takes the central relays, and adds the next tier while there are fewer than two relays.
func (p *planner) selectPool() {
	for preference := Central; preference <= Edge && len(p.pool) < 2; preference++ {
		tier := slices.DeleteFunc(slices.Clone(p.Relays), func(relay Relay) bool {
			return relay.Preference != preference || relay.Condition < Unconfirmed
		})
		// Present holders come first, so that the selection is stable.
		slices.SortFunc(tier, func(a, b Relay) int {
			return cmp.Or(cmp.Compare(p.excess[b.ID], p.excess[a.ID]), cmp.Compare(b.LinkRate, a.LinkRate), cmp.Compare(a.ID, b.ID))
		})
		if preference != Central {
			interleaveDomains(tier)
			tier = tier[:min(len(tier), fallbackCount)]
		}
		p.pool = append(p.pool, tier...)
	}
}

// subtractShares divides the slots by link rate. A failure domain holds at most one slot per group, and reaches that
// bound if it has half of the pool's rate or is the only one of a preferred tier.
func (p *planner) subtractShares() {
	totalRate, domainRates := 0.0, map[string]float64{}
	for _, relay := range p.pool {
		totalRate += relay.LinkRate
		domainRates[p.domains[relay.ID]] += relay.LinkRate
	}
	fullIndex := slices.IndexFunc(p.pool, func(relay Relay) bool {
		return relay.Preference < p.pool[len(p.pool)-1].Preference || 2*domainRates[p.domains[relay.ID]] >= totalRate
	})
	groupCount := float64(len(p.Groups))
	for _, relay := range p.pool {
		ratePerSlot := totalRate / (2 * groupCount)
		if fullIndex >= 0 {
			fullDomain := p.domains[p.pool[fullIndex].ID]
			ratePerSlot = domainRates[fullDomain] / groupCount
			if p.domains[relay.ID] != fullDomain {
				ratePerSlot = (totalRate - domainRates[fullDomain]) / groupCount
			}
		}
		p.excess[relay.ID] -= relay.LinkRate / ratePerSlot
	}
}

func (p *planner) findLowestExcess() {
	p.lowestExcess = math.Inf(1)
	for _, relay := range p.pool {
		p.lowestExcess = min(p.lowestExcess, p.excess[relay.ID])
	}
}

// findSuccessor returns a usable pool member that is not in group, or "". It prefers one without a penalty, one outside
// the failure domain of the other slot's holder, and then the one furthest below its share. Ties are broken by hash,
// which spreads a relay's partners and so its failover load.
func (p *planner) findSuccessor(group, index int) (best string) {
	partner := p.Groups[group][1-index]
	compare := func(a, b string) int {
		order := cmp.Or(
			comparePenalties(p.relays[a], p.relays[b]),
			cmp.Compare(p.countInDomain(a, partner), p.countInDomain(b, partner)),
			cmp.Compare(p.countHotFaults(a, group), p.countHotFaults(b, group)),
			cmp.Compare(p.excess[a], p.excess[b]),
		)
		if order != 0 {
			return order
		}
		return cmp.Compare(hashPair(a, uint64(group)), hashPair(b, uint64(group)))
	}
	for _, relay := range p.pool {
		isEligible := relay.Condition == Usable && !slices.Contains(p.Groups[group][:], relay.ID)
		if isEligible && (best == "" || compare(relay.ID, best) < 0) {
			best = relay.ID
		}
	}
	return best
}

// permitsReplacement reports whether holder must give way to successor, and charges the expiry limit.
func (p *planner) permitsReplacement(holder, successor string) bool {
	switch p.relays[holder].Condition {
	case Removed:
		return successor != holder
	case Draining:
		return successor != ""
	case Expired:
		if successor != "" && p.ExpiryLimit > 0 {
			p.ExpiryLimit--
			return true
		}
	}
	return false
}

func (p *planner) replaceHolder(group, index int) {
	holder := p.Groups[group][index]
	if p.relays[holder].Condition >= Unconfirmed {
		return
	}
	if successor := p.findSuccessor(group, index); p.permitsReplacement(holder, successor) {
		p.moveSlot(group, index, successor)
	}
}

// rebalanceSlot moves a slot if that improves the balance and the group's other slot is working and unchanged.
func (p *planner) rebalanceSlot(group, index int) {
	holder, partner := p.Groups[group][index], p.Groups[group][1-index]
	if p.relays[holder].Condition != Usable || p.relays[partner].Condition != Usable {
		return
	}
	inPool, limit := slices.Contains(p.pool, p.relays[holder]), &p.RebalanceLimit
	if inPool && p.excess[holder]-p.lowestExcess <= minImbalance { // spares the search in a balanced cluster
		return
	}
	// A stand-in may be full of viewers and reject every subscription, so a group that has no other holder cannot wait.
	if !inPool && !slices.Contains(p.pool, p.relays[partner]) && p.ExpiryLimit > 0 {
		limit = &p.ExpiryLimit
	}
	if *limit <= 0 || p.hasMoved(group) {
		return
	}
	successor := p.findSuccessor(group, index)
	keepsSpread := p.countInDomain(successor, partner) <= p.countInDomain(holder, partner)
	isAsSteady := !p.relays[successor].IsPenalized && p.countHotFaults(successor, group) <= p.countHotFaults(holder, group)
	isImprovement := keepsSpread && isAsSteady && p.excess[holder]-p.excess[successor] > minImbalance
	if successor != "" && (!inPool || isImprovement) {
		*limit--
		p.moveSlot(group, index, successor)
	}
}

func (p *planner) hasMoved(group int) bool {
	return slices.ContainsFunc(p.moves, func(move Move) bool { return move.Group == group })
}

func (p *planner) moveSlot(group, index int, successor string) {
	p.excess[p.Groups[group][index]]--
	p.excess[successor]++
	p.findLowestExcess()
	p.Groups[group][index] = successor
	p.moves = append(p.moves, Move{Group: group, Index: index, Holder: successor})
}

func hashPair(id string, salt uint64) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(id))
	mixed := (hash.Sum64() + salt*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (mixed ^ mixed>>31) * 0x94d049bb133111eb
}
