package hls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/tlsrecord"
)

// socket reads and writes a connection without blocking. Its methods return unix.EAGAIN instead,
// which crypto/tls passes on as a temporary error.
type socket struct {
	net.Conn   // closed; it only supplies the addresses
	descriptor int
	// isReadable is cleared by a read that empties the kernel's buffer, which saves the call that would fail.
	isReadable, isHungUp bool

	secure     *tls.Conn // nil without TLS
	coalescing *tlsrecord.CoalescingConn
	ciphertext []byte // the rest of a partial write
}

// adopt takes conn's descriptor away from the Go runtime, which would otherwise wake for every request.
// conn is a TCP connection, or TLS on a tlsrecord.CoalescingConn on one. It is closed in any case.
func (s *socket) adopt(conn net.Conn) error {
	if secure, ok := conn.(*tls.Conn); ok {
		if s.coalescing, ok = secure.NetConn().(*tlsrecord.CoalescingConn); ok {
			s.coalescing.BeginCoalescing()
			s.secure, conn, s.coalescing.Conn = secure, s.coalescing.Conn, s
		}
	}
	defer conn.Close()
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return fmt.Errorf("connection is %T, expected TCP", conn)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	s.Conn, s.isReadable = conn, true
	controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return cmp.Or(controlErr, err)
}

// Read receives from the kernel, beneath any TLS.
func (s *socket) Read(data []byte) (int, error) {
	if !s.isReadable && !s.isHungUp {
		return 0, unix.EAGAIN
	}
	size, err := rawio.Read(s.descriptor, data)
	if s.isReadable = size == len(data); size == 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

func (s *socket) readPlaintext(data []byte) (int, error) {
	if s.secure != nil {
		return s.secure.Read(data)
	}
	return s.Read(data)
}

// writePlaintext sends a prefix of head and body in one system call, and returns its size. With unix.EAGAIN,
// the socket is full; with TLS, it must then be called again even if no plaintext is left. scratch is reused.
func (s *socket) writePlaintext(head, body []byte, scratch *[]byte) (size int, err error) {
	if s.secure == nil {
		if size, err = rawio.WritePair(s.descriptor, head, body); err == nil && size < len(head)+len(body) {
			err = unix.EAGAIN
		}
		return size, err
	}
	*scratch = append((*scratch)[:0], s.ciphertext...)
	if s.ciphertext == nil {
		for _, plaintext := range [...][]byte{head, body} {
			if *scratch, err = s.coalescing.Collect(*scratch, s.secure, plaintext); err != nil {
				return 0, err
			}
		}
		size = len(head) + len(body)
	}
	written, err := rawio.Write(s.descriptor, *scratch)
	if s.ciphertext = nil; written < len(*scratch) {
		s.ciphertext, err = bytes.Clone((*scratch)[written:]), cmp.Or(err, error(unix.EAGAIN))
	}
	return size, err
}
