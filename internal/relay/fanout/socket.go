package fanout

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

// Socket is a Connection on a TCP socket, with or without TLS.
type Socket struct{ rawsocket.Socket }

// OpenDescriptor takes over a non-blocking TCP socket and begins to write head. It closes the socket if that fails.
func OpenDescriptor(descriptor int, head []byte) (Socket, error) {
	return beginResponse(rawsocket.FromDescriptor(descriptor), head)
}

// OpenConn is OpenDescriptor for a connection that rawsocket.Adopt takes.
func OpenConn(conn net.Conn, head []byte) (Socket, error) {
	socket, err := rawsocket.Adopt(conn)
	if err != nil {
		return Socket{}, err
	}
	return beginResponse(socket, head)
}

func beginResponse(socket rawsocket.Socket, head []byte) (Socket, error) {
	var scratch []byte
	_, err := socket.Write(nil, head, true, &scratch)
	if err != nil {
		socket.Close(true)
	}
	return Socket{socket}, err
}

// GetPeerNetwork returns ledger.HashNetwork of the viewer's address.
func (s *Socket) GetPeerNetwork() uint64 {
	var address netip.Addr
	switch peer, _ := unix.Getpeername(s.GetDescriptor()); peer := peer.(type) {
	case *unix.SockaddrInet4:
		address = netip.AddrFrom4(peer.Addr)
	case *unix.SockaddrInet6:
		address = netip.AddrFrom16(peer.Addr)
	}
	return ledger.HashNetwork(address)
}

// Write implements Connection.
func (s *Socket) Write(data []byte, isImmutable bool, scratch *[]byte) (wireSize int, err error) {
	written, err := s.Socket.Write(nil, data, isImmutable, scratch)
	return budget.GetWireSize(written), err
}

// writeMirror is Write for records that have a copy in a shared pipe.
func (s *Socket) writeMirror(m *mirror) (wireSize int) {
	written := m.Send(s.GetDescriptor())
	s.SetUnsent(m.records[written:])
	return budget.GetWireSize(written)
}

// Flush implements Connection.
func (s *Socket) Flush() (wireSize int, err error) {
	written, err := s.Socket.Flush()
	return budget.GetWireSize(written), err
}
