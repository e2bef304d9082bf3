package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/autoscale"
	"github.com/vokalo-live/vokalo/internal/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// newProvider returns nil if the autoscaler is off.
func newProvider(cloud config.Cloud) (provider.Provider, error) {
	switch {
	case cloud.Quota == 0:
		return nil, nil
	case cloud.Quota < 0 || !(cloud.NodeMbps > 0):
		return nil, fmt.Errorf("quota %d and node_mbps %v must be positive", cloud.Quota, cloud.NodeMbps)
	case (len(cloud.URLs) > 0) == (len(cloud.Command) > 0):
		return nil, errors.New("set exactly one of urls and command")
	case len(cloud.URLs) > 0:
		return provider.NewClient(cloud.URLs, cloud.Secret)
	}
	return provider.NewCommand(cloud.Command)
}

// sumReserved returns the rate that a node has reserved for all duties.
func sumReserved(report *topology.Report) float64 {
	return report.ViewerRate + report.GatewayRate + report.ParentRate
}

// autoscaleState implements autoscale.State for one term.
type autoscaleState struct{ *term }

func (a autoscaleState) Observe() (observation autoscale.Observation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.getElapsed()
	for _, node := range a.state.Nodes {
		if node.Role != topology.RoleRelay {
			continue
		}
		relay := autoscale.Relay{
			ID: node.ID, Cloud: node.Tier == topology.TierCloud, Phase: autoscale.Phase(node.State),
			AutomaticDrain: node.DrainCause == state.DrainByAutoscaler,
		}
		if session := a.tracker.GetSession(node); session != nil && session.Reported {
			report := &session.Report
			relay.Reported, relay.ReportAge = true, now-session.HeardAt
			relay.Load = autoscale.Load{
				Limit: report.Limit, Reserved: sumReserved(report), ViewerReserved: report.ViewerRate,
				Deficit: report.Deficit, Queued: report.QueuedRate, ViewerCount: report.Viewers,
			}
		}
		observation.Relays = append(observation.Relays, relay)
	}
	slices.SortFunc(observation.Relays, func(a, b autoscale.Relay) int { return cmp.Compare(a.ID, b.ID) })
	for _, sale := range sortSales(a.state.Sales) {
		observation.Sales = append(observation.Sales, autoscale.Sale{
			Stream: sale.Stream, Opens: sale.Opens, Ends: sale.Ends, ExpectedViewers: sale.ExpectedViewers,
			CurrentViewers: a.tracker.GetStreamTotals()[sale.Stream].ViewerCount,
		})
	}
	return observation
}

func (a autoscaleState) RecordInstance(ctx context.Context, id string) error {
	return a.execute(ctx, state.Command{RecordInstance: id})
}

func (a autoscaleState) BarInstance(ctx context.Context, id string) error {
	return a.execute(ctx, state.Command{BarInstance: id})
}

func (a autoscaleState) StartDrain(ctx context.Context, id string) error {
	return a.startDrain(ctx, state.Drain{NodeID: id, Cause: state.DrainByAutoscaler})
}

func (a autoscaleState) CancelDrain(ctx context.Context, id string) error {
	return a.execute(ctx, state.Command{CancelDrain: &state.Drain{NodeID: id, Cause: state.DrainByAutoscaler}})
}

func (a autoscaleState) RemoveInstance(ctx context.Context, id string) error {
	return a.execute(ctx, state.Command{RemoveInstance: id})
}
