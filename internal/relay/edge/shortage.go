package edge

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A viewer that an upstream shortage queues retries after between one and two times shortageRetryAfter.
const shortageRetryAfter = time.Second

// resumeWeight is the newcomers for which an admitted viewer counts in a reservation. It then has the parents' reserve.
const resumeWeight = 8

// screenByUpstream refuses a viewer that would only add load to a link which this relay shares with others.
func (c *Core) screenByUpstream(join *Join, now time.Time) Outcome {
	query := &join.query
	if query.Resume && query.Handoff == wire.HandoffDrain { // its relay is leaving, so the move only comes sooner
		return Outcome{}
	}
	if query.Resume && !c.Upstream.AcceptsResume(query.Handoff != "") {
		return refuse(wire.CodeUnavailable, unavailableRetryAfter, "a link that this relay shares with others is late")
	}
	if !c.Upstream.MustQueue(query.Stream, !query.Resume) {
		return Outcome{}
	}
	// A queued client retries only here. One that can be sent to a CDN needs no upstream.
	if c.Upstream.IsIsolatedAlone() && !(query.CanOverflow && c.Table.PeekStatus(query.Stream).State.IsOnAir()) {
		return refuseAsIsolated()
	}
	retryAfter := shortageRetryAfter + time.Duration(c.drawID()%uint64(shortageRetryAfter))
	decision := admission.Decision{RetryAfter: retryAfter, EstimatedWait: c.Admission.EstimateWait(now, query.Client, retryAfter)}
	return Outcome{Refusal: c.newQueueRefusal(join, decision, now)}
}

func refuseAsIsolated() Outcome { return refuseAsUnavailable("this relay reaches no upstream") }

// admitWithReservations is admission.Controller.AdmitViewer for a viewer that adds a rendition only once the stream's
// sources hold capacity for it. It waits for their answer at most once.
func (c *Core) admitWithReservations(join *Join, now time.Time) admission.Decision {
	query, hasWaited := &join.query, join.reservation.Renditions != 0
	var isRefused bool
	query.Unreserved, isRefused = c.Upstream.PeekReservations(query.Stream)
	if query.Unavailable = 0; isRefused || hasWaited {
		query.Unavailable = query.Unreserved
	}
	viewerCount := 1
	if query.MustReserve = query.Resume && c.Upstream.IsSiteLimited(); query.MustReserve {
		viewerCount = resumeWeight
	}
	decision := c.Admission.AdmitViewer(now, query)
	if decision.Action == admission.Subscribe && query.Rates != nil {
		join.reservation = live.Reservation{
			Renditions: 1 << decision.Rendition, ViewerCount: viewerCount, NeedsCache: join.Price != nil,
		}
	} else if isRefused && decision.Action != admission.Admit { // it counts toward the next reservation
		c.Upstream.Reserve(query.Stream, live.Reservation{Renditions: 1 << query.Requested, ViewerCount: 1})
	}
	return decision
}

// MayUpgrade reports whether the sources of stream have capacity for rendition. If they have yet to be asked, a later
// call has their answer.
func MayUpgrade(upstream Upstream, stream string, rendition int) bool {
	isGranted, _ := upstream.Reserve(stream, live.Reservation{Renditions: 1 << rendition})
	return isGranted
}

// DisplaceStreams closes the viewers of streams that an upstream shortage has ended here. They resume at a relay that
// carries their stream or has room for it, and are otherwise queued. It does not block.
func (c *Core) DisplaceStreams(streams []string) {
	c.postToPartitions(func(p *partition) {
		for _, stream := range streams {
			for _, s := range slices.Clone(p.byStream[stream]) {
				s.displace()
			}
		}
	})
}

// DisplaceViewers closes viewers whose entries add up to rate. They resume at a relay that has capacity, and are
// otherwise queued.
func (c *Core) DisplaceViewers(rate float64) {
	c.runOnPartitions(func(p *partition) {
		for _, s := range slices.Backward(slices.Clone(p.sessions)) {
			if rate <= 0 {
				return
			}
			rate -= s.entry.Rate
			s.displace()
		}
	})
}

// displace gives no right to the failover reserve or to a lower rendition, since no relay has failed.
func (s *Session) displace() {
	s.connection.CloseWithRecord(s.newRecord(auth.TicketDisplaced, s.connection.GetRendition()))
}
