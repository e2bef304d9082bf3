package race

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// setupRoundTripCount covers TCP, TLS 1.2 and the request.
	setupRoundTripCount = 4
	// maxRoundTrip bounds the effect of a slow DNS lookup or a retransmitted SYN on Attempt.ConnectTime.
	maxRoundTrip = 1500 * time.Millisecond
	// After maxTimeoutCount timeouts of connected attempts, a proxy probably terminates TCP and hides the round-trip time.
	maxTimeoutCount = 2
)

// LatencyEstimator extends the timeouts of attempts on a long path. It leaves them unchanged up to a round trip of
// 100 ms, and with a driver that sets no Attempt.ConnectTime.
type LatencyEstimator struct {
	roundTrip    time.Duration
	timeoutCount int // of connected attempts, since the latest response within timing.HandoffTimeout
}

// GetRoundTrip returns the round-trip time of the latest new connection that had a response, or 0.
func (e *LatencyEstimator) GetRoundTrip() time.Duration { return e.roundTrip }

// RecordResponse notes that a relay has answered attempt at now.
func (e *LatencyEstimator) RecordResponse(now time.Duration, attempt *Attempt) {
	elapsed := now - attempt.OpenedAt
	if attempt.ConnectTime > 0 {
		// Each interval holds a round trip. DNS can inflate only the first, and a busy relay only the second.
		e.roundTrip = max(min(attempt.ConnectTime, elapsed-attempt.ConnectTime, maxRoundTrip), 0)
	}
	if elapsed < timing.HandoffTimeout {
		e.timeoutCount = 0
	}
}

// RecordTimeout notes that attempt has timed out.
func (e *LatencyEstimator) RecordTimeout(attempt *Attempt) {
	if attempt.ConnectTime > 0 {
		e.timeoutCount++
	}
}

// GetSetupTime returns the time in which an idle relay answers attempt if no packet is lost.
func (e *LatencyEstimator) GetSetupTime(attempt *Attempt) time.Duration {
	return setupRoundTripCount * min(max(attempt.ConnectTime, e.roundTrip), maxRoundTrip)
}

// ExtendTimeout returns the timeout of attempt, which is base on a short path.
func (e *LatencyEstimator) ExtendTimeout(attempt *Attempt, base time.Duration) time.Duration {
	if attempt.ConnectTime > 0 && e.timeoutCount >= maxTimeoutCount {
		base = max(base, timing.AttemptTimeout)
	}
	return max(base, e.GetSetupTime(attempt)+timing.RetransmissionDelay)
}
