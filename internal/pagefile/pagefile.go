// Package pagefile copies data that many sockets will be sent to memory files on
// huge pages. sendfile then passes it by reference, which saves allocating,
// zeroing and filling buffers for each socket.
package pagefile

import (
	"slices"
	"time"
)

// A copy pays from this size and this many readers.
const (
	MinSize        = 32 << 10
	MinReaderCount = 8
)

const (
	// FileSize is the most that can be copied.
	FileSize = 2 << 20
	// Lifetime of a file after its last append covers a pass over a full link.
	Lifetime = 2 * time.Second
	// maxPageFileCount bounds a pool's descriptors, and its memory at 128 MB.
	maxPageFileCount = 64
	// pageFileRetryDelay follows a failure to get a huge page.
	pageFileRetryDelay = 10 * time.Second
)

// pageFile is a memory file on one huge page. Bytes are never overwritten, since sockets may still refer to them.
type pageFile struct {
	descriptor int // -1 once closed
	size       int
	appendedAt time.Time
}

// Copy is where some data lies in a page file. The zero value is not usable.
type Copy struct {
	file         *pageFile
	offset, size int
}

// IsUsable reports whether Send may be called.
func (c *Copy) IsUsable() bool { return c.file != nil && c.file.descriptor >= 0 }

// Pool holds one goroutine's page files. The zero value is empty.
type Pool struct {
	open []*pageFile // oldest first
	// spare delivers the next file, or nil. Creating one may wait for memory compaction, so it has its own goroutine.
	spare   chan *pageFile
	retryAt time.Time
}

// IsEmpty reports whether CloseExpired has nothing left to close.
func (p *Pool) IsEmpty() bool { return len(p.open) == 0 }

// Add copies the concatenation of parts to a page file. The result is not usable if none is available now.
func (p *Pool) Add(now time.Time, parts ...[]byte) Copy {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size > FileSize || (len(p.open) == 0 || p.open[len(p.open)-1].size+size > FileSize) && !p.openNext(now) {
		return Copy{}
	}
	file := p.open[len(p.open)-1]
	added := Copy{file, file.size, size}
	file.appendedAt = now
	for _, part := range parts {
		if file.size += len(part); !file.writeAt(part, file.size-len(part)) {
			return Copy{}
		}
	}
	return added
}

func (p *Pool) openNext(now time.Time) (opened bool) {
	if len(p.open) == maxPageFileCount || now.Before(p.retryAt) {
		return false
	}
	if p.spare == nil {
		p.spare = make(chan *pageFile, 1)
	} else {
		select {
		case file := <-p.spare:
			if file == nil {
				p.spare, p.retryAt = nil, now.Add(pageFileRetryDelay)
				return false
			}
			p.open, opened = append(p.open, file), true
		default:
			return false
		}
	}
	go func(spare chan<- *pageFile) { spare <- createPageFile() }(p.spare)
	return opened
}

// CloseExpired closes the files that have had no recent append.
func (p *Pool) CloseExpired(now time.Time) {
	for len(p.open) > 0 && now.Sub(p.open[0].appendedAt) > Lifetime {
		p.open[0].close()
		p.open = slices.Delete(p.open, 0, 1)
	}
}

// CloseAll closes every file, and leaves the pool empty.
func (p *Pool) CloseAll() {
	if p.spare != nil {
		p.open = append(p.open, <-p.spare)
	}
	for _, file := range p.open {
		if file != nil {
			file.close()
		}
	}
	*p = Pool{}
}
