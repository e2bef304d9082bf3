package encoder

import (
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/client"
)

// takeoverReadTime is how long an input is read, without pacing, after a takeover. An encoder that stopped before the
// takeover gets no error, and its last media may still be unread, since input is deferred and paced.
const takeoverReadTime = 300 * time.Millisecond

type publisherCall func(epochPublisher) error

// takeover holds the calls that a superseded epoch has not taken.
type takeover struct {
	err       error
	noticedAt time.Time
	calls     []publisherCall
	size      int // of the chunks that have been read since then
	duration  time.Duration
}

// callPublisher applies call to the current epoch, or holds it once that is superseded.
func (b *broadcaster) callPublisher(call publisherCall) error {
	if b.takeover == nil {
		err := call(b.current.publisher)
		if !b.readsAfterTakeover || !errors.Is(err, client.ErrSuperseded) {
			return err
		}
		b.takeover = &takeover{err: err, noticedAt: time.Now()}
	}
	b.takeover.calls = append(b.takeover.calls, call)
	return nil
}

// detectTakeover sets b.takeover if the current epoch was superseded while no chunk was written to it.
func (b *broadcaster) detectTakeover() {
	if b.takeover == nil && b.readsAfterTakeover && b.current.publisher != nil {
		if err := b.current.publisher.Err(); errors.Is(err, client.ErrSuperseded) {
			b.takeover = &takeover{err: err, noticedAt: time.Now()}
		}
	}
}

func (b *broadcaster) writeToPublisher(chunk client.Chunk) error {
	return b.callPublisher(func(publisher epochPublisher) error { return publisher.Write(chunk) })
}

// chargeChunk returns t.err once chunk shows that the encoder is still sending.
func (t *takeover) chargeChunk(chunk *packagedChunk) error {
	t.size, t.duration = t.size+getChunkSize(&chunk.Chunk), t.duration+chunk.Duration
	if !chunk.isInputEnded && (chunk.packagedAt.Sub(t.noticedAt) > takeoverReadTime || t.size > maxBacklogSize || t.duration > maxBacklog) {
		return t.err
	}
	return nil
}

// holdBacklog adds to takeover.calls the chunks that would have needed another epoch.
func (b *broadcaster) holdBacklog() error {
	if b.sentCount == len(b.backlog) {
		return nil
	} else if err := b.restartSegment(b.getFirstSegment()); err != nil { // sendBacklog has called closeSegment
		return err
	} else if err := b.writeExtension(); err != nil || len(b.backlog) == 0 {
		return err
	}
	return fmt.Errorf("the last %v exceed the token's bitrate", b.getBacklogDuration().Round(time.Millisecond))
}

// finishTakeover returns the error that ends the broadcast, given that of reading. If the input has ended by itself after
// a takeover, it adds the held chunks to the superseded epoch in the background.
func (b *broadcaster) finishTakeover(readErr error) error {
	held, superseded := b.takeover, b.current.publisher
	var backlogErr error
	if held != nil && readErr != held.err {
		backlogErr = b.callGuarded(b.holdBacklog)
	}
	if b.takeover, b.readsAfterTakeover = nil, false; held == nil || readErr == held.err {
		return readErr
	}
	stops := b.options.stops
	stops.Go(func() {
		extension, err := superseded.extendEpoch()
		if err == nil {
			for index := 0; index < len(held.calls) && err == nil; index++ {
				err = held.calls[index](extension)
			}
			err = errors.Join(err, extension.Suspend(stops.ctx))
		}
		if err = errors.Join(err, backlogErr); err != nil {
			b.logger.Warn("the last media of a superseded encoder is not stored", "error", err)
		}
	})
	return held.err
}
