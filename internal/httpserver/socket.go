package httpserver

import (
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// maxPeekSize is the longest request head that a Shortcut can take.
const maxPeekSize = 2048

// Socket is an accepted connection that has no goroutine, no buffer and no entry in the runtime's poller.
type Socket struct {
	// Descriptor is a non-blocking TCP socket.
	Descriptor int

	server *PublicServer
	peer   netip.Addr
	*endpoint
	class      intake.Class
	isQueued   bool
	acceptTime time.Duration // CPU time
	startedAt  time.Time     // of run
}

func (s *Socket) getClass() intake.Class { return s.class }

func (s *Socket) isJoin() bool { return s.port == EntryPort && s.class == intake.Join }

// drop resets the connection, which takes one packet and leaves no state in the kernel.
func (s *Socket) drop(reason closeReason) {
	startedAt := time.Now()
	rawio.DiscardOnClose(s.Descriptor)
	rawio.Close(s.Descriptor)
	s.server.metrics.countClose(reason)
	if s.isJoin() {
		s.server.closedCount.Add(1)
	}
	s.server.dispatcher.chargeTask(Cost{CPUTime: s.acceptTime + getCPUTimeSince(startedAt)})
}

func (s *Socket) run() {
	s.startedAt = time.Now()
	server := s.server
	if s.isQueued {
		// The kernel's figure includes the wait in the listener's backlog.
		switch silence, isClosed := rawio.GetPeerState(s.Descriptor); {
		case isClosed:
			s.drop(closeAbandoned)
			return
		case silence >= intake.MaxWait:
			s.drop(closeExpired)
			return
		}
	}
	if s.isJoin() {
		server.servedCount.Add(1)
	}
	if s.tlsConfig == nil && s.serveShortcut() {
		return
	}
	conn, err := s.openConn()
	switch {
	case err != nil:
		server.metrics.countClose(closeNoDescriptor)
	case s.tlsConfig == nil:
		s.deliver(conn)
	default:
		released := make(chan struct{})
		conn.released = released
		go conn.runHandshake()
		<-released
	}
}

// openConn replaces the socket by a connection, and closes Descriptor in any case.
func (s *Socket) openConn() (*clientConn, error) {
	file := os.NewFile(uintptr(s.Descriptor), "")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	tcp := conn.(*net.TCPConn)
	tcp.SetKeepAlive(false) // heartbeats do the job of probes
	return &clientConn{TCPConn: tcp, socket: s, workStart: s.startedAt.Add(-s.acceptTime), cost: Cost{WireSize: connectionWireSize}}, nil
}

func (s *Socket) peekHead() string {
	var head [maxPeekSize]byte
	size, _ := rawio.Peek(s.Descriptor, head[:]) // an error shows at the next read
	return string(head[:size])
}

// serveShortcut leaves the request unread unless it reports true.
func (s *Socket) serveShortcut() bool {
	server, head := s.server, s.peekHead()
	target, isSimple := parseSimpleGet(head)
	if !isSimple || server.options.Shortcut == nil {
		return false
	}
	respond := server.options.Shortcut(target)
	if respond == nil || !server.limiter.allowAddress(s.peer, time.Since(server.limiter.start)) {
		return false
	}
	var discarded [maxPeekSize]byte
	rawio.Read(s.Descriptor, discarded[:len(head)]) // closing a socket with unread data would reset it
	respond(s)
	return true
}
