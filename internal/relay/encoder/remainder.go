package encoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// Once the sender has left, its epoch may take grantTimeout to get a grant. A later grant could supersede the sender's
	// next connection, which asks for its own after one segment. With a grant it may wait in the queue for finishTimeout.
	grantTimeout  = 500 * time.Millisecond
	finishTimeout = 10 * time.Second
	// continuationDelay is how long a continuation stays on standby before its first chunk. A connection that has waited
	// for the directory or the halls too, and has a lower epoch, attaches meanwhile and so fences the continuation.
	continuationDelay = 3 * time.Second

	remainderPollInterval = 50 * time.Millisecond
)

func (b *broadcaster) getAckTimeout() time.Duration {
	return cmp.Or(b.options.Publisher.AckTimeout, client.DefaultAckTimeout)
}

func (b *broadcaster) newRemainderError() error {
	return fmt.Errorf("the input ended before the cluster admitted the broadcast, and its last %v are not stored", b.getBacklogDuration().Round(time.Millisecond))
}

// sendRemainder sends what is held back when the input ends. After grantTimeout it leaves a reopening to storeRemainder.
func (b *broadcaster) sendRemainder() error {
	if b.clock.origin.IsZero() {
		return media.NewInputError("the input ended before its first keyframe or audio frame")
	}
	endedAt := time.Now()
	for leftAt := endedAt; ; {
		if err := b.sendBacklog(remainderPollInterval); err != nil || b.opening == nil || b.isReopening() && time.Since(endedAt) > grantTimeout {
			return err
		}
		if b.isSenderWaiting() {
			b.current.progress.hasInputEnded.Store(!b.isReopening())
			leftAt = time.Now()
		}
		elapsed := time.Since(leftAt)
		if time.Since(endedAt) > max(b.getAckTimeout(), finishTimeout) || elapsed > finishTimeout || elapsed > grantTimeout && !b.current.progress.hasGrant.Load() {
			return b.newRemainderError()
		}
	}
}

func (b *broadcaster) isSenderWaiting() bool {
	select {
	case <-b.options.senderDone:
		return false
	default:
		return b.options.ConfirmsStorage
	}
}

// isReopening reports whether an epoch after the first is being opened.
func (b *broadcaster) isReopening() bool { return b.opening != nil && b.lastPublisher != nil }

// finishReopening stores the backlog of an input that ended with inputErr during a reopening, and then finishes the
// broadcast. It does so in the background unless the sender waits for the result.
func (b *broadcaster) finishReopening(ctx context.Context, inputErr error) error {
	isConfirmed := b.options.ConfirmsStorage
	b.remainder = b.options.remainders.addRemainder(b.options.Publisher.Stream)
	if inputErr == io.EOF && b.isSenderWaiting() {
		return b.finishInput(ctx, cmp.Or(b.storeRemainder(ctx), inputErr))
	}
	stops := b.options.stops
	b.options.ConfirmsStorage = false
	stops.Go(func() {
		err := b.callGuarded(func() error { return b.storeRemainder(stops.ctx) })
		var extensionErr error
		if err != nil && b.current.publisher == nil {
			extensionErr = b.callGuarded(func() error { return b.extendSuspendedEpoch(stops.ctx) })
		}
		if err != nil && len(b.backlog) > 0 || extensionErr != nil {
			b.logger.Warn("the backlog of an encoder that has left is not stored", "duration", b.getBacklogDuration(), "error", errors.Join(err, extensionErr))
			stops.lostCount.Add(b.countBacklogSegments())
		}
		b.finishInput(stops.ctx, cmp.Or(err, inputErr)) // only the log reports errors
	})
	switch {
	case inputErr != io.EOF:
		return inputErr
	case isConfirmed:
		return fmt.Errorf("the sender left during a reopening, so its input is not confirmed: %w", context.Canceled)
	}
	return nil
}

// storeRemainder sends the backlog in continuations: epochs that the halls refuse once any other has followed the
// input's previous one. An epoch that is already queued keeps its grant, which is lower than any later connection's.
func (b *broadcaster) storeRemainder(ctx context.Context) error {
	defer b.remainder.settle()
	b.inputLost = false
	b.gate.disarm(true)
	if !b.current.progress.hasGrant.Load() {
		b.cancelOpen(nil)
		result := <-b.opening
		b.openContext, b.cancelOpen = context.WithCancelCause(ctx)
		if result.publisher != nil || isFenced(result.err) {
			b.opening <- result
		} else {
			b.openEpoch(epoch{})
		}
	}
	for deadline := time.Now().Add(b.getAckTimeout() + continuationDelay); time.Now().Before(deadline); {
		if err := b.sendBacklog(remainderPollInterval); err != nil || b.opening == nil {
			return err
		} else if b.current.progress.hasGrant.Load() { // the next connection must not wait for a queue
			b.remainder.settle()
		}
	}
	return b.newRemainderError()
}

// extendSuspendedEpoch stores a backlog that gets no epoch of its own in the previous one, as far as it can be converted to
// that layout and is within the token's bitrate. A backfill is never shown, so its bitrates are limited only within each segment.
func (b *broadcaster) extendSuspendedEpoch(ctx context.Context) (err error) {
	unopened, extension := b.current, &b.current
	defer func() { b.current = unopened }()
	b.current, b.discontinuityNumber, b.needsAnchor = b.suspended, b.suspendedDiscontinuityNumber, true
	if extension.publisher, err = extension.publisher.extendEpoch(); err != nil {
		return err
	}
	return errors.Join(b.writeExtension(), extension.publisher.Suspend(ctx))
}

// writeExtension writes the backlog, of which nothing is sent, to the current epoch as a backfill.
func (b *broadcaster) writeExtension() (err error) {
	extension := &b.current
	tokenLimiter, lossErr, droppedCount := extension.newLimitLimiter(), media.ConvertChunks(b.backlog, extension.layout), 0
	for err == nil && b.sentCount < len(b.backlog) && b.backlog[b.sentCount].Layout == extension.layout {
		chunk := &b.backlog[b.sentCount]
		if b.sentCount == 0 {
			extension.limiter = extension.newLimiter()
		}
		if fits := extension.limiter.Charge(&chunk.Chunk) == nil; fits && tokenLimiter.Charge(chunk.OmitRepeatedSizes()) == nil {
			err = b.writeChunk(chunk)
		} else if fits {
			break
		} else if b.sentCount == 0 {
			var count int
			count, err = b.shrinkFirstChunk()
			droppedCount += count
		} else if err = b.closeSegment(); err == nil {
			err = b.restartSegment(b.getFirstSegment())
		}
	}
	if droppedCount > 0 {
		lossErr = errors.Join(lossErr, fmt.Errorf("%d pictures exceed %v of the declared bitrate, or depend on one that does", droppedCount, wire.IngestBurst))
	}
	return errors.Join(lossErr, err, b.closeSegment())
}

// shrinkFirstChunk splits the backlog's first chunk, which exceeds the current epoch's burst allowance. If that chunk has
// only one picture, it drops the picture and its dependents from the renditions that are too large, and returns their number.
func (b *broadcaster) shrinkFirstChunk() (droppedCount int, err error) {
	halves, err := media.SplitChunk(&b.backlog[0])
	if halves != nil {
		b.backlog = slices.Replace(b.backlog, 0, 1, halves...)
		return 0, nil
	}
	for index := 0; index < len(b.current.renditions) && err == nil; index++ {
		limiter, chunk := wire.NewBitrateLimiter(b.current.renditions[index:index+1]), b.backlog[0].Chunk
		if chunk.Parts = chunk.Parts[index : index+1]; limiter.Charge(&chunk) != nil {
			var count int
			if count, err = media.DropPictures(b.backlog, index); count == 0 && err == nil {
				err = fmt.Errorf("the audio of one chunk exceeds %v of the declared bitrate", wire.IngestBurst)
			}
			droppedCount += count
		}
	}
	return droppedCount, err
}

// delayContinuation returns publisher after continuationDelay, unless the halls have fenced it by then. A successor ends
// the delay, since it supersedes every other connection in any case.
func (r *pendingRemainder) delayContinuation(ctx context.Context, publisher epochPublisher) openResult {
	select {
	case <-r.hasSuccessor.Done():
	case <-time.After(continuationDelay):
	case <-ctx.Done():
	}
	if err := cmp.Or(publisher.Err(), ctx.Err()); err != nil {
		publisher.Suspend(ctx) // it has no segment
		return openResult{err: err}
	}
	return openResult{publisher: publisher}
}
