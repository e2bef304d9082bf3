package link

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxQueueSize is a backstop; Options.Timeout normally bounds a queue first.
	maxQueueSize = 1 << 30
	maxWriteSize = 256 << 10
	// Payloads below this size are copied, which is cheaper than tracking them.
	minReferencedSize = 1024
	// maxRetainedSize is the capacity that a batch keeps for reuse after a burst.
	maxRetainedSize = 2 * maxWriteSize
	maxSparseCount  = 16
)

// flushMode says when a queued message is written at the latest.
type flushMode uint8

const (
	flushDeferred  flushMode = iota // with the next heartbeat
	flushLazy                       // at the next budget.AlignWake, or at batch.dueAt
	urgencySpaced                   // as the queue's Spacer says; a batch then has flushLazy or flushImmediate
	flushImmediate                  // the writer has been woken
)

// batch is a run of frames: copied bytes, with referenced payloads inserted at offsets.
type batch struct {
	copied      []byte
	references  []reference
	queuedAt    time.Time
	dueAt       time.Time // with flushLazy
	flushMode   flushMode // the highest of its messages
	sparseCount int
}

// recycle returns an empty batch that reuses b's buffers. It releases a buffer
// above maxRetainedSize once maxSparseCount batches in a row have left most of it unused.
func (b *batch) recycle() batch {
	if cap(b.copied) <= max(maxRetainedSize, 4*len(b.copied)) {
		b.sparseCount = 0
	} else if b.sparseCount++; b.sparseCount == maxSparseCount {
		return batch{}
	}
	clear(b.references)
	return batch{copied: b.copied[:0], references: b.references[:0], sparseCount: b.sparseCount}
}

type reference struct {
	offset  int
	payload []byte
}

type sendQueue struct {
	wake     chan struct{}
	lazyWake *alarm.Timer // runs while the pending batch has flushLazy

	mutex     sync.Mutex
	spacer    Spacer
	pending   batch
	writingAt time.Time     // queuedAt of the batch being written
	size      int           // bytes queued and not yet written
	drained   chan struct{} // closed after the next write; nil without waiters
}

// Send queues message. It never blocks, and drops the message if the connection is closed.
func (c *Conn) Send(message wire.Message) { c.enqueue(message, nil, nil, flushImmediate) }

// SendLazily is Send, but message may wait up to budget.WakeInterval, so that many share one write.
func (c *Conn) SendLazily(message wire.Message) { c.enqueue(message, nil, nil, flushLazy) }

// SendDeferred is Send, but message causes no write of its own: it may wait for the next heartbeat.
func (c *Conn) SendDeferred(message wire.Message) { c.enqueue(message, nil, nil, flushDeferred) }

// SendSpaced is Send, but on a busy link message may wait up to timing.LinkWriteSpacing.
func (c *Conn) SendSpaced(message wire.Message) { c.enqueue(message, nil, nil, urgencySpaced) }

// SendPartsSpaced is SendWithPayload with the delay of SendSpaced.
func (c *Conn) SendPartsSpaced(prefix, payload []byte) {
	c.enqueue(nil, prefix, payload, urgencySpaced)
}

func (q *sendQueue) advanceFlushLocked(next flushMode) {
	pending := &q.pending
	if next == flushDeferred || pending.flushMode == flushImmediate {
		return
	}
	if next != flushImmediate {
		now := time.Now()
		dueAt := budget.AlignWake(now)
		if next == urgencySpaced {
			dueAt = q.spacer.Schedule(now)
		}
		if dueAt.After(now) {
			if pending.flushMode == flushDeferred || dueAt.Before(pending.dueAt) {
				pending.flushMode, pending.dueAt = flushLazy, dueAt
				q.lazyWake.Reset(dueAt)
			}
			return
		}
	}
	if pending.flushMode == flushLazy {
		q.lazyWake.Stop()
	}
	pending.flushMode = flushImmediate
	alarm.Signal(q.wake)
}

// SendWithPayload queues the bytes of prefix, which it copies, and then payload, which must never change.
func (c *Conn) SendWithPayload(prefix, payload []byte) {
	c.enqueue(nil, prefix, payload, flushImmediate)
}

func (c *Conn) enqueue(message wire.Message, prefix, payload []byte, flushMode flushMode) {
	if c.isClosed() {
		return
	}
	q := &c.queue
	q.mutex.Lock()
	pending := &q.pending
	if pending.queuedAt.IsZero() {
		pending.queuedAt = time.Now()
	}
	q.size -= len(pending.copied)
	pending.copied = c.health.AppendOverdueHeartbeat(pending.copied, c.getClock(), c.options.HeartbeatInterval)
	if message != nil {
		pending.copied = message.AppendFrame(pending.copied)
	}
	pending.copied = append(pending.copied, prefix...)
	if len(payload) < minReferencedSize {
		pending.copied = append(pending.copied, payload...)
	} else {
		pending.references = append(pending.references, reference{len(pending.copied), payload})
		q.size += len(payload)
	}
	q.size += len(pending.copied)
	if len(pending.copied) >= maxWriteSize {
		flushMode = flushImmediate // waiting would save no write
	}
	q.advanceFlushLocked(flushMode)
	overflowed := q.size > maxQueueSize
	q.mutex.Unlock()
	if overflowed {
		c.closeWithError(fmt.Errorf("queue for peer %s exceeds %d bytes", c.PeerID, maxQueueSize))
	}
}

// GetQueueDelay returns how long the oldest unwritten batch has waited.
func (c *Conn) GetQueueDelay() time.Duration {
	q := &c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queuedAt := range [...]time.Time{q.writingAt, q.pending.queuedAt} {
		if !queuedAt.IsZero() {
			return time.Since(queuedAt)
		}
	}
	return 0
}

// WaitForQueue blocks until at most maxSize bytes are queued. Bulk senders use it as backpressure.
func (c *Conn) WaitForQueue(ctx context.Context, maxSize int) error {
	q := &c.queue
	for {
		q.mutex.Lock()
		if q.size <= maxSize && !c.isClosed() {
			q.mutex.Unlock()
			return nil
		}
		if q.drained == nil {
			q.drained = make(chan struct{})
		}
		drained := q.drained
		q.mutex.Unlock()
		select {
		case <-drained:
		case <-c.closed:
			return c.closeErr
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// writeBuffers are borrowed for one batch, so that idle connections hold none.
type writeBuffers struct{ plaintext, ciphertext []byte }

var writeBufferPool = sync.Pool{New: func() any { return new(writeBuffers) }}

func (c *Conn) runWriter() {
	q := &c.queue
	var current batch
	for {
		select {
		case <-c.closed:
			return
		case <-q.wake:
		}
		backlog := c.getBacklog()
		if backlog != nil {
			if err := c.waitForKernel(backlog.GetWindow()); err != nil {
				c.closeWithError(err)
				return
			}
		}
		q.mutex.Lock()
		current, q.pending = q.pending, current
		q.writingAt = current.queuedAt
		q.mutex.Unlock()
		if err := c.writeBatch(&current); err != nil {
			c.closeWithError(err)
			return
		}
		current = current.recycle()
		q.mutex.Lock()
		q.writingAt = time.Time{}
		q.mutex.Unlock()
		if backlog != nil {
			backlog.Refill()
		}
	}
}

func (c *Conn) writeBatch(b *batch) (err error) {
	buffers := writeBufferPool.Get().(*writeBuffers)
	defer writeBufferPool.Put(buffers)
	writeSize := min(c.options.Limiter.GetBatchSize(), maxWriteSize)
	buffers.plaintext = buffers.plaintext[:0]
	appendData := func(data []byte) {
		for len(data) > 0 && err == nil {
			if len(buffers.plaintext) == 0 && len(data) >= writeSize { // needs no copy
				err, data = c.flush(buffers, data[:writeSize]), data[writeSize:]
				continue
			}
			size := min(len(data), writeSize-len(buffers.plaintext))
			buffers.plaintext, data = append(buffers.plaintext, data[:size]...), data[size:]
			if len(buffers.plaintext) == writeSize {
				err = c.flush(buffers, buffers.plaintext)
			}
		}
	}
	offset := 0
	for _, r := range b.references {
		appendData(b.copied[offset:r.offset])
		appendData(r.payload)
		offset = r.offset
	}
	appendData(b.copied[offset:])
	if err != nil || len(buffers.plaintext) == 0 {
		return err
	}
	return c.flush(buffers, buffers.plaintext)
}

func (c *Conn) flush(buffers *writeBuffers, plaintext []byte) (err error) {
	if buffers.ciphertext, err = c.socket.Collect(buffers.ciphertext[:0], c.secure, plaintext); err != nil {
		return err
	}
	limiter := c.options.Limiter
	for c.options.Bulk && !c.isClosed() {
		allowance, delay := limiter.GetAllowance(time.Now())
		if allowance > 0 {
			break
		}
		time.Sleep(delay)
	}
	delay := limiter.Charge(time.Now(), budget.GetWireSize(len(buffers.ciphertext)))
	c.health.RecordPacing(delay)
	time.Sleep(delay)
	_, err = c.socket.Conn.Write(buffers.ciphertext)

	q := &c.queue
	q.mutex.Lock()
	q.size -= len(plaintext)
	if q.drained != nil {
		close(q.drained)
		q.drained = nil
	}
	q.mutex.Unlock()
	buffers.plaintext = buffers.plaintext[:0]
	return err
}
