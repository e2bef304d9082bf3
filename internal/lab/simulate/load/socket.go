package load

import (
	"cmp"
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
	protocol   protocol
	// unsent is what the kernel has yet to take.
	unsent   []byte
	interest readiness.Interest
	// isHeld is true during a handoff.
	isHeld, isDropping, isClosed bool
}

// openSocket starts a connection. A failure is reported to the socket's exchanges by the loop.
func (v *viewer) openSocket(relay string) *socket {
	opened := &socket{viewer: v, relay: relay, descriptor: -1}
	if v.tlsConfig == nil {
		opened.protocol = &http1Protocol{socket: opened}
	} else {
		opened.protocol = &handshakeProtocol{socket: opened}
	}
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
		s.viewer.deferCall(func(now time.Duration) { s.handleFailure(now, err) })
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
	if v.tlsConfig == nil {
		return nil
	}
	config := v.tlsConfig.Clone()
	config.ServerName = getHostName(network.GetPublicAddress(address))
	if loop.scenario.UsesHTTP2() {
		offerHTTP2(config, address.Port())
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	}
	s.tls = startTLS(config, &s.unsent)
	return s.flush()
}

// close ends the connection. One that is not streaming is reset.
func (s *socket) close(isStreaming bool) {
	loop := s.viewer.loop
	switch descriptor := s.release(); {
	case descriptor < 0:
	case s.isDropping:
		loop.abandoned.add(descriptor, loop.getNow()+abandonedLifetime)
	case isStreaming && s.viewer.player == nil:
		loop.closing.add(descriptor, 0)
	default:
		closeSocket(descriptor, !isStreaming)
	}
}

// closeLater ends the idle HTTP/2 connection of a viewer that has left, which a browser keeps open for a while.
func (s *socket) closeLater() {
	if s.isDropping {
		s.close(false)
		return
	}
	s.isHeld = true
	s.updateInterest()
	loop := s.viewer.loop
	loop.lingering.add(s.release(), loop.getNow()+lingerTime)
}

// release removes the socket from its viewer and the loop, and returns its descriptor, which may be -1.
func (s *socket) release() (descriptor int) {
	if s.isClosed {
		return -1
	}
	v := s.viewer
	s.isClosed = true
	v.sockets = slices.DeleteFunc(v.sockets, func(other *socket) bool { return other == s })
	if s.tls != nil {
		s.tls.stop()
	}
	descriptor, s.descriptor = s.descriptor, -1
	if descriptor >= 0 {
		v.loop.sockets[descriptor] = nil
	}
	return descriptor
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

// Write sends plaintext as soon as TCP allows; on one machine its handshake is usually complete already.
// TLS must be established. The loop reports a failure to the protocol, so Write returns none.
func (s *socket) Write(plaintext []byte) (int, error) {
	var err error
	switch {
	case s.descriptor < 0:
		return len(plaintext), nil
	case s.isDropping && s.viewer.player == nil: // a viewer that has vanished resets no stream
		return len(plaintext), nil
	case s.tls == nil:
		s.unsent = append(s.unsent, plaintext...)
	default:
		_, err = s.tls.session.Write(plaintext)
	}
	s.deferFailure(cmp.Or(err, s.flush()))
	return len(plaintext), nil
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
	if s.isClosed {
		return
	}
	if s.isInHandshake() && err != unix.ECONNREFUSED {
		s.viewer.recording.Record.RecordUnanswered()
	}
	s.protocol.handleFailure(now, err)
}

func (s *socket) receive(now time.Duration) error {
	v := s.viewer
	buffer := v.loop.readBuffer
	isLimited := v.link.rate > 0 && s.protocol.isStreaming()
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
	data := buffer[:count]
	if s.tls != nil {
		data, err = s.decrypt(data)
	}
	if err == nil || len(data) > 0 {
		err = cmp.Or(s.protocol.handleInput(now, data), err)
	}
	if err == nil && s.unsent != nil && !s.isClosed {
		err = s.flush() // the answer to a KeyUpdate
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
	}
	plaintext := s.viewer.loop.plaintextBuffer
	count, err := s.tls.decrypt(plaintext)
	return plaintext[:count], err
}
