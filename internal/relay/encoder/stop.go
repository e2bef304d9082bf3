package encoder

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// DefaultStopWindow lets a seller press stop and start in an encoder.
	DefaultStopWindow = 10 * time.Second
	// restartAllowance follows a stop window, since an encoder that starts at its end opens its epoch only after a segment.
	restartAllowance = 2 * time.Second
)

// stopGroup cuts stop windows short when ctx ends, and waits for their broadcasts to end.
type stopGroup struct {
	sync.WaitGroup
	ctx context.Context
}

// startStopWindow returns an error only if Options.ConfirmsStorage is set and the input was not stored whole.
func (b *broadcaster) startStopWindow() (err error) {
	const pollInterval = 10 * time.Millisecond
	for start := time.Now(); b.options.ConfirmsStorage && b.current.progress.unackedCount.Load() > 0; time.Sleep(pollInterval) {
		if time.Since(start) >= b.options.FinishTimeout {
			err = fmt.Errorf("%d segments were not acknowledged within %v", b.current.progress.unackedCount.Load(), b.options.FinishTimeout)
			break
		}
	}
	stops := b.options.stops
	if stops == nil {
		stops = &stopGroup{ctx: context.Background()}
	}
	stops.Go(func() { b.finishAfterStopWindow(stops.ctx) })
	return err
}

// finishAfterStopWindow treats the end of the input as silence, and then ends the epoch. If the encoder
// has started again by then, its epoch has superseded this one and is not affected.
func (b *broadcaster) finishAfterStopWindow(ctx context.Context) {
	window, cancel := context.WithTimeout(ctx, b.options.StopWindow+min(b.options.StopWindow, restartAllowance))
	defer cancel()
	select {
	case <-time.After(silenceTimeout): // in which the last segments are acknowledged
		b.gate.arm()
		b.gate.block()
		<-window.Done()
		b.gate.disarm(true)
	case <-window.Done():
	}
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), b.options.FinishTimeout)
	defer cancel()
	if err := b.finish(ctx, true); err != nil && !isFenced(err) {
		b.logger.Warn("a stopped broadcast did not end cleanly", "error", err)
	}
}
