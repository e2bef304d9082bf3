package autoscale

import "time"

const (
	// calendarMargin multiplies a sale's expected audience. It also covers the
	// sellers who go live with a sale, whom the calendar does not list.
	calendarMargin = 1.3
	// calendarGrace is how long after its opening a sale holds capacity. From
	// then on measured demand decides, so a sale that never comes stops costing.
	calendarGrace = 2 * time.Minute
	// minViewerSample is how many viewers make their mean rate representative.
	minViewerSample = 50
)

// calendarDemand is the demand if the sales meet their expectations. Both rates are 0 when no sale applies.
type calendarDemand struct {
	// kept has calendarMargin on every sale. ordered has it only on those that have
	// not opened: an instance ordered later would boot after the audience is known.
	ordered, kept float64
	// stream and isOpen describe the sale that adds the most.
	stream string
	isOpen bool
}

// estimateCalendarDemand considers the sales that open within lead.
func (t totals) estimateCalendarDemand(now time.Time, sales []Sale, lead time.Duration) (demand calendarDemand) {
	// Entries for one stream describe the same audience, so only the largest counts.
	growthByStream := map[string]calendarDemand{}
	largestGrowth := 0.0
	for _, sale := range sales {
		untilOpen := sale.Opens.Sub(now)
		if untilOpen > lead || untilOpen < -calendarGrace || !now.Before(sale.Ends) {
			continue
		}
		viewerRate := sale.ViewerRate
		if t.viewerCount >= minViewerSample || (viewerRate == 0 && t.viewerCount > 0) {
			viewerRate = t.viewerDemand / float64(t.viewerCount)
		}
		keptGrowth := (calendarMargin*float64(sale.ExpectedViewers) - float64(sale.CurrentViewers)) * viewerRate
		orderedGrowth := keptGrowth
		if untilOpen <= 0 {
			orderedGrowth = float64(sale.ExpectedViewers-sale.CurrentViewers) * viewerRate
		}
		counted := growthByStream[sale.Stream]
		growth := calendarDemand{ordered: max(orderedGrowth, counted.ordered), kept: max(keptGrowth, counted.kept)}
		growthByStream[sale.Stream] = growth
		demand.ordered += growth.ordered - counted.ordered
		demand.kept += growth.kept - counted.kept
		if keptGrowth > largestGrowth {
			largestGrowth, demand.stream, demand.isOpen = keptGrowth, sale.Stream, untilOpen <= 0
		}
	}
	if largestGrowth > 0 {
		// Queued viewers are not in CurrentViewers; they are taken to be the sales'.
		demand.ordered += t.demand - t.queued
		demand.kept += t.demand - t.queued
	}
	return demand
}
