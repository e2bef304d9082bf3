package fanout

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	sweepInterval = 100 * time.Millisecond
	// probeDelay after a write, a healthy path has delivered the segment.
	probeDelay             = 500 * time.Millisecond
	backlogProbeInterval   = 200 * time.Millisecond
	reachabilityCheckDelay = 2 * time.Second
	// backlogFloor ignores a heartbeat that is still in flight.
	backlogFloor = 64
	// Segments that arrive less than burstSpacing apart are a catch-up, and void the samples of the next burstSettleTime.
	burstSpacing    = 300 * time.Millisecond
	burstSettleTime = 3 * time.Second
	// A worker with this many viewers probes only every second segment.
	sparseProbeViewerCount = 200
	// stallTimeout closes a viewer that is reachable but has read nothing for this long. It can resume.
	stallTimeout = time.Minute
)

// probe watches whether a socket delivers what is written to it. A segment that is sent in parts counts
// as written with its last part, and the backlog leaves out the parts of the next.
type probe struct {
	mediaAt      time.Time // when the latest segment or part was written
	openSize     int       // written since the latest segment
	completeSize int       // of the latest segment
	segmentAt    time.Time // when the latest segment was written
	dueAt        time.Time // zero if no probe is due
	progressAt   time.Time // when the backlog was last empty or shrank
	backlog      int       // as of the latest probe
	segmentSize  int       // of the latest segment; 0 once it has been sampled

	lateness, heldChange  float32 // undelivered share of the last sampled segment, and its change if isHeld
	sampled, isHeld, skip bool

	network   uint64 // see ledger.HashNetwork
	path      ledger.PathMonitor
	blockedAt time.Time // when a write last followed a full socket
	arrivedAt time.Time // of the latest segment, at this relay
	burstAt   time.Time // when a segment was last written that had arrived right after its predecessor
}

// recordArrival notices a burst from upstream, after which a viewer is late whatever the link carries.
func (p *probe) recordArrival(arrivedAt, now time.Time) {
	if arrivedAt.Sub(p.arrivedAt) < burstSpacing {
		p.burstAt = now
	}
	p.arrivedAt = arrivedAt
}

// recordMedia notes a write of size bytes of entry, which complete it if isComplete.
func (p *probe) recordMedia(entry *live.Entry, size int, isComplete bool, now time.Time) {
	p.mediaAt, p.openSize = now, p.openSize+size
	if !isComplete {
		return
	}
	size, p.openSize = p.openSize, 0
	p.recordArrival(entry.ArrivedAt, now)
	p.segmentAt, p.segmentSize, p.completeSize = now, size, size
	p.path.RecordSegment()
	if p.backlog > 0 {
		p.backlog += size
	} else {
		p.progressAt = now
	}
	if p.dueAt.IsZero() {
		p.dueAt = now.Add(probeDelay)
	}
}

// sweep does what is due by time alone: probes, closing dead viewers, and listing those for sendHeartbeats.
func (w *Worker) sweep(now time.Time) {
	w.pollSockets()
	w.pipes.CloseExpired(now)
	clear(w.silent)
	w.silent = w.silent[:0]
	for index := len(w.viewers) - 1; index >= 0; index-- {
		v := w.viewers[index]
		if !v.probe.dueAt.IsZero() && !now.Before(v.probe.dueAt) && !w.probeViewer(v, now) {
			continue
		}
		if now.Sub(v.wroteAt) > v.getHeartbeatInterval()-sweepInterval && v.canSendHeartbeat() {
			w.silent = append(w.silent, v)
		}
	}
}

func (v *Viewer) getHeartbeatInterval() time.Duration {
	if v.cursor.hasParts {
		return timing.PartHeartbeatInterval
	}
	return timing.ViewerHeartbeatInterval
}

func (v *Viewer) canSendHeartbeat() bool {
	return v.index >= 0 && v.connection.GetUnsentSize() == 0 && v.probe.backlog == 0
}

// sendHeartbeats writes to the silent viewers that cannot wait for another wake-up, and returns when to call it
// again, or the zero time. A segment that is slightly late thus saves a packet and its acknowledgement.
func (w *Worker) sendHeartbeats(now time.Time) (nextAt time.Time) {
	w.silent = slices.DeleteFunc(w.silent, func(v *Viewer) bool {
		dueAt := v.wroteAt.Add(v.getHeartbeatInterval() - budget.WakeInterval)
		if !v.canSendHeartbeat() || dueAt.Sub(now) > sweepInterval {
			return true
		}
		if dueAt.After(now) {
			if nextAt.IsZero() || dueAt.Before(nextAt) {
				nextAt = dueAt
			}
			return false
		}
		w.plaintext = wire.Heartbeat{Interrupted: v.feed.status.State == wire.StateInterrupted}.AppendFrame(w.plaintext[:0])
		w.writeControl(v, w.plaintext, false, now)
		return true
	})
	return nextAt
}

// writeControl is write for heartbeats and control records. No probe follows them, so it checks an idle viewer itself.
func (w *Worker) writeControl(v *Viewer, records []byte, isImmutable bool, now time.Time) bool {
	if !w.write(v, records, isImmutable, now) {
		return false
	}
	isGone := now.Sub(v.probe.mediaAt) > 2*timing.ViewerHeartbeatInterval && v.connection.IsPeerUnreachable()
	if isGone {
		w.closeViewer(v, CloseUnreachable, true)
	}
	return !isGone
}

// probeViewer reports whether v is still open.
func (w *Worker) probeViewer(v *Viewer, now time.Time) bool {
	p := &v.probe
	p.dueAt = time.Time{}
	sampleDue := p.segmentSize > 0 && now.Sub(p.segmentAt) >= probeDelay
	if p.backlog == 0 && p.segmentSize > 0 && !sampleDue {
		p.dueAt = p.segmentAt.Add(probeDelay) // a catch-up has written another segment since
		return true
	}
	if p.skip = !p.skip; p.skip && p.backlog == 0 && p.lateness == 0 && len(w.viewers) > sparseProbeViewerCount {
		return true
	}
	backlog := w.refreshBacklog(v, now)
	if sampleDue {
		w.sampleLateness(v, backlog, now)
	}
	if backlog == 0 {
		if p.segmentSize > 0 {
			p.dueAt = p.segmentAt.Add(probeDelay)
		}
		return true
	}
	if stalled := now.Sub(p.progressAt); stalled > stallTimeout {
		w.closeViewer(v, CloseStalled, true)
		return false
	} else if stalled > reachabilityCheckDelay && v.connection.IsPeerUnreachable() {
		w.closeViewer(v, CloseUnreachable, true)
		return false
	}
	p.dueAt = now.Add(backlogProbeInterval)
	return true
}

// sampleLateness compares the undelivered share of v's latest segment with that
// of its previous one. A long or lossy path is late by about the same each
// second; only a link that cannot keep up makes most viewers later than before.
func (w *Worker) sampleLateness(v *Viewer, backlog int, now time.Time) {
	p := &v.probe
	previous, isFirst := p.lateness, !p.sampled
	p.lateness, p.segmentSize, p.sampled = min(float32(backlog)/float32(p.segmentSize), 1), 0, true
	isImpaired := p.path.Observe(now, v.connection.GetBusyTime(), float64(p.lateness-previous), p.lateness == 1)
	if isFirst || now.Sub(p.burstAt) < burstSettleTime || backlog > 0 && v.connection.IsReceiverFull() {
		return
	}
	w.delivery.AddPathSample(p.network, isImpaired, float64(p.lateness))
	w.delivery.AddDeliveryTime(p.path.GetDeliveryTime(), v.cursor.hasParts)
	if backlog == 0 {
		w.delivery.AddSample(0, float64(-previous))
	} else {
		p.heldChange, p.isHeld = p.lateness-previous, true
	}
}

// refreshBacklog asks the kernel how much v has yet to receive. A late sample
// is held back until the delivery makes progress, which a vanished viewer's never does.
func (w *Worker) refreshBacklog(v *Viewer, now time.Time) int {
	p := &v.probe
	backlog := v.connection.GetBacklog() + v.connection.GetUnsentSize() - p.openSize
	if backlog <= backlogFloor {
		backlog = 0
	}
	if backlog == 0 || backlog < p.backlog {
		p.progressAt = now
		if p.isHeld {
			p.isHeld = false
			w.delivery.AddSample(float64(p.lateness), float64(p.heldChange))
		}
	}
	p.backlog = backlog
	return backlog
}

// pollSockets takes in what viewers have sent, so that TLS key updates are answered, and so that the reservation of
// a viewer that has closed is freed at once and not two writes later.
func (w *Worker) pollSockets() {
	for hasMore := w.watcher != nil; hasMore; {
		var events []readiness.Event
		events, hasMore = w.watcher.Poll()
		for _, event := range events {
			if v := w.byDescriptor[event.Descriptor]; v != nil {
				v.socket.HandleEvent(event)
				if event.IsHungUp || v.socket.DiscardInput() != nil {
					w.closeViewer(v, CloseByPeer, true)
				}
			}
		}
	}
}
