package directory

import (
	"cmp"
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// runShows commits the changes of shows until ctx ends.
func (t *term) runShows(ctx context.Context) {
	window := cmp.Or(t.settings.Directory.ShowWindow, timing.BroadcastGrace)
	ticker := time.NewTicker(leader.ShowInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		t.mutex.Lock()
		changes := t.tracker.PlanShows(t.state, window, t.getElapsed(), time.Now().UTC().Truncate(time.Millisecond))
		t.mutex.Unlock()
		if len(changes) == 0 {
			continue
		}
		err := t.execute(ctx, state.Command{UpdateShows: &state.ShowUpdate{Changes: changes, Receivers: t.webhooks.ListKeys()}})
		if err != nil && ctx.Err() == nil {
			t.logger.Warn("changes of shows were not committed", "count", len(changes), "error", err)
		}
	}
}

// ListEvents implements webhook.Queue.
func (t *term) ListEvents(receiver string, limit int) (events []state.Event, first, lostCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.ListEvents(receiver, limit)
}

// RecordDelivery implements webhook.Queue.
func (t *term) RecordDelivery(ctx context.Context, delivery state.EventDelivery) error {
	return t.execute(ctx, state.Command{RecordDelivery: &delivery})
}
