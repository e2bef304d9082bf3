package fanout

import (
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// attachCount orders the connections of a session across workers.
var attachCount atomic.Uint64

// Attachment describes a viewer whose response has begun.
type Attachment struct {
	Exchange  *delivery.Exchange
	ID        uint64 // of the session; a second connection replaces the first
	Session   Session
	Stream    string
	Epoch     uint32 // of the ladder that Rendition is an index into
	Rendition uint8
	Resumed   bool
	// IsLowered says that the viewer has not chosen a Rendition below PartRendition, and so finishes that segment first.
	IsLowered bool
	// Parts says that the viewer is sent parts. Its position is after segment After, and after PartCount parts of the
	// next, which are of rendition PartRendition and end with PartChecksum.
	Parts         bool
	After         segment.Sequence
	PartCount     int
	PartRendition uint8
	PartChecksum  uint32
}

// Attach takes over an exchange of w. It calls Session.Release when that ends, or at once if it has, and then returns
// nil.
func (w *Worker) Attach(a Attachment) *Viewer {
	if a.Exchange.IsClosed() {
		a.Session.Release(CloseByPeer)
		return nil
	}
	now := w.table.Now()
	f := w.feeds[a.Stream]
	if f == nil {
		f = &feed{worker: w, name: a.Stream}
		f.subscription = w.table.Subscribe(a.Stream, live.Lease{MayUseReserve: a.Resumed}, f)
		w.feeds[a.Stream] = f
	}
	v := &Viewer{
		exchange: a.Exchange, session: a.Session, id: a.ID, order: attachCount.Add(1), epoch: a.Epoch, feed: f,
		index: len(w.viewers), wroteAt: now, mediaAt: now, isCatchingUp: a.Resumed,
	}
	v.retryTask.Run = func(now time.Time) { w.retryViewer(v, now) }
	v.cursor = cursor{sequence: a.After, firstEpoch: a.Epoch, isResumed: a.Resumed, hasParts: a.Parts}
	rendition, after := a.Rendition, a.After
	if a.Resumed {
		after = max(after, live.OldestCursor)
	}
	if a.Parts && a.PartCount > 0 {
		v.cursor.partCount, v.cursor.partRendition, v.cursor.partChecksum = a.PartCount, a.PartRendition, a.PartChecksum
		if (a.After+1).Epoch() >= a.Epoch && (a.IsLowered || a.PartRendition < rendition) {
			rendition = a.PartRendition // a segment is finished in the rendition that it began in
		}
	}
	f.acquireGroup(rendition, a.Parts, after).insert(v, now)
	if rendition != a.Rendition {
		v.Upgrade(a.Rendition)
	}
	f.viewerCount++
	w.viewers = append(w.viewers, v)
	w.CloseReplacedViewer(v)
	w.byID[a.ID] = v
	a.Exchange.SetProducer((*producer)(v))
	a.Session.HandleAttach(v)
	w.schedule(v)
	w.scheduleSweep()
	return v
}

// CloseReplacedViewer ends w's connection of the session of successor, which may be of any worker, if it is older.
func (w *Worker) CloseReplacedViewer(successor *Viewer) {
	if v := w.byID[successor.id]; v != nil && v.order < successor.order {
		v.exchange.Abort()
		w.removeViewer(v, CloseReplaced)
	}
}

// producer is a Viewer as a delivery.Producer.
type producer Viewer

func (p *producer) HandleDrained() {
	v := (*Viewer)(p)
	v.noteBlocked(v.feed.worker.Now())
	v.feed.worker.schedule(v)
}

func (p *producer) HandleClose(reason CloseReason) { p.feed.worker.removeViewer((*Viewer)(p), reason) }

// removeViewer follows the end of v's exchange.
func (w *Worker) removeViewer(v *Viewer, reason CloseReason) {
	if !v.isOpen() {
		return
	}
	v.retryTask.Cancel()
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
	v.session.Release(reason)
}
