// Package observe converts the directory leader's state into the planner's input.
package observe

import (
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const typicalRenditionCount = 3

// BuildObservation returns a snapshot, in ID order, at the tracker's time now.
func BuildObservation(replicated *state.State, tracker *leader.Tracker, now time.Duration) (observation autoscale.Observation) {
	var gatewayRate, broadcasterCount float64
	for _, id := range slices.Sorted(maps.Keys(replicated.Nodes)) {
		node := replicated.Nodes[id]
		if node.Role != topology.RoleRelay {
			continue
		}
		relay := autoscale.Relay{
			ID: id, Cloud: node.Tier == topology.TierCloud, Phase: autoscale.Phase(node.State),
			AutomaticDrain: node.DrainCause == state.DrainByAutoscaler,
		}
		if session := tracker.GetSession(node); session != nil && session.Reported {
			relay.Reported, relay.ReportAge, relay.Load = true, now-session.HeardAt, convertReport(&session.Report)
			gatewayRate += session.Report.GatewayRate
			broadcasterCount += float64(session.Report.Broadcasters)
		}
		observation.Relays = append(observation.Relays, relay)
	}
	for _, id := range slices.Sorted(maps.Keys(replicated.Sales)) {
		sale := replicated.Sales[id]
		observation.Sales = append(observation.Sales, autoscale.Sale{
			Stream: sale.Stream, Opens: sale.Opens, Ends: sale.Ends, ExpectedViewers: sale.ExpectedViewers,
			CurrentViewers: tracker.GetStreamTotals()[sale.Stream].ViewerCount,
			// A gateway sends every rendition to each hall; a viewer takes one.
			ViewerRate: gatewayRate / max(broadcasterCount, 1) / float64(len(topology.Halls)*typicalRenditionCount),
		})
	}
	return observation
}

func convertReport(report *topology.Report) autoscale.Load {
	return autoscale.Load{
		Limit: report.Limit, Reserved: report.ViewerRate + report.GatewayRate + report.ParentRate,
		ViewerReserved: report.ViewerRate, Deficit: report.Deficit, Queued: report.QueuedRate, ViewerCount: report.Viewers,
	}
}
