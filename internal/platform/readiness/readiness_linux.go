package readiness

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

type systemEvent = unix.EpollEvent

func createSystemSet() (int, error) { return unix.EpollCreate1(unix.EPOLL_CLOEXEC) }

// SetInterest changes the interest in descriptor from previous to next. 0 stands for a socket that is not in the set.
func (s *Set) SetInterest(descriptor int, previous, next Interest) error {
	operation, event := unix.EPOLL_CTL_MOD, unix.EpollEvent{Fd: int32(descriptor)}
	if previous == 0 {
		operation = unix.EPOLL_CTL_ADD
	} else if next == 0 {
		operation = unix.EPOLL_CTL_DEL
	}
	if next&Read != 0 {
		event.Events |= unix.EPOLLIN | unix.EPOLLRDHUP
	}
	if next&Write != 0 {
		event.Events |= unix.EPOLLOUT
	}
	if next&OnChange != 0 {
		event.Events |= unix.EPOLLET
	}
	return unix.EpollCtl(s.descriptor, operation, descriptor, &event)
}

// pollSystem returns the number of events in buffer. After an interruption they stay for the next call.
func (s *Set) pollSystem() int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.descriptor), uintptr(unsafe.Pointer(&s.buffer[0])), uintptr(len(s.buffer)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

func convertEvent(event *systemEvent) Event {
	return Event{int(event.Fd), event.Events&unix.EPOLLIN != 0, event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0}
}
