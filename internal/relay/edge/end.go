package edge

import (
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// findResumedEpoch returns the epoch of the resume's latest session record, or 0 if that is not known. Its ticket has
// only the low bits. See auth.ResolveEpoch.
func (c *Core) findResumedEpoch(join *Join, status *wire.Status) (epoch uint32, isCertain bool) {
	epoch = join.Request.After.Epoch()
	if join.ticketEpoch == 0 || join.ticketEpoch == uint16(epoch) && epoch <= status.Broadcast.Epoch {
		return epoch, true
	}
	ended := c.Table.PeekEndedShow(join.Request.Stream)
	return auth.ResolveEpoch(join.ticketEpoch, status.Broadcast.Epoch,
		status.Previous.Epoch, ended.Broadcast.Epoch, ended.Previous.Epoch)
}

// mayLagResume reports whether status would end join, whose ticket may be of an epoch far above that of status.
func (c *Core) mayLagResume(join *Join, status *wire.Status) bool {
	isRecent := c.now().Sub(join.ticket.NotBefore) < auth.MaxStatusLag
	isCursorAhead := join.Request.After.Epoch() > status.Broadcast.Epoch
	wouldEnd := status.FollowsShowOf(join.resumedEpoch) || !status.State.IsOnAir()
	return wouldEnd && (isRecent || isCursorAhead)
}

// selectEndedShow replaces status by that of the resume's own show, if a later one has just followed it.
func (c *Core) selectEndedShow(join *Join, status *wire.Status) {
	epoch := max(join.resumedEpoch, join.Request.After.Epoch())
	if !join.query.Resume || !status.FollowsShowOf(epoch) {
		return
	}
	if ended := c.Table.PeekEndedShow(join.Request.Stream); ended.Broadcast.Epoch >= epoch {
		*status = ended
	}
}

// isHandoffAtEnd reports whether j follows a handoff within the broadcast that status has ended. It is admitted only to
// be sent the end, since a viewer returns to its old relay after any refusal, and that one may be cut off.
func (j *Join) isHandoffAtEnd(status *wire.Status) bool {
	isOfBroadcast := j.resumedEpoch == status.Broadcast.Epoch
	return j.Request.Handoff == wire.HandoffUpstreamLost && j.Price == nil && status.State == wire.StateEnded && isOfBroadcast
}

// canSendLastSegments reports whether a resume of a broadcast that is over lacks segments that may still be cached.
func (c *Core) canSendLastSegments(join *Join, status *wire.Status) bool {
	const maxCachedCount = segment.Sequence(timing.Retention / timing.NominalSegmentDuration)
	after := join.Request.After
	isOfBroadcast := after.Epoch() == status.Broadcast.Epoch || after.Epoch() == status.Previous.Epoch
	if join.Price != nil || status.State != wire.StateEnded || after.Epoch() == 0 || !isOfBroadcast || after >= status.LastSequence {
		return false
	}
	progress, isSubscribed := c.Table.PeekProgress(join.Request.Stream)
	if progress.ArrivedAt.IsZero() { // only its source knows their age
		return isSubscribed && status.LastSequence-after <= maxCachedCount
	}
	return c.now().Sub(progress.ArrivedAt)+progress.Age < timing.MaxSegmentAge
}

// refuseAsEnded marks the segments from the request's cursor to last as a gap.
func refuseAsEnded(request *wire.WatchRequest, last segment.Sequence) Outcome {
	outcome := refuse(wire.CodeEnded, 0, "the broadcast of stream %q is over", request.Stream)
	if request.PartCount > 0 {
		last = max(last, request.After+1) // a segment that was half shown is marked even if it was not stored
	}
	if request.After != 0 && request.After < last {
		outcome.Refusal.Gap = &wire.FinalGap{First: request.After + 1, Last: last}
	}
	return outcome
}
