// Package rtmp accepts RTMP and RTMPS publishers, legacy and Enhanced
// multitrack, and presents each as a media.Source. It passes on every frame as
// it arrives, with no probe.
package rtmp

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	setupTimeout = 10 * time.Second // from accept to the publish command
	idleTimeout  = 15 * time.Second
	// lingerTimeout lets an encoder read an error before the close resets its connection.
	lingerTimeout    = 2 * time.Second
	acceptRetryDelay = 100 * time.Millisecond
	maxSetupCount    = 1024 // connections that have not sent a publish command
)

// Handler publishes source, and returns when it ends. streamKey may contain a
// token and must not be logged. The encoder is accepted at the first
// source.ReadSample. The text of a returned error is sent to the encoder.
type Handler func(ctx context.Context, streamKey string, source media.Source) error

// Serve handles the connections of listener, which may be a TLS listener, until
// ctx ends. It closes listener, and returns after every handler has.
func Serve(ctx context.Context, listener net.Listener, handler Handler, logger *slog.Logger) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	setupSlots := make(chan struct{}, maxSetupCount)
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			logger.Warn("cannot accept an RTMP connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		select {
		case setupSlots <- struct{}{}:
			connections.Go(func() {
				if err := serveConnection(ctx, socket, handler, func() { <-setupSlots }); err != nil {
					logger.Debug("RTMP connection closed", "peer", socket.RemoteAddr().String(), "error", err)
				}
			})
		default:
			socket.Close()
		}
	}
}

// idleConn extends the deadline at each read, once it is enabled.
type idleConn struct {
	net.Conn
	enabled  bool
	extended time.Time
}

func (c *idleConn) Read(buffer []byte) (int, error) {
	if now := time.Now(); c.enabled && now.Sub(c.extended) > time.Second {
		c.extended = now
		c.SetDeadline(now.Add(idleTimeout))
	}
	return c.Conn.Read(buffer)
}

func serveConnection(ctx context.Context, socket net.Conn, handler Handler, finishSetup func()) error {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	socket.SetDeadline(time.Now().Add(setupTimeout))
	transport := &idleConn{Conn: socket}
	c := newConnection(transport)
	streamKey, err := c.readStreamKey()
	finishSetup()
	if err == nil {
		transport.enabled = true
		err = handler(ctx, streamKey, c)
	} else if _, ok := errors.AsType[*media.InputError](err); !ok {
		return err
	}
	if err == nil {
		return nil
	}
	// An encoder that is refused before it starts has a wrong stream key.
	code := "NetStream.Publish.BadName"
	if c.accepted {
		code = "NetStream.Failed"
	}
	socket.SetDeadline(time.Now().Add(lingerTimeout))
	if c.sendStatus("error", code, err.Error()) == nil {
		io.Copy(io.Discard, socket) // ends with the peer's close or the deadline
	}
	return err
}
