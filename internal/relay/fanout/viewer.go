package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// lateWriteAge, from the end of capture, is more than the longest pass of a full link.
	lateWriteAge = 1500 * time.Millisecond
)

// Session is the owner's state of one viewer. Its methods run under the worker's lock.
type Session interface {
	// HandleAttach is called first, unless the connection could not be attached.
	HandleAttach(*Viewer)
	// HandleLateWrite is called when a viewer whose socket was full is sent media that is lateWriteAge old or more.
	// isReceiverFull says that the viewer's receive window, and not the path, limits the connection.
	HandleLateWrite(now time.Time, isReceiverFull bool)
	// HandleBroadcast is called for a new epoch, once the viewer has been sent the rest of its earlier one.
	HandleBroadcast(*Viewer, *segment.Broadcast)
	// Release is called once, when the connection has been closed.
	Release(CloseReason)
}

// CloseReason says why a viewer's connection ended. It is a metric label.
type CloseReason = delivery.CloseReason

// Only after CloseEnded does a viewer not need to resume.
const (
	CloseByPeer                  = delivery.CloseByPeer
	CloseWriteError              = delivery.CloseWriteError
	CloseUnreachable             = delivery.CloseUnreachable
	CloseStalled                 = delivery.CloseStalled
	CloseReplaced    CloseReason = "replaced"  // by a newer connection of the same session
	CloseDisplaced   CloseReason = "displaced" // by CloseWithRecord
	CloseEnded       CloseReason = "ended"
)

// Viewer is one attached response. It costs a cursor, not a queue. Its methods need its worker's lock.
type Viewer struct {
	exchange *delivery.Exchange
	cursor   cursor
	session  Session
	id       uint64
	order    uint64 // see attachCount
	epoch    uint32 // whose rendition indexes group and upgrade have

	feed                   *feed
	group, upgrade         *group // upgrade is the group to move to at the next keyframe
	ringPrevious, ringNext *Viewer
	generation             uint32
	index                  int // in Worker.viewers; -1 once closed

	records      []byte // control records not yet written
	deferred     []byte // see DeferRecord; it follows records
	isBehind     bool   // in Worker.behind
	isCatchingUp bool   // see wire.Session.CatchUp
	isPrompt     bool   // as in the latest heartbeat, until the next media

	retryTask  delivery.Task
	retryDelay time.Duration
	servedAt   time.Time // of its latest turn
	wroteAt    time.Time // of any record
	mediaAt    time.Time // of a segment or a part
	blockedAt  time.Time // when a write last followed a full socket

	gapCount  uint32
	gapReason segment.GapReason // of the latest
}

func (v *Viewer) isOpen() bool { return v.index >= 0 }

// GetGaps returns the number of gap records written, and the reason of the latest.
func (v *Viewer) GetGaps() (count uint32, latest segment.GapReason) { return v.gapCount, v.gapReason }

// GetRendition returns the rendition being sent, which an Upgrade does not change at once.
func (v *Viewer) GetRendition() int { return int(v.group.rendition) }

// MeasurePath describes the path of v's connection.
func (v *Viewer) MeasurePath() delivery.Path { return v.exchange.MeasurePath() }

// IsPathFull reports whether v's long path has lately been too slow for its rendition.
func (v *Viewer) IsPathFull() bool { return v.exchange.IsPathLong() && v.cursor.hasRecentSlowGap() }

// SendRecord queues a control record, to be written between two media records.
func (v *Viewer) SendRecord(record wire.Message) {
	if w := v.feed.worker; len(v.records) == 0 {
		w.addressed.Push(v)
		w.Schedule(&w.controlTask, time.Time{})
	}
	v.records, v.deferred = record.AppendFrame(append(v.records, v.deferred...)), nil
}

// DeferRecord sends record with the next media, heartbeat or SendRecord, in place of an earlier deferred one. A record
// by itself restarts the viewer's silence timeout, which would delay its failover from a stall by up to a segment.
func (v *Viewer) DeferRecord(record wire.Message) { v.deferred = record.AppendFrame(nil) }

// HasUnsentRecords reports whether control records are waiting. Owners check
// it before repeating one, which bounds the memory of a stalled viewer.
func (v *Viewer) HasUnsentRecords() bool { return len(v.records) > 0 }

// Upgrade moves v to rendition at the next segment that starts with a keyframe.
func (v *Viewer) Upgrade(rendition uint8) {
	previous := v.upgrade
	v.upgrade = v.feed.acquireGroup(rendition, v.cursor.hasParts, v.cursor.sequence)
	if previous != nil {
		v.feed.releaseGroup(previous)
	}
}

// Move changes v's rendition at once, for a broadcast whose renditions differ from the last.
func (v *Viewer) Move(rendition uint8) {
	v.Upgrade(rendition)
	v.completeUpgrade(v.feed.worker.table.Now())
	v.feed.worker.schedule(v)
}

// CloseWithRecord writes a last control record and closes v's connection, or resets it if its socket is full.
// Its session is released at once.
func (v *Viewer) CloseWithRecord(record wire.Message) {
	if v.exchange.IsBlocked() {
		v.exchange.Abort()
	} else {
		v.exchange.Write(record.AppendFrame(nil), true)
		v.exchange.End()
	}
	v.feed.worker.removeViewer(v, CloseDisplaced)
}

func (v *Viewer) completeUpgrade(now time.Time) {
	previous := v.group
	previous.remove(v)
	v.upgrade.insert(v, now)
	v.upgrade = nil
	v.feed.releaseGroup(previous)
}
