package encoder

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// DefaultStopWindow lets a seller press stop and start in an encoder.
	DefaultStopWindow = 10 * time.Second
	// restartAllowance follows a stop window, since an encoder that starts at its end opens its epoch only after a segment.
	restartAllowance = 2 * time.Second
)

// stopGroup cuts stop windows short when ctx ends, and waits for the publishers that close in the background.
type stopGroup struct {
	sync.WaitGroup
	ctx       context.Context
	lostCount atomic.Int64 // segments, of all its publishers
}

// startStopWindow returns an error only if Options.ConfirmsStorage is set and the input was not stored whole.
func (b *broadcaster) startStopWindow() error {
	stops := b.options.stops
	stops.Go(func() { b.finishAfterStopWindow(stops.ctx) })
	if !b.options.ConfirmsStorage {
		return nil
	}
	b.storage.waitForAcks()
	return b.storage.getLossError()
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
	if err := b.closePublisher(true); err != nil && !isFenced(err) {
		b.logger.Warn("a stopped broadcast did not end cleanly", "error", err)
	}
}
