//go:build !linux

package rawio

// writePair sends a prefix of head, which must not be empty. It returns EAGAIN instead of blocking.
func writePair(descriptor int, head, _ []byte) (int, error) { return Write(descriptor, head) }
