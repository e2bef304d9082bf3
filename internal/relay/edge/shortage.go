package edge

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A viewer that an upstream shortage queues retries after between one and two times shortageRetryAfter.
const shortageRetryAfter = time.Second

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

// GetUnavailableRenditions returns the renditions of stream that only an admitted viewer may add.
func GetUnavailableRenditions(upstream Upstream, table *live.Table, stream string) segment.RenditionSet {
	if !upstream.IsParentFull(stream) {
		return 0
	}
	return ^table.PeekRenditions(stream)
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

func (s *Session) displace() {
	s.connection.CloseWithRecord(s.newRecord(auth.TicketResume, s.connection.GetRendition()))
}
