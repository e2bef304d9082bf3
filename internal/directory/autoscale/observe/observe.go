// Package observe converts the directory leader's state into the planner's input.
package observe

import (
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// BuildObservation returns a snapshot, in ID order, at the tracker's time now.
func BuildObservation(replicated *state.State, tracker *leader.Tracker, now time.Duration) (observation autoscale.Observation) {
	for _, id := range slices.Sorted(maps.Keys(replicated.Nodes)) {
		node := replicated.Nodes[id]
		if node.Role != topology.RoleRelay {
			continue
		}
		relay := autoscale.Relay{
			ID: id, Cloud: node.Tier == topology.TierCloud, Phase: autoscale.Phase(node.State),
			AutomaticDrain: node.DrainCause == state.DrainByAutoscaler, LeaseExpired: !node.Alive,
			Central: node.Tier == topology.TierCentral, LinkRate: node.EgressRate,
		}
		if session := tracker.GetSession(node); session != nil && session.Reported {
			relay.Reported, relay.ReportAge, relay.Load = true, now-session.HeardAt, convertReport(&session.Report)
			relay.IsFaulty = tracker.ShouldReplace(session)
		}
		observation.Relays = append(observation.Relays, relay)
	}
	for _, id := range slices.Sorted(maps.Keys(replicated.Sales)) {
		observation.Sales = append(observation.Sales, ConvertSale(replicated.Sales[id], tracker))
	}
	observation.IsUnconfirmed = replicated.CheckConfirmation() != nil
	if len(observation.Sales) > 0 {
		observation.Catalog = summarizeStreams(tracker.GetStreamTotals())
		observation.IsAudienceUnknown = tracker.IsAudienceUnknown(replicated, now)
	}
	return observation
}

// ConvertSale adds what tracker knows of sale's stream. Of the stated and the live bitrates it takes the
// higher, since a seller may rehearse at a lower quality.
func ConvertSale(sale state.Sale, tracker *leader.Tracker) autoscale.Sale {
	stream := tracker.GetStreamTotals().Get(sale.Stream)
	bitrates := stream.Bitrates
	if len(sale.Bitrates) > 0 && slices.Max(sale.Bitrates) > bitrates.Highest {
		bitrates = topology.BitrateRange{Lowest: slices.Min(sale.Bitrates), Highest: slices.Max(sale.Bitrates)}
	}
	return autoscale.Sale{
		Stream: sale.Stream, Opens: sale.Opens, Ends: sale.Ends, ExpectedViewers: sale.ExpectedViewers, CurrentViewers: stream.ViewerCount,
		LowestRate: getViewerRate(bitrates.Lowest), HighestRate: getViewerRate(bitrates.Highest),
	}
}

// getViewerRate returns the wire rate of a viewer of bitrate, or 0 for 0.
func getViewerRate(bitrate uint64) float64 {
	if bitrate == 0 {
		return 0
	}
	return budget.ComputeViewerCost(bitrate, false)
}

// summarizeStreams sums integers, so that the result does not depend on the map's order.
func summarizeStreams(streams leader.StreamTotals) autoscale.Catalog {
	var streamCount, viewerCount, bitrateSum, watchedBitrateSum uint64
	for _, stream := range streams.All() {
		if highest := stream.Bitrates.Highest; highest > 0 {
			streamCount, bitrateSum = streamCount+1, bitrateSum+highest
			viewerCount, watchedBitrateSum = viewerCount+uint64(stream.ViewerCount), watchedBitrateSum+highest*uint64(stream.ViewerCount)
		}
	}
	return autoscale.Catalog{
		MeanHighestRate: getViewerRate(bitrateSum / max(streamCount, 1)), WatchedHighestRate: getViewerRate(watchedBitrateSum / max(viewerCount, 1)),
	}
}

func convertReport(report *topology.Report) autoscale.Load {
	return autoscale.Load{
		Limit: report.Limit, Reserved: report.ViewerRate + report.GatewayRate + report.ParentRate,
		ViewerReserved: report.ViewerRate, Deficit: report.Deficit + report.GetCDN().Rate,
		Queued: report.QueuedRate + report.UnansweredRate, ViewerCount: report.Viewers,
		DomainReserve:  report.DomainReserve,
		IsSiteLinkFull: report.SiteLink != nil && report.SiteLink.Estimate > 0 && report.SiteLink.NewcomerFree <= 0,
	}
}
