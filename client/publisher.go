package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Publisher sends one broadcast: one epoch of a stream, and a further one for each change of its renditions. It keeps every
// segment until both halls have stored it, and moves between gateways by itself.
// Its methods are safe for concurrent use.
type Publisher struct {
	options   PublisherOptions
	startedAt time.Time       // the origin of the machine's instants
	values    context.Context // OpenPublisher's, without its deadline; for options.Dial

	discoverer discoverer

	opened  chan struct{} // closed after the first PublisherConnected
	stopped chan struct{} // closed after err is set, when the broadcast has left the air
	done    chan struct{} // closed after that, once the last event is delivered
	err     error

	// eventMutex is taken before mutex, and is held while effects run, which keeps them in order.
	eventMutex sync.Mutex

	mutex   sync.Mutex
	machine *publishing.Show
	// effects are events and closes, which run without mutex so that OnEvent may call Write.
	effects        []func()
	timer          *time.Timer
	timerAt        time.Duration // race.Never unless timer is armed
	lastFailure    error         // of the latest round without an acceptance
	ladderResult   chan error    // of the PrepareLadder that waits, or nil
	isClosing      bool          // Write fails
	isDone         bool
	abandonedCount int    // segments lost since OpenPublisher
	uplinkBitrate  uint64 // of the latest PublisherUplinkChanged
	cues           cueWriter
}

// A timer beyond minAlignedDelay is rounded down, so that the publishers of one process share their wake-ups.
// The deadline has usually moved by then. Otherwise the timer is set again, exactly.
const minAlignedDelay = 300 * time.Millisecond

// OpenPublisher starts a new broadcast, which supersedes any earlier one of the
// stream. It retries, and waits in the queue, until the cluster admits the
// broadcast, refuses it for good, or ctx ends. ctx does not affect the result's
// lifetime: call Close or Abort.
func OpenPublisher(ctx context.Context, options PublisherOptions) (*Publisher, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	p, config := newPublisher(ctx, options)
	p.machine = publishing.NewShow(config, publisherDriver{p}, publisherObserver{p})
	if ctx.Err() == nil {
		p.advanceMachine()
	}
	select {
	case <-p.opened:
	case <-p.done:
	case <-ctx.Done():
		p.Abort()
		return nil, errors.Join(fmt.Errorf("opening stream %q: %w", options.Stream, ctx.Err()), p.lastFailure)
	}
	if !isClosed(p.opened) {
		return nil, p.err
	}
	return p, nil
}

// newPublisher returns a publisher that lacks its machine, and the configuration for that.
func newPublisher(ctx context.Context, options PublisherOptions) (*Publisher, publishing.Config) {
	p := &Publisher{
		options: options, startedAt: time.Now(), values: context.WithoutCancel(ctx), timerAt: race.Never,
		opened: make(chan struct{}), stopped: make(chan struct{}), done: make(chan struct{}),
	}
	p.discoverer = discoverer{dialer: newViewerDialer(options.Dial, options.TLSConfig), entries: options.Entries}
	p.discoverer.backupEntries = options.BackupEntries
	p.discoverer.dialer.getTLSConfig = options.GetTLSConfig
	return p, publishing.Config{
		Entries: options.Entries, Discovered: p.discoverer.getDiscovered, Seed: rand.Uint64(),
		ResendBuffer: options.ResendBuffer, AckTimeout: options.AckTimeout, HasInputEnded: options.HasInputEnded,
		StoresAfterTakeover: options.StoresAfterTakeover, IgnoresUplink: options.IgnoreUplink,
		Request: wire.IngestRequest{
			Stream: options.Stream, Token: options.Token, Pinned: options.Pinned, PreviousGrant: options.PreviousGrant,
			Ladder:    wire.LadderTerms{AcceptLower: options.AcceptLower, Continues: options.Continues},
			Broadcast: segment.Broadcast{Format: options.Format, Renditions: options.Renditions},
		},
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// callQuietly runs a call to the machine that causes no effects. OnEvent may use it.
func (p *Publisher) callQuietly(call func(now time.Duration)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Since(p.startedAt)
	call(now)
	// A deadline that moves later leaves the timer as it is, which costs one early Advance.
	if deadline := p.machine.GetDeadline(); deadline < p.timerAt {
		delay := deadline - now
		if delay > minAlignedDelay {
			delay = time.Until(budget.AlignWake(p.startedAt.Add(deadline - budget.WakeInterval)))
		}
		p.timerAt = deadline
		if p.timer == nil {
			p.timer = time.AfterFunc(delay, p.advanceMachine)
		} else {
			p.timer.Reset(delay)
		}
	}
}

// callMachine runs any call to the machine, and then its effects.
func (p *Publisher) callMachine(call func(now time.Duration)) {
	p.eventMutex.Lock()
	defer p.eventMutex.Unlock()
	var effects []func()
	p.callQuietly(func(now time.Duration) {
		call(now)
		publisherObserver{p}.reportUplink()
		if !p.isDone && p.machine.IsDone() {
			p.isDone = true
			if p.timer != nil {
				p.timer.Stop()
			}
			p.effects = append(p.effects, func() { close(p.done) })
		}
		effects, p.effects = p.effects, nil
	})
	for _, effect := range effects {
		effect()
	}
}

func (p *Publisher) advanceMachine() {
	p.callMachine(func(now time.Duration) {
		p.timerAt = race.Never
		p.machine.Advance(now)
	})
}

// stopLocked follows the end of the broadcast. Only the first err stands.
func (p *Publisher) stopLocked(err error) {
	if p.err == nil {
		p.err = err
		p.effects = append(p.effects, func() { close(p.stopped) })
	}
}

// Epoch returns the high half of the next chunk's Sequence. It changes only at SwitchLadder, and when renditions are
// added or dropped; see PublisherOptions.AcceptLower.
func (p *Publisher) Epoch() uint32 {
	sequence, _ := p.GetPosition()
	return sequence.Epoch()
}

// GetGrant returns the secret grant of that epoch, for PublisherOptions.PreviousGrant.
func (p *Publisher) GetGrant() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.machine.GetGrant()
}

// GetFirstNumber returns the HLS media sequence number with which the first fMP4 segment continues the playlists of the
// broadcast that this one has replaced, or 0 if any number will do. Call it before the first Write.
func (p *Publisher) GetFirstNumber() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.machine.GetFirstNumber()
}

// Done returns a channel that is closed when the broadcast has stopped and no segment awaits its acknowledgement. No event follows.
func (p *Publisher) Done() <-chan struct{} { return p.done }

// Err returns why the broadcast stopped, or nil while it runs.
func (p *Publisher) Err() error {
	if isClosed(p.stopped) {
		return p.err
	}
	return nil
}

// GetPosition returns the segment that the next chunk belongs to, and the capture
// time of that segment's first frame, which is zero before the timeline starts.
func (p *Publisher) GetPosition() (sequence Sequence, captureTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.machine.GetPosition()
}

// Write sends the chunk that follows the previous one. It copies the parts and
// never waits for the network. Media time must not run ahead of real time.
// Unless RestartTimeline was called, the first chunk's capture is taken to have just ended.
func (p *Publisher) Write(chunk Chunk) error {
	delay := max(chunk.Delay, 0)
	return p.extendTimeline(func(now time.Duration) error {
		written := segment.Chunk{
			Anchor: segment.Anchor{CaptureTime: time.Now().Add(-delay - chunk.Duration)}, Duration: chunk.Duration,
			Keyframe: chunk.Keyframe, BeforeKeyframe: chunk.BeforeKeyframe, Last: chunk.Last, Parts: chunk.Parts,
		}
		if p.options.Format == FormatFMP4 {
			written.Parts = p.cues.insertCues(p.machine.GetEpoch(), p.machine.GetRenditions(), &written)
		}
		return p.machine.Write(now, now-delay, written)
	})
}

// RestartTimeline makes the next chunk start a segment whose first frame was
// captured at captureTime. Use it to set the first capture time, or after the
// source has paused. An incomplete segment is ended as it is.
func (p *Publisher) RestartTimeline(captureTime time.Time) error {
	return p.extendTimeline(func(now time.Duration) error { return p.machine.RestartTimeline(now, captureTime) })
}

func (p *Publisher) extendTimeline(extend func(now time.Duration) error) (err error) {
	p.callQuietly(func(now time.Duration) {
		switch {
		case p.err != nil && !p.machine.GetStatus(now).IsStoring:
			err = p.err
		case p.isClosing:
			err = ErrPublisherClosed
		default:
			err = extend(now)
		}
	})
	return err
}

// Close ends the broadcast for its viewers, and then waits until every complete segment is acknowledged or lost. After a
// cut that can take minutes, so ctx should have no deadline: the wait ends by itself once no segment has been stored for
// PublisherOptions.AckTimeout. An incomplete segment is discarded; see Chunk.Last. Close returns an error if any segment
// was lost, or if the cluster ended the broadcast first. After ErrSuperseded it still waits for the earlier segments.
func (p *Publisher) Close(ctx context.Context) error { return p.finish(ctx, p.machine.End) }

// Suspend is like Close, but does not end the broadcast: viewers wait for the stream's next one, which may open meanwhile.
func (p *Publisher) Suspend(ctx context.Context) error { return p.finish(ctx, p.machine.Suspend) }

func (p *Publisher) finish(ctx context.Context, leaveAir func(now time.Duration)) error {
	p.callMachine(func(now time.Duration) {
		p.isClosing = true
		p.answerLadderLocked(ErrPublisherClosed)
		leaveAir(now)
	})
	defer context.AfterFunc(ctx, func() { p.callMachine(p.machine.CancelAckWait) })()
	<-p.done
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var lossErr error
	if p.abandonedCount > 0 {
		lossErr = errors.Join(fmt.Errorf("%d segments of stream %q were not acknowledged", p.abandonedCount, p.options.Stream), ctx.Err())
	}
	if p.err != ErrPublisherClosed {
		return errors.Join(p.err, lossErr)
	}
	return lossErr
}

// Abort discards the unacknowledged segments and stops at once. It does not end the broadcast, so viewers see an interruption.
func (p *Publisher) Abort() {
	p.callMachine(func(time.Duration) {
		p.abandonedCount += p.machine.CountUnacked()
		p.machine.Stop()
		p.stopLocked(ErrPublisherClosed)
	})
}
