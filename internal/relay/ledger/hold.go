package ledger

import (
	"slices"
	"time"
)

// HoldReason names the expected load for which a Hold keeps capacity.
type HoldReason uint8

// docs/internals/admission.md has the rate and the duration of each.
const (
	HoldEndedSubscriptions HoldReason = iota // subscribers that may return
	HoldOfflineViewers                       // viewers that were closed as unreachable
	HoldRefill                               // viewers in the failover reserve of any relay
	HoldIntake                               // the answers to first attempts
	HoldExpectedDemand                       // the queue, and the growth in demand
	HoldLargeLoss                            // the viewers of several failed relays, which are still arriving
	HoldDisplaced                            // those that wait here, or were lowered
	HoldDomainReserve                        // the viewers of the largest failure domain
	HoldCDNFailover                          // a copy that the CDN pulls from another relay
	HoldReasonCount
)

var holdReasonNames = [HoldReasonCount]string{
	HoldEndedSubscriptions: "ended_subscriptions",
	HoldOfflineViewers:     "offline_viewers",
	HoldRefill:             "refill",
	HoldIntake:             "intake",
	HoldExpectedDemand:     "expected_demand",
	HoldLargeLoss:          "large_loss",
	HoldDisplaced:          "displaced",
	HoldDomainReserve:      "domain_reserve",
	HoldCDNFailover:        "cdn_failover",
}

// String returns the reason's metric label.
func (r HoldReason) String() string { return holdReasonNames[r] }

// PrioritySet is a set of priorities.
type PrioritySet uint16

// Has reports whether the set contains priority.
func (s PrioritySet) Has(priority Priority) bool { return s&(1<<priority) != 0 }

// The sets of priorities that holds block.
const (
	// Upgrades is a higher rendition for a viewer that has never had it.
	Upgrades PrioritySet = 1 << PriorityUpgrade
	// NewViewerLoad is the load that viewers add to the cluster.
	NewViewerLoad = Upgrades | 1<<PriorityCrowd | 1<<PriorityNewcomer
	// NewClientLoad is the load that viewers and sellers add to the cluster.
	NewClientLoad = NewViewerLoad | 1<<PrioritySeller
	// DeferrableLoad is every priority whose client can wait, or stay at its own relay.
	DeferrableLoad PrioritySet = 1<<PriorityKeep - 1
)

// Hold is an entry for load that is expected and has no session here yet. Requests of BlockedPriorities leave its Rate
// free.
type Hold struct {
	Reason            HoldReason
	Rate              float64
	ExpiresAt         time.Time // zero for a hold that lasts until SetHold replaces it
	BlockedPriorities PrioritySet
}

// holdTable has the holds of one Ledger.
type holdTable struct {
	byReason [HoldReasonCount][]Hold
	// heldRates is the sum of the holds that block each priority.
	heldRates [priorityCount]float64
}

func (t *holdTable) sumRates() {
	clear(t.heldRates[:])
	for _, holds := range t.byReason {
		for _, hold := range holds {
			for priority := range priorityCount {
				if hold.BlockedPriorities.Has(priority) {
					t.heldRates[priority] += hold.Rate
				}
			}
		}
	}
}

// SetHold replaces all holds that have the Reason of hold. A Rate of 0 or less removes them.
func (l *Ledger) SetHold(hold Hold) {
	holds := &l.holds.byReason[hold.Reason]
	if len(*holds) == 0 && hold.Rate <= 0 {
		return
	}
	*holds = (*holds)[:0]
	if hold.Rate > 0 {
		*holds = append(*holds, hold)
	}
	l.holds.sumRates()
}

// AddHold adds hold to the others of its Reason. Consecutive holds that differ only in Rate are stored as one.
func (l *Ledger) AddHold(hold Hold) {
	holds := &l.holds.byReason[hold.Reason]
	if last := len(*holds) - 1; last >= 0 && (*holds)[last].hasSameTerms(hold) {
		(*holds)[last].Rate += hold.Rate
	} else {
		*holds = append(*holds, hold)
	}
	l.holds.sumRates()
}

func (h Hold) hasSameTerms(other Hold) bool {
	return h.ExpiresAt.Equal(other.ExpiresAt) && h.BlockedPriorities == other.BlockedPriorities
}

func (l *Ledger) expireHolds(now time.Time) {
	isExpired := func(hold Hold) bool { return !hold.ExpiresAt.IsZero() && !now.Before(hold.ExpiresAt) }
	for reason, holds := range l.holds.byReason {
		l.holds.byReason[reason] = slices.DeleteFunc(holds, isExpired)
	}
	l.holds.sumRates()
}

// GetHeldRate returns the rate that requests of priority must leave free.
func (l *Ledger) GetHeldRate(priority Priority) float64 { return l.holds.heldRates[priority] }

// SumHolds returns the rate of the holds that have reason.
func (l *Ledger) SumHolds(reason HoldReason) (rate float64) {
	for _, hold := range l.holds.byReason[reason] {
		rate += hold.Rate
	}
	return rate
}
