package hls

import (
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// findLeftHolder returns the holder that e's player has just left because of an error, or nil if e is no failover.
func (s *Server) findLeftHolder(e *exchange) *topology.Node {
	hashes := strings.Split(e.holders, holderSeparator)
	index := slices.Index(hashes, formatNodeHash(&s.Self))
	if index < 0 || len(hashes) < 2 || e.session.hasListed.Load() || s.isNewcomer(e) {
		return nil
	}
	previous := s.getRelayIndex().nodesByHash[hashes[(index+len(hashes)-1)%len(hashes)]]
	if previous == nil || previous.State != topology.StateActive {
		return nil
	}
	return previous
}

// tryLower gives the lowest variant to a player that accepts it and that a large loss has displaced, and reports
// whether it did. The holder restores the session like any whose ceiling is below what it is owed.
// It is called without Server.mutex, for a player that begins to take its playlists from this relay.
func (s *Server) tryLower(e *exchange) bool {
	current, previous := e.session, s.findLeftHolder(e)
	if previous == nil {
		return false
	}
	isDisplaced := s.Admission.RecordFailover(s.Now(), admission.ComputeNodeTag(previous))
	c := current.claim
	if !isDisplaced || !c.acceptsLower || c.requested == 0 || s.getOwedCeiling(c) < c.requested {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.placement.Load().isReserved || current.isRemoved.Load() { // a reservation here has survived the loss
		return false
	}
	current.isLowered = true
	s.placeSession(current, placement{Destination: playlist.Destination{Ceiling: 0}})
	return true
}

// capacityTimeout is the interval of the load hints, and below the silence that any player takes for an error.
const capacityTimeout = time.Second

// retryHopCount leaves a request that has waited one more relay to try. A player follows only 10 or 20 redirects.
const retryHopCount = 3

var noCapacityResponse = newUnavailableResponse("no relay has capacity for the session")

// awaitPlacement is checkPlacement, except that refusal is nil if e must wait. After a large loss, a request for which no
// relay has capacity waits for the next load hints, and is then redirected to itself. That keeps its player ahead of
// the queue. After an error it would try its failed holders, and after a few it would end its session.
func (s *Server) awaitPlacement(e *exchange, now instant) (refusal *response, isPlaced bool) {
	if !e.isAwaitingCapacity {
		refusal = s.checkPlacement(e, now)
		if refusal != noCapacityResponse || !s.Admission.IsLargeLoss(s.Now()) {
			return refusal, refusal == nil
		}
		e.isAwaitingCapacity = true
	}
	if e.mayWait(now, capacityTimeout) {
		return nil, false
	}
	e.hopCount = min(e.hopCount, retryHopCount)
	return e.redirectMedia("../"), false
}

// isUsableTarget reports whether further segments may be listed at node. A listed URI never changes, and a player whose
// other holders have failed too would request it for ever.
func (s *Server) isUsableTarget(node *topology.Node) bool {
	return s.getRelayIndex().isUsable(node) && !s.Admission.IsSuspect(node)
}
