package breakdown

import (
	"fmt"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// fleetRates sums the live edges and cloud relays in one second, in wire bytes per second.
type fleetRates struct{ link, limit, reserved float64 }

func (r *run) sumFleetRates(sample nodeSample) (rates fleetRates) {
	for _, sampled := range sample.Nodes {
		node := r.nodes[sampled.ID]
		servesViewers := node.Tier == scenario.TierEdge || node.Tier == scenario.TierCloud
		if servesViewers && sampled.Live && sampled.LastReport != nil {
			rates.link += config.ConvertMbps(r.Context.Scenario.ScaleMbps(node.Mbps))
			rates.limit += sampled.LastReport.Limit
			rates.reserved += sampled.LastReport.Reserved
		}
	}
	return rates
}

// tabulateGoodputLoss compares the bytes that arrived on time with the demand, as far as the links of the live edges
// and cloud relays hold it. It covers the first goodput window, or else the sale.
func (r *run) tabulateGoodputLoss() Table {
	s := r.Context.Scenario
	fromS, toS := float64(r.sale.openingS), float64(r.sale.fallS)
	if len(s.Expect.Goodput) > 0 {
		fromS, toS = s.Expect.Goodput[0].FromS, s.Expect.Goodput[0].ToS
	}
	convertKbps := func(kbps float64) float64 { return config.ConvertMbps(s.ScaleMbps(kbps/1000)) / payloadShare }
	var ceiling, delivered, undelivered, freeWithQueue, freeWithoutQueue, heldBack float64
	for _, sample := range r.nodeSamples {
		second := int(sample.Second)
		if sample.Second < fromS || sample.Second >= toS || second >= len(r.Timeline.Demand) || len(sample.Nodes) == 0 {
			continue
		}
		fleet, demandCount, onTimeRate := r.sumFleetRates(sample), r.Timeline.Demand[second], 0.0
		for index, rendition := range r.Timeline.Renditions {
			onTimeRate += rendition.Values[second] * convertKbps(s.Renditions[index].Kbps)
		}
		// Each cause takes the part of the ceiling between its bound and the previous cause's.
		secondCeiling, assigned := min(fleet.link, demandCount*convertKbps(s.GetMeanKbps())), 0.0
		takeUpTo := func(bound float64) float64 {
			part := max(0, min(bound, secondCeiling)-assigned)
			assigned += part
			return part
		}
		ceiling += secondCeiling
		delivered += takeUpTo(onTimeRate)
		undelivered += takeUpTo(fleet.reserved)
		if r.Timeline.Queued[second] > negligibleShare*demandCount {
			freeWithQueue += takeUpTo(fleet.limit)
		} else {
			freeWithoutQueue += takeUpTo(fleet.limit)
		}
		heldBack += takeUpTo(secondCeiling)
	}
	table := Table{
		Title:   fmt.Sprintf("The demand that the live edges and cloud relays hold, from %g to %g s", fromS, toS),
		Columns: []string{"Share", "Of it"},
	}
	if ceiling > 0 {
		table.Rows = [][]string{
			{"Delivered on time", formatPercent(delivered / ceiling)},
			{"Reserved, but not delivered on time", formatPercent(undelivered / ceiling)},
			{"Free while viewers queue", formatPercent(freeWithQueue / ceiling)},
			{"Free while viewers join or wait for an upgrade", formatPercent(freeWithoutQueue / ceiling)},
			{"Above the admission limit: the failover reserve and the margin", formatPercent(heldBack / ceiling)},
		}
	}
	return table
}
