package httpserver

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// Port says whom a listener of a PublicServer is for.
type Port string

const (
	// EntryPort serves every request.
	EntryPort Port = "entry"
	// ResumePort serves only requests with a session. Its handshakes come first.
	ResumePort Port = "resume"
)

const (
	// maxPeekSize is the longest request head that a Shortcut can take.
	maxPeekSize = 2048
	// acceptRetryDelay follows a failure such as EMFILE. Connections wait in the kernel meanwhile.
	acceptRetryDelay = 10 * time.Millisecond
)

// ServePort takes over listener and accepts from it until Close. It then returns http.ErrServerClosed.
func (s *PublicServer) ServePort(listener *net.TCPListener, port Port) error {
	raw, err := s.adoptListener(listener, port)
	if err != nil {
		return err
	}
	parker := newParker()
	defer parker.timer.Stop()
	var descriptor int
	var peer netip.Addr
	var acceptErr error
	var startedAt time.Time
	hasParked := false
	accept := func(listener uintptr) bool {
		if startedAt = time.Now(); hasParked {
			parker.wokeAt = startedAt
		}
		descriptor, peer, acceptErr = rawio.Accept(int(listener))
		hasParked = acceptErr == syscall.EAGAIN
		return !hasParked
	}
	for raw.Read(accept) == nil {
		if acceptErr != nil {
			s.metrics.acceptFailures.Inc()
			time.Sleep(acceptRetryDelay)
			continue
		}
		s.routeSocket(&Socket{Descriptor: descriptor, server: s, peer: peer, port: port, class: intake.Join, acceptTime: getCPUTimeSince(startedAt)})
		parker.yieldIfDue()
	}
	return http.ErrServerClosed
}

func (s *PublicServer) adoptListener(listener *net.TCPListener, port Port) (syscall.RawConn, error) {
	defer listener.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-s.ready.closed:
		return nil, http.ErrServerClosed
	default:
	}
	file, err := listener.File() // unlike a listener, a file can wait until it is readable
	if err != nil {
		return nil, err
	}
	if s.listeners = append(s.listeners, file); port == ResumePort {
		s.resumeAddress = getAddress(listener.Addr())
	}
	raw, _ := file.SyscallConn() // fails only for a nil file
	controlErr := raw.Control(func(descriptor uintptr) { err = rawio.ConfigureListener(int(descriptor)) })
	return raw, errors.Join(controlErr, err)
}

// routeSocket queues socket in its class. Plain HTTP is cheaper to serve than to queue, unless the budget is short.
func (s *PublicServer) routeSocket(socket *Socket) {
	switch {
	case s.tlsConfig != nil:
		if socket.port == ResumePort && !s.misuse.isOverLimit(socket.peer, time.Since(s.misuse.start)) {
			socket.class = intake.Resume
		}
	case s.dispatcher.isIdle():
		s.dispatcher.runTask(socket)
		return
	default:
		_, rest, _ := strings.Cut(socket.peekHead(), " ")
		if target, _, isComplete := strings.Cut(rest, " "); isComplete && s.options.HasSession(target) {
			socket.class = intake.Resume
		}
	}
	socket.isQueued = true
	s.dispatcher.submit(socket)
}

// Socket is an accepted connection that has no goroutine, no buffer and no entry in the runtime's poller.
type Socket struct {
	// Descriptor is a non-blocking TCP socket.
	Descriptor int

	server     *PublicServer
	peer       netip.Addr
	port       Port
	class      intake.Class
	isQueued   bool
	acceptTime time.Duration // CPU time
	startedAt  time.Time     // of run
}

func (s *Socket) getClass() intake.Class { return s.class }

// drop resets the connection, which takes one packet and leaves no state in the kernel.
func (s *Socket) drop(reason closeReason) {
	startedAt := time.Now()
	rawio.DiscardOnClose(s.Descriptor)
	rawio.Close(s.Descriptor)
	s.server.metrics.countClose(reason)
	s.server.dispatcher.chargeDrop(s.acceptTime + getCPUTimeSince(startedAt))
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
	if server.tlsConfig == nil && s.serveShortcut() {
		return
	}
	conn, err := s.openConn()
	switch {
	case err != nil:
		server.metrics.countClose(closeNoDescriptor)
	case server.tlsConfig == nil:
		server.ready.addConn(conn)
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
	return &clientConn{TCPConn: tcp, socket: s, workStart: s.startedAt.Add(-s.acceptTime), isNew: true}, nil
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
