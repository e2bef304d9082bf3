package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

const socketBufferSize = 16 << 20

// datagramSocket is a non-blocking UDP socket outside Go's poller and scheduler, so that a datagram wakes no thread.
// One goroutine may send while another receives.
type datagramSocket struct {
	descriptor int
	buffer     [maxDatagramSize]byte
}

// openDatagramSocket binds an IPv4 address, which other such sockets may share.
func openDatagramSocket(address netip.AddrPort) (*datagramSocket, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	// A user namespace may not exceed the system's limit, and keeps the default size.
	unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBufferSize)
	unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBufferSize)
	err = errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}),
	)
	if err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("bind UDP address %s: %w", address, err)
	}
	return &datagramSocket{descriptor: descriptor}, nil
}

// sendDatagram treats a failure as packet loss. data must not be empty.
func (s *datagramSocket) sendDatagram(data []byte, destination netip.AddrPort) {
	address := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: destination.Addr().As4()}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&address.Port))[:], destination.Port())
	unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), 0,
		uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrInet4)
}

// receiveDatagram returns data that is valid until the next call, or the zero sender if the socket is empty.
func (s *datagramSocket) receiveDatagram() (data []byte, sender netip.Addr) {
	var address unix.RawSockaddrInet4
	addressSize := uint32(unix.SizeofSockaddrInet4)
	size, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.descriptor), uintptr(unsafe.Pointer(&s.buffer)),
		maxDatagramSize, 0, uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&addressSize)))
	if errno != 0 {
		return nil, sender
	}
	return s.buffer[:size], netip.AddrFrom4(address.Addr)
}

func (s *datagramSocket) close() error { return unix.Close(s.descriptor) }
