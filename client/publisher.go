package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Publisher sends one broadcast, that is one epoch of a stream. It keeps every
// segment until both halls have stored it, and moves between gateways by itself.
// Its methods are safe for concurrent use.
type Publisher struct {
	options PublisherOptions
	request wire.IngestRequest // constant once the broadcast is open
	epoch   uint32

	stop    context.CancelCauseFunc
	workers sync.WaitGroup // the readers and writers of all connections
	settled chan struct{}  // a segment has left the buffer
	done    chan struct{}  // closed after err is set
	err     error

	eventMutex sync.Mutex

	mutex      sync.Mutex
	buffer     resendBuffer
	connection *ingestConnection
	anchor     segment.Anchor // of the next chunk; CaptureTime is zero until the timeline starts
	offset     time.Duration  // of the next chunk
	isClosing  bool           // Write fails
	isEnding   bool           // the writer sends the end record
}

// OpenPublisher starts a new broadcast, which supersedes any earlier one of the
// stream. It retries, and waits in the queue, until the cluster admits the
// broadcast, refuses it for good, or ctx ends. ctx does not affect the result's
// lifetime: call Close or Abort.
func OpenPublisher(ctx context.Context, options PublisherOptions) (*Publisher, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	p := &Publisher{
		options: options,
		request: wire.IngestRequest{
			Stream: options.Stream, Token: options.Token, Pinned: options.Pinned,
			Broadcast: segment.Broadcast{Format: options.Format, Renditions: options.Renditions},
		},
		buffer:  resendBuffer{retention: options.ResendBuffer},
		settled: make(chan struct{}, 1),
		done:    make(chan struct{}),
	}
	answer, err := p.openBroadcast(ctx)
	if err != nil {
		return nil, err
	}
	ctx, p.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	connection := p.startConnection(answer, PublisherCauseOpen, wire.IngestSilenceTimeout)
	go func() {
		p.err = p.supervise(ctx, connection)
		p.workers.Wait()
		if p.err != ErrPublisherClosed {
			p.emit(PublisherEvent{Kind: PublisherStopped, Relay: p.connection.relay, Err: p.err})
		}
		close(p.done)
	}()
	return p, nil
}

// Epoch returns the high half of every Sequence of this broadcast.
func (p *Publisher) Epoch() uint32 { return p.epoch }

// Done returns a channel that is closed when the publisher has stopped. No event follows.
func (p *Publisher) Done() <-chan struct{} { return p.done }

// Err returns why the publisher stopped, or nil while it runs.
func (p *Publisher) Err() error {
	select {
	case <-p.done:
		return p.err
	default:
		return nil
	}
}

// GetPosition returns the segment that the next chunk belongs to, and the capture
// time of that segment's first frame, which is zero before the timeline starts.
func (p *Publisher) GetPosition() (sequence Sequence, captureTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return segment.NewSequence(p.epoch, p.anchor.Index), p.anchor.CaptureTime
}

// Write sends the chunk that follows the previous one. It copies the parts and
// never waits for the network. Media time must not run ahead of real time.
// Unless RestartTimeline was called, the first chunk's capture is taken to have just ended.
func (p *Publisher) Write(chunk Chunk) error {
	if err := p.Err(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.writeLocked(&chunk)
}

func (p *Publisher) writeLocked(chunk *Chunk) error {
	if p.isClosing {
		return ErrPublisherClosed
	}
	captureEnd := time.Now().Add(-max(chunk.Delay, 0))
	positioned := segment.Chunk{
		Anchor: p.anchor, Offset: p.offset, Duration: chunk.Duration.Truncate(time.Microsecond),
		Keyframe: chunk.Keyframe, BeforeKeyframe: chunk.BeforeKeyframe, Last: chunk.Last, Parts: chunk.Parts,
	}
	if p.anchor.CaptureTime.IsZero() {
		positioned.Anchor.CaptureTime = time.UnixMicro(captureEnd.Add(-chunk.Duration).UnixMicro())
	}
	if err := positioned.Validate(len(p.options.Renditions)); err != nil {
		return err
	}
	encoded := wire.EncodeChunk(&positioned)
	if len(encoded) > segment.MaxPayloadSize {
		return fmt.Errorf("chunk has %d bytes, limit %d", len(encoded), segment.MaxPayloadSize)
	}
	p.buffer.addChunk(p.anchor.Index, bufferedChunk{encoded: encoded, duration: positioned.Duration, captureEnd: captureEnd}, positioned.EndsSegment())
	p.anchor, p.offset = positioned.GetNextPosition()
	alarm.Signal(p.connection.wake)
	return nil
}

// RestartTimeline makes the next chunk start a segment whose first frame was
// captured at captureTime. Use it to set the first capture time, or after the
// source has paused. An incomplete segment is ended as it is.
func (p *Publisher) RestartTimeline(captureTime time.Time) error {
	if captureTime.UnixMicro() <= 0 {
		return fmt.Errorf("capture time is %v, expected a time after 1970", captureTime)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.offset > 0 {
		if err := p.writeLocked(&Chunk{Duration: time.Microsecond, Last: true, Parts: make([][]byte, len(p.options.Renditions))}); err != nil {
			return err
		}
	}
	p.anchor.CaptureTime = time.UnixMicro(captureTime.UnixMicro())
	return nil
}

// Close waits until every complete segment is acknowledged or lost, or ctx ends,
// and then ends the broadcast. An incomplete segment is discarded; see Chunk.Last.
// It returns an error if segments remain unacknowledged, or if the cluster ended the broadcast first.
func (p *Publisher) Close(ctx context.Context) error {
	const endTimeout = 500 * time.Millisecond
	unackedCount := p.waitForAcks(ctx)
	p.mutex.Lock()
	p.isEnding = true
	connection := p.connection
	p.mutex.Unlock()
	alarm.Signal(connection.wake)
	sleepUnlessClosed(context.Background(), endTimeout, connection.closed)
	return p.finish(ctx, unackedCount)
}

// Suspend is like Close, but does not end the broadcast: viewers wait for the stream's next one.
func (p *Publisher) Suspend(ctx context.Context) error { return p.finish(ctx, p.waitForAcks(ctx)) }

func (p *Publisher) finish(ctx context.Context, unackedCount int) error {
	p.Abort()
	switch {
	case p.err != ErrPublisherClosed:
		return p.err
	case unackedCount > 0:
		return errors.Join(fmt.Errorf("%d segments of stream %q were not acknowledged", unackedCount, p.options.Stream), ctx.Err())
	}
	return nil
}

func (p *Publisher) waitForAcks(ctx context.Context) (unackedCount int) {
	defer alarm.Signal(p.settled) // wakes a concurrent Close
	for {
		p.mutex.Lock()
		p.isClosing = true
		unackedCount = p.buffer.countComplete()
		p.mutex.Unlock()
		if unackedCount == 0 || ctx.Err() != nil || p.Err() != nil {
			return unackedCount
		}
		select {
		case <-p.settled:
		case <-ctx.Done():
		case <-p.done:
		}
	}
}

// Abort stops at once and does not end the broadcast, so viewers see an interruption.
func (p *Publisher) Abort() {
	p.stop(ErrPublisherClosed)
	<-p.done
}

func (p *Publisher) isFinishing() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isEnding
}

func (p *Publisher) emit(event PublisherEvent) {
	if p.options.OnEvent != nil {
		p.eventMutex.Lock()
		defer p.eventMutex.Unlock()
		p.options.OnEvent(event)
	}
}

func (p *Publisher) emitRanges(kind PublisherEventKind, relay string, ranges wire.IndexRanges) {
	for _, span := range ranges {
		first := segment.NewSequence(p.epoch, span.First)
		p.emit(PublisherEvent{Kind: kind, Relay: relay, First: first, Last: first + Sequence(span.Count-1)})
	}
}
