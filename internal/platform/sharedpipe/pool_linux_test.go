package sharedpipe

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func createSockets(t *testing.T) [2]int {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closeEnds(sockets) })
	return sockets
}

func createData(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(data)
	return data
}

func readAvailable(socket int) (data []byte) {
	for buffer := make([]byte, 1<<16); ; {
		size, _ := unix.Read(socket, buffer)
		if size <= 0 {
			return data
		}
		data = append(data, buffer[:size]...)
	}
}

func TestEverySocketGetsAPrefixOfItsOwnCopy(t *testing.T) {
	var pool Pool
	defer pool.CloseAll()
	full, closed := createSockets(t), createSockets(t)
	unix.Shutdown(closed[0], unix.SHUT_WR)
	for _, size := range []int{1, bufferSize, MaxSize, 2*bufferSize - 1, 150_000, 600_000, bufferSize + 1} {
		data := createData(size)
		copied := pool.Add(time.Now(), data)
		if !copied.IsUsable() {
			t.Fatalf("the copy of %d bytes is not usable", size)
		}
		for range 3 {
			// Both leave bytes in the transfer pipe.
			copied.Send(full[0])
			if written := copied.Send(closed[0]); written != 0 {
				t.Fatalf("a closed socket took %d bytes", written)
			}
			sockets := createSockets(t)
			written := copied.Send(sockets[0])
			if received := readAvailable(sockets[1]); written < min(size, 2*bufferSize) || !bytes.Equal(received, data[:written]) {
				t.Fatalf("Send wrote %d of %d bytes, and the %d received are not that prefix", written, size, len(received))
			}
		}
	}
}

func TestSocketKeepsDataAfterTheCopyExpires(t *testing.T) {
	var pool Pool
	now, data, sockets := time.Now(), createData(MinSize), createSockets(t)
	copied := pool.Add(now, data)
	copied.Send(sockets[0])
	if pool.CloseExpired(now.Add(2 * Lifetime)); copied.IsUsable() || !pool.IsEmpty() {
		t.Error("the copy is still open after twice its lifetime")
	}
	pool.Add(now, make([]byte, MinSize)) // would reuse pages that were freed too early
	defer pool.CloseAll()
	if received := readAvailable(sockets[1]); !bytes.Equal(received, data) {
		t.Errorf("the %d bytes received differ from the %d sent", len(received), len(data))
	}
}

func TestPoolIsBounded(t *testing.T) {
	var pool Pool
	defer pool.CloseAll()
	now := time.Now()
	if pool.Add(now, make([]byte, MaxSize+1)).IsUsable() {
		t.Error("a copy above MaxSize is usable")
	}
	for index := range maxCopyCount + 1 {
		if isUsable := pool.Add(now, []byte{1}).IsUsable(); isUsable != (index < maxCopyCount) {
			t.Fatalf("copy %d is usable: %v; the limit is %d", index, isUsable, maxCopyCount)
		}
	}
	if !pool.Add(now.Add(2*Lifetime), []byte{1}).IsUsable() {
		t.Error("expired copies still count against the limit")
	}
}
