// Package sharedpipe keeps data that many sockets will be sent in a pipe. tee and
// splice then pass it by reference, which saves allocating, zeroing and filling
// buffers for each socket. Unlike sendfile, which handles every 4 KiB page and
// writes 64 KiB at a time, they handle 32 KiB buffers and write up to 512 KiB
// at a time; see journal/edge-fan-out.md.
package sharedpipe

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A copy pays from this size and this many readers.
const (
	MinSize        = 32 << 10
	MinReaderCount = 8
)

const (
	// MaxSize is the most that can be copied.
	MaxSize = 2 << 20
	// Lifetime of a copy covers a pass over a full link.
	Lifetime = 2 * time.Second
	// maxCopyCount bounds a pool's descriptors.
	maxCopyCount = 128
)

// Copy is some data in a pipe. It is never read out of it, only duplicated. A nil Copy is not usable.
type Copy struct {
	pool       *Pool
	descriptor int // the pipe's read end; -1 once closed
	size       int
	addedAt    time.Time
}

// IsUsable reports whether Send may be called.
func (c *Copy) IsUsable() bool { return c != nil && c.descriptor >= 0 }

// Send writes a prefix of the data to a non-blocking socket, and returns its size. An error shows at the next write.
func (c *Copy) Send(socket int) int { return c.pool.transfer.send(c.descriptor, socket, c.size) }

// Pool holds one goroutine's copies. The zero value is empty.
type Pool struct {
	copies   []*Copy // oldest first
	transfer transferPipe
}

// IsEmpty reports whether CloseExpired has nothing left to close.
func (p *Pool) IsEmpty() bool { return len(p.copies) == 0 }

// Add copies data to a pipe. It returns nil at a limit of the pool or the system; the caller then writes data itself.
func (p *Pool) Add(now time.Time, data []byte) *Copy {
	p.CloseExpired(now)
	if len(data) > MaxSize || len(p.copies) == maxCopyCount {
		return nil
	}
	descriptor, ok := createFilledPipe(data)
	if !ok {
		return nil
	}
	added := &Copy{pool: p, descriptor: descriptor, size: len(data), addedAt: now}
	p.copies = append(p.copies, added)
	return added
}

// CloseExpired closes the copies that are older than Lifetime. Sockets keep what they were sent.
func (p *Pool) CloseExpired(now time.Time) {
	for len(p.copies) > 0 && now.Sub(p.copies[0].addedAt) > Lifetime {
		p.closeOldest()
	}
}

// CloseAll closes every copy, and leaves the pool empty.
func (p *Pool) CloseAll() {
	for len(p.copies) > 0 {
		p.closeOldest()
	}
}

func (p *Pool) closeOldest() {
	unix.Close(p.copies[0].descriptor)
	p.copies[0].descriptor = -1
	if p.copies = slices.Delete(p.copies, 0, 1); len(p.copies) == 0 {
		p.transfer.close()
	}
}
