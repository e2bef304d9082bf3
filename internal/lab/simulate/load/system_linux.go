package load

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

func openSocket(family int) (int, error) {
	return unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
}

// connectSocket starts a connection. On one machine the call runs both ends of the handshake.
func connectSocket(descriptor int, address netip.AddrPort) error {
	raw := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: address.Addr().As4()}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:], address.Port())
	_, err := callWithoutBlocking(unix.SYS_CONNECT, descriptor, unsafe.Pointer(&raw), unix.SizeofSockaddrInet4)
	return err
}

// callWithoutBlocking makes a system call whose other arguments are zero, without
// telling Go's scheduler, which would hand the processor to another thread.
func callWithoutBlocking(number uintptr, descriptor int, array unsafe.Pointer, length int) (int, error) {
	count, _, errno := unix.RawSyscall6(number, uintptr(descriptor), uintptr(array), uintptr(length), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// setDropping makes the kernel discard every packet for the socket before TCP sees
// it, so that the peer gets no acknowledgment and no reset.
func setDropping(descriptor int, isDropping bool) error {
	if !isDropping {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
}
