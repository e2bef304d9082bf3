package hls

import (
	"math"
	"strings"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// The methods of Server in this file need Server.mutex.

// getRequestRate counts a playlist request beside each segment or part.
func (c claim) getRequestRate() float64 {
	if c.hasParts {
		return 2 * segment.NominalPartRate
	}
	return 2
}

func (c claim) getMode() budget.HLSMode {
	switch {
	case !c.hasParts:
		return budget.HLSSegments
	case c.acceptsGzip:
		return budget.HLSPartsWithGzip
	}
	return budget.HLSParts
}

// price is edge.Join.Price.
func (c claim) price(renditions []segment.Rendition) (ledger.Cost, []float64) {
	rates := make([]float64, len(renditions))
	for index, rendition := range renditions {
		rates[index] = budget.ComputeHLSViewerCost(rendition.Bitrate, c.getMode())
	}
	return ledger.Cost{Kind: ledger.KindHLS, WriteRate: c.getRequestRate()}, rates
}

// price returns the session's cost, and its rate in each variant.
func (s *session) price(broadcast *segment.Broadcast) (ledger.Cost, []float64) {
	cost, renditionRates := s.claim.price(broadcast.Renditions)
	rates, ladder := make([]float64, s.claim.requested+1), playlist.NewLadder(broadcast.Renditions)
	for index := range rates {
		rates[index] = renditionRates[s.claim.getAnchor().FindRendition(ladder, index)]
	}
	return cost, rates
}

// computeCost returns the session's cost with the variants up to ceiling.
func (s *session) computeCost(broadcast *segment.Broadcast, ceiling int) ledger.Cost {
	// Only the holder of the playlist can upgrade a session, so only it reports the demand for that.
	requested := ceiling
	if s.listedAt.Load() != 0 {
		requested = max(ceiling, s.limitToDemand(s.claim.requested))
	}
	cost, rates := s.price(broadcast)
	cost.IsLowered = s.isLowered
	return cost.Reprice(rates, ceiling, requested)
}

// getOwedCeiling returns the highest variant that some relay may have given the bearer of c.
func (s *Server) getOwedCeiling(c claim) int {
	return c.getCeiling(s.getUpgradedBefore())
}

// getUpgradeCeiling returns the highest variant that this relay may give the bearer of c.
func (s *Server) getUpgradeCeiling(c claim) int {
	upgradableBefore, _ := s.Admission.GetUpgradeTimes()
	return c.getCeiling(upgradableBefore)
}

// isRequestedUnavailable reports whether the session's requested variant would add a rendition without a reservation.
func (s *Server) isRequestedUnavailable(current *session) bool {
	broadcast := current.feed.getBroadcast()
	if broadcast == nil {
		return false
	}
	ladder := playlist.NewLadder(broadcast.Renditions)
	rendition := current.claim.getAnchor().FindRendition(ladder, current.claim.requested)
	return !edge.MayUpgrade(s.Upstream, current.feed.stream, rendition)
}

// mayUpgrade reports whether a session with the variants up to ceiling may now be given the requested one.
// Lowered viewers are restored first.
func (s *Server) mayUpgrade(current *session, ceiling int) bool {
	if ceiling >= current.limitToDemand(s.getUpgradeCeiling(current.claim)) || s.isRequestedUnavailable(current) {
		return false
	}
	if current.getCost(ceiling) >= current.getCost(current.claim.requested) && current.hasOmittedRenditions() {
		return false // it would later rise without a check of the capacity
	}
	viewers := s.Admission.GetTotal(ledger.KindViewer, ledger.KindHLS, ledger.KindPlaylist)
	return current.isLowered || viewers.LoweredCount == 0
}

func (s *session) hasOmittedRenditions() bool {
	broadcast := s.feed.getBroadcast()
	return broadcast != nil && len(broadcast.Omitted) > 0
}

// takeOverPlaylists is called, without Server.mutex, when a player begins to take its playlists from this relay. What the
// relay knew of the session may be from before an upgrade elsewhere.
func (s *Server) takeOverPlaylists(e *exchange, now instant) {
	current, ceiling := e.session, e.session.limitToDemand(s.getOwedCeiling(e.session.claim))
	e.isTakeover = true
	current.mutex.Lock()
	current.holders, current.voucher = strings.Clone(e.holders), strings.Clone(e.voucher)
	if ceiling > current.claim.granted || current.claim.acceptsLower && !s.isNewcomer(e) {
		// The player may have the first parts of a segment in another rendition. The next playlist sets the number.
		current.firstPartedNumber = math.MaxUint64
	}
	current.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !e.isInline {
		s.removeUnlisted(current)
	}
	p := current.placement.Load()
	switch {
	case ceiling <= p.Ceiling, current.isRemoved.Load():
	case p.node != nil:
		s.placeAt(current, p.node, ceiling)
	case p.isReserved && s.tryReprice(current, ceiling, ledger.PriorityResume, now):
	default:
		s.releaseReservation(current)
		s.placeSession(current, placement{Destination: playlist.Destination{Ceiling: ceiling}})
	}
}

// getCost returns 0 until the stream is known.
func (s *session) getCost(variantIndex int) float64 {
	if broadcast := s.feed.getBroadcast(); broadcast != nil {
		return s.computeCost(broadcast, variantIndex).Rate
	}
	return 0
}

// placeSession sets a placement, and the budget that goes with it.
func (s *Server) placeSession(current *session, next placement) {
	// Several variants' playlists, which are charged uncompressed.
	rate := 4 * budget.ComputeHLSPlaylistCost(claim{hasParts: current.claim.hasParts}.getMode())
	if next.isReserved || current.cdn != nil {
		rate = max(rate, budgetFactor*current.entry.Rate)
	}
	current.budgetRate.Store(int64(rate))
	current.placement.Store(&next)
}

// placeAt lists the session's later segments at node, and releases its reservation here.
func (s *Server) placeAt(current *session, node *topology.Node, ceiling int) {
	s.releaseReservation(current)
	name := sessionName{ticket: s.getPortableTicket(current), segmentRelay: formatNodeHash(&s.Self)}
	current.forwardedSince.Store(int64(s.getInstant()))
	baseURL := formatSessionURL(node.GetResumeURL(), current.feed.stream, name)
	s.placeSession(current, placement{node: node, Destination: playlist.Destination{BaseURL: baseURL, Ceiling: ceiling}})
}

// placeHere leaves the reservation to the session's next request for a segment.
func (s *Server) placeHere(current *session) {
	s.releaseReservation(current)
	s.placeSession(current, placement{Destination: playlist.Destination{Ceiling: current.placement.Load().Ceiling}})
}

// placeNewSession follows what the first request of a session says about it.
func (s *Server) placeNewSession(current *session, r *request) {
	switch node := s.getRelayIndex().nodesByHash[r.segmentRelay]; {
	case r.kind == resourceMedia && (r.name.Kind != playlist.KindInit || r.holders == ""):
		// The request's variant is the one that the holder of the playlist has chosen, and perhaps lowered.
		ceiling := current.claim.granted
		if current.claim.acceptsLower {
			ceiling = 0
		}
		s.placeSession(current, placement{Destination: playlist.Destination{Ceiling: ceiling}})
	case node != nil && node.ID != s.Self.ID && node.IsUsable():
		s.placeAt(current, node, s.getOwedCeiling(current.claim))
	}
}

// holdReservation records that the session's entry covers the variants of broadcast up to ceiling.
func (s *Server) holdReservation(current *session, broadcast *segment.Broadcast, ceiling int, now instant) {
	s.Admission.Change(s.Now(), current.entry, current.computeCost(broadcast, ceiling))
	current.pricedEpoch, current.isDisplaced = broadcast.Epoch, false
	if !current.placement.Load().isReserved {
		current.reservedAt = now
	}
	s.placeSession(current, placement{isReserved: true, Destination: playlist.Destination{Ceiling: ceiling}})
}

func (s *Server) releaseReservation(current *session) {
	if p := current.placement.Load(); p.isReserved {
		s.setPlaylistCost(current, ledger.Cost{})
		s.placeSession(current, placement{Destination: p.Destination})
	}
	s.forgetUnused(current)
}

// setPlaylistCost prices a session that has no reservation.
func (s *Server) setPlaylistCost(current *session, next ledger.Cost) {
	if next.Kind = ledger.KindPlaylist; next != current.entry.Cost {
		s.Admission.Change(s.Now(), current.entry, next)
	}
}

// tryReserve asks admission for the variants up to ceiling, for a session that holds no reservation. If that
// fails, target is another relay to try, or nil.
func (s *Server) tryReserve(current *session, ceiling int, client admission.Client, now instant) (isReserved bool, target *topology.Node) {
	broadcast := current.feed.getBroadcast()
	if broadcast == nil || current.feed.isLost {
		return false, nil
	}
	client.Stream, client.Resume = current.feed.stream, true
	query := admission.ViewerRequest{Client: client, Requested: ceiling, Current: ceiling, Entry: current.entry}
	query.Cost, query.Rates = current.price(broadcast)
	switch decision := s.Admission.AdmitViewer(s.Now(), &query); decision.Action {
	case admission.Admit:
		s.holdReservation(current, broadcast, ceiling, now)
		return true, nil
	case admission.Redirect:
		return false, s.getRelayIndex().nodesByURL[decision.URL]
	}
	return false, nil
}

// tryReprice changes a reservation to the present costs of the variants up to ceiling, and reports whether they fit.
func (s *Server) tryReprice(current *session, ceiling int, priority ledger.Priority, now instant) bool {
	broadcast := current.feed.getBroadcast()
	if broadcast == nil || !s.Admission.TryChange(s.Now(), current.entry, current.computeCost(broadcast, ceiling), priority) {
		return false
	}
	s.holdReservation(current, broadcast, ceiling, now)
	return true
}

// reserveOnUse decides a request for media that the session's placement does not settle. Afterwards the
// placement is reserved here, or names another relay, or the request cannot be served.
func (s *Server) reserveOnUse(current *session, variantIndex int, client admission.Client, now instant) {
	p := current.placement.Load()
	ceiling := max(p.Ceiling, variantIndex)
	s.recordOutcome(current, true, now)
	priority := ledger.PriorityResume
	// Neither an upgrade that the cluster has not granted, nor a viewer that has the CDN, has a right to the reserve.
	if ceiling > max(p.Ceiling, s.getOwedCeiling(current.claim)) || current.claim.isOverflow {
		priority = ledger.PriorityBalance
	}
	if current.isRemoved.Load() || p.isReserved && (ceiling == p.Ceiling || s.tryReprice(current, ceiling, priority, now)) {
		return
	}
	s.releaseReservation(current)
	client.Displaced = current.isDisplaced
	if priority == ledger.PriorityBalance {
		client.Handoff = wire.HandoffRebalance
	}
	isReserved, target := s.tryReserve(current, ceiling, client, now)
	if !isReserved && target == nil && client.Hops == 0 && current.feed.isLost {
		target = s.pickTarget(wire.HandoffUpstreamLost, current.getCost(ceiling))
	} else if !isReserved && client.Hops == 0 && current.claim.isOverflow {
		target = s.pickTarget(wire.HandoffRebalance, current.getCost(ceiling))
	}
	if target != nil {
		s.placeAt(current, target, ceiling)
	} else if !isReserved && p.node != nil {
		s.placeHere(current)
	}
}

// tryReturn admits a raised session, or that of a viewer at the CDN, as a newcomer that is never queued, here or at another relay.
func (s *Server) tryReturn(current *session, broadcast *segment.Broadcast, now instant) (isPlaced bool) {
	if p := current.placement.Load(); p.isReserved || p.node != nil {
		return true
	}
	if current.isRemoved.Load() || current.feed.isLost {
		return false
	}
	if s.isRequestedUnavailable(current) {
		s.removeSession(current)
		return false
	}
	requested := current.claim.requested
	query := admission.ViewerRequest{Requested: requested, Entry: current.entry}
	query.Client = admission.Client{Stream: current.feed.stream, CanOverflow: true}
	query.Cost, query.Rates = current.price(broadcast)
	decision := s.Admission.AdmitViewer(s.Now(), &query)
	target := s.getRelayIndex().nodesByURL[decision.URL]
	switch {
	case decision.Action == admission.Admit:
		s.holdReservation(current, broadcast, requested, now)
	case target != nil:
		s.placeAt(current, target, requested)
	default:
		s.removeSession(current)
		return false
	}
	return true
}

func (s *Server) pickTarget(reason wire.HandoffReason, cost float64) *topology.Node {
	url, _ := s.Admission.PickViewerTarget(reason, cost)
	return s.getRelayIndex().nodesByURL[url]
}
