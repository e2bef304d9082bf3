package alarm

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptorClock is a timerfd in the runtime's network poller.
type descriptorClock struct {
	descriptor uintptr
	file       syscall.RawConn // keeps descriptor open
}

func newClock() clock {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeClock() // out of descriptors
	}
	file, _ := os.NewFile(uintptr(descriptor), "timerfd").SyscallConn() // fails only for a nil file
	return &descriptorClock{uintptr(descriptor), file}
}

func (c *descriptorClock) arm(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, c.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // fails only for invalid arguments
}

func (c *descriptorClock) wait() { c.file.Read(readExpirations) }

func readExpirations(descriptor uintptr) (expired bool) {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno != unix.EAGAIN
}
