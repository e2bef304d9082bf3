package simulate

import (
	"context"
	"time"
)

// runClock measures run time, the time since the first client, monotonically.
type runClock struct{ start time.Time }

func (c runClock) getElapsed() time.Duration { return time.Since(c.start) }

// waitUntil returns true at the given run time, or false if ctx ends first.
func (c runClock) waitUntil(ctx context.Context, instant time.Duration) bool {
	return waitFor(ctx, instant-c.getElapsed())
}

// waitFor returns true after duration, or false if ctx ends first.
func waitFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
