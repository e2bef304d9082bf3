package autoscale

import (
	"math"
	"time"
)

const (
	// A burst is measured over burstWindow and assumed to last burstHorizon more.
	// Extrapolating it for a whole boot time would order the quota at every step.
	burstWindow  = 3 * time.Second
	burstHorizon = 5 * time.Second
	// Growth within burstWindow is a burst only if it exceeds minBurstShare of demand
	// and failoverFactor times the largest relay's load. Less may be clients that
	// two relays report, during a handoff or after a failure.
	minBurstShare  = 0.05
	failoverFactor = 1.25
	// Growth is sustained when it shows in each of trendWindowCount consecutive
	// windows. Only sustained growth is extrapolated for a whole boot time. With
	// longer windows, two steps in a row would pass for it.
	trendWindow      = 5 * time.Second
	trendWindowCount = 8
)

type sample struct {
	at    time.Time
	value float64
}

// history is a series of samples, oldest first.
type history []sample

// addSample appends a sample and keeps just enough to cover retention.
func (h *history) addSample(at time.Time, value float64, retention time.Duration) {
	*h = append(*h, sample{at, value})
	for len(*h) > 1 && at.Sub((*h)[1].at) >= retention {
		*h = (*h)[1:]
	}
}

// getValueAt returns the last value at or before at, or the oldest one.
func (h history) getValueAt(at time.Time) float64 {
	value := h[0].value
	for _, s := range h {
		if s.at.After(at) {
			break
		}
		value = s.value
	}
	return value
}

// getMaximumSince returns the largest value that was in effect from since onward.
func (h history) getMaximumSince(since time.Time) float64 {
	maximum := h.getValueAt(since)
	for _, s := range h {
		if s.at.After(since) {
			maximum = max(maximum, s.value)
		}
	}
	return maximum
}

// forecaster extrapolates the growth of demand. It sums each relay's change
// between consecutive observations, so a relay that starts or stops reporting
// is not mistaken for a change in demand.
type forecaster struct {
	previousDemand map[string]float64
	totalGrowth    float64
	growth         history
}

func (f *forecaster) addObservation(now time.Time, relays []Relay) {
	demandByRelay := make(map[string]float64, len(relays))
	for _, relay := range relays {
		previous, known := f.previousDemand[relay.ID]
		switch {
		case relay.Phase == Ordered:
			// A new instance starts empty, so the load that moves to it cancels out.
			demandByRelay[relay.ID] = 0
		case relay.isFresh():
			demandByRelay[relay.ID] = relay.getDemand()
			if known {
				f.totalGrowth += relay.getDemand() - previous
			}
		case known && !relay.Reported:
			demandByRelay[relay.ID] = previous
		}
	}
	f.previousDemand = demandByRelay
	f.growth.addSample(now, f.totalGrowth, trendWindow*trendWindowCount)
}

// predictGrowth returns the expected rise in demand over horizon; never negative.
func (f *forecaster) predictGrowth(now time.Time, t totals, horizon time.Duration) float64 {
	sustainedSlope := math.Inf(1)
	for index := range trendWindowCount {
		end := now.Add(-time.Duration(index) * trendWindow)
		sustainedSlope = min(sustainedSlope, f.measureSlope(end, trendWindow))
	}
	growth := max(0, sustainedSlope*horizon.Seconds())
	noise := max(minBurstShare*t.demand, failoverFactor*t.largestLoad)
	if burstSlope := f.measureSlope(now, burstWindow); burstSlope*burstWindow.Seconds() > noise {
		growth = max(growth, burstSlope*min(horizon, burstHorizon).Seconds())
	}
	return growth
}

func (f *forecaster) measureSlope(end time.Time, window time.Duration) float64 {
	return (f.growth.getValueAt(end) - f.growth.getValueAt(end.Add(-window))) / window.Seconds()
}
