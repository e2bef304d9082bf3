package upstream

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// A heartbeat waits behind the segment that precedes it. On a small link that alone would make a punctual source late,
// and a move to another source would only fetch the same segment again.

const (
	// transferCount segments share the link at once: the live one, and one of a replay or a catch-up.
	transferCount = 2
	// maxLargeStreamCount bounds the work of a tick.
	maxLargeStreamCount = 16
	// maxTransferAllowance leaves a failover enough time for timing.DeliveryDeadline.
	maxTransferAllowance = time.Second
)

// getTransferAllowance returns how long this relay's own link may delay the heartbeats of source. It is 0 unless one
// segment of a stream that source delivers takes minDelay of that link.
func (r *Router) getTransferAllowance(source *Source) time.Duration {
	if len(source.connection.paths) > maxLargeStreamCount || r.self.EgressRate <= 0 {
		return 0
	}
	maxRate := 0.0
	for _, p := range source.connection.paths {
		maxRate = max(maxRate, p.route.rate)
	}
	transferTime := time.Duration(maxRate / r.self.EgressRate * float64(timing.NominalSegmentDuration))
	if transferTime < minDelay {
		return 0
	}
	return min(transferCount*transferTime, maxTransferAllowance)
}

// discountTransfer returns state as it would be on a link that needs no allowance.
func discountTransfer(state link.PeerState, allowance time.Duration) link.PeerState {
	lag := max(state.GetLag()-allowance, 0)
	state.Silence = max(state.Silence-allowance, 0)
	state.Staleness = max(state.Staleness-allowance, 0)
	state.BacklogDelay = lag - state.Staleness
	return state
}
