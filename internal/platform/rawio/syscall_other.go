//go:build !linux

package rawio

import (
	"syscall"
	"time"
)

// Read receives into data. It returns EAGAIN instead of blocking, and 0 at the end of the stream.
func Read(descriptor int, data []byte) (int, error) {
	return callSocket(syscall.Read, descriptor, data)
}

// Write sends a prefix of data. It returns EAGAIN instead of blocking.
func Write(descriptor int, data []byte) (int, error) {
	return callSocket(syscall.Write, descriptor, data)
}

func callSocket(call func(int, []byte) (int, error), descriptor int, data []byte) (int, error) {
	for {
		if size, err := call(descriptor, data); err != syscall.EINTR {
			return max(size, 0), err
		}
	}
}

// Reads are not batched here.
func setReadThreshold(uintptr, int) bool     { return false }
func getTimeSinceData(uintptr) time.Duration { return 0 }
func isReadable(uintptr) bool                { return true }

// DiscardOnClose makes closing the socket reset its connection.
func DiscardOnClose(descriptor int) { setLinger(descriptor, 1) }

// DeliverOnClose undoes DiscardOnClose.
func DeliverOnClose(descriptor int) { setLinger(descriptor, 0) }

func setLinger(descriptor int, onOff int32) {
	syscall.SetsockoptLinger(descriptor, syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: onOff})
}

// Close closes a socket.
func Close(descriptor int) { syscall.Close(descriptor) }

// TuneAccepted does nothing here.
func TuneAccepted(int) (hasBBR bool) { return false }

// TuneForLongPath does nothing here.
func TuneForLongPath(int) (hasBBR bool) { return false }

// CountDroppedPackets returns 0 here.
func CountDroppedPackets(int) uint32 { return 0 }
