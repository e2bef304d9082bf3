package fanout

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
)

const (
	// A copy in a page file pays from this record size and this many viewers.
	minMirroredSize        = 32 << 10
	minMirroredViewerCount = 8
	pageFileSize           = 2 << 20
	// maxPageFileCount bounds a worker's descriptors, and its memory at 128 MB.
	maxPageFileCount = 64
	// pageFileLifetime after its last append covers a pass over a full link.
	pageFileLifetime = 2 * time.Second
	// pageFileRetryDelay follows a failure to get a huge page.
	pageFileRetryDelay = 10 * time.Second
)

// pageFile is a memory file on one huge page. sendfile passes its bytes to
// sockets by reference, which saves allocating, zeroing and filling buffers for
// each viewer. Bytes are never overwritten, since sockets may still refer to them.
type pageFile struct {
	descriptor int // -1 once closed
	size       int
	appendedAt time.Time
}

// mirror is where an entry's record lies in a page file.
type mirror struct {
	entry  *live.Entry
	file   *pageFile // nil if the record has no copy
	offset int
}

func (m *mirror) isUsable() bool { return m.file != nil && m.file.descriptor >= 0 }

// pageFiles holds one worker's page files, oldest first.
type pageFiles struct {
	open []*pageFile
	// spare delivers the next file, or nil. Creating one may wait for memory compaction, so it has its own goroutine.
	spare   chan *pageFile
	retryAt time.Time
}

// addMirror copies entry's record to a page file, if one is available now.
func (p *pageFiles) addMirror(entry *live.Entry, now time.Time) mirror {
	size := len(entry.Record)
	if size > pageFileSize || (len(p.open) == 0 || p.open[len(p.open)-1].size+size > pageFileSize) && !p.openNext(now) {
		return mirror{entry: entry}
	}
	file := p.open[len(p.open)-1]
	offset := file.size
	if file.size, file.appendedAt = offset+size, now; !file.writeAt(entry.Record, offset) {
		return mirror{entry: entry}
	}
	return mirror{entry, file, offset}
}

func (p *pageFiles) openNext(now time.Time) (opened bool) {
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

func (p *pageFiles) closeExpired(now time.Time) {
	for len(p.open) > 0 && now.Sub(p.open[0].appendedAt) > pageFileLifetime {
		p.open[0].close()
		p.open = slices.Delete(p.open, 0, 1)
	}
}

func (p *pageFiles) closeAll() {
	if p.spare != nil {
		p.open = append(p.open, <-p.spare)
	}
	for _, file := range p.open {
		if file != nil {
			file.close()
		}
	}
}

// findMirror returns the copy of entry from which to serve v, or nil. Only a rendition's newest segment has one.
func (w *Worker) findMirror(v *Viewer, entry *live.Entry, now time.Time) *mirror {
	g := v.group
	if v.socket.isEncrypted() || len(entry.Record) < minMirroredSize || g.userCount < minMirroredViewerCount {
		return nil
	}
	if g.mirror.entry != entry && entry.Sequence == g.window.GetNewest() {
		g.mirror = w.pageFiles.addMirror(entry, now)
	}
	if g.mirror.entry != entry || !g.mirror.isUsable() {
		return nil
	}
	return &g.mirror
}
