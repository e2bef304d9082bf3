package placement

import (
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/healthscore"
)

// isEvicted reports whether holder must give up a slot of a group that a hot stream uses, or of another group.
func (p *planner) isEvicted(holder string, isHot bool) bool {
	relay := p.relays[holder]
	return relay.IsPenalized && (isHot || p.MayEvict && relay.FaultLevel >= healthscore.RelapseLevel)
}

func (p *planner) isHot(group int) bool {
	return slices.ContainsFunc(p.HotStreams, func(stream HotStream) bool { return stream.Group == group })
}

// countHotFaults returns the recent faults of relay if a hot stream uses group, and otherwise 0. They count for a
// minute or more after the penalty.
func (p *planner) countHotFaults(relay string, group int) float64 {
	if level := p.relays[relay].FaultLevel; level > 0 && p.isHot(group) {
		return math.Ceil(level)
	}
	return 0
}

// evictHolder moves a slot from a penalized relay to one of the same tier that is not.
func (p *planner) evictHolder(group, index int) {
	holder := p.Groups[group][index]
	// However full the others are, each group keeps one holder that is likely to run.
	areBothPenalized := p.relays[holder].IsPenalized && p.relays[p.Groups[group][1-index]].IsPenalized
	if p.ExpiryLimit <= 0 || !p.isEvicted(holder, p.isHot(group)) && !areBothPenalized || p.hasMoved(group) {
		return
	}
	successor := p.relays[p.findSuccessor(group, index)]
	if successor.ID != "" && !successor.IsPenalized && successor.Preference <= p.relays[holder].Preference {
		p.ExpiryLimit--
		p.moveSlot(group, index, successor.ID)
	}
}

// comparePenalties orders a relay without a penalty before one that has one.
func comparePenalties(a, b Relay) int {
	switch {
	case a.IsPenalized == b.IsPenalized:
		return 0
	case b.IsPenalized:
		return -1
	}
	return 1
}
