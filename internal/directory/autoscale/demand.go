package autoscale

import (
	"math"
	"time"
)

const (
	// maxReportAge is the age beyond which a relay counts as silent.
	maxReportAge = 3 * time.Second
	// silentLoadLifetime is how long a silent relay's last load still holds back scale-in.
	silentLoadLifetime = time.Minute
	// minFreshShare is the share of relays that must report for totals to be complete.
	minFreshShare = 0.75
	// assumedLimitShare is an instance's Limit over its link rate until one reports.
	assumedLimitShare = 0.9
)

// totals sums the relays' reports at one instant.
type totals struct {
	// demand is reserved + deficit + queued, over relays with fresh reports.
	demand, queued float64
	// silentLoad is the last load of relays that recently stopped reporting.
	silentLoad float64
	// fixedCapacity is the limit of the active relays that the planner does not manage.
	fixedCapacity float64
	// rentedCapacity is the limit of the rentedCount active ones that it does.
	rentedCapacity float64
	rentedCount    int
	// largestLoad is the most that one relay has reserved; largestViewerLoad counts viewers only.
	largestLoad, largestViewerLoad float64
	// viewerDemand is the requested rate of the viewerCount attached viewers.
	viewerDemand           float64
	viewerCount            int
	relayCount, freshCount int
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
			if relay.Reported && relay.ReportAge < silentLoadLifetime {
				t.silentLoad += relay.Reserved + relay.Deficit
			}
			continue
		}
		t.freshCount++
		t.demand += relay.getDemand()
		t.queued += relay.Queued
		t.viewerDemand += relay.ViewerReserved + relay.Deficit
		t.viewerCount += relay.ViewerCount
		t.largestLoad = max(t.largestLoad, relay.Reserved)
		t.largestViewerLoad = max(t.largestViewerLoad, relay.ViewerReserved)
		switch {
		case relay.Phase == Draining:
		case isManaged(relay.ID):
			t.rentedCapacity += relay.Limit
			t.rentedCount++
		default:
			t.fixedCapacity += relay.Limit
		}
	}
	return t
}

func (t totals) isComplete() bool {
	return t.freshCount > 0 && float64(t.freshCount) >= minFreshShare*float64(t.relayCount)
}

// estimateInstanceLimit returns what one more instance is expected to admit. The
// lower bound keeps a few relays that admit nothing from inflating the order.
func (t totals) estimateInstanceLimit(instanceRate float64) float64 {
	if t.rentedCount == 0 {
		return assumedLimitShare * instanceRate
	}
	return max(t.rentedCapacity/float64(t.rentedCount), instanceRate/2)
}

// countInstances returns how many instances serve demand. Once any are needed,
// it adds capacity for the viewers of the largest relay: the failover reserve
// absorbs a failure or a drain, but newcomers wait until it is free again.
func (t totals) countInstances(demand, instanceLimit float64) int {
	shortfall := demand - t.fixedCapacity
	if !(shortfall > 0 && instanceLimit > 0) {
		return 0
	}
	return int(min(math.Ceil((shortfall+t.largestViewerLoad)/instanceLimit), math.MaxInt32))
}
