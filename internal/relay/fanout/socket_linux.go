package fanout

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// vanishTimeout is how long a peer may leave data or window probes unanswered.
const vanishTimeout = 5 * time.Second

// writeNonblocking bypasses the scheduler's bookkeeping for calls that may
// block, which would wake its monitor thread and hand the processor away.
func writeNonblocking(descriptor int, data []byte) (int, error) {
	written, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(written), nil
}

// getBacklog returns the bytes that the kernel holds unacknowledged.
func (s *socket) getBacklog() int {
	var backlog int32
	unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.descriptor), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&backlog))) // an error shows at the next write
	return int(backlog)
}

// hasVanished tells a peer that is gone from one that only does not read: the latter still answers.
func (s *socket) hasVanished() bool {
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return true
	}
	awaitingAnswer := info.Unacked > 0 && info.Snd_wnd > 0 || info.Probes >= 2
	return awaitingAnswer && time.Duration(info.Last_ack_recv)*time.Millisecond > vanishTimeout
}

// isReceiverFull reports whether the peer's own window, and not the path, holds the backlog back.
func (s *socket) isReceiverFull() bool {
	info, err := unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.Snd_wnd < (info.Unacked+1)*info.Snd_mss
}

// closeWatcher reports sockets that the peer has closed, so that a reservation
// is freed at once and not two writes later.
type closeWatcher struct {
	descriptor int
	events     [256]unix.EpollEvent
}

func newCloseWatcher() (*closeWatcher, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &closeWatcher{descriptor: descriptor}, err
}

// add watches descriptor until it is closed.
func (w *closeWatcher) add(descriptor int) error {
	return unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: int32(descriptor)})
}

func (w *closeWatcher) poll(handle func(descriptor int)) {
	for count := len(w.events); count == len(w.events); {
		count, _ = unix.EpollWait(w.descriptor, w.events[:], 0)
		for _, event := range w.events[:max(count, 0)] {
			handle(int(event.Fd))
		}
	}
}

func (w *closeWatcher) close() { unix.Close(w.descriptor) }
