package ledger

import (
	"cmp"
	"math"

	"github.com/vokalo-live/vokalo/internal/resource"
)

const (
	// typicalWeight is that of one request in Ledger.typical.
	typicalWeight = 1.0 / 64
	// assumedSellerShare of the link is the rate of a seller until there is one.
	assumedSellerShare = 0.01
	// maxHostLimitFactor bounds how much further than a dominant stream's viewers other newcomers may fill a shared host.
	maxHostLimitFactor = 1.05
)

// getHeadroom returns how many times unit, which takes rate of the link, can be added before some resource reaches the
// limit of priority. It is negative above a limit, and +Inf if unit needs nothing. Every decision about capacity is
// made by this function.
func (l *Ledger) getHeadroom(priority Priority, unit *resource.Load, rate float64) float64 {
	count := l.getOwnHeadroom(priority, unit, rate)
	// What keeps the host of an empty relay busy may be the start of its nodes, and one seller adds little.
	isFirstSeller := priority == PrioritySeller && l.GetReserved() == 0
	if priority < PriorityKeep && !isFirstSeller {
		limitFactor := min(l.shares[priority]/l.shares[PriorityCrowd], maxHostLimitFactor)
		count = min(count, l.resources.GetHostHeadroom(l.getLoad(), *unit, limitFactor))
	}
	if priority == PriorityOptional && l.intake.isSaturated() {
		count = min(count, 0) // optional work would delay handshakes
	}
	return l.scaleHeadroom(priority, count, rate)
}

// getOwnHeadroom is the part of getHeadroom that the relay's link and process set.
func (l *Ledger) getOwnHeadroom(priority Priority, unit *resource.Load, rate float64) float64 {
	count := l.resources.GetHeadroomBelow(l.getLoad(), *unit, l.shares.getMaxUsage(priority))
	if rate > 0 {
		count = min(count, (l.shares[priority]*l.link.rate-l.GetReserved())/rate)
	}
	return count
}

// GetOwnFree is GetFree without the limit that the relays of a host share.
func (l *Ledger) GetOwnFree(priority Priority) float64 {
	unit, rate := l.getTypicalNewcomer()
	if count := l.getOwnHeadroom(priority, &unit, rate); count >= 0 {
		return l.scaleHeadroom(priority, count, rate) * rate
	}
	return l.GetFree(priority)
}

// GetFree returns the rate of the typical newcomers that fit at priority. Above its limit it is negative, by the rate
// of the present load that must leave.
func (l *Ledger) GetFree(priority Priority) float64 {
	unit, rate := l.getTypicalNewcomer()
	count := l.getHeadroom(priority, &unit, rate)
	if count >= 0 {
		return count * rate
	}
	load, reserved := l.getLoad(), l.GetReserved()
	if reserved <= 0 {
		return 0
	}
	return max(min(l.getHeadroom(priority, &load, reserved), 0), -1) * reserved
}

// GetExcess returns the rate that must leave an overloaded relay. One whose process can carry less than half of its
// load has failed, and keeps nobody: the rest would wait behind its backlog, and its streams cost as much as before.
func (l *Ledger) GetExcess() float64 {
	if l.hasCollapsed() {
		return l.GetReserved()
	}
	return -l.GetFree(PriorityDrain)
}

func (l *Ledger) hasCollapsed() bool {
	return -l.GetFree(PriorityDrain) > l.GetReserved()/2 && l.resources.IsShort(l.getLoad())
}

// GetFreeCores returns the Cost.Cores that can be added while the other entries stay below the limit of priority.
func (l *Ledger) GetFreeCores(priority Priority) float64 {
	neededCores := l.resources.GetUsage(l.getLoad()).CPU * l.resources.GetCores() / l.shares.getMaxUsage(priority).CPU
	return l.coreLimit - l.totals[KindTranscode].Cores - neededCores
}

// Fits reports whether there is capacity at priority for a new entry with cost.
func (l *Ledger) Fits(priority Priority, cost Cost) bool {
	var unit resource.Load
	cost.addTo(&unit, 1)
	return l.getHeadroom(priority, &unit, cost.Rate) >= 1 || l.isWithinReserve(priority, cost.Rate)
}

// isWithinReserve reports whether a resume of rate fits in the reserve that was left beside the latest newcomer. What
// the same entries cost in CPU varies by more than that reserve, so it holds while the relay keeps up. After that it
// holds only for a client that would otherwise be queued.
func (l *Ledger) isWithinReserve(priority Priority, rate float64) bool {
	switch {
	case priority < PriorityResume:
		return false
	case priority == PriorityResume && (l.isLate || l.resources.IsShort(l.getLoad())):
		return false
	}
	limit := min(l.acceptedRate/l.shares[PriorityCrowd], l.link.rate) * l.shares[priority]
	return l.GetReserved()+rate <= limit
}

// RecordNewcomer follows the Open of an entry that has left the failover reserve free.
func (l *Ledger) RecordNewcomer() { l.acceptedRate = l.GetReserved() }

// FitsChange reports whether there is capacity at priority in each resource of which next needs more than current.
func (l *Ledger) FitsChange(priority Priority, current, next Cost) bool {
	var increase resource.Load
	next.addTo(&increase, 1)
	current.addTo(&increase, -1)
	isIncrease := false
	for class, amount := range increase {
		increase[class] = max(amount, 0)
		isIncrease = isIncrease || amount > 0
	}
	rate := next.Rate - current.Rate
	return !isIncrease || l.getHeadroom(priority, &increase, rate) >= 1 || l.isWithinReserve(priority, rate)
}

// RecordViewerRequest counts what a viewer has requested into the typical newcomer.
func (l *Ledger) RecordViewerRequest(cost Cost) {
	weight := typicalWeight
	if l.typicalRate == 0 {
		weight = 1
	}
	for class := range l.typical {
		l.typical[class] *= 1 - weight
	}
	cost.addTo(&l.typical, weight)
	l.typicalRate += weight * (cost.Rate - l.typicalRate)
}

// GetTypicalRate returns the mean rate that recent viewers have requested, or 0 if none has.
func (l *Ledger) GetTypicalRate() float64 { return l.typicalRate }

// getTypicalNewcomer takes the next clients for sellers until a viewer has asked.
func (l *Ledger) getTypicalNewcomer() (unit resource.Load, rate float64) {
	if l.typicalRate > 0 {
		return l.typical, l.typicalRate
	}
	sellers := l.totals[KindSeller]
	rate = cmp.Or(sellers.Rate/max(float64(sellers.Count), 1), assumedSellerShare*l.link.rate)
	Cost{Kind: KindSeller, Rate: rate}.addTo(&unit, 1)
	return unit, rate
}

// GetCoreLimit returns the cores of the process and its children together, or 0 before the first Observe.
func (l *Ledger) GetCoreLimit() float64 { return l.coreLimit }

// GetLinkRate returns the configured egress rate, or less while the link is found to be slower.
func (l *Ledger) GetLinkRate() float64 { return l.link.rate }

// IsLate reports whether admitted sessions were behind schedule at the latest Observe. Nothing should be added then.
func (l *Ledger) IsLate() bool { return l.isLate || l.mayBeCut }

// GetRedirectRate returns the redirected newcomers per second whose handshakes the CPU can answer. It may be +Inf.
func (l *Ledger) GetRedirectRate() float64 {
	m := &l.intake
	if m.usedCores <= busyCPUShare*m.cores || m.intakeCores <= 0 {
		return math.Inf(1)
	}
	connectionTime := min(m.intakeCores/m.connectionRate, maxConnectionTime)
	return max(m.redirectedRate+(redirectCPUShare*m.cores-m.usedCores)/connectionTime, 0)
}
