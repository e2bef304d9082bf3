package hls

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Every function of this file needs Server.mutex.

const (
	// Sessions that have not fetched a segment yet may hold unusedShare of the link, or minUnusedCount reservations.
	// Beyond that the oldest loses its reservation, and reserves again if its player does come.
	unusedShare    = 0.15
	minUnusedCount = 8

	// maxCopyCount bounds the copies of one rendition that a relay reserves for a CDN's caches.
	maxCopyCount = 64
)

// getExtraWriteRate counts a playlist request and its answer beside each segment or part.
func (c claim) getExtraWriteRate() float64 {
	if c.hasParts {
		return 3*segment.NominalPartRate - 1
	}
	return 2
}

// computeCosts returns the session's cost in each variant.
func (s *session) computeCosts(broadcast *segment.Broadcast) []float64 {
	costs, ladder := make([]float64, s.claim.requested+1), playlist.NewLadder(broadcast.Renditions)
	for index := range costs {
		rendition := &broadcast.Renditions[s.claim.getAnchor().FindRendition(ladder, index)]
		costs[index] = float64(s.copyCount) * budget.ComputeHLSViewerCost(rendition.Bitrate, s.claim.hasParts)
	}
	return costs
}

// getCost returns 0 until the stream is known.
func (s *session) getCost(variantIndex int) float64 {
	if broadcast := s.feed.getBroadcast(); broadcast != nil {
		return s.computeCosts(broadcast)[variantIndex]
	}
	return 0
}

// placeSession sets a placement, and the budget that goes with it.
func (s *Server) placeSession(current *session, next placement) {
	rate := 4 * budget.ComputeHLSPlaylistCost(current.claim.hasParts) // several variants' playlists
	if next.isReserved {
		rate = max(rate, budgetFactor*current.reservation.Cost)
	}
	current.budgetRate.Store(int64(rate))
	current.placement.Store(&next)
}

// placeAt lists the session's later segments at node, and releases its reservation here.
func (s *Server) placeAt(current *session, node *topology.Node, ceiling int) {
	s.releaseReservation(current)
	baseURL := formatSessionURL(node.GetResumeURL(), current.feed.stream, sessionName{ticket: current.ticket})
	s.placeSession(current, placement{node: node, Destination: playlist.Destination{BaseURL: baseURL, Ceiling: ceiling}})
}

// placeHere leaves the reservation to the session's next request for a segment.
func (s *Server) placeHere(current *session) {
	s.releaseReservation(current)
	s.placeSession(current, placement{Destination: playlist.Destination{Ceiling: current.placement.Load().Ceiling}})
}

// placeAtCDN reports whether there is a CDN.
func (s *Server) placeAtCDN(current *session) bool {
	cdnURL := s.getRelayIndex().cdnURL
	if cdnURL != "" {
		s.releaseReservation(current)
		baseURL := cdnURL + streamPrefix + current.feed.stream + "/" + cdnDirectory
		s.placeSession(current, placement{Destination: playlist.Destination{BaseURL: baseURL, IsLabelled: true, Ceiling: current.claim.requested}})
	}
	return cdnURL != ""
}

// placeNewSession follows what the first request of a session says about it.
func (s *Server) placeNewSession(current *session, r *request) {
	switch node := s.getRelayIndex().nodesByHash[r.segmentRelay]; {
	case r.kind == resourceMedia && (r.name.Kind != playlist.KindInit || r.holders == ""):
		// The request's variant is the one that the holder of the playlist has chosen.
		s.placeSession(current, placement{Destination: playlist.Destination{Ceiling: current.claim.granted}})
	case current.claim.isOverflow:
		s.placeAtCDN(current)
	case node != nil && node.ID != s.Self.ID && node.IsUsable():
		s.placeAt(current, node, current.claim.getCeiling())
	}
}

// holdReservation makes the session the owner of a viewer's reservation, which it reprices for the variants up to ceiling.
func (s *Server) holdReservation(current *session, held admission.Reservation, broadcast *segment.Broadcast, ceiling int, now instant) {
	// Only the holder of the playlist can upgrade a session, so only it reports the demand for that.
	requested := ceiling
	if current.placement.Load().isReserved && current.reservation.RequestedCost > current.reservation.Cost || current.listedAt.Load() != 0 {
		requested = current.claim.requested
	}
	current.reservation = admission.Reservation{ExtraWriteRate: current.claim.getExtraWriteRate()}.Reprice(current.computeCosts(broadcast), ceiling, requested)
	s.Admission.ChangeReservation(held, current.reservation)
	s.setPlaylistCost(current, admission.Reservation{})
	current.pricedEpoch, current.isDisplaced = broadcast.Epoch, false
	if !current.placement.Load().isReserved {
		current.reservedAt = now
	}
	s.placeSession(current, placement{isReserved: true, Destination: playlist.Destination{Ceiling: ceiling}})
}

func (s *Server) releaseReservation(current *session) {
	if p := current.placement.Load(); p.isReserved {
		s.Admission.ReleaseViewer(current.reservation)
		current.reservation = admission.Reservation{}
		s.placeSession(current, placement{Destination: p.Destination})
	}
	s.forgetUnused(current)
}

func (s *Server) setPlaylistCost(current *session, next admission.Reservation) {
	if next != current.playlistCost {
		s.Admission.ChangeReservation(current.playlistCost, next)
		current.playlistCost = next
	}
}

// adoptAcceptance gives a newcomer's reservation to its session, as one that is not used yet.
func (s *Server) adoptAcceptance(current *session, acceptance *edge.Acceptance, now instant) {
	s.holdReservation(current, acceptance.Reservation, &acceptance.Broadcast, current.claim.granted, now)
	current.unusedCost = current.reservation.Cost
	s.unused, s.unusedRate = append(s.unused, current), s.unusedRate+current.unusedCost
	s.unusedCount++
	s.trimUnused()
}

// trimUnused takes used sessions from the front of s.unused, and removes the oldest unused ones while they hold too much.
func (s *Server) trimUnused() {
	for len(s.unused) > 0 {
		switch oldest := s.unused[0]; {
		case oldest.unusedCost == 0:
		case s.unusedCount <= minUnusedCount || s.unusedRate <= unusedShare*s.Self.EgressRate:
			return
		case oldest.listedAt.Load() == 0:
			s.removeSession(oldest)
		default:
			s.releaseReservation(oldest)
		}
		s.unused[0], s.unused = nil, s.unused[1:]
	}
}

func (s *Server) forgetUnused(current *session) {
	if current.unusedCost != 0 {
		s.unusedRate -= current.unusedCost
		s.unusedCount--
		current.unusedCost = 0
	}
}

// tryReserve asks admission for the variants up to ceiling, for a session that holds no reservation. If that
// fails, target is another relay to try, or nil.
func (s *Server) tryReserve(current *session, ceiling int, client admission.Client, now instant) (isReserved bool, target *topology.Node) {
	broadcast := current.feed.getBroadcast()
	if broadcast == nil || current.feed.isLost {
		return false, nil
	}
	client.Resume = true
	query := admission.ViewerRequest{
		Client: client, Stream: current.feed.stream, Costs: current.computeCosts(broadcast), Requested: ceiling, Current: ceiling,
		ExtraWriteRate: current.claim.getExtraWriteRate(),
	}
	switch decision := s.Admission.AdmitViewer(time.Now(), &query); decision.Action {
	case admission.Admit:
		s.holdReservation(current, query.GetReservation(decision.Rendition), broadcast, ceiling, now)
		return true, nil
	case admission.Redirect:
		return false, s.getRelayIndex().nodesByURL[decision.URL]
	}
	return false, nil
}

// tryReprice changes a reservation to the present costs of the variants up to ceiling, and reports whether they fit.
func (s *Server) tryReprice(current *session, ceiling int, now instant) bool {
	broadcast := current.feed.getBroadcast()
	costs := current.computeCosts(broadcast)
	_, fits := s.Admission.RepriceViewer(current.reservation, costs, ceiling, ceiling, ceiling)
	if fits {
		s.holdReservation(current, current.reservation.Reprice(costs, ceiling, ceiling), broadcast, ceiling, now)
	}
	return fits
}

// reserveOnUse decides a request for media that the session's placement does not settle. Afterwards the
// placement is reserved here, or names another relay, or the request cannot be served.
func (s *Server) reserveOnUse(current *session, variantIndex, hopCount int, now instant) {
	p := current.placement.Load()
	ceiling := max(p.Ceiling, variantIndex)
	s.forgetUnused(current)
	if current.isRemoved.Load() || p.isReserved && (ceiling == p.Ceiling || s.tryReprice(current, ceiling, now)) {
		return
	}
	s.releaseReservation(current)
	// A CDN follows no redirect; it has other relays to pull from.
	client := admission.Client{Hops: hopCount, Displaced: current.isDisplaced, Pinned: current.isCDN}
	if current.claim.isOverflow {
		client.Handoff = wire.HandoffDrain
	}
	isReserved, target := s.tryReserve(current, ceiling, client, now)
	if !isReserved && target == nil && !current.isCDN && hopCount == 0 && (current.feed.isLost || current.claim.isOverflow) {
		target = s.pickTarget(wire.HandoffUpstreamLost, current.getCost(ceiling))
	}
	if target != nil {
		s.placeAt(current, target, ceiling)
	} else if !isReserved && p.node != nil {
		s.placeHere(current)
	}
}

// addCopy reserves one more copy for a CDN whose caches pull more than is reserved.
func (s *Server) addCopy(current *session, now instant) {
	if p := current.placement.Load(); p.isReserved && current.copyCount < maxCopyCount {
		current.copyCount++
		if !s.tryReprice(current, p.Ceiling, now) {
			current.copyCount--
		}
	}
}

func (s *Server) pickTarget(reason wire.HandoffReason, cost float64) *topology.Node {
	url, _ := s.Admission.PickViewerTarget(reason, cost)
	return s.getRelayIndex().nodesByURL[url]
}
