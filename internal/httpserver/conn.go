package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
)

// maxRefusalTime bounds the CPU time that one refusal counts for. A longer one waited for another node.
const maxRefusalTime = time.Millisecond

// clientConn lies beneath TLS and net/http until a handler hijacks it. It charges handshakes and refusals, and ends a
// handshake's turn before a call that may block.
type clientConn struct {
	*net.TCPConn
	socket *Socket

	// These belong to the goroutine of the handshake, and are constant afterwards.
	isHandshaking, isAnswered bool
	released                  chan struct{} // to close at the end of the turn; nil without a turn

	hasJoined atomic.Bool // an HTTP/2 stream has had no session

	mutex      sync.Mutex // net/http reads in the background
	workStart  time.Time  // since when the connection's goroutine has run
	cost       Cost       // since the last refusal
	isRefusing bool       // the response being written is a refusal
	wasRefused bool       // the latest response was a refusal
	// After a refusal with a hint, the next request is handled from retryAt, and must arrive by idleDeadline.
	retryAt, idleDeadline time.Time
}

type clientConnKey struct{}

// addClientConn is an http.Server.ConnContext.
func addClientConn(ctx context.Context, conn net.Conn) context.Context {
	if readopted, ok := conn.(*readoptedConn); ok {
		conn = readopted.Conn
	}
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn().(*rawsocket.CoalescingConn).Conn
	}
	return context.WithValue(ctx, clientConnKey{}, conn)
}

func (c *clientConn) endTurn() {
	if c.released != nil {
		close(c.released)
		c.released = nil
	}
}

func (c *clientConn) isReadable() (isReadable bool) {
	raw, _ := c.SyscallConn() // fails only for a zero TCPConn
	raw.Control(func(descriptor uintptr) {
		var first [1]byte
		_, err := rawio.Peek(int(descriptor), first[:])
		isReadable = err == nil
	})
	return isReadable
}

func (c *clientConn) Read(data []byte) (int, error) {
	if c.released != nil {
		if c.isReadable() {
			return c.TCPConn.Read(data)
		}
		c.endTurn()
	}
	size, err := c.TCPConn.Read(data)
	if size > 0 {
		c.beginWork()
	}
	return size, err
}

func (c *clientConn) beginWork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.workStart = time.Now()
}

func (c *clientConn) Write(data []byte) (int, error) {
	server := c.socket.server
	c.endTurn()
	if c.isHandshaking && !c.isAnswered {
		c.isAnswered = true
		server.silent.removeConn(c.TCPConn)
		server.answered.addConn(c.TCPConn)
	}
	size, err := c.TCPConn.Write(data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isHandshaking:
		c.chargeLocked(size, maxTaskTime)
	case c.isRefusing:
		c.chargeLocked(size, maxRefusalTime)
		server.dispatcher.recordRefusal(c.cost)
		c.cost, c.isRefusing = Cost{}, false
	}
	return size, err
}

// chargeLocked charges a write of size bytes, and up to maxTime of the time since workStart.
func (c *clientConn) chargeLocked(size int, maxTime time.Duration) {
	now := time.Now()
	cost := Cost{CPUTime: min(now.Sub(c.workStart), maxTime), WireSize: float64(budget.GetWireSize(size))}
	c.socket.server.dispatcher.chargeTask(cost)
	c.cost = Cost{c.cost.CPUTime + cost.CPUTime, c.cost.WireSize + cost.WireSize}
	c.workStart = now
}

// SetReadDeadline shortens net/http's idle timeout to idleDeadline.
func (c *clientConn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.idleDeadline.IsZero() && deadline.After(c.idleDeadline) {
		deadline = c.idleDeadline
	}
	return c.TCPConn.SetReadDeadline(deadline)
}
