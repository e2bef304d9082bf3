package publishing

import "time"

// progressMonitor decides when a connection has stalled: the gateway is silent,
// or it does not confirm the chunks sent to it. It reads no clock.
type progressMonitor struct {
	timeout        time.Duration // for silence, and for a chunk's confirmation
	lastHeard      time.Duration
	confirmedCount uint64
	sendTimes      []time.Duration // when each unconfirmed chunk is expected to have left
	uplinkFreeAt   time.Duration
}

// recordSend notes a chunk of the given duration. A burst leaves at an assumed
// twice the bitrate, so that a resend over a narrow uplink is no stall.
func (m *progressMonitor) recordSend(now, duration time.Duration) {
	const transmitTimeInTimeout = 125 * time.Millisecond
	m.uplinkFreeAt = max(m.uplinkFreeAt, now) + duration/2
	m.sendTimes = append(m.sendTimes, m.uplinkFreeAt-min(duration/2, transmitTimeInTimeout))
}

// recordStatus notes a status that confirms the connection's first receivedCount chunks.
func (m *progressMonitor) recordStatus(now time.Duration, receivedCount uint64) {
	m.lastHeard = now
	if receivedCount <= m.confirmedCount {
		return
	}
	count := min(receivedCount-m.confirmedCount, uint64(len(m.sendTimes)))
	m.confirmedCount += count
	m.sendTimes = append(m.sendTimes[:0], m.sendTimes[count:]...)
	if len(m.sendTimes) == 0 {
		m.uplinkFreeAt = now
	}
}

// isSilent reports whether the gateway has sent nothing for the silence timeout.
func (m *progressMonitor) isSilent(now time.Duration) bool {
	return now-m.lastHeard >= m.timeout
}

// getDeadline returns when the connection counts as stalled unless a status arrives first.
func (m *progressMonitor) getDeadline() time.Duration {
	if len(m.sendTimes) > 0 {
		return min(m.lastHeard, m.sendTimes[0]) + m.timeout
	}
	return m.lastHeard + m.timeout
}
