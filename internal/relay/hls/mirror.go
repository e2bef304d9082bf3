package hls

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/sharedpipe"
)

// mirror is a large response's copy in a shared pipe, made once it has proved popular.
type mirror struct {
	*sharedpipe.Copy
	readerCount int
}

// sendMirror tries to send all of c's response by reference, and returns the size that it sent.
func (w *worker) sendMirror(c *connection, limit int) (size int) {
	source := c.source
	c.source = nil
	if source == nil || c.IsEncrypted() || len(c.unsent.body) < sharedpipe.MinSize || len(c.unsent.body) > limit {
		return 0
	}
	m := w.mirrors[source]
	if m == nil {
		m = &mirror{}
		w.mirrors[source] = m
	}
	if m.readerCount++; m.readerCount%sharedpipe.MinReaderCount == 0 && !m.IsUsable() {
		m.Copy = w.pipes.Add(time.Now(), slices.Concat(source.head, source.body))
	}
	if !m.IsUsable() {
		return 0
	}
	return m.Send(c.GetDescriptor())
}
