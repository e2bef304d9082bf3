package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/platform/sharedpipe"
)

// mirror is the copy of an entry's record in a shared pipe.
type mirror struct {
	*sharedpipe.Copy
	entry *live.Entry
}

// findMirror returns the copy of entry from which to serve v, or nil. Only a rendition's newest segment has one.
func (w *Worker) findMirror(v *Viewer, entry *live.Entry, now time.Time) *mirror {
	g := v.group
	if v.socket.isEncrypted() || len(entry.Record) < sharedpipe.MinSize || g.userCount < sharedpipe.MinReaderCount {
		return nil
	}
	if g.mirror.entry != entry && entry.Sequence == g.window.GetNewest() {
		g.mirror = mirror{w.pipes.Add(now, entry.Record), entry}
	}
	if g.mirror.entry != entry || !g.mirror.IsUsable() {
		return nil
	}
	return &g.mirror
}
