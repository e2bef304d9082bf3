package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// A chunk that arrives lateChunkAge after its capture has used half of the time that its viewers allow.
	lateChunkAge = 1500 * time.Millisecond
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
	// The connection that was late has been replaced by this one.
	hasDroppedRenditions := r.session.ladder.IsWithdrawal && r.session.ladder.FullBitrate > 0
	followsDrop := hasDroppedRenditions && !r.session.isResume && now.Sub(r.startedAt) < lateInputTime
	return (followsDrop || now.Sub(r.lateAt) < lateInputTime) && !isLinkFull
}
