package delivery

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// SweepInterval is the period of the work that is due by time alone.
	SweepInterval = 100 * time.Millisecond
	// ProbeDelay after a write, a healthy path has delivered the segment.
	ProbeDelay = 500 * time.Millisecond

	// maxSweepDelay is how late a timeout may take effect.
	maxSweepDelay          = time.Second
	backlogProbeInterval   = 200 * time.Millisecond
	reachabilityCheckDelay = 2 * time.Second
	// backlogFloor ignores a heartbeat that is still in flight.
	backlogFloor = 64
	// Segments that arrive less than burstSpacing apart are a catch-up, and void the samples of the next
	// burstSettleTime.
	burstSpacing    = 300 * time.Millisecond
	burstSettleTime = 3 * time.Second
	// A worker with this many connections probes only every second segment.
	sparseProbeCount = 200
	// stallTimeout closes a client that is reachable but has read nothing for this long. It can resume.
	stallTimeout = time.Minute
	// A response of a part counts as the last of a segment once the previous such part is partsSampleTime old.
	partsSampleTime = timing.NominalSegmentDuration * 9 / 10
)

// probe watches whether a socket delivers what is written to it. A segment that is sent in parts counts as written with
// its last part, and the backlog leaves out all that was written after that.
type probe struct {
	mediaAt      time.Time // when the latest segment or part was written
	segmentAt    time.Time // when the latest segment was written
	tunedAt      time.Time // when congestion control last started
	restartedAt  time.Time // see Connection.needsRestart
	dueAt        time.Time // zero if no probe is due
	progressAt   time.Time // when the backlog was last empty or shrank
	openSize     int       // written since the latest segment
	completeSize int       // of the latest segment
	segmentSize  int       // of the latest segment; 0 once it has been sampled
	backlog      int       // as of the latest probe

	// lateness is the undelivered share of the last sampled segment, and heldChange its change if isHeld.
	lateness, heldChange         float32
	isSampled, isHeld, isSkipped bool
	hasParts                     bool
	isMarked                     bool // the next write completes a segment

	slowPath   slowPathMeter
	rates      rateMeter
	isPathLong bool

	network   uint64 // see ledger.HashNetwork
	path      ledger.PathMonitor
	arrivedAt time.Time // of the latest segment, at this relay
	burstAt   time.Time // when a segment was last written that had arrived right after its predecessor
}

// Media describes live media to the connection's probe.
type Media struct {
	SegmentDuration time.Duration // or 0 if that is not known
	Stream          string
	// Size may be 0 for a later part of a segment, since the first one with its keyframe needs the highest rate.
	Size        int
	IsPart      bool
	EndsSegment bool
	ArrivedAt   time.Time // of that segment, at this relay
}

// MarkMedia says that the next Write includes media.
func (x *Exchange) MarkMedia(media Media) {
	c := x.connection
	p, now := &c.probe, c.worker.now
	p.mediaAt = now
	c.tuneForMedia(media)
	p.hasParts = media.IsPart
	if !media.EndsSegment {
		return
	}
	// After a burst from upstream, a viewer is late whatever the link carries.
	if media.ArrivedAt.Sub(p.arrivedAt) < burstSpacing {
		p.burstAt = now
	}
	p.arrivedAt = media.ArrivedAt
	p.isMarked = true
	p.slowPath.recordSegment(&media)
	p.path.RecordSegment()
}

// markResponse is MarkMedia for the next piece of a response. Its request stands for the media's arrival.
func (x *Exchange) markResponse(isLastPiece bool) {
	c := x.connection
	isPart := x.class == ClassPart
	endsSegment := isLastPiece && (!isPart || c.worker.now.Sub(c.probe.segmentAt) >= partsSampleTime)
	requestedAt := x.deadline.Add(-slackByClass[x.class])
	x.MarkMedia(Media{
		Stream: x.getStream(), Size: len(x.body), IsPart: isPart, EndsSegment: endsSegment, ArrivedAt: requestedAt,
	})
}

// recordSegment follows the write that completes a segment.
func (p *probe) recordSegment(now time.Time) {
	size := max(p.openSize, 1)
	p.isMarked = false
	p.openSize = 0
	p.segmentAt = now
	p.segmentSize = size
	p.completeSize = size
	if p.backlog > 0 {
		p.backlog += size
	} else {
		p.progressAt = now
	}
	if p.dueAt.IsZero() {
		p.dueAt = now.Add(ProbeDelay)
	}
}

// HasBacklog reports whether the latest probe found that the client had not received all of its segments. On a long
// path, it is also true before the first probe.
func (x *Exchange) HasBacklog() bool {
	p := &x.connection.probe
	return p.backlog > 0 || p.isPathLong && !p.isSampled
}

// IsBacklogAbove reports whether the client has yet to receive more than size bytes of its complete segments. For a
// size of 0, the limit is that of the latest segment. It costs a system call only if HasBacklog.
func (x *Exchange) IsBacklogAbove(size int) bool {
	c := x.connection
	if size == 0 {
		size = c.probe.completeSize
	}
	return x.HasBacklog() && !x.isClosed && c.refreshBacklog() > size
}

// IsReceiverFull reports whether the client's own windows, and not the path, hold its output back.
func (x *Exchange) IsReceiverFull() bool {
	return !x.isClosed && (x.connection.framer.getWindow(x) <= 0 || x.connection.socket.IsReceiverFull())
}

func (w *Worker) sweepConnections(now time.Time) {
	w.mirrors.closeExpired(now)
	elapsed := now.Sub(w.origin)
	for index := len(w.connections) - 1; index >= 0; index-- {
		// Closing one connection can close others.
		if index < len(w.connections) && w.sweepTimes[index] <= elapsed {
			w.sweepTimes[index] = elapsed + maxSweepDelay
			w.connections[index].sweep(now)
		}
	}
	if len(w.connections) > 0 || !w.mirrors.isEmpty() {
		w.SetTimer(&w.sweeper, alarm.Align(now, SweepInterval))
	}
}

// requestSweep has the connection swept from at on, and not only after maxSweepDelay.
func (c *Connection) requestSweep(at time.Time) {
	if w := c.worker; !c.isClosed() {
		w.sweepTimes[c.index] = min(w.sweepTimes[c.index], at.Sub(w.origin))
	}
}

func (c *Connection) sweep(now time.Time) {
	p := &c.probe
	c.addTimeCredit(now)
	if c.closeStalled(now); c.isBlocked {
		c.enterIdleList() // a request without a response has taken it out
	}
	switch {
	case c.isClosed():
	case len(c.exchanges) == 0 && !c.isBlocked && c.isIdleTooLong(now):
		c.isLast = true
		c.framer.shutDown()
	case !p.dueAt.IsZero():
		if !now.Before(p.dueAt) {
			c.probePath(now)
		}
	case c.hasStream && now.Sub(p.mediaAt) > reachabilityCheckDelay:
		// No probe follows a heartbeat.
		if c.socket.IsPeerUnreachable() {
			c.close(CloseUnreachable, true)
		}
	}
	if len(c.exchanges) == 0 && c.idleTimeout < maxSweepDelay {
		c.requestSweep(now)
	} else if !p.dueAt.IsZero() {
		c.requestSweep(p.dueAt)
	}
}

func (c *Connection) probePath(now time.Time) {
	p := &c.probe
	p.dueAt = time.Time{}
	isSampleDue := p.segmentSize > 0 && now.Sub(p.segmentAt) >= ProbeDelay
	if p.backlog == 0 && p.segmentSize > 0 && !isSampleDue {
		p.dueAt = p.segmentAt.Add(ProbeDelay) // a catch-up has written another segment since
		return
	}
	p.isSkipped = !p.isSkipped
	if p.isSkipped && p.backlog == 0 && p.lateness == 0 && len(c.worker.connections) > sparseProbeCount {
		return
	}
	backlog := c.refreshBacklog()
	if isSampleDue {
		c.sampleLateness(backlog, now)
	}
	stallTime := now.Sub(p.progressAt)
	switch {
	case backlog == 0 && p.segmentSize > 0:
		p.dueAt = p.segmentAt.Add(ProbeDelay)
	case backlog == 0:
	case stallTime > stallTimeout:
		c.close(CloseStalled, true)
	case stallTime > reachabilityCheckDelay && c.socket.IsPeerUnreachable():
		c.close(CloseUnreachable, true)
	default:
		p.dueAt = now.Add(backlogProbeInterval)
	}
}

// sampleLateness compares the undelivered share of the latest segment with that of the previous one. A long or lossy
// path is late by about the same each second; only a link that cannot keep up makes most viewers later than before.
func (c *Connection) sampleLateness(backlog int, now time.Time) {
	p, evidence := &c.probe, &c.worker.evidence
	previous, isFirst := p.lateness, !p.isSampled
	p.lateness = min(float32(backlog)/float32(p.segmentSize), 1)
	p.segmentSize = 0
	p.isSampled = true
	isImpaired := p.path.Observe(now, c.socket.GetBusyTime(), float64(p.lateness-previous), p.lateness == 1)
	c.recordSlowPath(now)
	isHeldByReceiver := (backlog > 0 || c.isBlocked) && c.isReceiverFull()
	if isFirst || isHeldByReceiver || now.Sub(p.burstAt) < burstSettleTime {
		return
	}
	evidence.AddPathSample(p.network, isImpaired, float64(p.lateness))
	evidence.AddProof(p.path.RecordLateness(float64(p.lateness)))
	evidence.AddDeliveryTime(p.path.GetDeliveryTime(), p.hasParts)
	if backlog == 0 {
		evidence.AddSample(0, float64(-previous))
	} else {
		p.heldChange = p.lateness - previous
		p.isHeld = true
	}
}

func (c *Connection) isReceiverFull() bool {
	isOutOfWindow := func(x *Exchange) bool { return len(x.body) > 0 && c.framer.getWindow(x) <= 0 }
	return slices.ContainsFunc(c.exchanges, isOutOfWindow) || c.socket.IsReceiverFull()
}

// refreshBacklog asks the kernel how much the client has yet to receive. A late sample is held back until the
// delivery makes progress, which that of a vanished client never does.
func (c *Connection) refreshBacklog() int {
	p := &c.probe
	backlog := c.socket.GetBacklog() + c.socket.GetUnsentSize() - p.openSize
	if backlog <= backlogFloor {
		backlog = 0
	}
	if backlog == 0 || backlog < p.backlog {
		p.progressAt = c.worker.now
		if p.isHeld {
			p.isHeld = false
			c.worker.evidence.AddSample(float64(p.lateness), float64(p.heldChange))
		}
	}
	p.backlog = backlog
	c.sampleRate()
	return backlog
}
