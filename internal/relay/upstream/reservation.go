package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// After secondHallTimeout one hall's grant is enough. The other may have stalled, and both carry the same streams.
const secondHallTimeout = 50 * time.Millisecond

// pathReservations is what one path has asked its source to hold.
type pathReservations struct {
	asked        segment.RenditionSet // not answered yet
	refusedAt    time.Time
	grantedUntil [segment.MaxRenditions]time.Time
}

// PeekReservations is live.Table.PeekReservations.
func (r *Router) PeekReservations(stream string) (unreserved segment.RenditionSet, isRefused bool) {
	return r.Table.PeekReservations(stream)
}

// Reserve is live.Table.Reserve.
func (r *Router) Reserve(stream string, request live.Reservation) (isGranted, isRefused bool) {
	return r.Table.Reserve(stream, request)
}

// answerReservations grants each rendition that demand asks for once every source of current holds capacity for it.
// If one that is still among targets has refused, no other parent is left to try.
func (r *route) answerReservations(demand *live.Demand, targets []target, now time.Time) {
	request := &demand.Reservation
	if request.Renditions == 0 {
		return
	}
	request.ViewerCount = max(request.ViewerCount, 1) // an upgrade counts nobody
	var grantedByOne segment.RenditionSet
	heardCount := 0
	granted, isRefused := request.Renditions, now.Sub(demand.AskedAt) >= timing.StatusTimeout
	for _, p := range r.paths {
		isInUse := len(targets) == 0 || slices.Contains(targets, p.target)
		if !isInUse || p.isSecondFeed || !p.source.isHeard() {
			continue
		}
		heardCount++
		// An earlier path at the same source may have had the refusal.
		if !p.reservations.refusedAt.Before(demand.AskedAt) || !r.fullAt[p.source].Before(demand.AskedAt) {
			isRefused = true
			continue
		}
		renditions := p.reserve(request, now)
		if granted &= renditions; p.status.State.IsOnAir() {
			grantedByOne |= renditions
		}
	}
	if isParent := demand.Lease.Slot != ""; heardCount == 0 && !isParent { // silent halls have nothing to overbook
		granted = 0
	}
	if now.Sub(demand.AskedAt) >= secondHallTimeout {
		granted |= grantedByOne
	}
	if isRefused {
		r.stream.RefuseReservations(now)
		return
	}
	for index := range segment.MaxRenditions {
		if granted.Has(index) {
			r.stream.GrantReservation(index, now)
		}
	}
}

// reserve returns the renditions of request that p may add, and asks its source for the others.
func (p *path) reserve(request *live.Reservation, now time.Time) (granted segment.RenditionSet) {
	if peer := &p.source.peer; peer.HasHeartbeat && peer.Version < link.Version {
		return request.Renditions // the previous release never answers
	}
	for index := range segment.MaxRenditions {
		switch {
		case !request.Renditions.Has(index):
		case p.requests[index].isActive, now.Before(p.reservations.grantedUntil[index]):
			granted |= 1 << index
		case p.status.State != wire.StatePending && !p.reservations.asked.Has(index):
			p.reservations.asked |= 1 << index
			p.connection.link.Send(wire.Reserve{
				ID: p.id, Rendition: uint8(index), ViewerCount: request.ViewerCount, NeedsCache: request.NeedsCache,
			})
		}
	}
	return granted
}

// mayRequest reports whether p may request a rendition that viewers depend on. A second feed waits for a reservation.
func (p *path) mayRequest(rendition int, now time.Time) bool {
	return !p.isSecondFeed || p.reserve(&live.Reservation{Renditions: 1 << rendition}, now) != 0
}

func (p *path) handleReservation(answer wire.Reservation, now time.Time) {
	p.reservations.asked &^= 1 << answer.Rendition
	switch answer.Answer {
	case wire.AnswerGranted:
		p.reservations.grantedUntil[answer.Rendition] = now.Add(timing.ReservationGrantTime)
		delete(p.route.fullAt, p.source)
		return
	case wire.AnswerSourceFull:
		if p.route.fullAt == nil {
			p.route.fullAt = map[*Source]time.Time{}
		}
		p.route.fullAt[p.source] = now
	}
	p.reservations.refusedAt, p.source.refusedAt = now, now
}

// isFull reports whether s has just refused a reservation of any stream.
func (s *Source) isFull(now time.Time) bool {
	return now.Sub(s.refusedAt) < timing.ReservationRetryInterval
}

// getRefusalTime returns when source was last full for r, or the zero time. A route that receives media stays where it
// is: a move would add those renditions without a reservation.
func (r *route) getRefusalTime(source *Source) time.Time {
	if !r.requestedSince.IsZero() && r.hasPathAt(source) {
		return time.Time{}
	}
	return r.fullAt[source]
}

// deferFullCandidates moves the parents that were full for current to the end of candidates, the latest last.
func deferFullCandidates(current *route, candidates []target) {
	slices.SortStableFunc(candidates, func(a, b target) int {
		return current.getRefusalTime(a.source).Compare(current.getRefusalTime(b.source))
	})
}
