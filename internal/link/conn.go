// Package link carries frames between two nodes over mutual TLS. A connection
// never blocks its sender, paces its writes, and measures from in-band
// heartbeats how far behind its peer it is, so that a silent path and a slow
// one look the same to the caller.
package link

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/platform/retransmit"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Service selects the protocol spoken on a connection.
type Service string

// Each service has its own connections, so that none queues behind another.
const (
	ServiceLive    Service = "live"
	ServiceIngest  Service = "ingest"
	ServiceRepair  Service = "repair"
	ServiceHistory Service = "history"
)

const (
	// DefaultHeartbeatInterval suits a peer that judges this end by IsHealthy.
	DefaultHeartbeatInterval = timing.LinkHeartbeatInterval
	// StalenessLimit allows one heartbeat interval and one TCP retransmission.
	StalenessLimit = timing.LinkStalenessLimit
)

// Options configures one end of a connection.
type Options struct {
	Keys   *auth.Keys
	NodeID string
	// Limiter paces writes; nil for none. Bulk makes them yield to every other writer of that limiter.
	Limiter *budget.Limiter
	Bulk    bool
	// HeartbeatInterval defaults to DefaultHeartbeatInterval, and must be well below the peer's Timeout.
	HeartbeatInterval time.Duration
	// Timeout closes a connection that is silent this long, or whose queue has waited this long. Default 3 s.
	Timeout time.Duration
	// BatchReads saves a wake-up per arrival: small frames wait for the next Conn.Poll, which the owner must keep calling.
	BatchReads bool
	// GetStatus, if set, supplies a value for each heartbeat; see Conn.GetPeerStatus. It must not block.
	GetStatus func() uint64
	// GetConditions is like GetStatus, for PeerState.Conditions.
	GetConditions func() Conditions
}

// NewHeartbeat returns what this end reports now. backlog may be nil.
func (o *Options) NewHeartbeat(backlog Backlog) (heartbeat Heartbeat) {
	if o.GetStatus != nil {
		heartbeat.Status = o.GetStatus()
	}
	if o.GetConditions != nil {
		heartbeat.Conditions = o.GetConditions()
	}
	if backlog != nil {
		heartbeat.BacklogDelay = backlog.GetDelay()
	}
	return heartbeat
}

// Conn is one connection. Any goroutine may send; one goroutine must keep calling Receive.
type Conn struct {
	PeerID   string
	PeerRole topology.Role
	Peer     auth.Identity // what its certificate names

	options  Options
	socket   *rawsocket.CoalescingConn
	secure   *tls.Conn
	reader   *wire.FrameReader
	openedAt time.Time

	// sendHeartbeat owns these.
	heartbeatMutex  sync.Mutex // guards heartbeatFrame and sentTrustSerial
	heartbeatFrame  []byte
	sentTrustSerial uint64

	backlog     atomic.Pointer[Backlog]
	unsentLimit int // owned by the writer
	bbr         *rawio.BBRControl

	queue     sendQueue
	closeOnce sync.Once
	closed    chan struct{}
	closeErr  error

	health Health
}

func newConn(socket net.Conn, wrap func(net.Conn) *tls.Conn) *Conn {
	c := &Conn{socket: &rawsocket.CoalescingConn{Conn: rawio.Wrap(socket)}, openedAt: time.Now(), closed: make(chan struct{})}
	c.secure = wrap(c.socket)
	c.reader = wire.NewFrameReader(bufio.NewReaderSize(c.secure, 512))
	c.queue.wake = make(chan struct{}, 1)
	c.queue.lazyWake = alarm.NewTimer(func() { alarm.Signal(c.queue.wake) })
	return c
}

// start begins heartbeats and writes, once the hello frames are exchanged.
func (c *Conn) start(options Options, peerClock time.Duration) {
	options.HeartbeatInterval = cmp.Or(options.HeartbeatInterval, DefaultHeartbeatInterval)
	options.Timeout = cmp.Or(options.Timeout, timing.LinkTimeout)
	c.options = options
	c.health.Start(c.getClock(), peerClock)
	c.socket.SetDeadline(time.Time{})
	if socket, ok := c.socket.Conn.(*rawio.Conn); ok {
		c.bbr = rawio.SelectBBR(socket)
		retransmit.LimitTimeout(socket)
		c.health.GetReadDelay = socket.GetSchedulingDelay
	}
	c.socket.BeginCoalescing()
	if options.BatchReads {
		c.SetReadBatching(true)
	}
	heartbeats := alarm.StartPeriodic(options.HeartbeatInterval, func() {
		c.restartCollapsedBBR() // the writer may be waiting for the kernel
		c.sendHeartbeat()
	})
	go func() {
		defer heartbeats.Stop()
		c.runWriter()
	}()
}

// sendHeartbeat also enforces Options.Timeout. All of a process's links send theirs in one wake-up.
func (c *Conn) sendHeartbeat() {
	if err := c.health.CheckTimeout(c.getClock(), c.GetQueueDelay(), c.options.Timeout); err != nil {
		c.closeWithError(fmt.Errorf("link to %s: %w", c.PeerID, err))
	}
	c.SendHeartbeat()
}

// SendHeartbeat queues a heartbeat now, beside the periodic ones. It does not block.
func (c *Conn) SendHeartbeat() {
	c.heartbeatMutex.Lock()
	defer c.heartbeatMutex.Unlock()
	now := c.getClock()
	heartbeat := c.options.NewHeartbeat(c.getBacklog())
	heartbeat.SignedTrust, c.sentTrustSerial = c.options.Keys.GetNextSignedTrust(c.sentTrustSerial)
	c.heartbeatFrame = c.health.AppendHeartbeat(c.heartbeatFrame[:0], now, heartbeat)
	c.SendWithPayload(c.heartbeatFrame, nil)
}

// Receive returns the next frame, whose Body is valid until the next call. Any error closes the connection.
func (c *Conn) Receive() (wire.Frame, error) {
	for {
		frame, err := c.reader.ReadFrame()
		if err == nil && frame.Type != wire.TypeLinkHeartbeat {
			return frame, nil
		}
		if err == nil {
			err = c.handleHeartbeat(frame)
		}
		if err != nil {
			c.closeWithError(err)
			return wire.Frame{}, c.closeErr
		}
	}
}

// SetReadBatching changes Options.BatchReads for an open connection.
func (c *Conn) SetReadBatching(isEnabled bool) {
	if socket, ok := c.socket.Conn.(*rawio.Conn); ok {
		socket.SetReadBatching(isEnabled)
	}
}

// Poll lets Receive see what has arrived; see Options.BatchReads. It does not block.
func (c *Conn) Poll() {
	if socket, ok := c.socket.Conn.(*rawio.Conn); ok {
		socket.Poll()
	}
}

// getClock returns this end's link clock.
func (c *Conn) getClock() time.Duration { return time.Since(c.openedAt) }

func (c *Conn) handleHeartbeat(frame wire.Frame) error {
	now := c.getClock()
	if socket, ok := c.socket.Conn.(*rawio.Conn); ok {
		now -= socket.GetBatchingDelay() // or the wait for Poll would count as the path's own delay
	}
	err := c.health.HandleHeartbeat(now, frame)
	c.options.Keys.ApplySignedTrust(c.health.peerSignedTrust)
	return err
}

// GetStaleness bounds how long ago the peer may have sent something that has not been received yet.
func (c *Conn) GetStaleness() time.Duration { return c.health.GetStaleness(c.getClock()) }

// GetPeerStaleness returns the peer's GetStaleness as of its latest heartbeat, which shows a slow outbound path.
func (c *Conn) GetPeerStaleness() time.Duration { return c.health.GetPeerStaleness() }

// IsHealthy reports whether c is open and within StalenessLimit. A nil Conn is not healthy.
func (c *Conn) IsHealthy() bool {
	return c != nil && !c.isClosed() && c.GetStaleness() < StalenessLimit
}

// GetPeerState returns what the peer's heartbeats show.
func (c *Conn) GetPeerState() PeerState { return c.health.GetPeerState(c.getClock()) }

// GetPeerStatus returns the peer's Options.GetStatus as of its latest heartbeat.
func (c *Conn) GetPeerStatus() uint64 { return c.health.GetPeerStatus() }

// Done returns a channel that is closed with the connection.
func (c *Conn) Done() <-chan struct{} { return c.closed }

// Close drops the connection and whatever is still queued.
func (c *Conn) Close() { c.closeWithError(errors.New("link closed locally")) }

func (c *Conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *Conn) closeWithError(err error) {
	c.closeOnce.Do(func() {
		c.closeErr = err
		close(c.closed)
		if socket, ok := c.socket.Conn.(*rawio.Conn); ok {
			socket.SetLinger(0) // stale bytes would only compete with the replacement connection
		}
		c.socket.Close()
	})
}
