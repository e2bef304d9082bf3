package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	sweepInterval = 100 * time.Millisecond
	// probeDelay after a write, a healthy path has delivered the segment.
	probeDelay = 600 * time.Millisecond
	// backlogFloor ignores a heartbeat that is still in flight.
	backlogFloor = 64
	// A worker with this many viewers probes only every second segment.
	sparseProbeViewerCount = 500
	// stallTimeout closes a viewer that is reachable but has read nothing for this long. It can resume.
	stallTimeout = time.Minute
)

// probe watches whether a socket delivers what is written to it.
type probe struct {
	segmentAt   time.Time // when the latest segment was written
	dueAt       time.Time // zero if no probe is due
	progressAt  time.Time // when the backlog was last empty or shrank
	segmentSize int
	backlog     int // as of the latest probe
	skip        bool
}

func (p *probe) recordSegment(size int, now time.Time) {
	p.segmentAt, p.segmentSize = now, size
	if p.backlog > 0 {
		p.backlog += size
	} else {
		p.progressAt = now
	}
	if p.dueAt.IsZero() {
		p.dueAt = now.Add(probeDelay)
	}
}

func (p *probe) refresh(s *socket, now time.Time) int {
	backlog := s.getBacklog() + len(s.unsent)
	if backlog <= backlogFloor {
		backlog = 0
	}
	if backlog == 0 || backlog < p.backlog {
		p.progressAt = now
	}
	p.backlog = backlog
	return backlog
}

// sweep does what is due by time alone: heartbeats, probes, and closing dead viewers.
func (w *Worker) sweep(now time.Time) {
	w.watcher.poll(func(descriptor int) {
		if v := w.byDescriptor[descriptor]; v != nil {
			w.closeViewer(v, true)
		}
	})
	heartbeatBefore := now.Add(sweepInterval - wire.HeartbeatInterval)
	for index := len(w.viewers) - 1; index >= 0; index-- {
		v := w.viewers[index]
		if !v.probe.dueAt.IsZero() && !now.Before(v.probe.dueAt) && !w.probeViewer(v, now) {
			continue
		}
		if v.wroteAt.Before(heartbeatBefore) && v.socket.unsent == nil && v.probe.backlog == 0 {
			w.gapRecord = wire.Heartbeat{Interrupted: v.feed.status.State == wire.StateInterrupted}.AppendFrame(w.gapRecord[:0])
			// Heartbeats are too small to leave a backlog, so an idle viewer is checked here.
			if w.write(v, w.gapRecord, false, now) && now.Sub(v.probe.segmentAt) > 2*wire.HeartbeatInterval && v.socket.hasVanished() {
				w.closeViewer(v, true)
			}
		}
	}
}

// probeViewer reports whether v is still open.
func (w *Worker) probeViewer(v *Viewer, now time.Time) bool {
	p := &v.probe
	p.dueAt = time.Time{}
	if p.skip = !p.skip; p.skip && p.backlog == 0 && len(w.viewers) > sparseProbeViewerCount {
		return true
	}
	if p.backlog == 0 && now.Sub(p.segmentAt) < probeDelay {
		p.dueAt = p.segmentAt.Add(probeDelay) // a catch-up has written another segment since
		return true
	}
	wasBacklogged := p.backlog > 0
	backlog := p.refresh(&v.socket, now)
	// Only a fresh backlog says anything about the link: a lasting one is that viewer's own.
	if !wasBacklogged || backlog == 0 {
		w.delivery.ProbeCount++
		w.delivery.WrittenBytes += p.segmentSize
		w.delivery.UndeliveredBytes += min(backlog, p.segmentSize)
		if backlog > 0 {
			w.delivery.BackloggedCount++
		}
	}
	if backlog == 0 {
		return true
	}
	if now.Sub(p.progressAt) > stallTimeout || wasBacklogged && v.socket.hasVanished() {
		w.closeViewer(v, true)
		return false
	}
	p.dueAt = now.Add(probeDelay)
	return true
}
