package load

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

// socket is one of a viewer's connections, with or without TLS, outside Go's network poller.
type socket struct {
	viewer *viewer
	// relay is the base URL.
	relay string
	// descriptor is -1 if the connection was never started, or is closed.
	descriptor int
	tls        *tlsClient
	// exchange is nil while the connection is idle.
	exchange *exchange
	// unsent is what the kernel has yet to take. deferred is a request that waits for the handshake.
	unsent, deferred []byte
	interest         readiness.Interest
	// isHeld is true during a handoff. isReused is true from the second request on.
	isHeld, isDropping, isReused, isClosed bool
}

// openSocket starts a connection. A failure is reported to the socket's exchange by the loop.
func (v *viewer) openSocket(relay string) *socket {
	opened := &socket{viewer: v, relay: relay, descriptor: -1}
	v.sockets = append(v.sockets, opened)
	// In a partition the SYN is lost, and the request times out.
	if !v.isPartitionedFrom(relay) {
		opened.deferFailure(opened.connect())
	}
	return opened
}

// deferFailure reports err, unless it is nil, after the running event.
func (s *socket) deferFailure(err error) {
	if err != nil {
		s.viewer.loop.failures = append(s.viewer.loop.failures, socketFailure{s, err})
	}
}

func (s *socket) connect() error {
	v, loop := s.viewer, s.viewer.loop
	address, err := netip.ParseAddrPort(getHost(s.relay))
	if err != nil || !address.Addr().Is4() || isTLS(s.relay) != (v.tlsConfig != nil) {
		return loop.recordError(fmt.Errorf("relay URL is %q, expected the scenario's scheme and IPV4:PORT", s.relay))
	}
	descriptor, err := openSocket(unix.AF_INET)
	if err != nil {
		return loop.recordError(fmt.Errorf("open a socket: %w", err))
	}
	s.descriptor = descriptor
	for descriptor >= len(loop.sockets) {
		loop.sockets = append(loop.sockets, nil)
	}
	loop.sockets[descriptor] = s
	if rate := v.link.rate; rate > 0 {
		// The kernel doubles this, and has a minimum of about 2 KB.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, max(2048, int(rate/8)))
	}
	// Without a bind, the kernel may use one source port towards every relay.
	err = connectSocket(descriptor, address)
	if err == unix.EADDRNOTAVAIL {
		return loop.recordError(fmt.Errorf("no source port is free for %s: %w", address, err))
	} else if err != nil && err != unix.EINPROGRESS && err != unix.EINTR {
		return err
	}
	if v.tlsConfig != nil {
		s.tls = startTLS(v.tlsConfig, getHostName(network.GetPublicAddress(address)), &s.unsent)
	}
	return nil
}

// close ends the connection. One that is not streaming is reset.
func (s *socket) close(isStreaming bool) {
	if s.isClosed {
		return
	}
	v := s.viewer
	s.isClosed, s.exchange = true, nil
	v.sockets = slices.DeleteFunc(v.sockets, func(other *socket) bool { return other == s })
	if s.tls != nil {
		s.tls.stop()
	}
	if s.descriptor < 0 {
		return
	}
	v.loop.sockets[s.descriptor] = nil
	switch {
	case s.isDropping:
		v.loop.abandonSocket(s.descriptor)
	case isStreaming && v.player == nil:
		v.loop.closing = append(v.loop.closing, s.descriptor)
	default:
		closeSocket(s.descriptor, !isStreaming)
	}
	s.descriptor = -1
}

// closeSocket sends a FIN or a reset. A reset leaves no TIME_WAIT entry: refusals
// and redirects would otherwise use up the ports, which all viewers share.
func closeSocket(descriptor int, isReset bool) {
	if isReset {
		rawio.DiscardOnClose(descriptor)
	}
	rawio.Close(descriptor)
}

func isTransient(err error) bool {
	return err == unix.EAGAIN || err == unix.EINTR || err == unix.ENOTCONN
}

func (s *socket) isInHandshake() bool { return s.tls != nil && !s.tls.isEstablished() }

// send writes plaintext as soon as the connection allows. On one machine TCP's handshake is usually complete already.
func (s *socket) send(plaintext []byte) error {
	switch {
	case s.descriptor < 0:
		return nil
	case s.tls == nil:
		s.unsent = append(s.unsent, plaintext...)
	case s.isInHandshake():
		s.deferred = plaintext
	default:
		if _, err := s.tls.session.Write(plaintext); err != nil {
			return err
		}
	}
	return s.flush()
}

func (s *socket) flush() error {
	if len(s.unsent) > 0 {
		count, err := rawio.Write(s.descriptor, s.unsent)
		if err != nil && !isTransient(err) {
			return err
		}
		if s.unsent = s.unsent[max(0, count):]; len(s.unsent) == 0 {
			s.unsent = nil
		}
	}
	s.updateInterest()
	return nil
}

func (s *socket) updateInterest() {
	next := readiness.Read
	if s.isHeld || s.isDropping || s.viewer.isSuspended {
		next = 0
	} else if s.unsent != nil {
		next = readiness.Write
	}
	if s.descriptor >= 0 && next != s.interest {
		s.viewer.loop.recordError(s.viewer.loop.poller.SetInterest(s.descriptor, s.interest, next))
		s.interest = next
	}
}

// setDropping starts or ends the silent loss of the socket's incoming packets.
func (s *socket) setDropping(isDropping bool) {
	if s.descriptor >= 0 && isDropping != s.isDropping {
		s.isDropping = isDropping
		s.viewer.loop.recordError(setDropping(s.descriptor, isDropping))
		s.updateInterest()
	}
}

// handleReady makes one read or write. The poller reports any remainder again.
func (s *socket) handleReady(now time.Duration) {
	var err error
	switch {
	case s.isHeld:
		s.updateInterest()
	case s.interest == readiness.Write:
		err = s.flush()
	case s.interest == readiness.Read:
		err = s.receive(now)
	}
	if err != nil {
		s.handleFailure(now, err)
	}
}

func (s *socket) handleFailure(now time.Duration, err error) {
	if s.isInHandshake() && !s.isClosed && err != unix.ECONNREFUSED {
		s.viewer.record.RecordUnanswered()
	}
	if s.exchange == nil {
		s.close(false)
	} else {
		s.exchange.handleFailure(now, err)
	}
}

func (s *socket) receive(now time.Duration) error {
	v := s.viewer
	buffer := v.loop.readBuffer
	isLimited := v.link.rate > 0 && s.exchange != nil && s.exchange.isStreaming
	if isLimited {
		buffer = buffer[:min(len(buffer), max(1, v.link.getAvailable(now)))]
	}
	count, err := rawio.Read(s.descriptor, buffer)
	if isTransient(err) {
		return nil
	} else if err != nil {
		return err
	} else if count == 0 {
		return io.EOF
	}
	v.link.consume(count)
	if s.exchange != nil {
		s.exchange.lastInputAt = now
	}
	data := buffer[:count]
	if s.tls != nil {
		data, err = s.decrypt(data)
	}
	if len(data) > 0 && s.exchange == nil {
		return fmt.Errorf("%d bytes arrived on an idle connection", len(data))
	} else if len(data) > 0 {
		s.exchange.handleInput(now, data)
	}
	if isLimited && count == len(buffer) && v.player != nil {
		v.suspend(now + linkInterval)
	}
	return err
}

// decrypt returns the plaintext that ciphertext completes, also with an error.
func (s *socket) decrypt(ciphertext []byte) ([]byte, error) {
	s.tls.input = ciphertext
	if s.isInHandshake() {
		if err := s.tls.continueHandshake(); err != nil {
			return nil, err
		} else if s.isInHandshake() {
			return nil, s.flush()
		}
		request := s.deferred
		s.deferred = nil
		if err := s.send(request); err != nil {
			return nil, err
		}
	}
	plaintext := s.viewer.loop.plaintextBuffer
	count, err := s.tls.decrypt(plaintext)
	if err == nil && s.unsent != nil {
		err = s.flush() // the answer to a KeyUpdate
	}
	return plaintext[:count], err
}
