package autoscale

import (
	"cmp"
	"fmt"
	"time"
)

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
	// isUnknown: a sale applies, but neither it nor any live stream gives a bitrate.
	isUnknown bool
}

// estimateCalendarDemand considers the sales that open within lead.
func (t totals) estimateCalendarDemand(now time.Time, sales []Sale, catalog Catalog, lead time.Duration) (demand calendarDemand) {
	// Entries for one stream describe the same audience, so only the largest counts.
	growthByStream := map[string]calendarDemand{}
	largestGrowth := 0.0
	for _, sale := range sales {
		untilOpen := sale.Opens.Sub(now)
		if untilOpen > lead || untilOpen < -calendarGrace || !now.Before(sale.Ends) {
			continue
		}
		viewerRate := t.estimateViewerRate(sale, catalog)
		demand.isUnknown = demand.isUnknown || viewerRate == 0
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

// estimateViewerRate returns the mean rate that a viewer of sale will request. The stream's own bitrates decide. The present
// audience only tells what share of a stream's highest rate viewers choose; without one, all choose the highest.
func (t totals) estimateViewerRate(sale Sale, catalog Catalog) float64 {
	meanRate := t.viewerDemand / float64(max(t.viewerCount, 1))
	isRepresentative := t.viewerCount >= minViewerSample
	switch {
	case sale.HighestRate > 0 && isRepresentative && catalog.WatchedHighestRate > 0:
		return max(sale.HighestRate*min(meanRate/catalog.WatchedHighestRate, 1), sale.LowestRate)
	case sale.HighestRate > 0:
		return sale.HighestRate
	case isRepresentative:
		return meanRate
	}
	return cmp.Or(catalog.MeanHighestRate, meanRate)
}

// CheckSale returns a warning if the owned relays and the quota would not carry sale, together with the present demand and
// the sales of observation that are open when it opens. It also warns if the stream's bitrates are unknown.
func CheckSale(settings Settings, observation Observation, sale Sale) (warning string) {
	isCloud := map[string]bool{}
	for _, relay := range observation.Relays {
		isCloud[relay.ID] = relay.Cloud
	}
	t := sumReports(observation.Relays, func(id string) bool { return settings.Quota > 0 && isCloud[id] })
	var concurrent []Sale
	for _, other := range observation.Sales {
		if !other.Opens.After(sale.Opens) {
			other.Opens = sale.Opens
			concurrent = append(concurrent, other)
		}
	}
	need := t.estimateCalendarDemand(sale.Opens, concurrent, observation.Catalog, 0).kept
	capacity := newCapacityModel(t, settings.InstanceRate)
	ownedCapacity := capacity.estimateFixedCapacity(0)
	plan := fmt.Sprintf("with a margin of %.0f%% and any overlapping sale, demand will be %.0f Mbit/s and owned capacity is %.0f Mbit/s",
		100*(calendarMargin-1), need*8/1e6, ownedCapacity*8/1e6)
	switch count := capacity.countInstances(need); {
	case need > ownedCapacity && (settings.Quota == 0 || settings.DisableCalendar):
		warning = plan + ", but the autoscaler or its calendar is off"
	case count > settings.Quota:
		warning = fmt.Sprintf("%s, which needs %d instances, but directory.cloud.quota is %d", plan, count, settings.Quota)
	}
	if sale.HighestRate > 0 {
		return warning
	} else if warning != "" {
		warning += "; "
	}
	return warning + fmt.Sprintf("the stream is not live and the sale states no bitrate, so the plan takes %.0f kbit/s per viewer from other streams",
		t.estimateViewerRate(sale, observation.Catalog)*8/1e3)
}
