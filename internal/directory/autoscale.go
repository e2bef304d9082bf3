package directory

import (
	"context"
	"errors"
	"fmt"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/observe"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/directory/state"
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

// autoscaleState implements autoscale.State for one term.
type autoscaleState struct{ *term }

func (a autoscaleState) Observe() autoscale.Observation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return observe.BuildObservation(a.state, a.tracker, a.getElapsed())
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
