package encoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// Once the sender has left, its first epoch may take grantTimeout to get a grant. A later grant could supersede the
	// sender's next connection, which asks for its own after one segment. A queued one gets finishTimeout.
	grantTimeout  = 500 * time.Millisecond
	finishTimeout = 10 * time.Second
	// suspendTimeout is how long an encoder's error waits for the last acknowledgements.
	suspendTimeout = 600 * time.Millisecond
)

func (b *broadcaster) getAckTimeout() time.Duration {
	return max(cmp.Or(b.options.Publisher.AckTimeout, client.DefaultAckTimeout), finishTimeout)
}

func (b *broadcaster) newBacklogError() error {
	return fmt.Errorf("the input ended before the cluster admitted the broadcast, and its last %v are not stored",
		b.machine.GetBacklogDuration().Round(time.Millisecond))
}

func (b *broadcaster) isSenderWaiting() bool {
	return b.options.ConfirmsStorage && !waitForClose(b.options.senderDone, 0)
}

// finishInput sends what is held back after the input has ended with inputErr, takes the broadcast off the air, and
// returns the result of Publish. It waits for a later epoch in the background, unless the sender waits for the result.
func (b *broadcaster) finishInput(ctx context.Context, inputErr error) error {
	b.machine.EndInput()
	if inputErr == io.EOF && b.publisher == nil {
		inputErr = cmp.Or(b.callGuarded(b.waitForFirstEpoch), inputErr)
	}
	if b.publisher == nil {
		return b.leaveAir(ctx, inputErr)
	}
	b.hasInputEnded.Store(true)
	sendErr := b.callGuarded(func() error { return b.machine.Advance(time.Now()) })
	if inputErr == io.EOF {
		inputErr = cmp.Or(b.machine.GetTakeoverError(), sendErr, inputErr)
	}
	if sendErr != nil || !b.isWaiting() {
		return b.leaveAir(ctx, inputErr)
	}
	b.gate.disarm(true) // a silence must not keep the last epoch from its admission
	if !b.machine.IsBlocked() || ctx.Err() != nil {
		return b.leaveAir(ctx, inputErr)
	} else if inputErr == io.EOF && (b.isSenderWaiting() || b.options.Recorded) {
		return b.leaveAir(ctx, cmp.Or(b.callGuarded(b.sendBacklog), inputErr))
	}
	isConfirmed, stops := b.options.ConfirmsStorage, b.options.stops
	b.options.ConfirmsStorage = false
	stops.Go(func() {
		b.leaveAir(stops.ctx, cmp.Or(b.callGuarded(b.sendBacklog), inputErr)) // only the log reports errors
	})
	switch {
	case inputErr != io.EOF:
		return inputErr
	case isConfirmed:
		return fmt.Errorf("the sender left during a reopening, so its input is not confirmed: %w", context.Canceled)
	}
	return nil
}

// waitForFirstEpoch returns nil once the input, which has ended, has a publisher.
func (b *broadcaster) waitForFirstEpoch() error {
	if !b.machine.HasInput() {
		return media.NewInputError("the input ended before its first keyframe or audio frame")
	}
	endedAt := time.Now()
	leftAt := endedAt
	err := b.waitWhile(func() bool {
		if b.isSenderWaiting() {
			b.hasInputEnded.Store(true)
			leftAt = time.Now()
		}
		timeout := grantTimeout
		if b.opening != nil && b.opening.isQueued.Load() {
			timeout = finishTimeout
		}
		return b.machine.IsOpening() && time.Since(leftAt) <= timeout && time.Since(endedAt) <= b.getAckTimeout()
	})
	if err == nil && b.publisher == nil {
		return b.newBacklogError()
	}
	return err
}

// sendBacklog waits until the publisher has taken the changes of epoch that are left.
func (b *broadcaster) sendBacklog() error {
	for deadline := time.Now().Add(b.getAckTimeout()); b.machine.IsBlocked(); {
		if time.Now().After(deadline) {
			return b.newBacklogError()
		} else if err := sleep(b.options.stops.ctx, pollInterval); err != nil {
			return err
		} else if err := b.machine.Advance(time.Now()); err != nil {
			return err
		}
	}
	return nil
}

// leaveAir takes the broadcast off the air after its input has ended with err, and returns the result of Publish.
func (b *broadcaster) leaveAir(ctx context.Context, err error) error {
	options, wasOpen := &b.options, b.publisher != nil
	b.recordUnsentMedia(err)
	isEnded := err == io.EOF || (ctx.Err() != nil && options.EndOnCancel)
	b.cancelWait(nil)
	if err == io.EOF && options.StopWindow > 0 {
		return b.startStopWindow()
	}
	if !wasOpen {
		b.publisher = b.stopOpening()
	}
	closeErr := b.closePublisher(isEnded)
	if isEnded && (options.ConfirmsStorage || options.Recorded) {
		closeErr = errors.Join(closeErr, b.storage.getLossError())
	}
	switch {
	case !isEnded:
		return err
	case !wasOpen:
		const format = "nothing was published: stopped before a relay of %v admitted the broadcast: %w"
		return cmp.Or(closeErr, fmt.Errorf(format, options.Publisher.Entries, err))
	}
	return closeErr
}

// recordUnsentMedia accounts for the media that no epoch has taken, because of cause.
func (b *broadcaster) recordUnsentMedia(cause error) {
	b.storage.droppedDuration = b.machine.GetDroppedDuration()
	if b.publisher == nil && !b.options.Recorded {
		b.storage.droppedDuration += b.machine.GetBacklogDuration()
	} else if b.publisher != nil && b.machine.IsBlocked() {
		duration := b.machine.GetBacklogDuration()
		b.logger.Warn("the backlog of an encoder that has left is not stored", "duration", duration, "error", cause)
		b.storage.droppedDuration += duration
		b.options.stops.lostCount.Add(b.machine.CountBacklogSegments())
	}
}

// closePublisher ends the broadcast, or else suspends it. That waits for the last acknowledgements for suspendTimeout,
// and then in the background.
func (b *broadcaster) closePublisher(endsBroadcast bool) error {
	publisher := b.publisher
	if publisher == nil {
		return nil
	} else if endsBroadcast {
		return publisher.Close(context.Background())
	}
	done := make(chan struct{})
	b.options.stops.Go(func() {
		defer close(done)
		if err := publisher.Suspend(context.Background()); err != nil && !isFenced(err) {
			b.logger.Warn("left an epoch before it was stored", "epoch", publisher.GetStatus().Epoch, "error", err)
		}
	})
	waitForClose(done, suspendTimeout)
	return nil
}

func isFenced(err error) bool {
	return errors.Is(err, client.ErrSuperseded) || errors.Is(err, client.ErrBroadcastEnded)
}
