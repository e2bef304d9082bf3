package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// Poller wakes the readers of many sockets together, at aligned multiples of an interval, so that
// an arriving packet wakes no thread. It has a timer and a descriptor only while it has sockets.
type Poller struct {
	interval time.Duration
	onIdle   func()
	// activeCount is the number of woken readers that have not blocked again, plus 1 during poll.
	activeCount atomic.Int32

	mutex      sync.Mutex
	descriptor int // a level-triggered epoll set
	timer      *alarm.Timer
	conns      map[int32]*polledConn // by descriptor
	events     []unix.EpollEvent
}

// NewPoller returns a poller that calls onIdle, which must not block, when every woken reader has
// consumed its input and called Read again.
func NewPoller(interval time.Duration, onIdle func()) *Poller {
	return &Poller{interval: interval, onIdle: onIdle, conns: map[int32]*polledConn{}}
}

// Adopt replaces conn, which must have no call in progress, with a connection whose input may wait
// for one interval. The result ignores deadlines, and its Write fails if the send buffer is full.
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
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil
		}
		p.descriptor, p.timer = descriptor, alarm.StartPeriodic(p.interval, p.poll)
	}
	defer p.stopIfEmptyLocked()
	descriptor, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	if unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}) != nil {
		unix.Close(descriptor)
		return nil
	}
	c := &polledConn{Conn: conn, poller: p, descriptor: descriptor, wake: make(chan struct{}, 1)}
	if p.conns[int32(descriptor)] = c; len(p.events) < len(p.conns) {
		p.events = make([]unix.EpollEvent, 2*len(p.conns))
	}
	return c
}

func (p *Poller) removeDescriptor(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // fails only for an unknown descriptor
	delete(p.conns, int32(descriptor))
	p.stopIfEmptyLocked()
}

func (p *Poller) stopIfEmptyLocked() {
	if len(p.conns) == 0 {
		p.timer.Stop()
		unix.Close(p.descriptor)
		p.timer = nil
	}
}

func (p *Poller) poll() {
	p.activeCount.Add(1)
	defer p.releaseActive()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		return
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return // interrupted; the next call reports the same sockets
	}
	for _, event := range p.events[:count] {
		if c := p.conns[event.Fd]; !c.isActive.Swap(true) {
			p.activeCount.Add(1)
			alarm.Signal(c.wake)
		}
	}
}

func (p *Poller) releaseActive() {
	if p.activeCount.Add(-1) == 0 {
		p.onIdle()
	}
}

// polledConn is a socket of a Poller. At most one Read may be in progress.
type polledConn struct {
	net.Conn // closed; it supplies the addresses
	poller   *Poller
	wake     chan struct{}
	isActive atomic.Bool // counted in Poller.activeCount
	hasInput bool        // the next read may succeed; owned by Read

	mutex      sync.RWMutex // held for writing to close descriptor
	descriptor int          // -1 once closed
}

func (c *polledConn) markIdle() {
	if c.isActive.Swap(false) {
		c.poller.releaseActive()
	}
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
		if !c.hasInput {
			c.markIdle()
			<-c.wake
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
	close(c.wake) // poll no longer signals it
	c.markIdle()
	return err
}
