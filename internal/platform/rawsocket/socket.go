// Package rawsocket reads and writes a client's connection, with or without TLS, without blocking and without a
// goroutine. crypto/tls makes and checks every record; see journal/tls-records.md.
package rawsocket

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

// maxDiscardedSize bounds the input that one call of DiscardInput accepts.
const maxDiscardedSize = 16 << 10

// Socket is a connection outside the runtime's poller. It may be copied to move it, and is not safe for concurrent use.
type Socket struct {
	input
	secure    *tls.Conn // on a CoalescingConn on a transport; nil without TLS
	unsent    []byte    // the rest of a partial write; never modified
	isClosing bool
}

// input is the receiving half of a non-blocking socket.
type input struct {
	descriptor int32
	// isDrained is set by a read that empties the kernel's buffer, which saves the call that would fail.
	isDrained, isHungUp bool
}

func (i *input) read(data []byte) (int, error) {
	if i.isDrained && !i.isHungUp {
		return 0, unix.EAGAIN
	}
	size, err := rawio.Read(int(i.descriptor), data)
	i.isDrained = size < len(data)
	if size == 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

// transport is what crypto/tls reads from. It passes EAGAIN on as a temporary error.
type transport struct {
	net.Conn // nil: crypto/tls calls only the methods below
	input
}

func (t *transport) Read(data []byte) (int, error)    { return t.read(data) }
func (t *transport) SetWriteDeadline(time.Time) error { return nil }
func (t *transport) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (t *transport) LocalAddr() net.Addr              { return &net.TCPAddr{} }

// FromDescriptor takes over a non-blocking TCP socket.
func FromDescriptor(descriptor int) Socket {
	return Socket{input: input{descriptor: int32(descriptor)}}
}

// Adopt takes conn's socket away from the runtime, which would otherwise wake for its input. conn is a TCP
// connection, or TLS on a CoalescingConn on one. It must not be used afterwards, and is closed if Adopt fails.
func Adopt(conn net.Conn) (s Socket, err error) {
	if secure, ok := conn.(*tls.Conn); ok {
		if coalescing, ok := secure.NetConn().(*CoalescingConn); ok {
			coalescing.BeginCoalescing()
			s.secure, conn, coalescing.Conn = secure, coalescing.Conn, &transport{}
		}
	}
	defer conn.Close()
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return s, fmt.Errorf("connection is %T, expected TCP or TLS on a CoalescingConn", conn)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return s, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	s.descriptor = int32(duplicate)
	return s, cmp.Or(controlErr, err)
}

// Release reverses Adopt. The socket must have nothing unsent and be in no readiness.Set. It is closed if Release fails.
func (s *Socket) Release() (net.Conn, error) {
	var scratch []byte
	if _, err := s.Write(nil, nil, false, &scratch); err != nil || s.unsent != nil { // held TLS records
		s.Close(true)
		return nil, cmp.Or(err, errors.New("the socket's send buffer is full"))
	}
	file := os.NewFile(uintptr(s.descriptor), "")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil || s.secure == nil {
		return conn, err
	}
	coalescing := s.getCoalescing()
	coalescing.Conn, coalescing.isCoalescing = conn, false
	return s.secure, nil
}

func (s *Socket) getCoalescing() *CoalescingConn { return s.secure.NetConn().(*CoalescingConn) }

// ListObjects adds the objects that s points to.
func (s *Socket) ListObjects(list *prefetch.List) {
	if s.secure != nil {
		coalescing := s.getCoalescing()
		prefetch.AddObject(list, s.secure)
		prefetch.AddObject(list, coalescing)
		prefetch.AddObject(list, coalescing.Conn.(*transport))
	}
}

// GetDescriptor returns the TCP socket. Only without TLS may the caller write to it.
func (s *Socket) GetDescriptor() int { return int(s.descriptor) }

// IsEncrypted reports whether the connection has TLS.
func (s *Socket) IsEncrypted() bool { return s.secure != nil }

// GetUnsentSize returns the bytes of earlier writes that the kernel has not taken.
func (s *Socket) GetUnsentSize() int { return len(s.unsent) }

// SetUnsent keeps the rest of a write that the caller made to the descriptor. data must never change.
func (s *Socket) SetUnsent(data []byte) {
	s.unsent = data
	if len(data) == 0 {
		s.unsent = nil
	}
}

// HandleEvent notes what a readiness.Set has reported. Once Read has returned EAGAIN, it does so until such an event.
func (s *Socket) HandleEvent(event readiness.Event) {
	s.isDrained, s.isHungUp = s.isDrained && !event.IsReadable, s.isHungUp || event.IsHungUp
}

// Read receives plaintext. It returns unix.EAGAIN instead of blocking.
func (s *Socket) Read(data []byte) (int, error) {
	if s.secure == nil {
		return s.read(data)
	}
	beneath := s.getCoalescing().Conn.(*transport)
	beneath.input = s.input
	size, err := s.secure.Read(data)
	s.input = beneath.input
	return size, err
}

// DiscardInput reads from a peer that has nothing more to request, so that its TLS key updates and alerts take effect.
// It returns an error if the peer has closed the connection or keeps sending.
func (s *Socket) DiscardInput() error {
	buffer := make([]byte, 512)
	for total := 0; total <= maxDiscardedSize; {
		size, err := s.Read(buffer)
		total += size
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("the peer has sent more than %d bytes after its request", maxDiscardedSize)
}

// Write sends head and body in one system call, keeps what the kernel does not take, and returns the bytes that it
// took. Nothing may be unsent. Unless isShared says that head and body never change, they may be reused afterwards, as scratch is.
func (s *Socket) Write(head, body []byte, isShared bool, scratch *[]byte) (written int, err error) {
	if s.secure != nil {
		*scratch = (*scratch)[:0]
		for _, plaintext := range [...][]byte{head, body} {
			if *scratch, err = s.getCoalescing().Collect(*scratch, s.secure, plaintext); err != nil {
				return 0, err
			}
		}
		head, body, isShared = nil, *scratch, false
	}
	switch {
	case len(head) > 0 || (s.isClosing && len(body) > 0):
		written, err = rawio.WritePair(int(s.descriptor), head, body, s.isClosing)
	case len(body) > 0:
		written, err = rawio.Write(int(s.descriptor), body)
	}
	switch {
	case err != nil && err != unix.EAGAIN:
		return 0, err
	case written < len(head):
		s.unsent = slices.Concat(head[written:], body)
	case isShared:
		s.SetUnsent(body[written-len(head):])
	default:
		s.SetUnsent(bytes.Clone(body[written-len(head):]))
	}
	return written, nil
}

// ExpectClose says that Close follows as soon as the next Write is complete, which saves a packet.
func (s *Socket) ExpectClose() { s.isClosing = true }

// Flush retries a partial write, of which something must be unsent, and returns the bytes that the kernel took.
func (s *Socket) Flush() (written int, err error) {
	if written, err = rawio.Write(int(s.descriptor), s.unsent); err != nil && err != unix.EAGAIN {
		return 0, err
	}
	s.SetUnsent(s.unsent[written:])
	return written, nil
}

// SetResetOnClose sets whether every close resets the connection, including the kernel's at the exit of the process.
func (s *Socket) SetResetOnClose(resets bool) {
	if resets {
		rawio.DiscardOnClose(int(s.descriptor))
	} else {
		rawio.DeliverOnClose(int(s.descriptor))
	}
}

// Close ends the connection. With isAbort, it resets it and discards what the kernel has not delivered.
// Otherwise TLS ends with close_notify, or the alert for invalid input, unless a record is incomplete.
func (s *Socket) Close(isAbort bool) {
	if isAbort {
		rawio.DiscardOnClose(int(s.descriptor))
	} else if s.unsent == nil {
		s.isDrained = false
		s.DiscardInput() // unread input would reset the connection
		if s.secure != nil {
			var scratch []byte
			s.secure.CloseWrite()
			s.Write(nil, nil, false, &scratch) // the connection is closed in any case
		}
	}
	rawio.Close(int(s.descriptor))
}
