package fanout

import (
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// maxEventCount is the batch size of Worker.watcher.
const maxEventCount = 256

// Attachment describes a viewer whose response has begun.
type Attachment struct {
	Connection Connection
	ID         uint64 // of the session; a second connection replaces the first
	Session    Session
	Stream     string
	Epoch      uint32 // of the ladder that Rendition is an index into
	Rendition  uint8
	Resumed    bool
	// Parts says that the viewer is sent parts. Its position is after segment After, and after PartCount parts of the
	// next, which are of rendition PartRendition and end with PartChecksum.
	Parts         bool
	After         segment.Sequence
	PartCount     int
	PartRendition uint8
	PartChecksum  uint32
}

// Attach takes over a connection. It calls Session.Release when that ends, also if it fails now.
func (w *Worker) Attach(a Attachment) error {
	socket, _ := a.Connection.(*Socket)
	if err := w.watchSocket(socket); err != nil {
		a.Connection.Close(true)
		a.Session.Release(CloseWriteError)
		return err
	}
	now := w.table.Now()
	f := w.feeds[a.Stream]
	if f == nil {
		f = &feed{worker: w, name: a.Stream}
		f.subscription = w.table.Subscribe(a.Stream, live.Lease{MayUseReserve: a.Resumed}, f)
		w.feeds[a.Stream] = f
	}
	v := &Viewer{connection: a.Connection, socket: socket, session: a.Session, id: a.ID, epoch: a.Epoch, feed: f, index: len(w.viewers), wroteAt: now}
	v.cursor = cursor{sequence: a.After, firstEpoch: a.Epoch, isResumed: a.Resumed, hasParts: a.Parts}
	rendition, after := a.Rendition, a.After
	if a.Resumed {
		after = max(after, live.OldestCursor)
	}
	if a.Parts && a.PartCount > 0 {
		v.cursor.partCount, v.cursor.partRendition, v.cursor.partChecksum = a.PartCount, a.PartRendition, a.PartChecksum
		rendition = min(rendition, a.PartRendition) // a segment is finished in the rendition that it began in
	}
	f.acquireGroup(rendition, a.Parts, after).insert(v, now)
	if rendition != a.Rendition {
		v.Upgrade(a.Rendition)
	}
	f.viewerCount++
	w.viewers = append(w.viewers, v)
	if previous := w.byID[a.ID]; previous != nil {
		w.closeViewer(previous, CloseReplaced, true)
	}
	w.byID[a.ID] = v
	if socket != nil {
		w.byDescriptor[socket.GetDescriptor()] = v
	}
	v.probe.network = a.Connection.GetPeerNetwork()
	a.Session.HandleAttach(v)
	w.schedule(v)
	return nil
}

// watchSocket has sweep notice when the peer closes socket, which may be nil.
func (w *Worker) watchSocket(socket *Socket) error {
	if socket == nil {
		return nil
	}
	if w.watcher == nil {
		watcher, err := readiness.NewSet(maxEventCount)
		if err != nil {
			return err
		}
		w.watcher = watcher
	}
	return w.watcher.SetInterest(socket.GetDescriptor(), 0, readiness.Read|readiness.OnChange)
}

// HandlePeerClose ends the viewer with session ID id, if connection is still its own. A Socket needs no such call.
func (w *Worker) HandlePeerClose(id uint64, connection Connection) {
	if v := w.byID[id]; v != nil && v.connection == connection {
		w.closeViewer(v, CloseByPeer, true)
	}
}

func (w *Worker) closeViewer(v *Viewer, reason CloseReason, abort bool) {
	f := v.feed
	v.group.remove(v)
	f.releaseGroup(v.group)
	if v.upgrade != nil {
		f.releaseGroup(v.upgrade)
	}
	if f.viewerCount--; f.viewerCount == 0 {
		f.closeSubscriptions()
		delete(w.feeds, f.name)
	}
	last := w.viewers[len(w.viewers)-1]
	w.viewers[v.index], last.index = last, v.index
	w.viewers[len(w.viewers)-1] = nil
	w.viewers, v.index = w.viewers[:len(w.viewers)-1], -1
	delete(w.byID, v.id)
	if v.socket != nil {
		delete(w.byDescriptor, v.socket.GetDescriptor())
	}
	v.connection.Close(abort)
	v.session.Release(reason)
}
