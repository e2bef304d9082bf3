package hls

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller reports changes in the readiness of sockets, each once.
type poller struct {
	descriptor int
	events     [256]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor}, err
}

// add watches descriptor until it is closed.
func (p *poller) add(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)})
}

// poll never blocks, so it need not tell the scheduler; see package rawio. It reports whether more events may be pending.
func (p *poller) poll(handle func(descriptor int, isReadable, isHungUp bool)) (hasMore bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return false // interrupted; the events stay for the next call
	}
	for _, event := range p.events[:count] {
		handle(int(event.Fd), event.Events&unix.EPOLLIN != 0, event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0)
	}
	return int(count) == len(p.events)
}
