package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxUplinkDelay pauses one broadcaster's resends while its own uplink has a backlog.
	maxUplinkDelay = 200 * time.Millisecond
	// baselineHoldTime after a resend, the baseline may drift again. Drift between resends would let the backlog grow without limit.
	baselineHoldTime = 30 * time.Second
)

// uplinkMeter measures the queueing delay of one connection's latest chunk, live or requested.
type uplinkMeter struct {
	baseline, delay time.Duration
	hasBaseline     bool
	resentAt        time.Time
}

// addLiveChunk takes the chunk that live has just measured.
func (m *uplinkMeter) addLiveChunk(now time.Time, live *delayMeter) {
	if live.baseline < m.baseline || now.Sub(m.resentAt) > baselineHoldTime || !m.hasBaseline {
		m.baseline, m.hasBaseline = live.baseline, true
	}
	m.delay = live.baseline + live.delay - m.baseline
}

func (m *uplinkMeter) addRequestedChunk(now, requestedAt time.Time) {
	m.delay, m.resentAt = now.Sub(requestedAt), now
}

// isUplinkBusy reports whether live chunks are queued at the broadcaster, so that a resend would delay them further.
// After a slow resend that holds until a live chunk is punctual, or until live chunks have stopped.
func (r *receiver) isUplinkBusy(now time.Time) bool {
	return r.uplink.delay > maxUplinkDelay && now.Sub(r.delay.measuredAt) < wire.IngestLiveWindow
}
