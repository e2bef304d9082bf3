package load

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// socket is one of a viewer's connections, outside Go's network poller.
type socket struct {
	viewer     *viewer
	connection *playback.Connection
	// descriptor is -1 if the connection was never started, or is closed.
	descriptor int
	// unsent is the rest of the request, and head the part of the response read so far.
	unsent, head []byte
	interest     interest
	// isStreaming is true after a 200. isHeld is true during a handoff.
	isStreaming, isHeld, isDropping bool
}

// getAddress returns the IP:PORT of a relay's base URL.
func getAddress(relayURL string) string { return strings.TrimPrefix(relayURL, "http://") }

// Open implements playback.Driver.
func (v *viewer) Open(connection *playback.Connection) {
	opened := &socket{viewer: v, connection: connection, descriptor: -1}
	connection.Handle = opened
	v.sockets = append(v.sockets, opened)
	if v.isPartitionedFrom(connection.Relay) {
		return // the SYN is lost, and the attempt times out
	}
	if err := opened.connect(); err != nil {
		v.loop.failures = append(v.loop.failures, socketFailure{opened, err})
	}
}

// Close implements playback.Driver.
func (v *viewer) Close(connection *playback.Connection) {
	closed := connection.Handle.(*socket)
	for index, candidate := range v.sockets {
		if candidate == closed {
			v.sockets = append(v.sockets[:index], v.sockets[index+1:]...)
			break
		}
	}
	if closed.descriptor < 0 {
		return
	}
	v.loop.sockets[closed.descriptor] = nil
	v.loop.poller.forget(closed.descriptor)
	switch {
	case closed.isDropping:
		v.loop.abandonSocket(closed.descriptor)
	case closed.isStreaming && v.machine == nil:
		v.loop.closing = append(v.loop.closing, closed.descriptor)
	default:
		closeSocket(closed.descriptor, !closed.isStreaming)
	}
	closed.descriptor = -1
}

// SetReading implements playback.Driver. Most handoffs end before more input
// arrives, so a held socket leaves the poller only when it becomes ready.
func (v *viewer) SetReading(connection *playback.Connection, isReading bool) {
	held := connection.Handle.(*socket)
	if held.isHeld = !isReading; isReading {
		held.updateInterest()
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

func (s *socket) connect() error {
	loop, host := s.viewer.loop, getAddress(s.connection.Relay)
	address, err := netip.ParseAddrPort(host)
	if err != nil || !address.Addr().Is4() {
		return loop.recordError(fmt.Errorf("relay URL is %q, expected http://IPV4:PORT", s.connection.Relay))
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
	if rate := s.viewer.link.rate; rate > 0 {
		// The kernel doubles this, and has a minimum of about 2 KB.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, max(2048, int(rate/8)))
	}
	// Without a bind, the kernel may use one source port towards every relay.
	err = connectSocket(descriptor, address)
	if err == unix.EADDRNOTAVAIL {
		return loop.recordError(fmt.Errorf("no source port is free for %s: %w", host, err))
	} else if err != nil && err != unix.EINPROGRESS && err != unix.EINTR {
		return err
	}
	s.unsent = []byte("GET " + s.connection.Target + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n")
	// On one machine the handshake is usually complete already.
	return s.sendRequest()
}

func isTransient(err error) bool {
	return err == unix.EAGAIN || err == unix.EINTR || err == unix.ENOTCONN
}

func (s *socket) sendRequest() error {
	count, err := rawio.Write(s.descriptor, s.unsent)
	if err != nil && !isTransient(err) {
		return err
	}
	if s.unsent = s.unsent[max(0, count):]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	s.updateInterest()
	return nil
}

func (s *socket) updateInterest() {
	next := interestRead
	if s.isHeld || s.isDropping || s.viewer.isSuspended {
		next = interestNone
	} else if s.unsent != nil {
		next = interestWrite
	}
	if s.descriptor >= 0 && next != s.interest {
		s.viewer.loop.recordError(s.viewer.loop.poller.setInterest(s.descriptor, s.interest, next))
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
	case s.interest == interestWrite:
		err = s.sendRequest()
	case s.interest == interestRead:
		err = s.receive(now)
	}
	if err != nil && s.viewer.machine != nil {
		s.viewer.machine.HandleFailure(now, s.connection, err)
	}
}

func (s *socket) receive(now time.Duration) error {
	v := s.viewer
	buffer := v.loop.readBuffer
	isLimited := v.link.rate > 0 && s.isStreaming
	if isLimited {
		buffer = buffer[:min(len(buffer), max(1, v.link.getAvailable(now)))]
	}
	count, err := rawio.Read(s.descriptor, buffer)
	if isTransient(err) {
		return nil
	} else if err != nil {
		return err
	}
	data := buffer[:count]
	if !s.isStreaming {
		if data, err = s.receiveHead(now, data); err != nil {
			return err
		}
	}
	if count == 0 {
		return io.EOF
	}
	v.link.consume(count)
	v.machine.HandleData(now, s.connection, data)
	if isLimited && count == len(buffer) {
		v.suspend(now + linkInterval)
	}
	return nil
}

// receiveHead adds data, which is empty at the end of the input, to the response's
// head. It returns the bytes that follow the head of a 200.
func (s *socket) receiveHead(now time.Duration, data []byte) ([]byte, error) {
	input := data
	if s.head != nil {
		input = append(s.head, data...)
	}
	response, rest, err := parseResponse(input, len(data) == 0)
	if err != nil || response.Status == 0 {
		s.head = append(s.head, data...)
		return nil, err
	}
	s.head, s.isStreaming = nil, response.Status == http.StatusOK
	s.viewer.machine.HandleResponse(now, s.connection, response)
	return rest, nil
}
