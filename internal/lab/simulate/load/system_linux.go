package load

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollPoller is the poller on Linux.
type epollPoller struct {
	descriptor int
	events     []unix.EpollEvent
}

func newSystemPoller() (poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &epollPoller{descriptor, make([]unix.EpollEvent, 1024)}, err
}

func (p *epollPoller) setInterest(descriptor int, previous, next interest) error {
	operation := unix.EPOLL_CTL_MOD
	if previous == interestNone {
		operation = unix.EPOLL_CTL_ADD
	} else if next == interestNone {
		operation = unix.EPOLL_CTL_DEL
	}
	events := [...]uint32{interestRead: unix.EPOLLIN, interestWrite: unix.EPOLLOUT}
	return unix.EpollCtl(p.descriptor, operation, descriptor, &unix.EpollEvent{Events: events[next], Fd: int32(descriptor)})
}

// forget has nothing to do: closing a descriptor removes it from the epoll set.
func (p *epollPoller) forget(int) {}

func (p *epollPoller) appendReady(ready []int) ([]int, error) {
	for {
		count, err := callWithoutBlocking(unix.SYS_EPOLL_PWAIT, p.descriptor, unsafe.Pointer(&p.events[0]), len(p.events))
		switch {
		case err == unix.EINTR:
		case err != nil:
			return ready, err
		case count == len(p.events):
			p.events = make([]unix.EpollEvent, 2*count)
		default:
			for _, event := range p.events[:count] {
				ready = append(ready, int(event.Fd))
			}
			return ready, nil
		}
	}
}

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
