//go:build !linux

package rawio

import "golang.org/x/sys/unix"

// isWritable is also true after an error, which the next write reports.
func isWritable(descriptor uintptr) bool {
	count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
	return count > 0 || err != nil
}
