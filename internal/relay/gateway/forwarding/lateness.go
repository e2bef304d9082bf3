package forwarding

import (
	"sync/atomic"
	"time"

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
	baselineDrift = 0.001
	// Fewer than minLateCount late broadcasters prove nothing about the link that they share.
	minLateCount = 4
	// TCP divides a full link unevenly. For stillLateTime after most were late, one in stillLateDivisor is enough.
	stillLateTime    = 10 * time.Second
	stillLateDivisor = 4
	// A link queues once it delays queuedShare of the broadcasters that are usually punctual by minChunkDelay.
	minChunkDelay    = 25 * time.Millisecond
	queuedShare      = 1.0 / 3
	usualShareWeight = 0.01
)

// delayMeter measures by how much one connection's live chunks take longer than they have at best.
// It compares no clocks.
type delayMeter struct {
	baseline, delay time.Duration
	measuredAt      time.Time
}

// addChunk takes the time at which the chunk was sent, by the broadcaster's clock.
func (m *delayMeter) addChunk(now, sentAt time.Time) {
	offset := now.Sub(sentAt)
	if m.measuredAt.IsZero() {
		m.baseline = offset
	} else {
		m.baseline = min(offset, m.baseline+time.Duration(baselineDrift*float64(now.Sub(m.measuredAt))))
	}
	m.delay, m.measuredAt = offset-m.baseline, now
}

// inputState says when most of a gateway's broadcasters were last late, and when they were last silent.
type inputState struct {
	lateAt, silentAt, judgedAt atomic.Pointer[time.Time]
	resentAt                   atomic.Pointer[time.Time] // of the latest request for a segment
	usualDelayedShare          float64                   // see judgeQueue; owned by JudgeInput
	isQueueing                 atomic.Bool               // most chunks wait for a link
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
	if isMajority(g.countInputs(func(r *receiver) bool { return r.getOverdueTime(now) > minSilence })) {
		g.input.silentAt.Store(&now)
	}
}

func (r *receiver) getOverdueTime(now time.Time) time.Duration {
	return now.Sub(r.delay.measuredAt) - r.meter.chunkDuration
}

func isMajority(count, trueCount int) bool { return trueCount >= minLateCount && 2*trueCount > count }

func (g *Gateway) countInputs(isTrue func(*receiver) bool) (count, trueCount int) {
	for _, s := range g.listSessions() {
		s.mutex.Lock()
		if r := s.receiver; r != nil && !r.delay.measuredAt.IsZero() {
			count++
			if isTrue(r) {
				trueCount++
			}
		}
		s.mutex.Unlock()
	}
	return count, trueCount
}

// JudgeInput reports whether most broadcasters are late, or were within timing.SteadyTime.
// Call it several times a second.
func (g *Gateway) JudgeInput(now time.Time) (isLate bool) {
	g.judgeSilence(now)
	isDelayed := func(r *receiver) bool { return max(r.getOverdueTime(now), r.delay.delay) > maxInputDelay }
	count, lateCount := g.countInputs(isDelayed)
	if isMajority(count, lateCount) {
		g.input.mostLateAt = now
	}
	if now.Sub(g.input.mostLateAt) < stillLateTime && lateCount >= max(count/stillLateDivisor, minLateCount) {
		g.input.lateAt.Store(&now)
	}
	g.input.isQueueing.Store(isMajority(count, lateCount) || g.judgeQueue(now))
	isShared := g.options.Upstream != nil && g.options.Upstream.IsSiteIngestLate()
	if isShared || g.input.isLimited {
		for _, shard := range g.listShards() {
			shard.limitCatchUp(isShared)
		}
	}
	g.input.isLimited = isShared
	return isRecent(now, g.input.lateAt.Load(), timing.SteadyTime)
}

// judgeQueue reports whether the broadcasters' chunks wait for a link that they share. Their own uplinks delay some
// chunks too, so it learns that share while nothing is resent. A single broadcaster may wait for its own resend.
func (g *Gateway) judgeQueue(now time.Time) (isQueueing bool) {
	count, delayedCount := g.countInputs(func(r *receiver) bool {
		return r.delay.delay > minChunkDelay || r.getOverdueTime(now) > minSilence
	})
	excess := float64(delayedCount)/float64(max(count, 1)) - g.input.usualDelayedShare
	if !isRecent(now, g.input.resentAt.Load(), timing.SteadyTime) {
		g.input.usualDelayedShare += usualShareWeight * excess
	}
	return delayedCount > 1 && excess > queuedShare*(1-g.input.usualDelayedShare)
}

func (g *Gateway) isIngestLate(now time.Time) bool {
	return isRecent(now, g.input.lateAt.Load(), timing.SteadyTime) || g.options.Upstream.IsSiteIngestLate()
}

// isLinkFull reports whether a further broadcast would delay those on air, although every node has capacity for it.
func (g *Gateway) isLinkFull(now time.Time) bool {
	upstream := g.options.Upstream
	return upstream != nil && (upstream.IsCongested() || g.isIngestLate(now))
}

// acceptsMove reports whether this gateway is known to do better than the one that a broadcaster would leave
// for reason.
// Every move costs a resend, and one to a relay outside the site two copies of the broadcast on the site's ingress.
func (g *Gateway) acceptsMove(now time.Time, reason wire.HandoffReason) bool {
	upstream := g.options.Upstream
	switch reason {
	case wire.HandoffUpstreamLost:
		g.judgeSilence(now)
		return !isRecent(now, g.input.silentAt.Load(), timing.SteadyTime) && (upstream == nil || upstream.IsSteady())
	case wire.HandoffOverload, wire.HandoffRebalance:
		return upstream == nil || upstream.IsSteady() && !g.isIngestLate(now)
	}
	return true
}
