package encoder

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

const (
	// silenceTimeout is how long media may be overdue before viewers are told that the host is reconnecting.
	// The heartbeat that tells them takes up to timing.ViewerHeartbeatInterval more, and the sum must stay under 3 s.
	silenceTimeout = 1500 * time.Millisecond
	// minBurstGap is the shortest wait for a sample that separates two bursts of media.
	minBurstGap = 10 * time.Millisecond
	// maxDeferredSize is the initial receive window, so that deferred input never stops the sender.
	maxDeferredSize = 64 << 10
	maxDeferral     = 200*time.Millisecond - deferralMargin
	// deferralMargin covers the time for which the previous chunk waited for the poller, and some jitter.
	deferralMargin = budget.WakeInterval + 5*time.Millisecond
)

// watchedSource blocks gate while source is silent. An encoder that sends long fragments, or a picture every few
// seconds, is expected to pause for as long as its last burst of media lasts.
type watchedSource struct {
	source         media.Source
	gate           *dialGate
	keyframes      *keyframeMonitor
	logger         *slog.Logger
	isShuttingDown *atomic.Bool // may be nil

	timer                  *time.Timer
	deadline               atomic.Pointer[time.Time] // of timer
	wasSilent              bool                      // since takeSilence
	burstStart, decodeTime time.Duration             // the highest decode time before the latest burst, and so far
	burstArrivedAt         time.Time                 // zero before the first frame
}

// ReadSample implements media.Source.
func (s *watchedSource) ReadSample() (media.Sample, error) {
	if s.isShuttingDown != nil && s.isShuttingDown.Load() {
		return media.Sample{}, errShuttingDown
	}
	// The time spent on sending the burst, which is paced, counts towards the expected pause.
	start := time.Now()
	timeout := silenceTimeout + max(s.decodeTime-s.burstStart-start.Sub(s.burstArrivedAt), 0)
	s.gate.arm()
	s.deadline.Store(new(start.Add(timeout)))
	if s.timer == nil {
		s.timer = time.AfterFunc(time.Hour, s.handleSilence)
	}
	s.timer.Reset(timeout)
	sample, err := s.source.ReadSample()
	s.timer.Stop()
	// A lost input leaves the gate as it is, or viewers would see the host return for a moment.
	if s.gate.disarm(err == nil || err == io.EOF) {
		s.logger.Info("the encoder was silent", "duration", time.Since(start))
	}
	s.wasSilent = s.wasSilent || time.Since(start) > timeout
	if err == nil && len(sample.Data) > 0 {
		s.addFrame(sample.DecodeTime, time.Since(start))
		s.keyframes.addSample(sample)
	}
	return sample, err
}

// handleSilence runs when timer fires. If it runs late, the process was paused, and the silence may be its own.
func (s *watchedSource) handleSilence() {
	const maxTimerDelay = 200 * time.Millisecond
	if time.Since(*s.deadline.Load()) > maxTimerDelay {
		s.deadline.Store(new(time.Now().Add(silenceTimeout)))
		s.timer.Reset(silenceTimeout)
	} else if s.gate.block() {
		s.logger.Warn("the encoder sends no media; its uplink may have stalled")
	}
}

// takeSilence reports whether a silence has ended since the previous call.
func (s *watchedSource) takeSilence() bool {
	wasSilent := s.wasSilent
	s.wasSilent = false
	return wasSilent
}

// deferInput leaves the input unread for most of the next chunk, which cannot be sent before its last frame arrives.
// It assumes that the next chunk resembles chunk.
func (s *watchedSource) deferInput(chunk *media.Chunk) {
	deferrer, canDefer := s.source.(rawio.Deferrer)
	if !canDefer {
		return
	}
	if s.decodeTime-s.burstStart > 2*chunk.Duration { // the encoder is catching up
		deferrer.DeferInput(0)
		return
	}
	size := chunk.GetSize() + 1
	deferrer.DeferInput(min(chunk.Duration-deferralMargin, chunk.Duration*maxDeferredSize/time.Duration(size), maxDeferral))
}

func (s *watchedSource) addFrame(decodeTime, waited time.Duration) {
	const maxBurstDuration = 15 * time.Second // a larger step is a jump of the encoder's clock
	if s.burstArrivedAt.IsZero() || (decodeTime-s.decodeTime).Abs() > maxBurstDuration {
		s.burstArrivedAt, s.burstStart, s.decodeTime = time.Now(), decodeTime, decodeTime
	} else if waited >= minBurstGap {
		s.burstArrivedAt, s.burstStart = time.Now(), s.decodeTime
	}
	s.decodeTime = max(s.decodeTime, decodeTime)
}

// dialGate detaches a publisher from its gateway, and keeps it from resuming. The halls then mark the broadcast as
// interrupted. It later resumes in the same epoch, which needs no directory and cannot supersede the encoder's next connection.
type dialGate struct {
	dialNetwork client.DialFunc

	mutex       sync.Mutex
	isArmed     bool          // a read of the source is in progress
	unblocked   chan struct{} // nil unless the gate is blocked
	connections map[*gatedConn]struct{}
}

func newDialGate(dial client.DialFunc) *dialGate {
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	return &dialGate{dialNetwork: dial, connections: map[*gatedConn]struct{}{}}
}

func (g *dialGate) arm() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isArmed = true
}

// disarm makes a late call of block do nothing, and reports whether the gate was blocked.
func (g *dialGate) disarm(unblock bool) (wasBlocked bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isArmed, wasBlocked = false, g.unblocked != nil; wasBlocked && unblock {
		close(g.unblocked)
		g.unblocked = nil
	}
	return wasBlocked
}

// block reports whether it has blocked the gate.
func (g *dialGate) block() (isBlocked bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isBlocked = g.isArmed && g.unblocked == nil; isBlocked {
		g.unblocked = make(chan struct{})
		for connection := range g.connections {
			connection.Conn.Close()
		}
	}
	return isBlocked
}

// dial is a client.DialFunc that waits while the gate is blocked.
func (g *dialGate) dial(ctx context.Context, network, address string) (net.Conn, error) {
	g.mutex.Lock()
	unblocked := g.unblocked
	g.mutex.Unlock()
	if unblocked != nil {
		select {
		case <-unblocked:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	socket, err := g.dialNetwork(ctx, network, address)
	if err != nil {
		return nil, err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.unblocked != nil {
		socket.Close()
		return nil, net.ErrClosed
	}
	connection := &gatedConn{Conn: socket, gate: g}
	g.connections[connection] = struct{}{}
	return connection, nil
}

type gatedConn struct {
	net.Conn
	gate *dialGate
}

func (c *gatedConn) Close() error {
	c.gate.mutex.Lock()
	delete(c.gate.connections, c)
	c.gate.mutex.Unlock()
	return c.Conn.Close()
}
