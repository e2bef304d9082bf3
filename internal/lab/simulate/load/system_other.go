//go:build !linux

package load

import (
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// ticker only sleeps; on Linux it also batches the process's wake-ups.
type ticker struct{}

func newTicker() (*ticker, error) { return &ticker{}, nil }

func (*ticker) waitUntil(instant time.Time) error {
	time.Sleep(time.Until(instant))
	return nil
}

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
