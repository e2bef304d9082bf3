package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/platform/sharedpipe"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// partRecord is the record of an entry's last part, which most viewers of a pass are sent.
type partRecord struct {
	entry  *live.Entry
	record []byte // never modified
}

func (g *group) getLatestPartRecord(entry *live.Entry) []byte {
	if g.latestPart.entry != entry {
		part := entry.GetPart(len(entry.Boundaries) - 1)
		g.latestPart = partRecord{entry, wire.AppendPart(make([]byte, 0, wire.PartOverhead), &part)}
	}
	return g.latestPart.record
}

// mirror is the copy of a record in a shared pipe.
type mirror struct {
	*sharedpipe.Copy
	entry   *live.Entry
	records []byte
}

// findMirror returns the copy from which to serve v with record, or nil. record is the immutable
// record of entry or of its last part. Only a group's newest entry has a copy.
func (w *Worker) findMirror(v *Viewer, entry *live.Entry, record []byte, now time.Time) *mirror {
	g := v.group
	if len(record) < sharedpipe.MinSize || g.userCount < sharedpipe.MinReaderCount || v.socket == nil || v.socket.IsEncrypted() {
		return nil
	}
	if g.mirror.entry != entry && entry.Sequence == g.window.GetNewest() {
		g.mirror = mirror{w.pipes.Add(now, record), entry, record}
	}
	if g.mirror.entry != entry || !g.mirror.IsUsable() {
		return nil
	}
	return &g.mirror
}
