package admission

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// failoverWindow covers the time over which the viewers of a silent relay notice its failure.
	failoverWindow = 2 * time.Second
	// maxFailoverCount bounds the failovers, and the departures, that are kept of one window.
	maxFailoverCount = 4096
	// A count is unusual at minExcessCount and excessDeviationCount standard deviations above its Poisson mean.
	minExcessCount       = 3
	excessDeviationCount = 4
	usualCountSmoothing  = 10 * time.Second
	// Viewers that lose their own network leave every relay as fast as they arrive at it. Each departure beyond the
	// usual ones therefore cancels departureWeight failovers.
	departureWeight = 2
)

// FailureEvidence is how well a viewer's resume shows that the relay which it has left has failed.
type FailureEvidence uint8

// WeakEvidence is also that of an HLS player, which leaves its holder for any error, and of a handoff.
const (
	NoEvidence FailureEvidence = iota
	WeakEvidence
	StrongEvidence
)

// failover is one viewer's arrival from another relay.
type failover struct {
	at       time.Time
	previous Tag
	hops     int // redirects so far
	evidence FailureEvidence
}

// tagCounter counts failovers by the relay that they name.
type tagCounter struct {
	counts               map[Tag]int
	totalCount, maxCount int
}

func (t *tagCounter) add(tag Tag) {
	if t.counts == nil {
		t.counts = map[Tag]int{}
	}
	t.counts[tag]++
	t.totalCount++
	t.maxCount = max(t.maxCount, t.counts[tag])
}

// countOthers leaves out the relay that is named most, so that no failure of one relay raises the result.
func (t *tagCounter) countOthers() float64 { return float64(t.totalCount - t.maxCount) }

// failoverHistory has the failovers of the latest failoverWindow, and tells a burst of them from chance.
type failoverHistory struct {
	events      []failover  // oldest first
	departures  []time.Time // likewise, of viewers that were not asked to leave
	all, strong tagCounter
	// Moving averages of all.countOthers and of the number of departures.
	usualCount, usualDepartureCount float64
}

func (h *failoverHistory) add(event failover) {
	if len(h.events) < maxFailoverCount && event.evidence != NoEvidence {
		h.events = append(h.events, event)
		h.count(event)
	}
}

func (h *failoverHistory) count(event failover) {
	h.all.add(event.previous)
	if event.evidence == StrongEvidence {
		h.strong.add(event.previous)
	}
}

func (h *failoverHistory) recordDeparture(now time.Time) {
	if len(h.departures) < maxFailoverCount {
		h.departures = append(h.departures, now)
	}
}

// advance learns the usual count of failovers only with isUsual.
func (h *failoverHistory) advance(now time.Time, elapsed time.Duration, isUsual bool) {
	isOld := func(at time.Time) bool { return now.Sub(at) > failoverWindow }
	h.events = slices.DeleteFunc(h.events, func(event failover) bool { return isOld(event.at) })
	h.departures = slices.DeleteFunc(h.departures, isOld)
	h.all, h.strong = tagCounter{}, tagCounter{}
	for _, event := range h.events {
		h.count(event)
	}
	weight := ledger.GetSmoothingWeight(elapsed, usualCountSmoothing)
	h.usualDepartureCount += weight * (float64(len(h.departures)) - h.usualDepartureCount)
	if isUsual {
		h.usualCount += weight * (h.all.countOthers() - h.usualCount)
	}
}

// isUnusual reports whether counter has too many failovers for chance, beside explainedCount and those of one relay.
func (h *failoverHistory) isUnusual(counter *tagCounter, explainedCount float64) bool {
	meanCount := h.usualCount + explainedCount
	threshold := meanCount + excessDeviationCount*math.Sqrt(meanCount) + minExcessCount
	return counter.countOthers()-h.countCancelled() >= threshold
}

// countCancelled returns the number of failovers that this relay's own unusual departures explain.
func (h *failoverHistory) countCancelled() float64 {
	return departureWeight * max(float64(len(h.departures))-h.usualDepartureCount, 0)
}
