// Package retransmit bounds TCP's retransmission backoff.
package retransmit

import (
	"net"
	"syscall"
)

// tcpRTOMaxMillis is the socket option TCP_RTO_MAX_MS, whose least value is maxTimeoutMillis.
const (
	tcpRTOMaxMillis  = 44
	maxTimeoutMillis = 1000
)

// LimitTimeout stops the backoff of conn at 1 s, so that it returns soon after a cut.
// It does nothing before Linux 6.15, or if conn is not a TCP socket.
func LimitTimeout(conn net.Conn) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, tcpRTOMaxMillis, maxTimeoutMillis)
		})
	}
}
