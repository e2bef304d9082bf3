//go:build !linux

package load

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// newBatchingTicker batches the process's wake-ups only on Linux.
func newBatchingTicker() (ticker, error) { return newIdleTicker(), nil }

func openSocket(family int) (int, error) {
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return -1, err
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		unix.Close(descriptor)
		return -1, err
	}
	return descriptor, nil
}

func connectSocket(descriptor int, address netip.AddrPort) error {
	return unix.Connect(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
}

// setDropping does nothing without socket filters. Such a socket is merely not
// read, so its peer sees acknowledgments until the receive window closes.
func setDropping(int, bool) error { return nil }
