package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// WritePair sends a prefix of head followed by body in one call. It returns EAGAIN instead of blocking.
// With isLast, the data waits for the Close that must follow, and so shares a packet with the end of the stream.
func WritePair(descriptor int, head, body []byte, isLast bool) (int, error) {
	vectors := [2]unix.Iovec{{Base: unsafe.SliceData(head)}, {Base: unsafe.SliceData(body)}}
	vectors[0].SetLen(len(head))
	vectors[1].SetLen(len(body))
	message := unix.Msghdr{Iov: &vectors[0], Iovlen: 2}
	flags := uintptr(unix.MSG_NOSIGNAL | unix.MSG_DONTWAIT)
	if isLast {
		flags |= unix.MSG_MORE
	}
	for {
		size, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), flags)
		if errno == 0 {
			return int(size), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}
