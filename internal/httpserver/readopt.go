package httpserver

import (
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
)

// readoptedConn is a connection whose input starts with bytes that its previous owner had read.
type readoptedConn struct {
	net.Conn
	unread []byte
}

func (c *readoptedConn) Read(data []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(data)
	}
	size := copy(data, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

// Readopt serves a hijacked connection again, starting with the request bytes in unread. conn has the form that Hijack
// returned. Readopt does not block. Request.TLS is nil for the connection's requests.
func (s *PublicServer) Readopt(conn net.Conn, unread []byte) {
	transport := &conn
	if secure, ok := conn.(*tls.Conn); ok {
		transport = &secure.NetConn().(*rawsocket.CoalescingConn).Conn
	}
	tcp := (*transport).(*net.TCPConn)
	socket := &Socket{server: s, peer: getAddress(tcp.RemoteAddr()).Addr(), endpoint: &endpoint{port: EntryPort}, class: intake.Join}
	s.mutex.Lock()
	local, resume := getAddress(tcp.LocalAddr()), s.resumeAddress
	s.mutex.Unlock()
	if local.Port() == resume.Port() && (resume.Addr().IsUnspecified() || local.Addr().Unmap() == resume.Addr().Unmap()) {
		socket.port = ResumePort
	}
	*transport = &clientConn{TCPConn: tcp, socket: socket, workStart: time.Now()}
	go s.ready.addConn(&readoptedConn{conn, unread})
}

func getAddress(address net.Addr) netip.AddrPort {
	tcp, _ := address.(*net.TCPAddr) // nil, which gives the zero address, once the peer has reset the connection
	return tcp.AddrPort()
}
