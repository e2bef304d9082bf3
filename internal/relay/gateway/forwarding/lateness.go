package forwarding

import (
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxInputDelay allows one retransmission.
	maxInputDelay = timing.RetransmissionDelay + 100*time.Millisecond
	// minSilence is how far a chunk is overdue at most gateways when the first broadcaster gives up on its own.
	minSilence      = 150 * time.Millisecond
	silenceInterval = 50 * time.Millisecond
	// baselineDrift is how fast a connection's least delay may rise, as when the broadcaster's clock is set back.
	baselineDrift = 0.01
	// Fewer than minLateCount late broadcasters prove nothing about the link that they share.
	minLateCount = 4
	// TCP divides a full link unevenly. For stillLateTime after most were late, one in stillLateDivisor is enough.
	stillLateTime    = 10 * time.Second
	stillLateDivisor = 4
	// A link that is only just full delays one in slowedDivisor broadcasters by minInputSlowdown.
	slowedDivisor    = 8
	minInputSlowdown = 150 * time.Millisecond

	// Chunks that were sent within burstSpacing of each other are one burst.
	burstSpacing = 20 * time.Millisecond
	// A source that pauses twice within repeatedPauseWindow is irregular, until it has not paused for irregularHoldTime.
	repeatedPauseWindow = 20 * time.Second
	irregularHoldTime   = 5 * time.Second
)

// delayMeter measures by how much one connection's live chunks take longer than they have at best.
// It compares no clocks, and leaves out what the broadcaster's own source causes.
type delayMeter struct {
	baseline, delay    time.Duration
	measuredAt, sentAt time.Time     // of the latest chunk
	burstDuration      time.Duration // of the chunks that were sent together with it, and before it

	isWithholding            bool // a pending record has followed it, so no chunk is in transit
	hasPaused                bool // that record was empty: the source had nothing to send
	pausedAt, irregularUntil time.Time
}

// addPending takes a pending record, which isEmpty if it names no segment.
func (m *delayMeter) addPending(now time.Time, isEmpty bool) {
	m.isWithholding = true
	if !isEmpty || m.measuredAt.IsZero() {
		return
	}
	if now.Before(m.irregularUntil) || !m.hasPaused && now.Sub(m.pausedAt) < repeatedPauseWindow {
		m.irregularUntil = now.Add(irregularHoldTime)
	}
	m.hasPaused, m.pausedAt = true, now
}

// addPadding takes a padding record. A broadcaster that probes its own uplink delays its chunks on purpose.
func (m *delayMeter) addPadding(now time.Time) { m.irregularUntil = now.Add(irregularHoldTime) }

// measuresLink reports whether the connection's timing says anything about its link.
func (m *delayMeter) measuresLink(now time.Time) bool {
	isStale := m.isWithholding && now.Sub(m.measuredAt) > wire.IngestIdleTimeout
	return !m.measuredAt.IsZero() && !m.hasPaused && !isStale && !now.Before(m.irregularUntil)
}

// measureDelay takes a live chunk before inputMeter does. age is that of its record.
func (r *receiver) measureDelay(now time.Time, chunk *segment.Chunk, age time.Duration) {
	m, sentAt := &r.delay, chunk.Anchor.CaptureTime.Add(chunk.Offset+chunk.Duration+age)
	if m.burstDuration += r.meter.chunkDuration; sentAt.Sub(m.sentAt).Abs() > min(burstSpacing, chunk.Duration/2) {
		m.burstDuration = 0
	}
	m.addChunk(now, sentAt)
}

// addChunk takes the time at which the chunk was sent, by the broadcaster's clock.
func (m *delayMeter) addChunk(now, sentAt time.Time) {
	offset := now.Sub(sentAt)
	if m.measuredAt.IsZero() || m.hasPaused {
		m.baseline = offset
	} else {
		m.baseline = min(offset, m.baseline+time.Duration(baselineDrift*float64(now.Sub(m.measuredAt))))
	}
	m.delay, m.measuredAt, m.sentAt = offset-m.baseline, now, sentAt
	m.isWithholding, m.hasPaused = false, false
}

// getTransitDelay returns what the latest chunk's age lacks because it waited in a stalled connection. Relays order and
// drop media by age. The bound keeps a broadcaster on air whose path stays slow.
func (m *delayMeter) getTransitDelay() time.Duration {
	if m.delay <= maxInputDelay {
		return 0
	}
	return min(m.delay, maxBacklogLateness)
}

// inputState says when most of a gateway's broadcasters were last late, and when they were last silent.
type inputState struct {
	lateAt, silentAt, judgedAt atomic.Pointer[time.Time]
	sharedFaultAt              atomic.Pointer[time.Time] // when this gateway or the parents last reported late ingest
	slowedAt                   atomic.Pointer[time.Time] // see slowedDivisor
	mostLateAt                 time.Time                 // owned by JudgeInput
	isLimited                  bool                      // see Shard.limitCatchUp; owned by JudgeInput
}

// judgeSilence notes whether most broadcasters' next chunk is overdue.
// It does the work at most once per silenceInterval.
func (g *Gateway) judgeSilence(now time.Time) {
	if isRecent(now, g.input.judgedAt.Load(), silenceInterval) {
		return
	}
	g.input.judgedAt.Store(&now)
	if isMajority(g.countInputs(now, func(r *receiver) bool { return r.getLinkSilence(now) > minSilence })) {
		g.input.silentAt.Store(&now)
	}
}

func (r *receiver) getOverdueTime(now time.Time) time.Duration {
	return now.Sub(r.delay.measuredAt) - r.meter.chunkDuration
}

// getLinkSilence returns for how long the next chunk is overdue with no cause at the broadcaster.
func (r *receiver) getLinkSilence(now time.Time) time.Duration {
	if r.delay.isWithholding {
		return 0
	}
	return r.getOverdueTime(now) - r.delay.burstDuration
}

func isMajority(count, trueCount int) bool { return trueCount >= minLateCount && 2*trueCount > count }

func (g *Gateway) countInputs(now time.Time, isTrue func(*receiver) bool) (count, trueCount int) {
	for _, s := range g.listSessions() {
		s.mutex.Lock()
		if r := s.receiver; r != nil && r.delay.measuresLink(now) {
			count++
			if isTrue(r) {
				trueCount++
			}
		}
		s.mutex.Unlock()
	}
	return count, trueCount
}

func (g *Gateway) countDelayedInputs(minDelay time.Duration, now time.Time) (count, delayedCount int) {
	return g.countInputs(now, func(r *receiver) bool { return max(r.getLinkSilence(now), r.delay.delay) > minDelay })
}

// JudgeInput reports whether most broadcasters are late, or were within timing.SteadyTime.
// Call it several times a second.
func (g *Gateway) JudgeInput(now time.Time) (isLate bool) {
	g.judgeSilence(now)
	if count, slowedCount := g.countDelayedInputs(minInputSlowdown, now); slowedCount >= max(count/slowedDivisor, minLateCount) {
		g.input.slowedAt.Store(&now)
	}
	count, lateCount := g.countDelayedInputs(maxInputDelay, now)
	if isMajority(count, lateCount) {
		g.input.mostLateAt = now
	}
	if now.Sub(g.input.mostLateAt) < stillLateTime && lateCount >= max(count/stillLateDivisor, minLateCount) {
		g.input.lateAt.Store(&now)
	}
	isShared := g.options.Upstream != nil && g.options.Upstream.IsSiteIngestLate()
	if isShared || g.input.isLimited {
		for _, shard := range g.listShards() {
			shard.limitCatchUp(isShared)
		}
	}
	g.input.isLimited = isShared
	isLate = isRecent(now, g.input.lateAt.Load(), timing.SteadyTime)
	if isLate || isShared {
		g.input.sharedFaultAt.Store(&now)
	}
	return isLate
}

func (g *Gateway) isIngestLate(now time.Time) bool {
	return isRecent(now, g.input.lateAt.Load(), timing.SteadyTime) || g.options.Upstream.IsSiteIngestLate()
}

// isLinkFull reports whether a further broadcast would delay those on air, although every node has capacity for it.
func (g *Gateway) isLinkFull(now time.Time) bool {
	upstream := g.options.Upstream
	return upstream != nil && (upstream.IsCongested() || g.isIngestLate(now))
}

// explainRefusedMove follows a false acceptsMove. A broadcaster stops its search for a fault that relays share, so one
// that has itself paused must not claim that.
func (g *Gateway) explainRefusedMove() *admissionError {
	if upstream := g.options.Upstream; upstream != nil && upstream.HasPaused() {
		return errPaused
	}
	return errNoBetter
}

// acceptsMove reports whether this gateway is known to do better than the one that a broadcaster would leave
// for reason.
// Every move costs a resend, and one to a relay outside the site two copies of the broadcast on the site's ingress.
func (g *Gateway) acceptsMove(now time.Time, reason wire.HandoffReason) bool {
	upstream := g.options.Upstream
	switch reason {
	case wire.HandoffUpstreamLost:
		g.judgeSilence(now)
		reachesSite := upstream == nil || upstream.IsSteady() || upstream.HasClearPath()
		return reachesSite && !isRecent(now, g.input.silentAt.Load(), timing.SteadyTime)
	case wire.HandoffOverload, wire.HandoffRebalance:
		return upstream == nil || upstream.IsSteady() && !g.isIngestLate(now)
	}
	return true
}
