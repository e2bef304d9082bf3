package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

// maxEventCount sockets are woken per interval. Any others come first in the next.
const maxEventCount = 16384

var clockOrigin = time.Now()

// Poller wakes the readers of many sockets together, at aligned multiples of an interval, so that
// an arriving packet wakes no thread. It has a timer and a descriptor only while it has sockets.
type Poller struct {
	interval time.Duration

	mutex sync.Mutex
	set   *readiness.Set
	timer *alarm.Timer
	conns map[int]*polledConn // by descriptor
}

// NewPoller returns a poller without sockets.
func NewPoller(interval time.Duration) *Poller {
	return &Poller{interval: interval, conns: map[int]*polledConn{}}
}

// Adopt replaces conn, which must have no call in progress, with a connection whose input may wait
// for one interval. The result is a Deferrer, and its Write fails if the send buffer is full.
// If conn is not a TCP connection, or no descriptor is free, Adopt returns Wrap(conn).
func (p *Poller) Adopt(conn net.Conn) net.Conn {
	var adopted *polledConn
	if tcp, ok := conn.(*net.TCPConn); ok {
		raw, _ := tcp.SyscallConn() // fails only for a zero TCPConn
		raw.Control(func(descriptor uintptr) { adopted = p.addDuplicate(conn, descriptor) })
	}
	if adopted == nil {
		return Wrap(conn)
	}
	conn.Close() // removes the socket from the runtime's poller; the duplicate keeps it open
	return adopted
}

// addDuplicate returns nil if a system call fails.
func (p *Poller) addDuplicate(conn net.Conn, original uintptr) *polledConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		set, err := readiness.NewSet(maxEventCount)
		if err != nil {
			return nil
		}
		p.set, p.timer = set, alarm.StartPeriodic(p.interval, p.poll)
	}
	defer p.stopIfEmptyLocked()
	descriptor, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	if p.set.SetInterest(descriptor, 0, readiness.Read) != nil {
		unix.Close(descriptor)
		return nil
	}
	c := &polledConn{Conn: conn, poller: p, descriptor: descriptor, wake: make(chan struct{}, 1)}
	c.deadlineTimer = alarm.NewTimer(c.expire)
	p.conns[descriptor] = c
	return c
}

func (p *Poller) removeDescriptor(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.set.SetInterest(descriptor, readiness.Read, 0) // fails only for an unknown descriptor
	delete(p.conns, descriptor)
	p.stopIfEmptyLocked()
}

func (p *Poller) stopIfEmptyLocked() {
	if len(p.conns) == 0 {
		p.timer.Stop()
		p.set.Close()
		p.timer = nil
	}
}

func (p *Poller) poll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		return
	}
	events, _ := p.set.Poll()
	now := int64(time.Since(clockOrigin))
	for _, event := range events {
		if c := p.conns[event.Descriptor]; now >= c.deferredUntil.Load() {
			alarm.Signal(c.wake)
		}
	}
}

// polledConn is a socket of a Poller. At most one Read may be in progress.
type polledConn struct {
	net.Conn // closed; it supplies the addresses
	poller   *Poller
	wake     chan struct{}
	hasInput bool // the next read may succeed; owned by Read

	deferredUntil atomic.Int64 // since clockOrigin
	deadlineTimer *alarm.Timer
	isExpired     atomic.Bool

	mutex      sync.RWMutex // held for writing to close descriptor
	descriptor int          // -1 once closed
	deadline   time.Time    // of reads
}

func (c *polledConn) runTransfer(operation string, transfer func(int, []byte) (int, error), data []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.descriptor < 0 {
		return 0, net.ErrClosed
	}
	size, err := transfer(c.descriptor, data)
	if err != nil && err != unix.EAGAIN {
		err = os.NewSyscallError(operation, err)
	}
	return size, err
}

func (c *polledConn) Read(data []byte) (int, error) {
	for len(data) > 0 {
		if !c.hasInput && !c.isExpired.Load() {
			<-c.wake
		}
		if c.isExpired.Load() {
			return 0, os.ErrDeadlineExceeded
		}
		size, err := c.runTransfer("read", Read, data)
		c.hasInput = size == len(data)
		if size == 0 && err == nil {
			err = io.EOF
		}
		if err != unix.EAGAIN {
			return size, err
		}
	}
	return 0, nil
}

// DeferInput implements Deferrer.
func (c *polledConn) DeferInput(delay time.Duration) {
	c.deferredUntil.Store(int64(time.Since(clockOrigin) + delay))
}

// SetDeadline sets only the read deadline, since Write never waits.
func (c *polledConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

func (c *polledConn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isExpired.Store(false)
	c.deadline = deadline
	if deadline.IsZero() || c.descriptor < 0 {
		c.deadlineTimer.Stop()
	} else {
		c.deadlineTimer.Reset(deadline)
	}
	return nil
}

func (c *polledConn) expire() {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.descriptor >= 0 && !c.deadline.IsZero() && !time.Now().Before(c.deadline) {
		c.isExpired.Store(true)
		alarm.Signal(c.wake)
	}
}

func (c *polledConn) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var size int
		size, err = c.runTransfer("write", Write, data[total:])
		total += size
	}
	return total, err
}

func (c *polledConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.descriptor < 0 {
		return net.ErrClosed
	}
	c.poller.removeDescriptor(c.descriptor)
	err := unix.Close(c.descriptor)
	c.descriptor = -1
	c.deadlineTimer.Stop()
	close(c.wake) // neither poll nor expire signals it any more
	return err
}
