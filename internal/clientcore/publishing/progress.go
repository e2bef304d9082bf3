package publishing

import (
	"math/bits"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// The timeout of a chunk's confirmation grows by moveRoundTripCount times the round trip above
	// nominalRoundTrip. That is what a move costs, in handshakes and slow start.
	moveRoundTripCount = 8
	nominalRoundTrip   = 80 * time.Millisecond
	// sharedFaultTime is how long a broadcaster stays at a slow gateway after another has proved no faster.
	sharedFaultTime = 5 * time.Second
	// It then sends no further segment live at a lag of minSharedLag, plus audienceLag for each doubling of its audience.
	// The least watched streams thus vacate the link before the most watched are late.
	minSharedLag = 750 * time.Millisecond
	audienceLag  = 250 * time.Millisecond
)

// progressMonitor decides when a connection has stalled: the gateway is silent,
// or it does not confirm the chunks sent to it. It reads no clock.
type progressMonitor struct {
	timeout        time.Duration // for silence, and for a chunk's confirmation
	roundTrip      time.Duration
	uplink         *uplinkState  // may be nil
	confirmedAt    time.Duration // when a status last confirmed a further chunk
	lastHeard      time.Duration
	confirmedCount uint64
	sendTimes      []time.Duration // when each unconfirmed chunk is expected to have left
	durations      []time.Duration // of the same chunks
	uplinkFreeAt   time.Duration
	// oldestSentAt replaces sendTimes[0] in the timeout. It is later in a backlog that leaves at less than twice the bitrate.
	oldestSentAt time.Duration

	// While isPrompt, the gateway confirms each chunk at once, and a chunk may be overdue before timeout.
	// confirmationDelay is then a maximum of the recent delays, which decays by 1/32 for each chunk.
	isPrompt          bool
	confirmationDelay time.Duration

	// steadyFrom follows the latest silence. After a cut, the two directions return at different retransmissions.
	steadyFrom time.Duration
	// Until sharedUntil, other relays are known to be as slow, so a late confirmation is no stall.
	sharedUntil time.Duration
	audience    uint64 // of the latest status
}

// recordSend notes a chunk of the given duration. A burst leaves at an assumed twice the bitrate.
func (m *progressMonitor) recordSend(now, duration time.Duration) {
	const transmitTimeInTimeout = 125 * time.Millisecond
	m.uplinkFreeAt = max(m.uplinkFreeAt, now) + duration/2
	m.sendTimes = append(m.sendTimes, m.uplinkFreeAt-min(duration/2, transmitTimeInTimeout))
	if m.durations = append(m.durations, duration); len(m.sendTimes) == 1 {
		m.oldestSentAt = m.sendTimes[0]
	}
}

// recordStatus notes a status that confirms the connection's first receivedCount chunks.
func (m *progressMonitor) recordStatus(now time.Duration, receivedCount uint64, isPrompt bool) {
	if m.isSilent(now) {
		m.steadyFrom = now + timing.SteadyTime
	}
	m.lastHeard, m.isPrompt = now, isPrompt
	if receivedCount <= m.confirmedCount {
		return
	}
	count := min(receivedCount-m.confirmedCount, uint64(len(m.sendTimes)))
	for index, sentAt := range m.sendTimes[:count] {
		m.confirmationDelay = max(now-sentAt, m.confirmationDelay-m.confirmationDelay/32)
		// A backlog that leaves in real time is no stall: a new connection would only repeat it over the same uplink.
		if next := index + 1; next < len(m.sendTimes) {
			m.oldestSentAt = max(m.sendTimes[next], min(m.oldestSentAt, now)+m.durations[next])
		}
	}
	m.confirmedCount += count
	m.confirmedAt = now
	m.sendTimes = append(m.sendTimes[:0], m.sendTimes[count:]...)
	m.durations = append(m.durations[:0], m.durations[count:]...)
	if len(m.sendTimes) == 0 {
		m.uplinkFreeAt = now
	}
}

// isSilent reports whether the gateway has sent nothing for the silence timeout.
func (m *progressMonitor) isSilent(now time.Duration) bool {
	return now-m.lastHeard >= m.timeout
}

// isMute reports whether the gateway has missed a status, which a slow one does not.
func (m *progressMonitor) isMute(now time.Duration) bool {
	return now-m.lastHeard > wire.IngestStatusInterval+m.roundTrip
}

// isSharedLinkFull reports whether the connection stays behind on a link that other broadcasters wait for too.
func (m *progressMonitor) isSharedLinkFull(now time.Duration) bool {
	maxLag := minSharedLag + time.Duration(bits.Len64(m.audience))*audienceLag
	isBehind := len(m.sendTimes) > 0 && now-m.sendTimes[0] > maxLag
	return isBehind && now >= m.steadyFrom && now < m.sharedUntil && !m.isSilent(now)
}

// getDeadline returns when the connection counts as stalled unless a status arrives first.
func (m *progressMonitor) getDeadline() time.Duration {
	if len(m.sendTimes) == 0 {
		return m.lastHeard + m.timeout
	}
	overdueAt := m.oldestSentAt + m.getChunkTimeout()
	if m.uplink != nil && m.uplink.isSlow { // only a path that delivers nothing is left
		overdueAt = max(overdueAt, max(m.confirmedAt, m.sendTimes[0])+wire.IngestLiveWindow)
	}
	return min(m.lastHeard+m.timeout, max(overdueAt, m.sharedUntil))
}

// getChunkTimeout allows a prompt gateway's usual delay and one retransmission, unless timeout has been raised after repeated stalls.
func (m *progressMonitor) getChunkTimeout() time.Duration {
	moveCost := moveRoundTripCount * max(min(m.roundTrip, maxPathRoundTrip)-nominalRoundTrip, 0)
	moveCost += max(m.roundTrip-maxPathRoundTrip, 0)
	if !m.isPrompt || m.confirmedCount == 0 || m.timeout > timing.IngestSilenceTimeout {
		return m.timeout + moveCost
	}
	return min(m.confirmationDelay+timing.RetransmissionDelay, m.timeout) + moveCost
}
