package load

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/useragent"
	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

// socket is one of a viewer's connections, with or without TLS, outside Go's network poller.
type socket struct {
	viewer     *viewer
	connection *useragent.Connection
	// descriptor is -1 if the connection was never started, or is closed.
	descriptor int
	tls        *tlsClient
	// unsent is what the kernel has yet to take.
	unsent   []byte
	interest readiness.Interest
	// isHeld is true during a handoff.
	isHeld, isDropping, isConnected, isClosed bool
	// isCorked holds output back until the end of the read being handled.
	isCorked bool
}

func isTLS(relayURL string) bool { return strings.HasPrefix(relayURL, "https://") }

// getAddress returns the IP:PORT by which a relay is recorded, whichever of its ports relayURL names.
func getAddress(relayURL string) string {
	address, err := netip.ParseAddrPort(useragent.GetHost(relayURL))
	if err != nil {
		return relayURL
	}
	return network.GetPublicAddress(address).String()
}

// Dial implements useragent.Environment.
func (v *viewer) Dial(connection *useragent.Connection) useragent.Socket {
	opened := &socket{viewer: v, connection: connection, descriptor: -1}
	v.sockets = append(v.sockets, opened)
	// In a partition the SYN is lost, and the request times out.
	if !v.isPartitionedFrom(connection.Relay) {
		opened.deferFailure(opened.connect())
	}
	return opened
}

// deferFailure reports err, unless it is nil, after the running event.
func (s *socket) deferFailure(err error) {
	if err != nil {
		s.viewer.Defer(func(now time.Duration) { s.handleFailure(now, err) })
	}
}

func (s *socket) connect() error {
	v, loop := s.viewer, s.viewer.loop
	address, err := netip.ParseAddrPort(useragent.GetHost(s.connection.Relay))
	if err != nil || !address.Addr().Is4() || isTLS(s.connection.Relay) != (v.tlsConfig != nil) {
		return loop.recordError(fmt.Errorf("relay URL is %q, expected the scenario's scheme and IPV4:PORT", s.connection.Relay))
	}
	descriptor, err := openSocket(unix.AF_INET)
	if err != nil {
		return loop.recordError(fmt.Errorf("open a socket: %w", err))
	}
	s.descriptor = descriptor
	for descriptor >= len(loop.sockets) {
		loop.sockets = append(loop.sockets, nil)
		loop.objectLists = append(loop.objectLists, prefetch.List{})
	}
	loop.sockets[descriptor] = s
	if rate := v.link.rate; rate > 0 {
		// The kernel doubles this, and has a minimum of about 2 KB.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, max(2048, int(rate/8)))
	}
	if loop.scenario.Paths != nil {
		source := network.GetClientAddress(network.ClientViewer, int(v.planned.PathClass), v.planned.ID)
		if err := unix.Bind(descriptor, &unix.SockaddrInet4{Addr: source.As4()}); err != nil {
			return loop.recordError(fmt.Errorf("bind source address %s: %w", source, err))
		}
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

// Close implements useragent.Socket.
func (s *socket) Close(mode useragent.CloseMode) {
	v, loop := s.viewer, s.viewer.loop
	if s.isCorked {
		s.isCorked = false
		s.flush() // a failure no longer matters
	}
	if mode == useragent.CloseAfterLinger {
		s.isHeld = true
		s.updateInterest()
	}
	descriptor := s.descriptor
	s.descriptor, s.isClosed = -1, true
	v.sockets = slices.DeleteFunc(v.sockets, func(other *socket) bool { return other == s })
	if s.tls != nil {
		s.tls.stop()
	}
	if descriptor < 0 {
		return
	}
	loop.sockets[descriptor] = nil
	switch {
	case s.isDropping:
		loop.abandoned.add(descriptor, loop.getNow()+abandonedLifetime)
	case mode == useragent.CloseAfterLinger:
		loop.lingering.add(descriptor, loop.getNow()+useragent.LingerTime)
	case mode == useragent.CloseOrderly && v.player == nil:
		loop.closing.add(descriptor, 0)
	default:
		closeSocket(descriptor, mode == useragent.CloseReset)
	}
}

// SetReading implements useragent.Socket. Most handoffs end before more input arrives, so a held socket leaves
// the poller only when it becomes ready.
func (s *socket) SetReading(isReading bool) {
	s.isHeld = !isReading
	if isReading {
		s.updateInterest()
	}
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
// TLS must be established. The loop reports a failure to the connection, so Write returns none.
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
	if err == nil && !s.isCorked {
		err = s.flush()
	}
	s.deferFailure(err)
	return len(plaintext), nil
}

func (s *socket) flush() error {
	if len(s.unsent) > 0 {
		count, err := rawio.Write(s.descriptor, s.unsent)
		if err != nil && !isTransient(err) {
			return err
		}
		if count > 0 && !s.isConnected {
			s.isConnected = true
			s.connection.HandleConnect(s.viewer.now)
		}
		if s.unsent = s.unsent[max(0, count):]; len(s.unsent) == 0 {
			s.unsent = nil
		}
	}
	s.updateInterest()
	return nil
}

func (s *socket) updateInterest() {
	next := readiness.Read | readiness.OnChange
	if s.isHeld || s.isDropping || s.viewer.isSuspended {
		next = 0
	} else if s.unsent != nil {
		next = readiness.Write | readiness.OnChange
	}
	s.setInterest(next)
}

// repeatEvent has the poller report the socket again if it is still ready.
func (s *socket) repeatEvent() {
	s.setInterest(0)
	s.updateInterest()
}

func (s *socket) setInterest(next readiness.Interest) {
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

// listObjects replaces list with the objects that the socket's next input needs.
func (s *socket) listObjects(list *prefetch.List) {
	list.Reset()
	prefetch.AddObject(list, s)
	prefetch.AddObject(list, s.viewer)
	prefetch.AddObject(list, s.viewer.recording.Record)
	if s.tls != nil {
		prefetch.AddObject(list, s.tls)
		prefetch.AddObject(list, s.tls.session)
	}
	s.connection.ListObjects(list)
}

// handleReady makes one read or write, and has the poller report any remainder again.
func (s *socket) handleReady(now time.Duration, isHungUp bool) {
	var err error
	switch {
	case s.isHeld:
		s.updateInterest()
	case s.interest&readiness.Write != 0:
		err = s.flush()
	case s.interest&readiness.Read != 0:
		err = s.receive(now)
	}
	if err == nil && isHungUp {
		s.repeatEvent()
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
	s.connection.HandleFailure(now, err)
}

func (s *socket) receive(now time.Duration) error {
	v := s.viewer
	buffer := v.loop.readBuffer
	isLimited := v.link.rate > 0 && s.connection.IsStreaming()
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
		data, err = s.decrypt(now, data)
	}
	if err == nil || len(data) > 0 {
		// The requests that one read causes share a packet, unless a path may lose it. A relay reads them together.
		s.isCorked = v.loop.scenario.Paths == nil
		s.connection.HandleInput(now, data)
		s.isCorked = false
	}
	if err == nil && s.unsent != nil && !s.isClosed {
		err = s.flush() // those requests, or the answer to a KeyUpdate
	}
	if isLimited && count == len(buffer) && v.player != nil {
		v.suspend(now + linkInterval)
	} else if count == len(buffer) {
		s.repeatEvent()
	}
	return err
}

// decrypt returns the plaintext that ciphertext completes, also with an error.
func (s *socket) decrypt(now time.Duration, ciphertext []byte) ([]byte, error) {
	s.tls.input = ciphertext
	if s.isInHandshake() {
		if err := s.tls.continueHandshake(); err != nil {
			return nil, err
		} else if s.isInHandshake() {
			return nil, s.flush()
		}
		s.connection.HandleHandshake(now, s.tls.selectedHTTP2())
	}
	plaintext := s.viewer.loop.plaintextBuffer
	count, err := s.tls.decrypt(plaintext)
	return plaintext[:count], err
}
