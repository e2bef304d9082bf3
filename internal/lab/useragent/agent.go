// Package useragent is a simulated viewer's HTTP client: its connections, its requests in HTTP/1.1 and HTTP/2, and the
// players that make them. It performs no I/O. The load generator gives it real sockets and the deterministic simulator
// modelled ones, so both send the same bytes.
package useragent

import (
	"io"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/h2client"
)

// Environment is the network and the event loop of an Agent. Its methods must not call the Agent.
type Environment interface {
	// GetNow returns the time of the event being handled.
	GetNow() time.Duration
	// Dial starts to connect to c.Relay, and later calls c's methods.
	Dial(c *Connection) Socket
	// Defer runs call after the event being handled, unless the agent has stopped by then.
	Defer(call func(now time.Duration))
}

// Socket is the transport of one Connection.
type Socket interface {
	// Write takes all of the plaintext, and does not retain it. A failure is reported by Connection.HandleFailure.
	io.Writer
	// SetReading suspends or continues input.
	SetReading(isReading bool)
	// Close is called once. No input follows.
	Close(CloseMode)
}

// CloseMode says how a socket ends.
type CloseMode uint8

const (
	// CloseReset is for a connection that carries no media.
	CloseReset CloseMode = iota
	// CloseOrderly is for one that ends within a response.
	CloseOrderly
	// CloseAfterLinger is for the HTTP/2 connection of a viewer that has left, which stays open for LingerTime.
	CloseAfterLinger
)

// LingerTime is how long a browser keeps the HTTP/2 connections of a page that the viewer has left.
const LingerTime = 10 * time.Second

// Player is the protocol side of a viewer's session.
type Player interface {
	// Advance acts on the deadlines up to now.
	Advance(now time.Duration)
	// GetDeadline returns when to call Advance.
	GetDeadline() time.Duration
	// GetRelay returns the base URL of the relay that delivers the media, or "".
	GetRelay() string
	// Stop closes every exchange.
	Stop()
}

// Agent holds the connections of one session. It is not safe for concurrent use.
type Agent struct {
	Environment Environment
	// UsesTLS makes every connection wait for Connection.HandleHandshake. OffersHTTP2 needs it.
	UsesTLS, OffersHTTP2 bool
	Adaptation           Adaptation
	// HeadCache is optional, and may be shared by the agents of one goroutine.
	HeadCache *h2client.HeadCache

	connections []*Connection
	isStopped   bool
}

// Stop stops the session's player, and closes every connection.
func (a *Agent) Stop(player Player) {
	a.isStopped = true
	player.Stop()
	a.closeIdleConnections(0)
	for len(a.connections) > 0 {
		a.connections[0].close(CloseAfterLinger)
	}
}

// GetHost returns the host and port of a relay's base URL.
func GetHost(relayURL string) string {
	_, host, _ := strings.Cut(relayURL, "://")
	return host
}

// Connection is the client's end of one connection.
type Connection struct {
	// Relay is the base URL.
	Relay string

	agent    *Agent
	socket   Socket
	protocol protocol
	isClosed bool
	dialedAt time.Duration
	// connectTime, if set, receives the duration of the TCP handshake.
	connectTime *time.Duration
	isConnected bool
	// backup is a second attempt at the TCP handshake, whose original is this connection. See backupDelay.
	backup, original *Connection
}

func (a *Agent) connect(relay string) *Connection {
	c := &Connection{Relay: relay, agent: a, dialedAt: a.Environment.GetNow()}
	if a.UsesTLS {
		c.protocol = &handshakeProtocol{connection: c}
	} else {
		c.protocol = &http1Protocol{connection: c}
	}
	a.connections = append(a.connections, c)
	c.socket = a.Environment.Dial(c)
	return c
}

func (c *Connection) close(mode CloseMode) {
	if !c.isClosed {
		c.isClosed = true
		c.agent.connections = slices.DeleteFunc(c.agent.connections, func(other *Connection) bool { return other == c })
		c.socket.Close(mode)
		if c.backup != nil {
			c.backup.close(CloseReset)
		}
	}
}

// IsStreaming reports whether what arrives next may be media.
func (c *Connection) IsStreaming() bool { return c.protocol.isStreaming() }

// HasRequest reports whether an exchange is using the connection.
func (c *Connection) HasRequest() bool { return c.protocol.hasRequest() }

// HandleConnect reports that TCP is established. Only a driver for Adaptation.MeasuresPath has to call it.
func (c *Connection) HandleConnect(now time.Duration) {
	if c.connectTime != nil {
		*c.connectTime = now - c.dialedAt
	}
	c.isConnected = true
	c.closeRival()
}

// HandleHandshake reports that TLS is established, and which version of HTTP the relay has selected.
func (c *Connection) HandleHandshake(now time.Duration, isHTTP2 bool) {
	c.HandleInput(now, nil)
	waiting := c.protocol.(*handshakeProtocol).waiting
	if isHTTP2 {
		c.protocol = newHTTP2Protocol(c)
	} else {
		c.protocol = &http1Protocol{connection: c}
	}
	for _, e := range waiting {
		e.send()
	}
}

// HandleInput passes on the plaintext of one read, which may be empty. It does not retain that.
func (c *Connection) HandleInput(now time.Duration, plaintext []byte) {
	if err := c.protocol.handleInput(now, plaintext); err != nil {
		c.HandleFailure(now, err)
	}
}

// HandleFailure reports the end of the input as io.EOF, or the loss of the connection.
func (c *Connection) HandleFailure(now time.Duration, err error) {
	if !c.isClosed {
		c.close(CloseReset)
		c.protocol.handleFailure(now, err)
	}
}
