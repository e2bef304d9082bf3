package encoder

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// openWait is how long a live input is left unread for an epoch to open. After that it is read into the backlog.
	openWait = 1500 * time.Millisecond
	// suspendTimeout is how long the next epoch, or an encoder's error, waits for an epoch's last acknowledgements.
	suspendTimeout = 600 * time.Millisecond
)

// epochPublisher is the part of client.Publisher that a broadcaster uses.
type epochPublisher interface {
	Epoch() uint32
	GetGrant() string
	GetFirstNumber() uint64
	GetFirstDiscontinuity() uint64
	Write(client.Chunk) error
	RestartTimeline(captureTime time.Time) error
	PrepareLadder(context.Context, []client.Rendition) error
	PrepareWithdrawal(context.Context, []client.Rendition) error
	CancelLadder()
	SwitchLadder() error
	Reconnect()
	Suspend(context.Context) error
	Close(context.Context) error
	Err() error
	inheritCues(previous epochPublisher)
	extendEpoch() (epochPublisher, error)
}

// clientPublisher implements epochPublisher.
type clientPublisher struct {
	*client.Publisher
	spool *spool // may be nil
}

func (p clientPublisher) inheritCues(previous epochPublisher) {
	p.InheritCues(previous.(clientPublisher).Publisher)
}

func (p clientPublisher) extendEpoch() (epochPublisher, error) {
	extension, err := p.ExtendEpoch()
	if err != nil {
		return nil, err
	}
	p.spool.addSource(extension)
	return clientPublisher{extension, p.spool}, nil
}

type openFunc func(context.Context, client.PublisherOptions) (epochPublisher, error)

// epoch is one client.Publisher and what it declared.
type epoch struct {
	layout *media.Layout
	declaration
	outgrown bool
	// keepsDeclaration: the next epoch declares the same, since only repeated pictures have made this one outgrown.
	keepsDeclaration bool
	usage            usageWindow
	progress         *epochProgress
	options          client.PublisherOptions // that startEpoch opens it with

	publisher epochPublisher // nil unless the epoch is open
	// limiter is the gateway's. inputLimiter is the same without repeated pictures, since the declaration was made.
	limiter, inputLimiter wire.BitrateLimiter
	hasChunk              bool
}

type openResult struct {
	publisher epochPublisher
	err       error
}

// broadcaster sends one input's chunks, in as many epochs as they need.
type broadcaster struct {
	options     Options
	logger      *slog.Logger
	open        openFunc
	openContext context.Context
	cancelOpen  context.CancelCauseFunc // with a *wire.Refusal, it ends a wait for admission
	// inputLost forbids a new epoch, which could supersede the same encoder's next connection.
	inputLost bool
	gate      *dialGate

	remainder *pendingRemainder // nil unless the input has ended during a reopening

	readsAfterTakeover bool      // see takeoverReadTime
	takeover           *takeover // nil unless it does so now

	storage    storageLedger
	burstSizes [segment.MaxRenditions]atomic.Int64 // see getBurstSize

	clock         captureClock
	pauses        pauseTotal
	needsAnchor   bool // the next segment must state its capture time
	isStoredOnly  bool // the segment that is being sent is of no use to viewers
	current       epoch
	lastPublisher epochPublisher  // of the latest epoch that was open
	suspended     epoch           // the latest that startEpoch has replaced while it was open
	opening       chan openResult // non-nil while current is being opened
	backlog       []media.Chunk   // starts with the first chunk of the oldest segment that is not sent whole
	sentCount     int             // chunks of backlog that the current epoch has taken
	refusedLayout *media.Layout   // the latest that removeDerived has replaced

	discontinuityNumber          uint64 // media.Numbers.Discontinuity of current; 0 until the first epoch is open
	suspendedDiscontinuityNumber uint64
	// numberOffset is added to the packager's media.Numbers.Sequence, modulo 2^64. It continues the previous input's
	// numbers, and counts the segments that restartSegment has added.
	numberOffset uint64
	firstNumber  uint64 // that the next segment which is shown must have, or 0
}

func getEndTime(chunk *media.Chunk) time.Duration { return chunk.StartTime + chunk.Duration }

func (b *broadcaster) addChunk(ctx context.Context, packaged packagedChunk) error {
	chunk := packaged.Chunk
	end := getEndTime(&chunk)
	if b.options.Recorded && chunk.Offset == 0 {
		if err := b.storage.waitForBufferSpace(ctx, &b.options.Publisher); err != nil {
			return err
		}
	}
	delay := b.clock.getDelay(end, time.Now(), b.options.Recorded)
	if b.takeover != nil {
		if err := b.takeover.chargeChunk(&packaged); err != nil {
			return err
		}
	} else if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	now := time.Now()
	arrivedAt := packaged.packagedAt
	if b.options.Recorded { // it is read ahead, and counts as captured when it is due
		arrivedAt = now
		if lag := now.Sub(b.clock.paceOrigin) - end; !b.clock.paceOrigin.IsZero() && lag > maxLag {
			b.clock.postponeInput(lag)
		}
	}
	b.clock.addArrival(end, arrivedAt, packaged.followsSilence)
	if b.clock.paceOrigin.IsZero() && chunk.EndsSegment() {
		b.clock.startPacing(end, now)
	}
	b.backlog = append(b.backlog, chunk)
	if b.isBacklogFull() && b.options.ConfirmsStorage && delay > 0 { // an input that is ahead of real time can wait
		defer func() { b.clock.postponeInput(time.Since(now)) }()
		return b.sendBacklog(math.MaxInt64)
	}
	b.trimBacklog()
	switch {
	case b.options.Recorded:
		return b.sendBacklog(math.MaxInt64)
	case b.opening == nil && !packaged.isInputEnded:
		return b.sendBacklog(openWait)
	}
	return b.sendBacklog(0)
}

// sendBacklog sends all that it can, and waits up to wait for an epoch to open.
func (b *broadcaster) sendBacklog(wait time.Duration) error {
	for b.sentCount < len(b.backlog) {
		chunk := &b.backlog[b.sentCount]
		if b.opening != nil {
			if opened, err := b.awaitEpoch(wait); !opened {
				return err
			}
		}
		if b.current.layout == chunk.Layout && !b.current.outgrown {
			if b.lowerDeclaration() {
				continue
			}
			if !b.current.chargeChunk(chunk) {
				if err := b.closeSegment(); err != nil {
					return err
				}
			}
		}
		if b.current.layout != chunk.Layout || b.current.outgrown {
			b.detectTakeover()
			// The next declaration is measured on a whole segment.
			first := b.getFirstSegment()
			reopen := b.startEpoch
			if first != nil && b.canRenewBurst(chunk) {
				reopen = b.renewBurst
			} else if first == nil || b.inputLost || b.takeover != nil {
				return nil
			}
			if err := reopen(first); err != nil {
				return err
			}
		} else if err := b.writeChunk(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (b *broadcaster) writeChunk(chunk *media.Chunk) error {
	if chunk.Offset == 0 {
		if err := b.startSegment(chunk); err != nil {
			return err
		}
	}
	written := client.Chunk{
		Duration: chunk.Duration, Keyframe: chunk.Keyframe, BeforeKeyframe: chunk.BeforeKeyframe, Last: chunk.Last,
		Parts: chunk.Parts,
	}
	if b.isStoredOnly {
		written.Delay = wire.IngestLiveWindow
	}
	err := b.writeToPublisher(written)
	b.sentCount++
	if chunk.EndsSegment() {
		b.storage.addSegment(chunk.Offset + chunk.Duration)
		b.current.usage.addSegment(b.backlog[:b.sentCount])
		b.backlog, b.sentCount = slices.Delete(b.backlog, 0, b.sentCount), 0
	}
	return err
}

// startSegment dates and numbers the segment that begins with first.
func (b *broadcaster) startSegment(first *media.Chunk) error {
	if err := b.numberSegment(first); err != nil {
		return err
	}
	now := time.Now()
	isLive, hasMoved := b.clock.startSegment(first.StartTime, now)
	b.isStoredOnly = !isLive || b.getBacklogDuration() > maxLiveBacklog
	pause := b.pauses.startSegment(b.clock.advance, first.Keyframe)
	for _, part := range first.Parts {
		if err := media.SetPause(part, pause); err != nil {
			return err
		}
	}
	if !hasMoved && !b.needsAnchor {
		return nil
	}
	b.needsAnchor = false
	captureTime := b.clock.getCaptureTime(first.StartTime, now)
	return b.callPublisher(func(publisher epochPublisher) error { return publisher.RestartTimeline(captureTime) })
}

// startEpoch begins to replace the current epoch with one that fits firstSegment.
func (b *broadcaster) startEpoch(firstSegment []media.Chunk) (err error) {
	previous, next, reason := b.current, epoch{layout: firstSegment[0].Layout}, "new codec parameters"
	if previous.layout == next.layout && previous.keepsDeclaration {
		reason, next.declaration = "the pictures that follow a still picture need another burst", previous.declaration
	} else if previous.layout == next.layout {
		reason = "the stream outgrew its declared bitrate"
		next.declaration, err = previous.raise(firstSegment)
	} else {
		next.declaration, err = newDeclaration(firstSegment, b.options.Bitrates, auth.PeekPublishRight(b.options.Publisher.Token).Bitrate)
	}
	if err != nil {
		return err
	}
	if err := b.restartSegment(firstSegment); err != nil {
		return err
	}
	if previous.publisher != nil {
		b.suspended, b.suspendedDiscontinuityNumber = previous, b.discontinuityNumber
		b.logger.Info("reopening the broadcast", "reason", reason)
		if previous.layout != next.layout {
			b.discontinuityNumber++
		}
	}
	next.options = b.prepareEpoch(&next, nil)
	b.current = next
	if b.resetLimiters(); previous.layout == next.layout && previous.keepsDeclaration {
		b.current.inputLimiter = previous.inputLimiter
	}
	b.openEpoch(previous)
	return nil
}

// openEpoch suspends previous, if it is open, and opens the current epoch in the background.
func (b *broadcaster) openEpoch(previous epoch) {
	options, hasDerived, opening := b.current.options, b.current.derivedCount > 0, make(chan openResult, 1)
	if b.opening = opening; b.remainder != nil {
		options.Continues = b.lastPublisher.Epoch()
	}
	isFirst, remainder := b.lastPublisher == nil, b.remainder
	b.options.stops.Go(func() {
		if isFirst {
			b.options.remainders.waitForRemainders(b.openContext, options.Stream)
		} else if previous.publisher != nil {
			previous.waitForGateway(b.openContext)
			if err := b.suspendEpoch(previous.publisher); isFenced(err) {
				opening <- openResult{err: err} // reopening would undo a takeover or an operator's decision
				return
			}
		}
		publisher, err := b.openUnlessLadderWaits(options, hasDerived)
		if err == nil && remainder != nil {
			opening <- remainder.delayContinuation(b.openContext, publisher)
		} else {
			opening <- openResult{publisher, err}
		}
	})
}

// waitForGateway gives a detached publisher the time to resume, since only a gateway can tell it of a takeover.
func (e *epoch) waitForGateway(ctx context.Context) {
	const timeout = 3 * time.Second
	for start := time.Now(); e.progress.isDetached.Load() && e.publisher.Err() == nil && ctx.Err() == nil && time.Since(start) < timeout; {
		time.Sleep(ackPollInterval)
	}
}

func isFenced(err error) bool {
	return errors.Is(err, client.ErrSuperseded) || errors.Is(err, client.ErrBroadcastEnded)
}

// awaitEpoch reports whether the epoch being opened is open, or must be opened with other renditions, within wait.
func (b *broadcaster) awaitEpoch(wait time.Duration) (opened bool, err error) {
	var result openResult
	select {
	case result = <-b.opening:
	default:
		select {
		case result = <-b.opening:
		case <-time.After(wait):
			return false, nil
		}
	}
	b.opening = nil
	if result.err == errLadderQueued {
		b.removeDerived()
		return true, nil
	} else if result.err != nil {
		if refusal, ok := errors.AsType[*wire.Refusal](context.Cause(b.openContext)); ok {
			return false, refusal
		}
		return false, result.err
	}
	b.activateEpoch(result.publisher)
	return true, nil
}

// activateEpoch makes publisher that of the current epoch.
func (b *broadcaster) activateEpoch(publisher epochPublisher) {
	now, end := time.Now(), getEndTime(&b.backlog[len(b.backlog)-1])
	if b.lastPublisher != nil {
		publisher.inheritCues(b.lastPublisher)
	}
	b.current.publisher, b.lastPublisher, b.needsAnchor = publisher, publisher, true
	if b.discontinuityNumber == 0 {
		b.discontinuityNumber = cmp.Or(publisher.GetFirstDiscontinuity(), uint64(publisher.Epoch()))
		b.firstNumber = publisher.GetFirstNumber()
	}
	if b.options.Recorded {
		b.clock = captureClock{origin: now.Add(-end), earlySince: now}
		b.clock.startPacing(end, now)
	}
	b.logger.Info("broadcast opened", "epoch", publisher.Epoch(), "renditions", b.current.renditions, "dropped", b.storage.droppedDuration)
}

// finish closes the current epoch. openContext must have ended.
func (b *broadcaster) finish(endBroadcast bool) error {
	publisher := b.current.publisher
	if b.opening != nil {
		publisher = (<-b.opening).publisher
	}
	switch {
	case publisher == nil:
		return nil
	case endBroadcast:
		return publisher.Close(context.Background())
	}
	return b.suspendEpoch(publisher)
}

// suspendEpoch waits for publisher's last acknowledgements for suspendTimeout, and then in the background.
func (b *broadcaster) suspendEpoch(publisher epochPublisher) error {
	result := make(chan error, 1)
	b.options.stops.Go(func() {
		err := publisher.Suspend(context.Background())
		if err != nil && !isFenced(err) {
			b.logger.Warn("left an epoch before it was stored", "epoch", publisher.Epoch(), "error", err)
		}
		result <- err
	})
	select {
	case err := <-result:
		return err
	case <-time.After(suspendTimeout):
		return publisher.Err()
	}
}
