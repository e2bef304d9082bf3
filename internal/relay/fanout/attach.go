package fanout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// Attachment describes a viewer whose response has begun.
type Attachment struct {
	Socket    Socket
	ID        uint64 // of the session; a second connection replaces the first
	Session   Session
	Stream    string
	Rendition uint8
	After     segment.Sequence
	Resumed   bool
}

// Attach takes over a connection. It calls Session.Release when that ends, also if it fails now.
func (w *Worker) Attach(a Attachment) error {
	s := a.Socket
	if err := w.watcher.add(s.descriptor); err != nil {
		s.close(true)
		a.Session.Release(CloseWriteError)
		return err
	}
	now := time.Now()
	f := w.feeds[a.Stream]
	if f == nil {
		f = &feed{worker: w, name: a.Stream}
		f.subscription = w.table.Subscribe(a.Stream, live.Lease{Urgent: a.Resumed}, f)
		w.feeds[a.Stream] = f
	}
	v := &Viewer{socket: s, cursor: cursor{sequence: a.After, resumed: a.Resumed}, session: a.Session, id: a.ID, feed: f, index: len(w.viewers), wroteAt: now}
	after := a.After
	if a.Resumed {
		after = max(after, live.OldestCursor)
	}
	f.acquireGroup(a.Rendition, after).insert(v, now)
	f.viewerCount++
	w.viewers = append(w.viewers, v)
	if previous := w.byID[a.ID]; previous != nil {
		w.closeViewer(previous, CloseReplaced, true)
	}
	w.byID[a.ID], w.byDescriptor[s.descriptor] = v, v
	v.probe.network = s.getPeerNetwork()
	a.Session.HandleAttach(v)
	if f.status.State != 0 {
		a.Session.HandleBroadcast(v, &f.status.Broadcast)
	}
	w.schedule(v)
	return nil
}

func (w *Worker) closeViewer(v *Viewer, reason CloseReason, abort bool) {
	f := v.feed
	v.group.remove(v)
	f.releaseGroup(v.group)
	if v.upgrade != nil {
		f.releaseGroup(v.upgrade)
	}
	if f.viewerCount--; f.viewerCount == 0 {
		f.subscription.Close()
		delete(w.feeds, f.name)
	}
	last := w.viewers[len(w.viewers)-1]
	w.viewers[v.index], last.index = last, v.index
	w.viewers[len(w.viewers)-1] = nil
	w.viewers, v.index = w.viewers[:len(w.viewers)-1], -1
	delete(w.byID, v.id)
	delete(w.byDescriptor, v.socket.descriptor)
	v.socket.close(abort)
	v.session.Release(reason)
}

// VisitAll calls visit for each viewer, in no particular order, until it returns false.
func (w *Worker) VisitAll(visit func(*Viewer) bool) {
	for _, v := range w.viewers {
		if !visit(v) {
			return
		}
	}
}

// VisitByAudience is VisitAll, starting with the streams that have the most viewers.
// Moving those costs the least, since the target already carries their stream.
func (w *Worker) VisitByAudience(visit func(*Viewer) bool) {
	for _, f := range slices.SortedFunc(maps.Values(w.feeds), func(a, b *feed) int { return cmp.Compare(b.viewerCount, a.viewerCount) }) {
		if !f.visitViewers(visit) {
			return
		}
	}
}

// VisitStream is VisitAll for one stream.
func (w *Worker) VisitStream(stream string, visit func(*Viewer) bool) {
	if f := w.feeds[stream]; f != nil {
		f.visitViewers(visit)
	}
}

// AddViewerCounts adds each stream's number of viewers to counts.
func (w *Worker) AddViewerCounts(counts map[string]int) {
	for name, f := range w.feeds {
		counts[name] += f.viewerCount
	}
}
