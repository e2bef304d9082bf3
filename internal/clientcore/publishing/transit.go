package publishing

import (
	"slices"
	"time"
)

const (
	// A connection is backlogged while its queueing delay exceeds minQueueDelay.
	minQueueDelay = 100 * time.Millisecond
	// Its delivery rate is measured over at least minRateWindow of a backlog, and over the last maxRateWindow of a
	// longer one.
	minRateWindow, maxRateWindow = time.Second, 2500 * time.Millisecond
	// slowStartRoundTripCount after its first chunk, a connection's rate says nothing about its path.
	slowStartRoundTripCount = 8
	// maxStatusGap between two statuses is a cut, which says nothing about the rate either.
	maxStatusGap = 1200 * time.Millisecond
	// maxPathRoundTrip bounds a round trip that was measured behind a queue.
	maxPathRoundTrip = 300 * time.Millisecond
)

type transitChunk struct {
	duration time.Duration
	size     int // with the padding before it
}

type deliverySample struct {
	at            time.Duration
	confirmedSize int
}

// transitMeter measures one connection's queueing delay and delivery rate from the gateway's statuses. It reads no
// clock, and needs nothing from TCP.
type transitMeter struct {
	roundTrip time.Duration

	unconfirmed    []transitChunk
	paddingSize    int // since the latest chunk
	confirmedCount uint64
	confirmedSize  int
	slowStartEnd   time.Duration // 0 before the first chunk

	// queueDelay is the media that waited behind the oldest unconfirmed chunk at the latest status, less a round trip.
	queueDelay   time.Duration
	backloggedAt time.Duration // of the latest status that showed a backlog, or 0
	// samples are those of the present backlog, and the one before it.
	samples []deliverySample
}

func (m *transitMeter) recordSend(now time.Duration, chunk *bufferedChunk) {
	if m.slowStartEnd == 0 {
		m.slowStartEnd = now + slowStartRoundTripCount*m.roundTrip
	}
	m.unconfirmed = append(m.unconfirmed, transitChunk{chunk.duration, m.paddingSize + len(chunk.encoded)})
	m.paddingSize = 0
}

// recordStatus notes a status that confirms the first receivedCount chunks. unsentDuration of media waits for the
// socket.
func (m *transitMeter) recordStatus(now time.Duration, receivedCount uint64, unsentDuration time.Duration) {
	for len(m.unconfirmed) > 0 && m.confirmedCount < receivedCount {
		m.confirmedCount++
		m.confirmedSize += m.unconfirmed[0].size
		m.unconfirmed = slices.Delete(m.unconfirmed, 0, 1)
	}
	m.queueDelay = 0
	if len(m.unconfirmed) > 0 {
		m.queueDelay = max(m.sumQueued()+unsentDuration-m.roundTrip, 0)
	}
	if m.isBacklogged() {
		m.backloggedAt = now
	}
	followsCut := len(m.samples) > 0 && now-m.samples[len(m.samples)-1].at > maxStatusGap
	if !m.isBacklogged() || followsCut || now < m.slowStartEnd {
		m.samples = m.samples[:0]
	}
	m.samples = append(m.samples, deliverySample{now, m.confirmedSize})
	for len(m.samples) > 1 && now-m.samples[1].at >= maxRateWindow {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
}

// sumQueued returns the duration of the chunks that were written after the oldest unconfirmed one.
func (m *transitMeter) sumQueued() (duration time.Duration) {
	for index := 1; index < len(m.unconfirmed); index++ {
		duration += m.unconfirmed[index].duration
	}
	return duration
}

func (m *transitMeter) isBacklogged() bool { return m.queueDelay > minQueueDelay }

// getBitrate returns the bit/s that the path delivers. That is known only during a backlog.
func (m *transitMeter) getBitrate() (bitrate float64, isKnown bool) {
	if len(m.samples) == 0 {
		return 0, false
	}
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	if last.at-first.at < minRateWindow {
		return 0, false
	}
	return 8 * float64(last.confirmedSize-first.confirmedSize) / (last.at - first.at).Seconds(), true
}

// isSteady reports whether the latest status confirmed a chunk, unlike one that finds the backlog behind a lost packet.
func (m *transitMeter) isSteady() bool {
	count := len(m.samples)
	return count > 1 && m.samples[count-1].confirmedSize > m.samples[count-2].confirmedSize
}

// isSlowerThan reports whether the connection has a queueing delay above minDelay, and delivers less than bitrate.
func (m *transitMeter) isSlowerThan(bitrate float64, minDelay time.Duration) bool {
	delivered, isKnown := m.getBitrate()
	return isKnown && delivered < bitrate && m.queueDelay > minDelay
}
