package autoscale

import "time"

const (
	// maxReportAge is the age beyond which a relay counts as silent.
	maxReportAge = 3 * time.Second
	// silentLoadLifetime is how long a silent relay's last load still holds back scale-in.
	silentLoadLifetime = time.Minute
	// minFreshShare is the share of relays that must report for totals to be complete.
	minFreshShare = 0.75
	// A queue below minQueueShare of the demand counts as none.
	minQueueShare = 0.01
)

// totals sums the relays' reports at one instant.
type totals struct {
	// demand is reserved + deficit + queued, over relays with fresh reports.
	demand, queued float64
	// domainReserve is the capacity that is needed beyond demand. It hardly depends on the number of relays.
	domainReserve float64
	// silentLoad is the last load of relays that recently stopped reporting.
	silentLoad float64
	// fixedCapacity is the limit of fixedRelays, the active relays that the planner does not manage.
	fixedCapacity float64
	fixedRelays   []Relay
	hasLinkRates  bool
	// rentedCapacity is the limit of the rentedCount active ones that it does.
	rentedCapacity       float64
	rentedCount          int
	rentedLinkRate       float64 // the sum of theirs
	rentedZeroLimitCount int     // those that admit nothing
	// largestLoad is the most that one relay has reserved; largestViewerLoad counts viewers only.
	largestLoad, largestViewerLoad float64
	// viewerDemand is the requested rate of the viewerCount attached viewers.
	viewerDemand           float64
	viewerCount            int
	relayCount, freshCount int
	// silentRentedCount is the number of managed instances without a fresh report.
	silentRentedCount int
}

func (r Relay) isFresh() bool { return r.Reported && r.ReportAge <= maxReportAge }

func (l Load) getDemand() float64 { return l.Reserved + l.Deficit + l.Queued }

func sumReports(relays []Relay, isManaged func(id string) bool) totals {
	var t totals
	for _, relay := range relays {
		if relay.Phase != Active && relay.Phase != Draining {
			continue
		}
		t.relayCount++
		if !relay.isFresh() {
			if isManaged(relay.ID) {
				t.silentRentedCount++
			}
			if relay.Reported && relay.ReportAge < silentLoadLifetime {
				t.silentLoad += relay.Reserved + relay.Deficit
			}
			continue
		}
		t.freshCount++
		t.hasLinkRates = t.hasLinkRates || relay.LinkRate > 0
		t.demand += relay.getDemand()
		t.queued += relay.Queued
		t.domainReserve += relay.DomainReserve
		t.viewerDemand += relay.ViewerReserved + relay.Deficit
		t.viewerCount += relay.ViewerCount
		t.largestLoad = max(t.largestLoad, relay.Reserved)
		t.largestViewerLoad = max(t.largestViewerLoad, relay.ViewerReserved)
		switch {
		case relay.Phase == Draining:
		case isManaged(relay.ID):
			t.rentedCapacity += relay.Limit
			t.rentedLinkRate += relay.LinkRate
			t.rentedCount++
			if relay.Limit == 0 {
				t.rentedZeroLimitCount++
			}
		default:
			t.fixedCapacity += relay.Limit
			t.fixedRelays = append(t.fixedRelays, relay)
		}
	}
	return t
}

func (t totals) hasQueue() bool { return t.queued > 0 && t.queued >= minQueueShare*t.demand }

func (t totals) isComplete() bool {
	return t.freshCount > 0 && float64(t.freshCount) >= minFreshShare*float64(t.relayCount)
}

// hasOwnedReports reports whether the totals would be complete without the silent instances. The leader is then not cut off.
func (t totals) hasOwnedReports() bool {
	t.relayCount -= t.silentRentedCount
	return t.isComplete()
}
