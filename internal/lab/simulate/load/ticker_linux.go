package load

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchingTicker makes a process with one Go processor wake once per poll, whatever its
// broadcasters' goroutines wait for. Waking for each of their timers and packets
// cost more than their work: see journal/load-generator.md.
type batchingTicker struct {
	// event is an eventfd in Go's network poller.
	event syscall.RawConn
}

func newBatchingTicker() (ticker, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	event, err := os.NewFile(uintptr(descriptor), "ticker").SyscallConn()
	return &batchingTicker{event}, err
}

// waitUntil suspends the whole process until instant, or until a signal. It then
// lets the goroutines run whose timers and sockets have become ready.
func (t *batchingTicker) waitUntil(instant time.Time) error {
	runtime.Gosched()
	if delay := time.Until(instant); delay > 0 {
		// A raw call keeps the processor, so no other thread starts to poll.
		timeout := unix.NsecToTimespec(int64(delay))
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
	// The scheduler polls the network only when nothing is runnable, so waiting for
	// an event that is already there yields to all of that work.
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	var writeErr error
	isSignaled := false
	err := t.event.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		isSignaled = true
		_, writeErr = unix.Write(int(descriptor), increment[:])
		return writeErr != nil
	})
	return errors.Join(err, writeErr)
}
