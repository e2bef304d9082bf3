package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// isWritable is also true after an error, which the next write reports.
func isWritable(descriptor uintptr) bool {
	request := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(
		unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return count > 0 || errno != 0
}
