// Package rawio reads and writes non-blocking sockets without telling the Go
// scheduler. An ordinary system call wakes the runtime's monitor thread in an
// idle process, which costs several times the call; see journal/edge-fan-out.md.
package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// batchThreshold is half of the initial receive window, so batching never limits throughput.
const batchThreshold = 32 << 10

// Deferrer is a connection whose reader can say that it has no use for input yet.
type Deferrer interface {
	// DeferInput keeps arrivals within delay from waking a Read. It saves a system call and a wake-up for each.
	DeferInput(delay time.Duration)
}

// Conn is a TCP connection whose Read and Write use raw system calls. Deadlines and Close work as usual.
// At most one Read and one Write may be in progress.
type Conn struct {
	*net.TCPConn
	raw              syscall.RawConn
	reading, writing transfer
	batched          atomic.Bool // has been, at any time
}

// transfer is the state of one call. Its closure is allocated once.
type transfer struct {
	data    []byte
	size    int
	err     error
	attempt func(descriptor uintptr) (done bool)
}

// Wrap returns conn as a *Conn if it is a TCP connection, and otherwise unchanged.
func Wrap(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	c := &Conn{TCPConn: tcp}
	c.raw, _ = tcp.SyscallConn() // fails only for a zero TCPConn
	c.reading.attempt, c.writing.attempt = c.attemptRead, c.attemptWrite
	return c
}

func (c *Conn) attemptRead(descriptor uintptr) bool {
	t := &c.reading
	t.size, t.err = Read(int(descriptor), t.data)
	return t.err != syscall.EAGAIN
}

func (c *Conn) attemptWrite(descriptor uintptr) bool {
	t := &c.writing
	for t.err = nil; t.err == nil && t.size < len(t.data); {
		var written int
		written, t.err = Write(int(descriptor), t.data[t.size:])
		t.size += written
	}
	return t.err != syscall.EAGAIN
}

func (c *Conn) Read(data []byte) (int, error) {
	size, err := c.runTransfer("read", &c.reading, c.raw.Read, data)
	for c.batched.Load() && errors.Is(err, os.ErrDeadlineExceeded) {
		c.SetReadDeadline(time.Time{})
		size, err = c.runTransfer("read", &c.reading, c.raw.Read, data)
	}
	if size == 0 && len(data) > 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

// SetReadBatching, while enabled, stops arrivals of less than batchThreshold bytes from waking the process:
// a blocked Read sees them at the next Poll. Set no read deadline afterwards.
func (c *Conn) SetReadBatching(isEnabled bool) {
	threshold := 1
	if isEnabled {
		threshold = batchThreshold
	}
	c.raw.Control(func(descriptor uintptr) {
		if setReadThreshold(descriptor, threshold) {
			c.batched.Store(true)
		}
	})
	c.Poll()
}

// Poll wakes a blocked Read if read batching is in effect and data has arrived.
func (c *Conn) Poll() {
	readable := false
	if c.batched.Load() {
		c.raw.Control(func(descriptor uintptr) { readable = isReadable(descriptor) })
	}
	if readable {
		c.SetReadDeadline(time.Unix(1, 0)) // the only way to wake a goroutine that waits in the runtime's poller
	}
}

// GetBatchingDelay returns the least time for which read batching has held back the data that was last read.
func (c *Conn) GetBatchingDelay() (delay time.Duration) {
	if c.batched.Load() {
		c.raw.Control(func(descriptor uintptr) { delay = getTimeSinceData(descriptor) })
	}
	return delay
}

// GetSchedulingDelay returns the least time for which the data that was last read has waited for this process. It is 0
// with read batching, where GetBatchingDelay includes that time.
func (c *Conn) GetSchedulingDelay() (delay time.Duration) {
	if !c.batched.Load() {
		c.raw.Control(func(descriptor uintptr) { delay = getTimeSinceData(descriptor) })
	}
	return delay
}

// WriteTo hides that of net.TCPConn, with which io.Copy would bypass Read.
func (c *Conn) WriteTo(destination io.Writer) (int64, error) {
	return io.Copy(destination, struct{ io.Reader }{c})
}

func (c *Conn) Write(data []byte) (int, error) {
	return c.runTransfer("write", &c.writing, c.raw.Write, data)
}

func (c *Conn) runTransfer(operation string, t *transfer, poll func(func(uintptr) bool) error, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	t.data, t.size, t.err = data, 0, nil
	err := poll(t.attempt)
	t.data = nil
	if err == nil && t.err != nil {
		err = &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, t.err)}
	}
	return t.size, err
}
