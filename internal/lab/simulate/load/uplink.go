package load

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// uplink is a broadcaster's own link: its rate limit and the faults on it, shared
// by all its connections.
type uplink struct {
	worker *worker
	// source is the address to bind, if it is valid.
	source netip.Addr
	// nominalRate is in bytes per second.
	nominalRate float64

	mutex       sync.Mutex
	bucket      tokenBucket
	faults      activeFaults
	connections map[*uplinkConnection]struct{}
}

func newUplink(w *worker, planned *demand.Broadcaster) *uplink {
	source := w.config.BroadcasterAddress
	if w.scenario.Paths != nil {
		source = network.GetClientAddress(network.ClientBroadcaster, planned.PathClass, int64(planned.ID))
	}
	rate := 0.0
	for index := range w.scenario.Renditions {
		rate += w.scenario.Broadcasters.UplinkXBitrate * float64(w.scenario.GetSegmentBytes(index))
	}
	return &uplink{
		worker: w, source: source, nominalRate: rate, bucket: tokenBucket{rate: rate},
		connections: map[*uplinkConnection]struct{}{},
	}
}

func (u *uplink) addFault(fault *activeFault) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.faults = append(u.faults, fault)
	u.applyFaults()
}

func (u *uplink) removeFault(fault *activeFault) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.faults = u.faults.remove(fault)
	u.applyFaults()
}

func (u *uplink) applyFaults() {
	u.bucket.rate = u.nominalRate * u.faults.getThrottleFactor()
	for connection := range u.connections {
		if isDropping := u.faults.isPartitionedFrom(connection.address, scenario.DirectionInbound); isDropping != connection.isDropping {
			connection.isDropping = isDropping
			// An error means that the socket has been closed.
			if raw, err := connection.socket.SyscallConn(); err == nil {
				raw.Control(func(descriptor uintptr) { u.worker.recordError(setDropping(int(descriptor), isDropping)) })
			}
		}
	}
}

// waitUntilOpen blocks while a pause or partition stops traffic with address in
// the given direction. It returns false if abort is closed first.
func (u *uplink) waitUntilOpen(address string, direction scenario.Direction, abort <-chan struct{}) bool {
	for {
		u.mutex.Lock()
		isBlocked := u.faults.getPauseEnd() > 0 || u.faults.isPartitionedFrom(address, direction)
		u.mutex.Unlock()
		if !isBlocked {
			return true
		} else if !waitOneInterval(abort) {
			return false
		}
	}
}

func waitOneInterval(abort <-chan struct{}) bool {
	select {
	case <-time.After(linkInterval):
		return true
	case <-abort:
		return false
	}
}

// takeTokens returns how many of byteCount bytes may be sent now.
func (u *uplink) takeTokens(byteCount int) int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	byteCount = min(byteCount, u.bucket.getAvailable(u.worker.getNow()))
	u.bucket.consume(byteCount)
	return byteCount
}

func (u *uplink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if !u.waitUntilOpen(address, scenario.DirectionBoth, ctx.Done()) {
		return nil, ctx.Err()
	}
	dialer := net.Dialer{KeepAlive: -1}
	if u.source.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: u.source.AsSlice()}
	}
	socket, err := dialer.DialContext(ctx, network, address)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		u.worker.recordError(err)
	}
	if err != nil {
		return nil, err
	}
	connection := &uplinkConnection{Conn: rawio.Wrap(socket), socket: socket.(syscall.Conn), uplink: u, address: address, closed: make(chan struct{})}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.connections[connection] = struct{}{}
	return connection, nil
}

// uplinkConnection is a TCP connection behind an uplink.
type uplinkConnection struct {
	net.Conn  // makes raw system calls, so that the worker's one processor never moves to another thread
	socket    syscall.Conn
	uplink    *uplink
	address   string
	closeOnce sync.Once
	closed    chan struct{}
	// isDropping is guarded by uplink.mutex.
	isDropping bool
}

// SyscallConn lets the publisher set its socket options.
func (c *uplinkConnection) SyscallConn() (syscall.RawConn, error) {
	if c.uplink.worker.scenario.Broadcasters.FixedTCP {
		return nil, errors.ErrUnsupported
	}
	return c.socket.SyscallConn()
}

func (c *uplinkConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.uplink.waitUntilOpen(c.address, scenario.DirectionInbound, c.closed) || c.isClosed() {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *uplinkConnection) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		if total > 0 && !waitOneInterval(c.closed) || !c.uplink.waitUntilOpen(c.address, scenario.DirectionOutbound, c.closed) {
			return total, net.ErrClosed
		}
		count := c.uplink.takeTokens(len(data) - total)
		if count > 0 {
			count, err = c.Conn.Write(data[total : total+count])
		} else if total == 0 && !waitOneInterval(c.closed) {
			err = net.ErrClosed
		}
		total += max(0, count)
	}
	return total, err
}

func (c *uplinkConnection) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// SetLinger is that of net.TCPConn.
func (c *uplinkConnection) SetLinger(seconds int) error {
	if tcp, isTCP := c.Conn.(interface{ SetLinger(int) error }); isTCP {
		return tcp.SetLinger(seconds)
	}
	return nil
}

// Close returns at once. A FIN that a fault would stop is sent when that ends.
func (c *uplinkConnection) Close() error {
	c.closeOnce.Do(func() {
		close(c.closed)
		c.Conn.SetDeadline(time.Unix(1, 0))
		go func() {
			c.uplink.waitUntilOpen(c.address, scenario.DirectionOutbound, nil)
			c.uplink.mutex.Lock()
			delete(c.uplink.connections, c)
			c.uplink.mutex.Unlock()
			c.Conn.Close()
		}()
	})
	return nil
}
