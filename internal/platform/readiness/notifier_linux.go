package readiness

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Notifier calls a function once after each Arm, when its Set has events. The set lies in a second one as a one-shot
// entry, and only that is in the runtime's poller: while the notifier is not armed, an arriving packet wakes no thread.
type Notifier struct {
	file       *os.File
	descriptor int // of file
	set        *Set
}

// NewNotifier returns a notifier that is not armed. notify runs on its own goroutine.
func NewNotifier(set *Set, notify func()) (*Notifier, error) {
	descriptor, err := createSystemSet()
	if err != nil {
		return nil, err
	}
	if err = unix.SetNonblock(descriptor, true); err == nil {
		err = unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, set.descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	}
	if err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	n := &Notifier{file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor, set: set}
	raw, _ := n.file.SyscallConn() // fails only for a nil file
	outer := Set{descriptor: descriptor, buffer: make([]systemEvent, 1)}
	go raw.Read(func(uintptr) (isDone bool) { // until Close
		if outer.pollSystem() > 0 {
			notify()
		}
		return false
	})
	return n, nil
}

// Arm requests one call, which follows at once if events are pending.
func (n *Notifier) Arm() {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(n.descriptor), unix.EPOLL_CTL_MOD, uintptr(n.set.descriptor),
		uintptr(unsafe.Pointer(&event)), 0, 0) // fails only for a closed descriptor
}

// Close releases the notifier, and leaves its set open.
func (n *Notifier) Close() { n.file.Close() }
