package httpserver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
)

// ticketPeriod is how long one key encrypts session tickets. A ticket is accepted in the next period too.
const ticketPeriod = 12 * time.Hour

// handshakeStackSize, in bytes, makes the runtime allocate the 32 KiB that ML-KEM needs.
const handshakeStackSize = 20 << 10

// droppedError ends a handshake that got no turn.
type droppedError closeReason

func (e droppedError) Error() string { return fmt.Sprintf("handshake dropped: %s", string(e)) }

// newHandshakeConfig returns base for a clientConn. getTicketKeys may be nil.
func newHandshakeConfig(base *tls.Config, getTicketKeys func(period int64) [][32]byte) *tls.Config {
	config := base.Clone()
	// The signature follows. After a HelloRetryRequest, the first turn is over.
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if err := acquireTurn(hello); err != nil {
			return nil, err
		}
		return base.GetCertificate(hello)
	}
	var keyedSecond atomic.Int64 // the keys are read again each second, since a revocation replaces them
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := acquireTurn(hello); err != nil {
			return nil, err
		}
		if second := time.Now().Unix(); getTicketKeys != nil && keyedSecond.Load() != second {
			period := second / int64(ticketPeriod.Seconds())
			// The next period's keys are for tickets from a relay whose clock is ahead.
			config.SetSessionTicketKeys(slices.Concat(getTicketKeys(period), getTicketKeys(period-1), getTicketKeys(period+1)))
			keyedSecond.Store(second)
		}
		return nil, nil
	}
	return config
}

// acquireTurn waits for a turn unless the connection has one. Without it, clients that withhold the end of their
// ClientHello could have any number of signatures computed at once.
func acquireTurn(hello *tls.ClientHelloInfo) error {
	c := hello.Conn.(*rawsocket.CoalescingConn).Conn.(*clientConn)
	if c.released != nil {
		return nil
	}
	var reason closeReason
	if c.released, reason = c.socket.server.dispatcher.awaitTurn(c.socket.class); reason != "" {
		return droppedError(reason)
	}
	c.beginWork()
	return nil
}

// growStack makes the calling goroutine's stack large enough for a handshake while it has no frames to copy. Otherwise it
// doubles up to three times within crypto/tls. index must be 0; it keeps the compiler from removing the frame.
//
//go:noinline
func growStack(index int) byte {
	var frame [handshakeStackSize]byte
	return frame[index]
}

// runHandshake starts within a turn, and delivers the connection if it succeeds.
func (c *clientConn) runHandshake() {
	growStack(0)
	server := c.socket.server
	server.silent.addConn(c.TCPConn)
	c.SetDeadline(time.Now().Add(readTimeout))
	transport := &rawsocket.CoalescingConn{Conn: c}
	secure := tls.Server(transport, c.socket.tlsConfig)
	err := secure.Handshake()
	c.endTurn()
	server.silent.removeConn(c.TCPConn)
	server.answered.removeConn(c.TCPConn)
	c.chargeWork(0, maxRefusalTime)
	if err == nil {
		server.metrics.countHandshake(c.socket.port, secure.ConnectionState().DidResume)
		transport.Conn = c.TCPConn
		c.socket.deliver(secure, c)
		return
	}
	if dropped, isDropped := errors.AsType[droppedError](err); isDropped {
		server.metrics.countClose(closeReason(dropped))
	} else if !errors.Is(err, net.ErrClosed) { // an eviction has been counted
		server.metrics.countClose(closeHandshakeFailed)
		server.options.Logger.Debug("TLS handshake failed", "address", c.socket.peer, "error", err)
	}
	if header, isHeader := errors.AsType[tls.RecordHeaderError](err); isHeader && header.Conn != nil && isUpperCase(header.RecordHeader[:3]) {
		c.TCPConn.Write([]byte(plainRequestResponse)) // the connection is closed in any case
	}
	c.Close()
}

// isUpperCase reports whether text could start the method of an HTTP request.
func isUpperCase(text []byte) bool {
	return !slices.ContainsFunc(text, func(character byte) bool { return character < 'A' || character > 'Z' })
}

const plainRequestResponse = "HTTP/1.0 400 Bad Request\r\n\r\nthe request is plain HTTP, and this port expects HTTPS\n"
