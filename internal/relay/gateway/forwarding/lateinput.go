package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// A chunk that arrives lateChunkAge after its capture leaves the tree little of the delivery deadline.
	lateChunkAge = 2 * time.Second
	// lateInputTime outlasts the interval between two reports of the streams.
	lateInputTime = 20 * time.Second
)

// recordLateInput notes a late chunk or a skipped segment. The backlog at the start of a resume is the previous
// gateway's doing.
func (r *receiver) recordLateInput(now time.Time) {
	if s := r.session; !s.isBackfill && (!s.isResume || now.Sub(r.startedAt) > timing.SteadyTime) {
		r.lateAt = now
	}
}

// isBroadcasterLate is topology.IngestReport.IsLate.
func (r *receiver) isBroadcasterLate(now time.Time) bool {
	isLinkFull := isRecent(now, r.session.shard.gateway.input.sharedFaultAt.Load(), lateInputTime)
	return now.Sub(r.lateAt) < lateInputTime && !isLinkFull
}
