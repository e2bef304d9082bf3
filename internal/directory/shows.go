package directory

import (
	"cmp"
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/scan"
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
		t.updateShows(ctx, window)
	}
}

func (t *term) updateShows(ctx context.Context, window time.Duration) {
	update := t.tracker.PlanShows(t.getState(), window, t.getElapsed(), time.Now().UTC().Truncate(time.Millisecond))
	update.Receivers = t.webhooks.ListKeys()
	for _, part := range update.Split(scan.BatchSize) {
		if err := t.execute(ctx, state.Command{UpdateShows: part}); err != nil {
			if ctx.Err() == nil {
				t.logger.Warn("changes of shows were not committed", "count", len(update.Changes), "error", err)
			}
			return
		}
	}
	t.mutex.Lock()
	queueUpdate := t.tracker.PlanEventQueue(t.state, update.Receivers, t.getElapsed())
	t.mutex.Unlock()
	if queueUpdate != nil {
		_ = t.execute(ctx, state.Command{UpdateShows: queueUpdate}) // the next call repeats it
	}
}

// ListEvents implements webhook.Queue.
func (t *term) ListEvents(receiver string, limit int) (events []state.Event, first, lostCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tracker.CheckAuthority(t.state) != nil { // the events may be those of an outdated checkpoint
		return nil, 0, 0
	}
	return t.state.ListEvents(receiver, limit)
}

// RecordDelivery implements webhook.Queue.
func (t *term) RecordDelivery(ctx context.Context, delivery state.EventDelivery) error {
	return t.execute(ctx, state.Command{RecordDelivery: &delivery})
}
