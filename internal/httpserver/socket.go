package httpserver

import (
	"crypto/tls"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

// maxPeekSize is the longest request line by which a connection without TLS is classified.
const maxPeekSize = 2048

// plainSetupSize is charged for a connection of ListenPlain: RTMP's handshake and the answers up to a publish command.
const plainSetupSize = 4 << 10

// socket is an accepted connection that has no goroutine, no buffer and no entry in the runtime's poller.
type socket struct {
	// descriptor is a non-blocking TCP socket.
	descriptor int

	server *PublicServer
	peer   netip.Addr
	*endpoint
	class      intake.Class
	isQueued   bool
	isDistant  bool          // see rawio.TuneAccepted
	acceptTime time.Duration // CPU time
	startedAt  time.Time     // of run
}

func (s *socket) getClass() intake.Class { return s.class }

func (s *socket) isJoin() bool { return s.port == EntryPort && s.class == intake.Join }

// drop resets the connection, which takes one packet and leaves no state in the kernel.
func (s *socket) drop(reason closeReason) {
	startedAt := time.Now()
	rawio.DiscardOnClose(s.descriptor)
	rawio.Close(s.descriptor)
	s.server.metrics.countClose(reason)
	if s.isJoin() {
		s.server.closedCount.Add(1)
	}
	s.server.dispatcher.chargeTask(Cost{CPUTime: s.acceptTime + getCPUTimeSince(startedAt)})
}

func (s *socket) run() {
	s.startedAt = time.Now()
	server := s.server
	if s.isQueued {
		// The kernel's figure includes the wait in the listener's backlog.
		switch silence, isClosed := rawio.GetPeerState(s.descriptor); {
		case isClosed:
			s.drop(closeAbandoned)
			return
		case silence >= intake.MaxWait && s.port != encoderPort: // an encoder is still waiting, and may not retry
			s.drop(closeExpired)
			return
		}
	}
	if s.tlsConfig != nil && server.handshakeCount.Load() >= server.getHandshakeLimit(s.class) {
		s.drop(closeQueueFull)
		return
	}
	if s.isJoin() {
		server.servedCount.Add(1)
	}
	if s.tlsConfig == nil && s.deliverPlain == nil {
		cost := Cost{CPUTime: s.acceptTime, WireSize: connectionWireSize}
		server.dispatcher.chargeTask(Cost{CPUTime: cost.CPUTime})
		s.serveHTTP(rawsocket.FromDescriptor(s.descriptor), false, cost)
		return
	}
	conn, err := s.openConn()
	if err != nil {
		server.metrics.countClose(closeNoDescriptor)
		return
	}
	if s.tlsConfig == nil {
		conn.chargeWork(plainSetupSize, maxTaskTime)
		s.deliverPlain(conn.TCPConn)
		return
	}
	released := make(chan struct{})
	conn.released = released
	server.handshakeCount.Add(1)
	go func() {
		defer server.handshakeCount.Add(-1)
		conn.runHandshake()
	}()
	<-released
}

// serveHTTP passes the connection, which has cost the relay cost so far, to the delivery engine.
func (s *socket) serveHTTP(connection rawsocket.Socket, isMultiplexed bool, cost Cost) {
	s.server.options.Engine.AddConnection(&delivery.TCPSocket{Socket: connection}, delivery.ConnectionOptions{
		Handler: &client{server: s.server, peer: s.peer, port: s.port, workStart: time.Now(), cost: cost},
		Peer:    s.peer, IsMultiplexed: isMultiplexed, Logger: s.server.options.Logger,
	})
}

// serveHTTPS is the endpoint.deliver of HTTP.
func serveHTTPS(secure *tls.Conn, c *clientConn) {
	isMultiplexed := secure.ConnectionState().NegotiatedProtocol == "h2"
	connection, err := rawsocket.Adopt(secure)
	if err != nil {
		c.socket.server.metrics.countClose(closeNoDescriptor)
		return
	}
	c.socket.serveHTTP(connection, isMultiplexed, c.cost)
}

// openConn replaces the socket by a connection, and closes descriptor in any case.
func (s *socket) openConn() (*clientConn, error) {
	file := os.NewFile(uintptr(s.descriptor), "")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	tcp := conn.(*net.TCPConn)
	tcp.SetKeepAlive(false) // heartbeats do the job of probes
	return &clientConn{TCPConn: tcp, socket: s, workStart: s.startedAt.Add(-s.acceptTime), cost: Cost{WireSize: connectionWireSize}}, nil
}

func (s *socket) peekHead() string {
	var head [maxPeekSize]byte
	size, _ := rawio.Peek(s.descriptor, head[:]) // an error shows at the next read
	return string(head[:size])
}
