// Package encoder publishes a stock encoder's output through client.Publisher.
// It packages the samples, declares a peak bitrate, estimates capture times, and
// opens a new epoch when the codec parameters change or the declaration no longer fits.
package encoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

// keyframeTimeout is above the longest keyframe interval that encoders use by default.
const keyframeTimeout = 30 * time.Second

// Options configures Publish.
type Options struct {
	// Publisher says where and what to publish. Publish sets its Format and Renditions.
	Publisher client.PublisherOptions
	// Bitrates, if set, replace the first declaration of peak bit/s; see ParseBitrates.
	Bitrates []uint64
	// Recorded marks an input that can wait, such as a file. It is sent in real
	// time and none of it is dropped in the queue.
	Recorded bool
	// EndOnCancel makes the end of the context end the broadcast. Otherwise viewers wait for the host to return.
	EndOnCancel bool
	// StopWindow, if positive, is how long a broadcast stays open after source has ended, so that viewers
	// wait for an encoder that starts again. Publish then returns, and ends the broadcast in the background.
	StopWindow time.Duration
	// ConfirmsStorage is for an input whose sender takes success to mean that all of it is stored. Publish then keeps
	// what arrives before the admission, and waits for the last acknowledgements in spite of StopWindow.
	ConfirmsStorage bool
	senderDone      <-chan struct{} // with ConfirmsStorage, closed when the sender stops waiting for the result; may be nil
	stops           *stopGroup      // nil if nothing waits for the end of StopWindow
	remainders      *remainderTable // nil if the process has no other input
	spool           *spool          // may be nil
	isShuttingDown  *atomic.Bool    // makes the input fail; may be nil
	// IsDirectoryReachable may be nil if that is unknown. It must be safe for concurrent use.
	IsDirectoryReachable func() bool
	// LimitsWait is for an encoder that takes an open connection for being on air. Publish then fails instead of
	// waiting for disk space, or for longer than maxAdmissionWait.
	LimitsWait bool
	Logger     *slog.Logger
	// Metrics and Ladders may be nil.
	Metrics *Metrics
	Ladders *Ladders
}

// Publish broadcasts source until it ends or fails, the cluster stops the
// broadcast, or ctx ends. The caller must make a blocked source fail when ctx
// ends. It returns nil if source returned io.EOF and every segment was stored.
func Publish(ctx context.Context, source media.Source, options Options) error {
	return publishThrough(ctx, source, options, nil)
}

// openPublisher is an openFunc. s may be nil.
func (s *spool) openPublisher(ctx context.Context, options client.PublisherOptions) (epochPublisher, error) {
	publisher, err := client.OpenPublisher(ctx, options)
	if err != nil {
		return nil, err
	}
	s.addSource(publisher)
	return clientPublisher{publisher, s}, nil
}

func publishThrough(ctx context.Context, source media.Source, options Options, open openFunc) error {
	if open == nil {
		open = options.spool.openPublisher
	}
	options.Publisher.Format = client.FormatFMP4
	if options.remainders == nil {
		options.remainders = new(remainderTable)
	}
	if options.stops == nil {
		options.stops = &stopGroup{ctx: context.Background()}
		if options.StopWindow == 0 {
			defer options.stops.Wait()
		}
	}
	openContext, cancelOpen := context.WithCancelCause(ctx)
	b := &broadcaster{options: options, open: open, openContext: openContext, cancelOpen: cancelOpen, logger: options.Logger.With("stream", options.Publisher.Stream)}
	b.gate = newDialGate(options.Publisher.Dial)
	b.options.Publisher.Dial, b.options.Publisher.BackfillDial = b.gate.dial, b.gate.dialNetwork
	keyframes := keyframeMonitor{logger: b.logger, metrics: options.Metrics}
	defer keyframes.close()
	err := b.readSource(ctx, &watchedSource{source: source, gate: b.gate, keyframes: &keyframes, logger: b.logger, isShuttingDown: options.isShuttingDown})
	if b.isReopening() && ctx.Err() == nil && (err == io.EOF || b.inputLost) {
		return b.finishReopening(ctx, err)
	}
	return b.finishInput(ctx, err)
}

// finishInput takes the broadcast off the air after its input has ended with err, and returns the result of Publish.
func (b *broadcaster) finishInput(ctx context.Context, err error) error {
	options := &b.options
	if b.current.publisher == nil && !options.Recorded {
		b.storage.droppedDuration += b.getBacklogDuration()
	}
	ended := err == io.EOF || ctx.Err() != nil && options.EndOnCancel
	b.cancelOpen(nil)
	if err == io.EOF && options.StopWindow > 0 && b.opening == nil && b.current.publisher != nil {
		return b.startStopWindow()
	}
	finishErr := b.finish(ended)
	if ended && (b.options.ConfirmsStorage || b.options.Recorded) {
		options.stops.Wait() // for the backfills of earlier epochs
		if lossErr := b.storage.getLossError(); lossErr != nil {
			finishErr = errors.Join(finishErr, lossErr)
		}
	}
	switch {
	case !ended:
		return err
	case b.discontinuityNumber == 0: // no epoch was ever open
		return cmp.Or(finishErr, fmt.Errorf("nothing was published: stopped before a relay of %v admitted the broadcast: %w", options.Publisher.Entries, err))
	default:
		return finishErr
	}
}

// readSource returns the error that ended the input or the broadcast.
func (b *broadcaster) readSource(ctx context.Context, source *watchedSource) error {
	packager := media.Packager{SequenceNumber: media.ComputeFirstSequenceNumber(time.Now()), GetBurstSize: b.getBurstSize, GetBurstCount: b.getBurstCount}
	b.readsAfterTakeover = !b.options.ConfirmsStorage && !b.options.Recorded // any other sender learns of the loss
	sender := b.startSender(ctx, &packager)
	err := b.callGuarded(func() error { return packageSource(ctx, source, &packager, sender) })
	if err = cmp.Or(sender.close(), err); err == io.EOF {
		err = cmp.Or(b.callGuarded(b.sendRemainder), err)
	}
	b.storage.droppedFrames = packager.CountDroppedFrames()
	return b.finishTakeover(err)
}

// callGuarded returns the error of call. A panic is logged and returned, so that it ends only this broadcast.
func (b *broadcaster) callGuarded(call func() error) (err error) {
	defer panics.Recover(func(recovered *panics.Error) {
		b.logger.Error("an encoder's broadcast panicked", "cause", recovered.Cause, "stack", recovered.Stack)
		err = recovered
	})
	return call()
}

// packageSource passes the chunks of source to sender, and returns the error of either.
func packageSource(ctx context.Context, source *watchedSource, packager *media.Packager, sender *chunkSender) error {
	start := time.Now()
	lastOutput := start
	for {
		var chunks []media.Chunk
		sample, err := source.ReadSample()
		if err == nil {
			sample.ArrivalTime = time.Since(start)
			chunks, err = packager.Add(sample)
		}
		if err == nil && len(chunks) == 0 && time.Since(lastOutput) > keyframeTimeout {
			err = media.NewInputError("no keyframe arrived in %v: set the keyframe interval to 1 or 2 s", keyframeTimeout)
		}
		if err != nil {
			chunks = packager.Flush()
		}
		for index := range chunks {
			packaged := packagedChunk{
				Chunk: chunks[index], packagedAt: time.Now(), isInputLost: err != nil && err != io.EOF, isInputEnded: err != nil,
				followsSilence: source.takeSilence(),
			}
			if sendErr := sender.sendChunk(ctx, packaged); sendErr != nil {
				return sendErr
			}
			lastOutput = time.Now()
			if sender.stage == nil || !sender.stage.isTranscoding.Load() { // a transcoder needs each picture at once
				source.deferInput(&chunks[index])
			}
		}
		if err != nil {
			return err
		}
	}
}
