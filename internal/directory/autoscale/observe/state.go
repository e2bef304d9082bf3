package observe

import (
	"context"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// State implements autoscale.State with the directory's commands.
type State struct {
	Observer func() autoscale.Observation
	// Execute returns after command is committed and applied, with its error.
	Execute func(ctx context.Context, command state.Command) error
}

// Observe implements autoscale.State.
func (s State) Observe() autoscale.Observation { return s.Observer() }

// RecordInstance implements autoscale.State.
func (s State) RecordInstance(ctx context.Context, id string) error {
	return s.Execute(ctx, state.Command{RecordInstance: id})
}

// BarInstance implements autoscale.State.
func (s State) BarInstance(ctx context.Context, id string) error {
	return s.Execute(ctx, state.Command{BarInstance: id})
}

// StartDrain implements autoscale.State.
func (s State) StartDrain(ctx context.Context, id string) error {
	return s.Execute(ctx, state.Command{StartDrain: &state.Drain{NodeID: id, Cause: state.DrainByAutoscaler}})
}

// CancelDrain implements autoscale.State.
func (s State) CancelDrain(ctx context.Context, id string) error {
	return s.Execute(ctx, state.Command{CancelDrain: &state.Drain{NodeID: id, Cause: state.DrainByAutoscaler}})
}

// RemoveInstance implements autoscale.State.
func (s State) RemoveInstance(ctx context.Context, id string) error {
	return s.Execute(ctx, state.Command{RemoveInstance: id})
}
