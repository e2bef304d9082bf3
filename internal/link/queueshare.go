package link

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// A heartbeat has met a queue if it took minQueueDelay longer than the fastest one. A router's queue holds more.
	minQueueDelay = 20 * time.Millisecond
	// queueSampleCount heartbeats span about two segments.
	queueSampleCount = 10
)

// queueMeter counts how many of the latest heartbeats have met a queue, in each direction.
type queueMeter struct {
	// samples has one bit for each of the peer's heartbeats, the latest lowest, below a leading 1.
	samples atomic.Uint64
	// peerCode is the peer's getCode, as of its latest heartbeat.
	peerCode atomic.Uint64
}

func (m *queueMeter) recordSample(isQueued bool) {
	samples := max(m.samples.Load(), 1) << 1
	if isQueued {
		samples |= 1
	}
	const leadingBit = 1 << queueSampleCount
	if samples >= leadingBit {
		samples = samples%leadingBit | leadingBit
	}
	m.samples.Store(samples)
}

// getCode returns 1 more than the percentage of the samples that have met a queue, or 0 if there are too few.
func (m *queueMeter) getCode() uint64 {
	samples := m.samples.Load()
	count := bits.Len64(samples) - 1
	if count < queueSampleCount/2 {
		return 0
	}
	return uint64(1 + 100*(bits.OnesCount64(samples)-1)/count)
}

// getPeerShare returns the share of this end's latest heartbeats that have met a queue.
func (m *queueMeter) getPeerShare() (share float64, isMeasured bool) {
	code := m.peerCode.Load()
	if code == 0 {
		return 0, false
	}
	return min(float64(code-1)/100, 1), true
}
