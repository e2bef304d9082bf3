package autoscale

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A burst is measured over burstWindow and assumed to last burstHorizon more.
	// Extrapolating it for a whole boot time would order the quota at every step.
	burstWindow  = 3 * time.Second
	burstHorizon = 2 * time.Second
	// A burst that shows in each of surgeStepCount consecutive steps is a surge, and not one jump. A surge is assumed
	// to last surgeDuration, so that its whole order is placed in its first seconds.
	surgeStep      = time.Second
	surgeStepCount = 3
	surgeDuration  = 15 * time.Second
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

// interpolateAt is getValueAt for a value that changes linearly between samples. With getValueAt, a sample that is
// a millisecond late would move a window's end by a whole PlanInterval.
func (h history) interpolateAt(at time.Time) float64 {
	nextIndex := slices.IndexFunc(h, func(s sample) bool { return s.at.After(at) })
	if nextIndex <= 0 {
		return h.getValueAt(at)
	}
	previous, next := h[nextIndex-1], h[nextIndex]
	share := at.Sub(previous.at).Seconds() / next.at.Sub(previous.at).Seconds()
	return previous.value + share*(next.value-previous.value)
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

// getMinimum returns the least value that is retained.
func (h history) getMinimum() float64 {
	return slices.MinFunc(h, func(a, b sample) int { return cmp.Compare(a.value, b.value) }).value
}

// forecaster extrapolates the growth of demand. It sums each relay's change
// between consecutive observations, so a relay that starts or stops reporting
// is not mistaken for a change in demand.
type forecaster struct {
	previousDemand map[string]float64
	totalGrowth    float64
	growth         history
	// burstStartedAt is the start of the present burst, or zero if there is none.
	burstStartedAt time.Time
}

func (f *forecaster) addObservation(now time.Time, relays []Relay, t totals) {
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
	noise := max(minBurstShare*t.demand, failoverFactor*t.largestLoad)
	if f.measureSlope(now, burstWindow)*burstWindow.Seconds() <= noise {
		f.burstStartedAt = time.Time{}
	} else if f.burstStartedAt.IsZero() {
		f.burstStartedAt = now
	}
}

// predictGrowth returns the expected rise in demand over horizon; never negative.
func (f *forecaster) predictGrowth(now time.Time, horizon time.Duration) float64 {
	growth := max(0, f.measureLeastSlope(now, trendWindow, trendWindowCount)*horizon.Seconds())
	if f.burstStartedAt.IsZero() {
		return growth
	}
	burstGrowth := f.measureSlope(now, burstWindow) * min(horizon, burstHorizon).Seconds()
	surgeTimeLeft := max(0, surgeDuration-now.Sub(f.burstStartedAt))
	surgeGrowth := f.measureLeastSlope(now, surgeStep, surgeStepCount) * min(horizon, surgeTimeLeft).Seconds()
	return max(growth, burstGrowth, surgeGrowth)
}

// measureLeastSlope returns the least slope in windowCount consecutive windows that end at now.
func (f *forecaster) measureLeastSlope(now time.Time, window time.Duration, windowCount int) float64 {
	slope := math.Inf(1)
	for index := range windowCount {
		slope = min(slope, f.measureSlope(now.Add(-time.Duration(index)*window), window))
	}
	return slope
}

func (f *forecaster) measureSlope(end time.Time, window time.Duration) float64 {
	return (f.growth.interpolateAt(end) - f.growth.interpolateAt(end.Add(-window))) / window.Seconds()
}
