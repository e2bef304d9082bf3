package sharedpipe

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// bufferSize is the largest write that a Unix socket stores in one compound page.
const bufferSize = 32 << 10

// createPipe returns the read and write ends of a pipe that holds size bytes in buffers of bufferSize.
func createPipe(size int) (ends [2]int, ok bool) {
	if unix.Pipe2(ends[:], unix.O_NONBLOCK|unix.O_CLOEXEC) != nil {
		return ends, false
	}
	// A pipe has one slot for each page of its nominal size. A short last write takes up to five.
	const defaultSlotCount = 16
	if slotCount := size/bufferSize + 5; slotCount > defaultSlotCount {
		unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, slotCount*os.Getpagesize()) // a failure shows as a short transfer
	}
	return ends, true
}

// createFilledPipe returns the read end of a pipe that holds data. A direct write would fill
// one buffer for each page, so data goes through a Unix socket, whose larger buffers the pipe adopts.
func createFilledPipe(data []byte) (descriptor int, ok bool) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, false
	}
	defer closeEnds(sockets)
	ends, ok := createPipe(len(data))
	if !ok {
		return -1, false
	}
	for piece := range slices.Chunk(data, bufferSize) {
		if written, _ := unix.Write(sockets[0], piece); written != len(piece) || splice(sockets[1], ends[1], written) != written {
			closeEnds(ends)
			return -1, false
		}
	}
	unix.Close(ends[1])
	return ends[0], true
}

// transferPipe carries references from a copy to one socket. Between calls it is empty or closed.
type transferPipe struct {
	ends     [2]int
	capacity int // in bytes; 0 while closed
}

func (t *transferPipe) send(source, socket, size int) (written int) {
	if t.capacity < size {
		t.close()
		ends, ok := createPipe(size)
		if !ok {
			return 0
		}
		*t = transferPipe{ends, size}
	}
	duplicated, _, errno := unix.RawSyscall6(unix.SYS_TEE, uintptr(source), uintptr(t.ends[1]), uintptr(size), unix.SPLICE_F_NONBLOCK, 0, 0)
	if errno != 0 {
		return 0
	}
	if written = splice(t.ends[0], socket, int(duplicated)); written != int(duplicated) {
		t.close() // the rest must not reach the next socket
	}
	return written
}

func (t *transferPipe) close() {
	if t.capacity > 0 {
		closeEnds(t.ends)
		t.capacity = 0
	}
}

// splice moves up to size bytes without blocking, and returns how many; 0 on an error.
func splice(source, destination, size int) int {
	moved, _, _ := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(source), 0, uintptr(destination), 0, uintptr(size), unix.SPLICE_F_NONBLOCK)
	return max(int(moved), 0)
}

func closeEnds(ends [2]int) {
	unix.Close(ends[0])
	unix.Close(ends[1])
}
