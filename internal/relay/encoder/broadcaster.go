package encoder

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// openWait is how long a live input is left unread for its first epoch. After that it is read into the backlog.
	openWait = 1500 * time.Millisecond
	// pollInterval is how often a wait looks at the publisher.
	pollInterval = 10 * time.Millisecond
)

// broadcaster drives one input's broadcasting.Machine with a clock and a client.Publisher.
type broadcaster struct {
	options Options
	logger  *slog.Logger
	open    openFunc
	gate    *dialGate
	machine *broadcasting.Machine

	// waitContext ends the waits for an admission. cancelWait does so with a *wire.Refusal, to fail the input.
	waitContext context.Context
	cancelWait  context.CancelCauseFunc

	opening       *opening      // nil unless the first epoch is being opened
	publisher     showPublisher // nil until it is open
	hasInputEnded atomic.Bool   // see client.PublisherOptions

	storage    storageLedger
	burstSizes [segment.MaxRenditions]atomic.Int64 // of machine, for the packager's goroutine
}

func newBroadcaster(ctx context.Context, options Options, open openFunc) *broadcaster {
	b := &broadcaster{options: options, open: open, logger: options.Logger.With("stream", options.Publisher.Stream)}
	b.waitContext, b.cancelWait = context.WithCancelCause(ctx)
	b.gate = newDialGate(options.Publisher.Dial)
	b.machine = broadcasting.New(broadcasting.Config{
		Bitrates: options.Bitrates, TokenBitrate: auth.PeekPublishRight(options.Publisher.Token).Bitrate,
		IsRecorded: options.Recorded, ConfirmsStorage: options.ConfirmsStorage, Open: b.startOpening, Logger: b.logger,
	})
	return b
}

// getBurstSize is media.Packager.GetBurstSize. It is safe for concurrent use.
func (b *broadcaster) getBurstSize(renditionIndex int) int {
	return int(b.burstSizes[renditionIndex].Load())
}

func (b *broadcaster) copyBurstSizes() {
	for index := range b.burstSizes {
		b.burstSizes[index].Store(int64(b.machine.GetBurstSize(index)))
	}
}

// addChunk passes input to the machine when it is due, and then holds the input for as long as it should wait.
func (b *broadcaster) addChunk(ctx context.Context, input broadcasting.Input) error {
	defer b.copyBurstSizes()
	if b.options.Recorded && input.Offset == 0 {
		if err := b.storage.waitForBufferSpace(ctx, &b.options.Publisher); err != nil {
			return err
		}
	}
	delay := b.machine.GetDelay(time.Now(), &input.Chunk)
	if err := sleep(ctx, delay); err != nil {
		return err
	}
	if err := b.pollOpening(0); err != nil {
		return err
	}
	wasOpening, addedAt := b.machine.IsOpening(), time.Now()
	if err := b.machine.AddChunk(addedAt, input); err != nil {
		return err
	}
	if err := b.waitWhile(b.machine.IsBorrowing); err != nil {
		return err
	}
	isAheadAndConfirmed := delay > 0 && b.options.ConfirmsStorage
	switch {
	case b.options.Recorded:
		return b.waitWhile(b.isWaiting)
	case isAheadAndConfirmed && (b.machine.IsBacklogFull() || b.isChangeWaiting()):
		err := b.waitWhile(b.isWaiting)
		b.machine.PostponeInput(time.Since(addedAt))
		return err
	case b.machine.IsOpening() && !wasOpening && !input.IsFlushed:
		return b.waitWhile(func() bool { return b.machine.IsOpening() && time.Since(addedAt) < openWait })
	}
	b.machine.TrimBacklog()
	return nil
}

// isChangeWaiting reports whether the chunks go to an epoch after the first that is not admitted yet.
func (b *broadcaster) isChangeWaiting() bool { return b.publisher != nil && !b.machine.IsAdmitted() }

// isWaiting reports whether the latest chunk has yet to reach an epoch that is admitted.
func (b *broadcaster) isWaiting() bool { return b.machine.IsBlocked() || b.isChangeWaiting() }

// waitWhile advances the machine for as long as condition holds, or until the first error.
func (b *broadcaster) waitWhile(condition func() bool) error {
	for condition() {
		if err := b.pollOpening(pollInterval); err != nil {
			return err
		}
		if err := b.machine.Advance(time.Now()); err != nil {
			return err
		}
	}
	return nil
}

// sleep returns an error if ctx ends first.
func sleep(ctx context.Context, delay time.Duration) error {
	if delay <= 0 {
		return nil
	}
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
