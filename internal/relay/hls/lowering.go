package hls

import (
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// listLeftHolders returns the holders that e's player has tried before this relay, or nil if e is no failover.
func (s *Server) listLeftHolders(e *exchange) (holders []*topology.Node) {
	hashes := strings.Split(e.holders, holderSeparator)
	index := slices.Index(hashes, formatNodeHash(&s.Self))
	if index < 0 || e.session.hasListed.Load() || s.isNewcomer(e) {
		return nil
	}
	leftHashes := hashes[:index]
	if index == 0 {
		leftHashes = hashes[1:]
	}
	for _, hash := range leftHashes {
		holder := s.getRelayIndex().nodesByHash[hash]
		if holder == nil || holder.State != topology.StateActive {
			return nil
		}
		holders = append(holders, holder)
	}
	return holders
}

// judgeFailover allows a lower variant only if every holder that the player has tried has failed. A player also leaves
// a healthy holder after an error, and may then pass one that has failed.
func (s *Server) judgeFailover(e *exchange) admission.Verdict {
	holders := s.listLeftHolders(e)
	if len(holders) == 0 {
		return admission.VerdictKeep
	}
	verdict := admission.VerdictLower
	for _, holder := range holders {
		client := admission.Client{Resume: true, Previous: admission.ComputeNodeTag(holder)}
		verdict = min(verdict, s.Admission.JudgeFailover(s.Now(), &client))
	}
	return verdict
}

// awaitVerdict gives the lowest variant to a player that accepts it and that a large loss has displaced, and reports
// whether e must wait for that decision. The holder restores the session like any whose ceiling is below what it is
// owed. It is called without Server.mutex.
func (s *Server) awaitVerdict(e *exchange, now instant) (mustWait bool) {
	if !e.isTakeover {
		return false
	}
	current, c, verdict := e.session, e.session.claim, s.judgeFailover(e)
	mayBeLowered := c.acceptsLower && c.requested > 0 && s.getOwedCeiling(c) == c.requested
	if verdict == admission.VerdictPending && mayBeLowered && e.mayWait(now, admission.VerdictTimeout) {
		e.deadline = min(e.deadline, now+admission.VerdictPollInterval)
		return true
	}
	if e.isTakeover = false; verdict == admission.VerdictLower && mayBeLowered {
		s.lowerSession(current)
	}
	return false
}

func (s *Server) lowerSession(current *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.placement.Load().isReserved || current.isRemoved.Load() { // a reservation here has survived the loss
		return
	}
	current.isLowered = true
	s.placeSession(current, placement{Destination: playlist.Destination{Ceiling: 0}})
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
	return s.getRelayIndex().isUsable(node) && !s.Admission.IsDown(node.ID)
}
