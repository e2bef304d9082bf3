package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A full socket is retried sooner while it makes progress.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 320 * time.Millisecond
	holePollDelay = 100 * time.Millisecond
	// lateWriteAge, from the end of capture, is more than the longest pass of a full link.
	lateWriteAge = 1500 * time.Millisecond
	// largeSegmentSize needs several round trips, so that congestion control matters.
	largeSegmentSize = 64 << 10
)

// Session is the owner's state of one viewer. Its methods run on the worker's goroutine.
type Session interface {
	// HandleAttach is called first, unless the connection could not be attached.
	HandleAttach(*Viewer)
	// HandleLateWrite is called when a viewer whose socket was full is sent media that is lateWriteAge old or more.
	// isReceiverFull says that the viewer's receive window, and not the path, limits the connection.
	HandleLateWrite(now time.Time, isReceiverFull bool)
	// HandleBroadcast is called when the stream's status changes, possibly with the same broadcast.
	HandleBroadcast(*Viewer, *segment.Broadcast)
	// Release is called once, when the connection has been closed.
	Release(CloseReason)
}

// CloseReason says why a viewer's connection ended. It is a metric label.
type CloseReason string

// Only after CloseEnded does a viewer not need to resume.
const (
	CloseByPeer      CloseReason = "peer_closed"
	CloseWriteError  CloseReason = "write_error"
	CloseUnreachable CloseReason = "unreachable"
	CloseStalled     CloseReason = "stalled"
	CloseReplaced    CloseReason = "replaced"  // by a newer connection of the same session
	CloseDisplaced   CloseReason = "displaced" // by CloseWithRecord
	CloseEnded       CloseReason = "ended"
	CloseShutdown    CloseReason = "shutdown"
)

// Viewer is one attached connection. It costs a cursor, not a queue. Its
// methods may be called only on its worker's goroutine.
type Viewer struct {
	socket  Socket
	cursor  cursor
	session Session
	id      uint64

	feed                   *feed
	group, upgrade         *group // upgrade is the group to move to at the next keyframe
	ringPrevious, ringNext *Viewer
	generation             uint32
	index                  int // in Worker.viewers; -1 once closed

	records   []byte // control records not yet written
	scheduled bool   // in Worker.urgent
	isTuned   bool
	deferred  bool // in Worker.deferred

	retryAt    time.Time
	retryDelay time.Duration
	wroteAt    time.Time // of any record
	probe      probe
}

// GetSession returns the owner's state.
func (v *Viewer) GetSession() Session { return v.session }

// GetRendition returns the rendition being sent, which an Upgrade does not change at once.
func (v *Viewer) GetRendition() int { return int(v.group.rendition) }

// SendRecord queues a control record, to be written between two segments.
func (v *Viewer) SendRecord(record wire.Message) {
	v.records = record.AppendFrame(v.records)
	v.feed.worker.schedule(v)
}

// HasUnsentRecords reports whether control records are waiting. Owners check
// it before repeating one, which bounds the memory of a stalled viewer.
func (v *Viewer) HasUnsentRecords() bool { return len(v.records) > 0 }

// Upgrade moves v to rendition at the next segment that starts with a keyframe.
func (v *Viewer) Upgrade(rendition uint8) {
	previous := v.upgrade
	v.upgrade = v.feed.acquireGroup(rendition, v.cursor.sequence)
	if previous != nil {
		v.feed.releaseGroup(previous)
	}
}

// Move changes v's rendition at once, for a broadcast whose renditions differ from the last.
func (v *Viewer) Move(rendition uint8) {
	v.Upgrade(rendition)
	v.completeUpgrade(time.Now())
	v.feed.worker.schedule(v)
}

// CloseWithRecord writes a last control record and closes v's connection, or resets it if its socket is full.
// Its session is released at once.
func (v *Viewer) CloseWithRecord(record wire.Message) {
	w, isWritten := v.feed.worker, false
	if v.socket.unsent == nil {
		written, err := v.socket.write(record.AppendFrame(nil), true, &w.ciphertext)
		w.unchargedBytes += budget.GetWireSize(written)
		isWritten = err == nil && v.socket.unsent == nil
	}
	w.closeViewer(v, CloseDisplaced, !isWritten)
}

func (v *Viewer) completeUpgrade(now time.Time) {
	previous := v.group
	previous.remove(v)
	v.upgrade.insert(v, now)
	v.upgrade = nil
	v.feed.releaseGroup(previous)
}

// serve writes what v is owed, as far as its socket takes it.
func (w *Worker) serve(v *Viewer, now time.Time) {
	if v.socket.unsent != nil {
		written, err := v.socket.flush()
		if !w.finishWrite(v, written, err, now) {
			return
		}
	}
	if len(v.records) > 0 {
		records := v.records
		v.records = nil
		if !w.write(v, records, true, now) {
			return
		}
	}
	for {
		next := v.cursor.selectNext(v.group.window, now)
		if next.entry != nil && next.entry.Independent && v.upgrade != nil && len(v.upgrade.window) > 0 {
			v.completeUpgrade(now)
			continue
		}
		if next.entry == nil {
			if !next.retryAt.IsZero() {
				w.deferViewer(v, now.Add(holePollDelay))
			} else if state := v.feed.status.State; state == wire.StateEnded || state == wire.StateExpired {
				var records []byte
				if gap := v.cursor.skipTo(v.feed.status.LastSequence); gap.Reason != 0 {
					records = wire.AppendGap(nil, gap)
					w.totals.GapCounts[gap.Reason]++
				}
				if w.write(v, wire.End{}.AppendFrame(records), true, now) {
					w.closeViewer(v, CloseEnded, false)
				}
			}
			return
		}
		// Bounding the kernel's buffer keeps a slow viewer near the live edge, and its memory small.
		if v.probe.backlog > 0 && w.refreshBacklog(v, now) > len(next.entry.Record) {
			w.deferBlocked(v, false, now)
			return
		}
		if v.cursor.slow {
			if v.probe.blockedAt = now; now.Sub(next.entry.EndedAt) >= lateWriteAge {
				v.session.HandleLateWrite(now, v.socket.isReceiverFull())
			}
		}
		// A viewer that is catching up after its own socket was full says nothing about the worker.
		if v.cursor.started && now.Sub(v.probe.blockedAt) > maxSegmentAge && next.entry.ArrivedAt.After(v.cursor.joinedAt) {
			w.delivery.WriteLag = max(w.delivery.WriteLag, now.Sub(next.entry.ArrivedAt))
			w.delay = max(w.delay, now.Sub(next.entry.EndedAt))
		}
		record, shared := next.entry.Record, true
		if next.gap.Reason != 0 {
			w.gapRecord = append(wire.AppendGap(w.gapRecord[:0], next.gap), record...)
			record, shared = w.gapRecord, false
			w.totals.GapCounts[next.gap.Reason]++
		}
		if !v.isTuned && len(record) >= largeSegmentSize {
			v.isTuned = true
			v.socket.tuneForLongPath()
		}
		v.cursor.advance(next.entry)
		v.probe.recordArrival(next.entry.ArrivedAt, now)
		v.probe.recordSegment(len(record), now)
		w.totals.SegmentCount++
		if copied := w.findMirror(v, next.entry, now); copied != nil && shared {
			if !w.finishWrite(v, v.socket.writeMirror(copied), nil, now) {
				return
			}
		} else if !w.write(v, record, shared, now) {
			return
		}
	}
}

// write reports whether all of data was written and v is still open.
func (w *Worker) write(v *Viewer, data []byte, shared bool, now time.Time) bool {
	written, err := v.socket.write(data, shared, &w.ciphertext)
	return w.finishWrite(v, written, err, now)
}

func (w *Worker) finishWrite(v *Viewer, written int, err error, now time.Time) bool {
	if err != nil {
		w.closeViewer(v, CloseWriteError, true)
		return false
	}
	if written > 0 {
		w.unchargedBytes += budget.GetWireSize(written)
		v.wroteAt = now
	}
	if v.socket.unsent != nil {
		w.deferBlocked(v, written > 0, now)
		return false
	}
	v.retryDelay = 0
	return true
}

func (w *Worker) deferBlocked(v *Viewer, progressed bool, now time.Time) {
	if progressed {
		v.retryDelay = 0
	}
	v.retryDelay = min(max(2*v.retryDelay, minRetryDelay), maxRetryDelay)
	v.cursor.slow = v.cursor.slow || now.Sub(v.probe.segmentAt) > probeDelay
	w.deferViewer(v, now.Add(v.retryDelay))
}
