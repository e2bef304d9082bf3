package httpserver

import (
	"crypto/tls"
	"errors"
	"math"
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
	// encoderPort is a listener of ListenTLS or ListenPlain.
	encoderPort Port = "encoder"
)

const (
	// acceptRetryDelay follows a failure such as EMFILE. Connections wait in the kernel meanwhile.
	acceptRetryDelay = 10 * time.Millisecond
	// shortBacklog applies until backlogHoldTime after accepting was last delayed. The kernel answers no SYN while
	// the backlog is full, so a flood then costs the link nothing.
	shortBacklog    = 16
	backlogHoldTime = time.Second
	// synsPerAttempt are sent, a second apart, by a client whose attempt the kernel ignores until it times out.
	synsPerAttempt = 3
	// maxAcceptDelay bounds the time in which a change of the headroom, or Close, goes unnoticed.
	maxAcceptDelay = 100 * time.Millisecond
)

// ServePort takes over listener and accepts from it until Close. It then returns http.ErrServerClosed.
func (s *PublicServer) ServePort(listener *net.TCPListener, port Port) error {
	_, raw, err := s.adoptListener(listener, port)
	if err == nil {
		s.acceptSockets(raw, &endpoint{port: port, tlsConfig: s.tlsConfig, deliver: serveHTTPS})
		err = http.ErrServerClosed
	}
	return err
}

// ListenTLS takes over listener, for a protocol other than HTTP. It returns a listener of connections that have
// completed a handshake by config, which must have GetCertificate, under the server's budget. They rank above joins,
// because an encoder that reconnects cannot be told from a new one.
func (s *PublicServer) ListenTLS(listener *net.TCPListener, config *tls.Config) (net.Listener, error) {
	return s.listenForEncoders(listener, newHandshakeConfig(config, s.options.GetTicketKeys))
}

// ListenPlain is ListenTLS without TLS.
func (s *PublicServer) ListenPlain(listener *net.TCPListener) (net.Listener, error) {
	return s.listenForEncoders(listener, nil)
}

func (s *PublicServer) listenForEncoders(listener *net.TCPListener, config *tls.Config) (net.Listener, error) {
	file, raw, err := s.adoptListener(listener, encoderPort)
	if err != nil {
		return nil, err
	}
	ready := newReadyListener(listener.Addr(), func() { file.Close() })
	go func() {
		defer ready.Close()
		s.acceptSockets(raw, &endpoint{encoderPort, config, func(conn *tls.Conn, _ *clientConn) {
			conn.SetDeadline(time.Time{})
			ready.addConn(conn)
		}, ready.addConn})
	}()
	return ready, nil
}

// endpoint is what the connections of one listener share.
type endpoint struct {
	port      Port
	tlsConfig *tls.Config // nil without TLS
	// deliver takes a connection that has had its turn and its handshake.
	deliver func(*tls.Conn, *clientConn)
	// deliverPlain, if set, takes a connection without TLS in place of the delivery engine.
	deliverPlain func(net.Conn)
}

// acceptSockets returns when raw is closed.
func (s *PublicServer) acceptSockets(raw syscall.RawConn, target *endpoint) {
	setBacklog := func(size int) {
		raw.Control(func(listener uintptr) { syscall.Listen(int(listener), size) }) // the old size stays on an error
	}
	countIgnored := func() (count uint32) {
		raw.Control(func(listener uintptr) { count = rawio.CountDroppedPackets(int(listener)) / synsPerAttempt })
		return count
	}
	var ignoredCount uint32
	var delayedAt time.Time // zero while the backlog is the system's maximum
	parker := newParker()
	defer parker.timer.Stop()
	var descriptor int
	var peer netip.Addr
	var acceptErr error
	var startedAt time.Time
	hasParked := false
	accept := func(listener uintptr) bool {
		startedAt = time.Now()
		if hasParked {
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
		isDistant := rawio.TuneAccepted(descriptor)
		delay := s.dispatcher.chargeConnection()
		s.routeSocket(&socket{
			descriptor: descriptor, server: s, peer: peer, endpoint: target, class: intake.Join, isDistant: isDistant,
			acceptTime: getCPUTimeSince(startedAt),
		})
		// Without TLS, resumes come to the entry port too, and an answer costs little more than a reset.
		isShortOfCPU := target.port == EntryPort && target.tlsConfig != nil && s.dispatcher.hasExcessJoins()
		switch {
		case isShortOfCPU || delay > 0 && target.port != ResumePort:
			if delayedAt.IsZero() {
				setBacklog(shortBacklog)
				ignoredCount = countIgnored()
			}
			s.metrics.acceptDelays.Inc()
			if delay > 0 {
				time.Sleep(min(delay, maxAcceptDelay))
			} else {
				s.dispatcher.waitForJoinStart(maxAcceptDelay)
			}
			previousCount := ignoredCount
			if ignoredCount = countIgnored(); isShortOfCPU && ignoredCount > previousCount {
				s.closedCount.Add(uint64(ignoredCount - previousCount))
			}
			delayedAt = time.Now()
		case !delayedAt.IsZero() && time.Since(delayedAt) > backlogHoldTime:
			setBacklog(math.MaxUint16)
			delayedAt = time.Time{}
		}
		parker.yieldIfDue()
	}
}

func (s *PublicServer) adoptListener(listener *net.TCPListener, port Port) (*os.File, syscall.RawConn, error) {
	defer listener.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-s.closed:
		return nil, nil, http.ErrServerClosed
	default:
	}
	file, err := listener.File() // unlike a listener, a file can wait until it is readable
	if err != nil {
		return nil, nil, err
	}
	s.listeners = append(s.listeners, file)
	raw, _ := file.SyscallConn() // fails only for a nil file
	controlErr := raw.Control(func(descriptor uintptr) { err = rawio.ConfigureListener(int(descriptor)) })
	return file, raw, errors.Join(controlErr, err)
}

// routeSocket queues socket in its class. Plain HTTP is cheaper to serve than to queue, unless the budget is short.
func (s *PublicServer) routeSocket(socket *socket) {
	switch {
	case socket.port == encoderPort:
		socket.class = intake.Retry
	case socket.tlsConfig != nil:
		if socket.port == ResumePort && !s.misuse.isOverLimit(socket.peer, time.Since(s.misuse.start)) {
			socket.class = intake.Resume
		}
	case s.dispatcher.isIdle():
		s.dispatcher.runTask(socket)
		return
	default:
		_, rest, _ := strings.Cut(socket.peekHead(), " ")
		if target, _, isComplete := strings.Cut(rest, " "); isComplete {
			socket.class = s.classifyRequest(target, intake.Join)
		} else if rest == "" {
			socket.class = intake.Invalid
		}
	}
	socket.isQueued = true
	s.dispatcher.submit(socket)
}
