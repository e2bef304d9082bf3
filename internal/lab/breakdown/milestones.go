package breakdown

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	// The audience surges or falls while it changes by surgeStepShare of its peak in a second.
	surgeStepShare = 0.015
	// A queue or a lowered audience below negligibleShare of the demand counts as none: joins are always in flight.
	negligibleShare = 0.02
	// An ideal autoscaler orders idealOrderDelayS after the opening, and drains a relay in idealDrainS.
	idealOrderDelayS, idealDrainS = 2, 5
	// payloadShare is the share of a link that carries payload, as in the timeline's capacity.
	payloadShare = 0.92
)

// sale is the audience's largest surge, in seconds of the run. fallS is the run's end if the audience stays.
type sale struct{ openingS, fallS int }

// findSale takes the demand at the end of each second.
func findSale(demand []float64) sale {
	if len(demand) == 0 {
		return sale{}
	}
	peak := slices.Max(demand)
	minStep := surgeStepShare * peak
	nearPeakS := slices.IndexFunc(demand, func(count float64) bool { return count >= 0.9*peak })
	found := sale{openingS: nearPeakS, fallS: len(demand)}
	for found.openingS > 1 && demand[found.openingS-1]-demand[found.openingS-2] > minStep {
		found.openingS--
	}
	hasFallen := func(count float64) bool { return count < 0.8*peak }
	if offset := slices.IndexFunc(demand[nearPeakS:], hasFallen); offset >= 0 {
		found.fallS = nearPeakS + offset
		for found.fallS > 1 && demand[found.fallS-2]-demand[found.fallS-1] > minStep {
			found.fallS--
		}
	}
	return found
}

// formatEnd returns the seconds from the opening until isPending holds for the last time.
func (s sale) formatEnd(isPending func(second int) bool) string {
	for second := s.fallS - 1; second >= s.openingS; second-- {
		if !isPending(second) {
			continue
		}
		if second == s.fallS-1 {
			return "never"
		}
		return fmt.Sprint(second + 1 - s.openingS)
	}
	return "0"
}

func (r *run) tabulateMilestones() Table {
	s, timeline := r.Context.Scenario, r.Timeline
	table := Table{
		Title:   fmt.Sprintf("The surge from %d s, in seconds", r.sale.openingS),
		Columns: []string{"Until", "Measured", "Limit", "How the limit is counted"},
	}
	if len(timeline.Demand) == 0 {
		return table
	}
	cloud := cmp.Or(s.Topology.Cloud, &scenario.Cloud{})
	bootTimes, ownedKbps := r.listIdealBootTimes(cloud), sumOwnedKbps(s)
	isShortOf := func(kbpsPerViewer float64) func(int) bool {
		return func(second int) bool {
			bootedCount, _ := slices.BinarySearch(bootTimes, float64(second+1))
			capacityKbps := ownedKbps + float64(bootedCount)*cloud.Mbps*1000*payloadShare
			return capacityKbps < (1-negligibleShare)*timeline.Demand[second]*kbpsPerViewer
		}
	}
	hasQueue := func(second int) bool { return timeline.Queued[second] > negligibleShare*timeline.Demand[second] }
	isLowered := func(second int) bool { return hasQueue(second) || r.getLoweredShare(second) > negligibleShare }
	lowerShare := s.Viewers.AcceptLowerShare
	leastKbps := lowerShare*s.Renditions[0].Kbps + (1-lowerShare)*s.GetMeanKbps()
	table.Rows = [][]string{{
		"98% are admitted", r.sale.formatEnd(hasQueue), r.sale.formatEnd(isShortOf(leastKbps)),
		"Edge links are full with no reserve, all who accept it start low, and the whole quota is ordered " +
			"after 2 s or when announced",
	}, {
		"98% have their rendition", r.sale.formatEnd(isLowered), r.sale.formatEnd(isShortOf(s.GetMeanKbps())),
		"The same, at the requested renditions",
	}}
	if row := r.describeLastReturn(ownedKbps); row != nil {
		table.Rows = append(table.Rows, row)
	}
	return table
}

// getLoweredShare returns the share of the on-time segments that are below the requested mix of renditions.
func (r *run) getLoweredShare(second int) (loweredShare float64) {
	var totalCount, count, requestedShare float64
	for _, rendition := range r.Timeline.Renditions {
		totalCount += rendition.Values[second]
	}
	for index, rendition := range r.Timeline.Renditions {
		count += rendition.Values[second]
		requestedShare += r.Context.Scenario.Renditions[index].Share
		loweredShare = max(loweredShare, count/max(totalCount, 1)-requestedShare)
	}
	return loweredShare
}

// describeLastReturn returns nil unless the audience falls and a cloud relay was running then.
func (r *run) describeLastReturn(ownedKbps float64) []string {
	demand, fallS := r.Timeline.Demand, r.sale.fallS
	if fallS >= len(demand) || r.Timeline.CloudRunning[fallS] == 0 {
		return nil
	}
	fall := sale{openingS: fallS, fallS: len(demand)}
	isRented := func(second int) bool { return r.Timeline.CloudRunning[second] > 0 }
	isNeeded := func(second int) bool {
		demandAtDrainStart := demand[max(0, second-idealDrainS-1)]
		return second < fallS+idealDrainS || demandAtDrainStart*r.Context.Scenario.GetMeanKbps() > ownedKbps
	}
	return []string{
		fmt.Sprintf("The last cloud relay is returned, from the fall at %d s", fallS),
		fall.formatEnd(isRented), fall.formatEnd(isNeeded), "Demand fits the edges, and a drain takes 5 s",
	}
}

// sumOwnedKbps returns the nominal payload rate of the edges. The central relays' links carry sellers and copies.
func sumOwnedKbps(s *scenario.Scenario) float64 {
	mbps := 0.0
	for _, edge := range s.ListEdges() {
		mbps += edge.Mbps
	}
	return mbps * 1000 * payloadShare
}

// listIdealBootTimes returns, in ascending order, when each relay of the quota would be up if all were ordered at once.
func (r *run) listIdealBootTimes(cloud *scenario.Cloud) []float64 {
	orderS := float64(r.sale.openingS + idealOrderDelayS)
	for _, announced := range r.Context.Scenario.Sales {
		orderS = min(orderS, announced.AnnouncedS)
	}
	times := make([]float64, cloud.Initial)
	for index := 0; index < cloud.Quota-cloud.Initial && len(cloud.BootS) > 0; index++ {
		if boot := cloud.BootS[index%len(cloud.BootS)]; boot.Fail {
			times = append(times, math.Inf(1))
		} else {
			times = append(times, orderS+boot.Seconds)
		}
	}
	slices.Sort(times)
	return times
}
