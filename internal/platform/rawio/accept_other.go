//go:build !linux

package rawio

import (
	"net/netip"
	"syscall"
	"time"
)

// ConfigureListener disables Nagle's algorithm for the connections of a listening socket.
func ConfigureListener(listener int) error {
	return syscall.SetsockoptInt(listener, syscall.IPPROTO_TCP, syscall.TCP_NODELAY, 1)
}

// Accept returns a non-blocking socket and its peer's address. It returns EAGAIN instead of blocking.
func Accept(listener int) (descriptor int, peer netip.Addr, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, address, err := syscall.Accept(listener)
	if err != nil {
		return 0, peer, err
	}
	syscall.CloseOnExec(descriptor)
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		peer = netip.AddrFrom4(address.Addr)
	case *syscall.SockaddrInet6:
		peer = netip.AddrFrom16(address.Addr)
	}
	if err = syscall.SetNonblock(descriptor, true); err != nil {
		Close(descriptor)
	}
	return descriptor, peer, err
}

// GetPeerState reports an open connection that has just received data. This system gives no cheap way to know.
func GetPeerState(int) (silence time.Duration, isClosed bool) { return 0, false }

// Peek is Read, but leaves the data to be read again.
func Peek(descriptor int, data []byte) (int, error) {
	return callSocket(func(descriptor int, data []byte) (int, error) {
		size, _, err := syscall.Recvfrom(descriptor, data, syscall.MSG_PEEK)
		return size, err
	}, descriptor, data)
}
