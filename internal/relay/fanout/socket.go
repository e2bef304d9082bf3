package fanout

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/rawio"
)

// socket writes to a hijacked connection without blocking and without a goroutine.
type socket struct {
	conn       net.Conn // the TCP connection; owns descriptor
	descriptor int
	secure     *tls.Conn // nil without TLS
	unsent     []byte    // the rest of a partial write; never modified
}

// newSocket takes over conn: a TCP connection, or TLS on a link.CoalescingConn on one.
func newSocket(conn net.Conn) (s socket, err error) {
	if secure, ok := conn.(*tls.Conn); ok {
		coalescing, ok := secure.NetConn().(*link.CoalescingConn)
		if !ok {
			return s, fmt.Errorf("TLS runs on %T, expected a coalescing connection", secure.NetConn())
		}
		coalescing.BeginCoalescing()
		s.secure, conn = secure, coalescing.Conn
	}
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return s, fmt.Errorf("connection is %T, expected TCP", conn)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return s, err
	}
	s.conn = conn
	return s, raw.Control(func(descriptor uintptr) { s.descriptor = int(descriptor) })
}

// write sends data, and keeps what the kernel does not take. It must not be
// called while s.unsent is set. Unless shared, data may be reused afterwards.
// It returns the bytes written now.
func (s *socket) write(data []byte, shared bool, scratch *[]byte) (written int, err error) {
	if s.secure != nil {
		if *scratch, err = s.secure.NetConn().(*link.CoalescingConn).Collect((*scratch)[:0], s.secure, data); err != nil {
			return 0, err
		}
		data, shared = *scratch, false
	}
	s.unsent = data
	written, err = s.flush()
	if !shared && s.unsent != nil {
		s.unsent = append([]byte(nil), s.unsent...)
	}
	return written, err
}

// flush retries a partial write.
func (s *socket) flush() (int, error) {
	written, err := rawio.Write(s.descriptor, s.unsent)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if s.unsent = s.unsent[written:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return written, nil
}

// close ends the connection. With abort, it also discards what the kernel has not delivered.
func (s *socket) close(abort bool) {
	if tcp, ok := s.conn.(*net.TCPConn); ok && abort {
		tcp.SetLinger(0)
	}
	s.conn.Close()
}
