// Package rtmp accepts RTMP and RTMPS publishers, legacy and Enhanced
// multitrack, and presents each as a media.Source. It passes on every frame as
// it arrives, with no probe.
package rtmp

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
)

const (
	setupTimeout = 10 * time.Second // from accept to the publish command
	idleTimeout  = 15 * time.Second
	// lingerTimeout lets an encoder read an error before the close resets its connection.
	lingerTimeout    = 2 * time.Second
	acceptRetryDelay = 100 * time.Millisecond
	maxPendingCount  = 1024 // connections at each of the two stages before an encoder is accepted
)

// Handler publishes source, and returns when it ends. streamKey may contain a
// token and must not be logged. The encoder is accepted at the first
// source.ReadSample. The text of a returned error is sent to the encoder, and is not logged.
type Handler func(ctx context.Context, streamKey string, source media.Source) error

// KeyError marks a Handler's error as the fault of the stream key, so that a retry with that key is pointless.
type KeyError struct{ Err error }

func (e KeyError) Error() string { return e.Err.Error() }
func (e KeyError) Unwrap() error { return e.Err }

// server has a pool for each stage, so that connections that send nothing cannot evict one that has shaken hands.
type server struct {
	handler                  Handler
	handshaking, negotiating *pendingPool
	poller                   *rawio.Poller
}

// Serve handles the connections of listener, which may be a TLS listener, until
// ctx ends. It closes listener, and returns after every handler has.
func Serve(ctx context.Context, listener net.Listener, handler Handler, logger *slog.Logger) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	s := server{handler: handler, handshaking: newPendingPool(maxPendingCount), negotiating: newPendingPool(maxPendingCount), poller: rawio.NewPoller(budget.WakeInterval)}
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			logger.Warn("cannot accept an RTMP connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		leavePool := s.handshaking.add(socket, getSourcePrefix(socket.RemoteAddr()))
		connections.Go(func() {
			defer leavePool()
			peer := socket.RemoteAddr().String()
			err := panics.Call(func() error { return s.serveConnection(ctx, socket, leavePool) })
			if recovered, isPanic := errors.AsType[*panics.Error](err); isPanic {
				logger.Error("RTMP connection panicked", "peer", peer, "cause", recovered.Cause, "stack", recovered.Stack)
			} else if err != nil {
				logger.Debug("RTMP connection closed", "peer", peer, "error", err)
			}
		})
	}
}

// idleConn extends the deadline at each read, while it is enabled.
type idleConn struct {
	net.Conn
	enabled     bool
	extended    time.Time
	deferrer    rawio.Deferrer // nil unless a poller has adopted the socket
	stopClosing func() bool
}

// closeOnDone closes the current Conn when ctx ends.
func (c *idleConn) closeOnDone(ctx context.Context) {
	conn := c.Conn
	c.stopClosing = context.AfterFunc(ctx, func() { conn.Close() })
}

// moveToPoller must not be called while another goroutine uses c or its socket.
func (c *idleConn) moveToPoller(ctx context.Context, poller *rawio.Poller) {
	if !c.stopClosing() {
		return
	}
	c.Conn = rawsocket.ReplaceTransport(c.Conn, func(socket net.Conn) net.Conn {
		socket = poller.Adopt(socket)
		c.deferrer, _ = socket.(rawio.Deferrer)
		return socket
	})
	c.closeOnDone(ctx)
}

func (c *idleConn) Read(buffer []byte) (int, error) {
	if now := time.Now(); c.enabled && now.Sub(c.extended) > time.Second {
		c.extended = now
		c.SetDeadline(now.Add(idleTimeout))
	}
	return c.Conn.Read(buffer)
}

func (s *server) serveConnection(ctx context.Context, socket net.Conn, leavePool func()) error {
	transport, isAccepted := &idleConn{Conn: socket}, false
	transport.closeOnDone(ctx)
	defer func() {
		transport.stopClosing()
		transport.Close()
	}()
	socket.SetDeadline(time.Now().Add(setupTimeout))
	c := newConnection(transport)
	err := c.exchangeHandshake()
	leavePool()
	if err != nil {
		return err
	}
	leavePool = s.negotiating.add(socket, getSourcePrefix(socket.RemoteAddr()))
	defer leavePool()
	streamKey, err := c.readStreamKey()
	for err == nil {
		// After an unpublish the handler waits for acknowledgements, while the encoder waits for answers to its
		// remaining commands. It may then publish again.
		var nextKey sync.WaitGroup
		source := &publication{connection: c}
		source.onAccept = func() {
			leavePool()
			if !isAccepted { // even one encoder's frames are more frequent than the poller's wake-ups
				transport.moveToPoller(ctx, s.poller)
			}
			isAccepted, source.deferrer = true, transport.deferrer
			transport.enabled, transport.extended = true, time.Time{}
		}
		source.onUnpublish = func() {
			transport.enabled = false
			transport.SetDeadline(time.Now().Add(setupTimeout))
			nextKey.Go(func() {
				defer panics.Recover(func(recovered *panics.Error) { err = recovered })
				streamKey, err = c.readStreamKey()
			})
		}
		failure := s.handler(ctx, streamKey, source)
		nextKey.Wait()
		if !source.isUnpublished {
			reportFailure(c, transport.Conn, failure)
			return nil // failure may quote streamKey
		}
	}
	if _, ok := errors.AsType[*media.InputError](err); ok {
		reportFailure(c, transport.Conn, err)
	}
	return err
}

// reportFailure sends failure, unless it is nil.
func reportFailure(c *connection, socket net.Conn, failure error) {
	deadline := time.Now().Add(lingerTimeout)
	socket.SetDeadline(deadline)
	if failure != nil && c.sendFailure(failure) == nil {
		limit := int64(maxSetupSize)
		if c.limits.wasAccepted {
			limit = math.MaxInt64
		}
		if _, err := io.CopyN(io.Discard, socket, limit); err == nil { // otherwise the peer has closed, or the deadline has passed
			time.Sleep(time.Until(deadline))
		}
	}
}
