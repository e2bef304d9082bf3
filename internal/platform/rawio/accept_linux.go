package rawio

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deferSeconds is how long the kernel holds back a connection that has sent nothing.
const deferSeconds = 1

// maxUnsentSize bounds what the kernel holds for a client beyond the bytes in flight. It takes a segment in one write.
const maxUnsentSize = 512 << 10

// ConfigureListener makes a listening socket report a connection when its first bytes have arrived, and sets the
// options of its connections.
func ConfigureListener(listener int) error {
	return errors.Join(
		unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferSeconds),
		unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), // connections inherit these
		unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize),
	)
}

// Accept returns a non-blocking socket and its peer's address. It returns EAGAIN instead of blocking.
func Accept(listener int) (descriptor int, peer netip.Addr, err error) {
	var address [unix.SizeofSockaddrInet6]byte
	for {
		size := uint32(len(address))
		result, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch {
		case errno == unix.EINTR || errno == unix.ECONNABORTED:
		case errno != 0:
			return 0, peer, errno
		case binary.NativeEndian.Uint16(address[:]) == unix.AF_INET:
			return int(result), netip.AddrFrom4([4]byte(address[4:])), nil
		default:
			return int(result), netip.AddrFrom16([16]byte(address[8:])), nil
		}
	}
}

// GetPeerState returns the time since a TCP socket last received data, and whether its peer has closed or reset it.
func GetPeerState(descriptor int) (silence time.Duration, isClosed bool) {
	info, err := GetTCPInfo(descriptor)
	return time.Duration(info.Last_data_recv) * time.Millisecond, err != nil || info.State != unix.BPF_TCP_ESTABLISHED
}
