package placement

import (
	"cmp"
	"math"
	"slices"
)

// MaxExtraSlots bounds a stream's extra slots. Each one costs the origins another subscription.
const MaxExtraSlots = 14

// Thresholds on a stream's fan-out, as a share of the summed link rates of its holders.
const (
	// AddShare is the share above which a stream gets another slot.
	AddShare    = 0.15
	removeShare = 0.05 // far below AddShare, so that a fluctuating audience causes no moves
	cloudShare  = 0.50 // above this, cloud relays help even though the central relays are usable
)

// HotStream is a stream that may need more holders than its group has.
type HotStream struct {
	Name  string
	Group int
	// FanOutRate is what all its holders send to other relays, in the unit of Relay.LinkRate.
	FanOutRate float64
	// Holders are those of the extra slots; "" is a vacant slot.
	Holders []string
}

// planExtraSlots replaces failed extra holders, then grows or shrinks the set.
func (p *planner) planExtraSlots(stream HotStream) {
	const groupSlotCount = 2
	holders := slices.Concat(p.Groups[stream.Group][:], stream.Holders)
	for index := groupSlotCount; index < len(holders); index++ {
		holder := holders[index]
		// The group's slots remain, so an extra slot needs no successor before it is vacated.
		hasFailed := p.relays[holder].Condition < Unconfirmed || p.isEvicted(holder, true)
		if holder != "" && (hasFailed || slices.Contains(holders[:index], holder)) {
			holders[index] = ""
		}
	}
	totalRate := 0.0
	for _, holder := range holders {
		totalRate += p.relays[holder].LinkRate
	}
	for stream.FanOutRate > AddShare*totalRate {
		successor := p.findExtraHolder(stream, holders, stream.FanOutRate > cloudShare*totalRate)
		index := slices.Index(append(slices.Clone(holders[groupSlotCount:]), ""), "")
		if successor.ID == "" || index >= MaxExtraSlots {
			break
		}
		if index += groupSlotCount; index == len(holders) {
			holders = append(holders, "")
		}
		holders[index], totalRate = successor.ID, totalRate+successor.LinkRate
	}
	for index := len(holders) - 1; index >= groupSlotCount && p.RebalanceLimit > 0; index-- {
		if holders[index] == "" {
			continue
		}
		if stream.FanOutRate < removeShare*(totalRate-p.relays[holders[index]].LinkRate) {
			holders[index] = ""
			p.RebalanceLimit--
		}
		break
	}
	for index, holder := range holders[groupSlotCount:] {
		if index >= len(stream.Holders) || holder != stream.Holders[index] {
			p.moves = append(p.moves, Move{Stream: stream.Name, Group: stream.Group, Index: index, Holder: holder})
		}
	}
}

// findExtraHolder selects by tier, by the fewest recent faults, by the fewest holders in the same failure domain, and
// then by rendezvous hash, so that different hot streams use different relays.
func (p *planner) findExtraHolder(stream HotStream, holders []string, allowCloud bool) (best Relay) {
	salt := hashPair(stream.Name, 0)
	compare := func(a, b Relay) int {
		return cmp.Or(
			cmp.Compare(a.Preference, b.Preference),
			cmp.Compare(math.Ceil(a.FaultLevel), math.Ceil(b.FaultLevel)),
			cmp.Compare(p.countInDomain(a.ID, holders...), p.countInDomain(b.ID, holders...)),
			cmp.Compare(hashPair(a.ID, salt), hashPair(b.ID, salt)),
		)
	}
	for _, relay := range p.Relays {
		eligible := relay.Preference == Central || relay.Preference == Cloud && allowCloud
		if relay.Condition != Usable || p.isEvicted(relay.ID, true) || !eligible || slices.Contains(holders, relay.ID) {
			continue
		}
		if best.ID == "" || compare(relay, best) < 0 {
			best = relay
		}
	}
	return best
}
