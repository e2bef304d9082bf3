//go:build !linux

package rawio

import "golang.org/x/sys/unix"

// WritePair sends a prefix of head followed by body in one call. It returns EAGAIN instead of blocking.
func WritePair(descriptor int, head, body []byte, _ bool) (int, error) {
	for {
		if size, err := unix.Writev(descriptor, [][]byte{head, body}); err != unix.EINTR {
			return max(size, 0), err
		}
	}
}
