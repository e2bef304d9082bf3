package hls

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/pagefile"
)

// mirror is a large response's copy in a page file, made once it has proved popular.
type mirror struct {
	pagefile.Copy
	readerCount int
}

// sendMirror tries to send all of c's response by reference, and returns the size that it sent.
func (w *worker) sendMirror(c *connection, limit int) (size int) {
	source := c.source
	if c.source = nil; source == nil || c.secure != nil || len(c.unsent.body) < pagefile.MinSize || len(c.unsent.body) > limit {
		return 0
	}
	m := w.mirrors[source]
	if m == nil {
		m = &mirror{}
		w.mirrors[source] = m
	}
	if m.readerCount++; m.readerCount%pagefile.MinReaderCount == 0 && !m.IsUsable() {
		m.Copy = w.pageFiles.Add(time.Now(), source.head, source.body)
	}
	if !m.IsUsable() {
		return 0
	}
	return m.Send(c.descriptor)
}
