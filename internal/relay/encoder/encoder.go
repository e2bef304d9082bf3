// Package encoder publishes a stock encoder's output through client.Publisher. It reads and packages the samples,
// adds transcoded renditions, and drives package broadcasting, which decides what each epoch declares and takes.
package encoder

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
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
	spool           *spool          // may be nil
	isShuttingDown  *atomic.Bool    // makes the input fail; may be nil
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

func publishThrough(ctx context.Context, source media.Source, options Options, open openFunc) error {
	if open == nil {
		open = options.spool.openPublisher
	}
	if options.stops == nil {
		options.stops = &stopGroup{ctx: context.Background()}
		if options.StopWindow == 0 {
			defer options.stops.Wait()
		}
	}
	b := newBroadcaster(ctx, options, open)
	keyframes := keyframeMonitor{logger: b.logger, metrics: options.Metrics}
	defer keyframes.close()
	err := b.readSource(ctx, &watchedSource{source: source, gate: b.gate, keyframes: &keyframes, logger: b.logger, isShuttingDown: options.isShuttingDown})
	return b.finishInput(ctx, err)
}

// readSource returns the error that ended the input or the broadcast.
func (b *broadcaster) readSource(ctx context.Context, source *watchedSource) error {
	packager := media.Packager{GetBurstSize: b.getBurstSize}
	packager.SequenceNumber = media.ComputeFirstSequenceNumber(time.Now())
	sender := b.startSender(ctx, &packager)
	err := b.callGuarded(func() error { return packageSource(ctx, source, &packager, sender) })
	err = cmp.Or(sender.close(), err)
	b.storage.droppedFrames = packager.CountDroppedFrames()
	return err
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
			packaged := broadcasting.Input{
				Chunk: chunks[index], PackagedAt: time.Now(), FollowsSilence: source.takeSilence(),
				IsFlushed: err != nil, IsInputLost: err != nil && err != io.EOF,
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
