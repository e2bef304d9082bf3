package fanout

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/tlsrecord"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

// Socket writes to a viewer's connection without blocking and without a goroutine.
type Socket struct {
	descriptor int
	owner      net.Conn // of descriptor; nil if that is this Socket
	// With TLS, one of these is set.
	sealer *tlsrecord.Sealer
	secure *tls.Conn
	unsent []byte // the rest of a partial write; never modified
}

// OpenDescriptor takes over a non-blocking TCP socket and begins to write head. It closes the socket if that fails.
func OpenDescriptor(descriptor int, head []byte) (Socket, error) {
	s := Socket{descriptor: descriptor, unsent: head}
	_, err := s.Flush()
	if err != nil {
		s.Close(true)
	}
	return s, err
}

// OpenConn is OpenDescriptor for a TCP connection, or TLS on a tlsrecord.CoalescingConn on one.
func OpenConn(conn net.Conn, head []byte) (Socket, error) {
	s := Socket{owner: conn, unsent: head}
	err := s.adoptOwner()
	if err == nil {
		_, err = s.Flush()
	}
	if err != nil {
		s.owner.Close()
	}
	return s, err
}

// adoptOwner finds the TCP connection beneath s.owner, and encrypts s.unsent if TLS lies between.
func (s *Socket) adoptOwner() (err error) {
	if secure, ok := s.owner.(*tls.Conn); ok {
		coalescing, ok := secure.NetConn().(*tlsrecord.CoalescingConn)
		if !ok {
			return fmt.Errorf("TLS runs on %T, expected a coalescing connection", secure.NetConn())
		}
		coalescing.BeginCoalescing()
		s.owner = coalescing.Conn
		if s.unsent, err = coalescing.Collect(nil, secure, s.unsent); err != nil {
			return err
		}
		if s.sealer = tlsrecord.TakeOver(&coalescing.Secret, s.unsent); s.sealer == nil {
			s.secure = secure
		}
	}
	tcp, ok := s.owner.(syscall.Conn)
	if !ok {
		return fmt.Errorf("connection is %T, expected TCP", s.owner)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) { s.descriptor = int(descriptor) })
}

// GetPeerNetwork returns admission.HashNetwork of the viewer's address.
func (s *Socket) GetPeerNetwork() uint64 {
	var address netip.Addr
	switch peer, _ := unix.Getpeername(s.descriptor); peer := peer.(type) {
	case *unix.SockaddrInet4:
		address = netip.AddrFrom4(peer.Addr)
	case *unix.SockaddrInet6:
		address = netip.AddrFrom16(peer.Addr)
	}
	return admission.HashNetwork(address)
}

func (s *Socket) isEncrypted() bool { return s.sealer != nil || s.secure != nil }

// Write implements Connection.
func (s *Socket) Write(data []byte, isImmutable bool, scratch *[]byte) (wireSize int, err error) {
	if s.sealer != nil {
		*scratch = s.sealer.AppendRecords((*scratch)[:0], data)
		data, isImmutable = *scratch, false
	} else if s.secure != nil {
		if *scratch, err = s.secure.NetConn().(*tlsrecord.CoalescingConn).Collect((*scratch)[:0], s.secure, data); err != nil {
			return 0, err
		}
		data, isImmutable = *scratch, false
	}
	s.unsent = data
	wireSize, err = s.Flush()
	if !isImmutable && s.unsent != nil {
		s.unsent = append([]byte(nil), s.unsent...)
	}
	return wireSize, err
}

// writeMirror is Write for records that have a copy in a shared pipe.
func (s *Socket) writeMirror(m *mirror) (wireSize int) {
	written := m.Send(s.descriptor)
	if written < len(m.records) {
		s.unsent = m.records[written:]
	}
	return budget.GetWireSize(written)
}

// GetUnsentSize implements Connection.
func (s *Socket) GetUnsentSize() int { return len(s.unsent) }

// Flush implements Connection.
func (s *Socket) Flush() (wireSize int, err error) {
	written, err := rawio.Write(s.descriptor, s.unsent)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if s.unsent = s.unsent[written:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return budget.GetWireSize(written), nil
}

// Close implements Connection.
func (s *Socket) Close(abort bool) {
	if abort {
		rawio.DiscardOnClose(s.descriptor)
	}
	if s.owner != nil {
		s.owner.Close()
	} else {
		rawio.Close(s.descriptor)
	}
}
