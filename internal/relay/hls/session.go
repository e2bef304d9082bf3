package hls

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// sessionTimeout without a request frees a reservation. It is well above blockTimeout.
	sessionTimeout = 8 * time.Second

	// A session may download budgetFactor times its reservation, after a burst
	// of budgetBurst that lets a player fill its buffer and probe the renditions.
	budgetFactor = 1.25
	budgetBurst  = 15 * time.Second
)

// claim is what a session's ticket certifies.
type claim struct {
	id        uint64 // 56 bits
	ceiling   int    // index of the highest rendition that it may request
	isMovable bool   // the player follows content steering
	issuedAt  time.Time
}

// The low byte of auth.Ticket.Session.
const (
	claimCeilingMask = segment.MaxRenditions - 1
	claimMovableBit  = 0x80
	claimIDShift     = 8
)

func (c claim) signTicket(keys *auth.Keys, stream string) string {
	value := c.id<<claimIDShift | uint64(c.ceiling)
	if c.isMovable {
		value |= claimMovableBit
	}
	return keys.SignTicket(auth.Ticket{Kind: auth.TicketHLS, NotBefore: c.issuedAt, Session: value}, stream)
}

func verifyClaim(keys *auth.Keys, encoded, stream string) (claim, error) {
	ticket, err := keys.VerifyTicket(encoded, stream, time.Now())
	if err == nil && ticket.Kind != auth.TicketHLS {
		err = errors.New("ticket is not an HLS session")
	}
	return claim{
		id: ticket.Session >> claimIDShift, ceiling: int(ticket.Session & claimCeilingMask),
		isMovable: ticket.Session&claimMovableBit != 0, issuedAt: ticket.NotBefore,
	}, err
}

// session is one viewer's reservation at this relay. It outlives its ticket for as long as it is polled.
type session struct {
	claim  claim
	ticket string
	feed   *feed

	activeAt     atomic.Int64 // instant
	isEvicted    atomic.Bool  // the reservation is released; the session remains so that it is not admitted again
	budgetRate   atomic.Int64 // wire bytes per second
	budgetFullAt atomic.Int64 // instant

	// Guarded by Server.mutex.
	reservation admission.Reservation
	pricedEpoch uint32
}

// chargeBudget reports whether a response of wireSize bytes is within the session's budget. It keeps
// players that share one URL from taking more of the link than was reserved for it.
func (s *session) chargeBudget(now instant, wireSize int) bool {
	cost := time.Duration(wireSize) * time.Second / time.Duration(s.budgetRate.Load())
	for {
		previous := s.budgetFullAt.Load()
		if instant(previous) > now+budgetBurst {
			return false
		}
		if s.budgetFullAt.CompareAndSwap(previous, int64(max(instant(previous), now)+cost)) {
			return true
		}
	}
}

// findSession returns nil if the request's session is not at this relay.
func (s *Server) findSession(request *request) *session {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if current := s.sessionsByTicket[request.ticket]; current != nil && current.feed.stream == request.stream {
		return current
	}
	return nil
}

// resumeSession admits a session that comes from another relay, or returns a refusal. It may wait for upstream.
func (s *Server) resumeSession(request *request) (*session, *response) {
	claim, err := verifyClaim(s.Keys, request.ticket, request.stream)
	if err != nil {
		return nil, newRefusalResponse(&wire.Refusal{Code: wire.CodeUnauthorized, Message: err.Error()})
	}
	// It is pinned because a player returns to the same address for every reload of a redirected playlist.
	outcome := s.Admit(context.Background(), &wire.WatchRequest{
		Stream: request.stream, AcceptLower: true, Current: claim.ceiling, Pinned: true,
		Ticket: s.Keys.SignTicket(auth.Ticket{Kind: auth.TicketResume, NotBefore: time.Now(), Session: claim.id}, request.stream),
	})
	if outcome.Grant == nil {
		return nil, newNotFoundResponse("this relay cannot take the session: %v", outcome.Refusal)
	}
	return s.addSession(strings.Clone(request.stream), strings.Clone(request.ticket), claim, outcome.Grant), nil
}

// addSession takes over the reservation of grant. A relay keeps one session for each claim ID.
func (s *Server) addSession(stream, ticket string, claim claim, grant *edge.Grant) *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.sessionsByID[claim.id]
	if previous != nil && previous.ticket == ticket { // a concurrent request was first
		s.releaseReservation(grant.Reservation)
		return previous
	}
	added := &session{claim: claim, ticket: ticket, feed: s.acquireFeed(stream), reservation: grant.Reservation}
	added.activeAt.Store(int64(getInstant()))
	s.priceSession(added, &grant.Broadcast, false)
	if previous != nil {
		added.budgetFullAt.Store(previous.budgetFullAt.Load())
		s.removeSession(previous)
	}
	s.sessionsByID[claim.id], s.sessionsByTicket[ticket] = added, added
	return added
}

// priceSession reserves the session's highest rendition. It reserves no upgrade, since a player never reloads its list of variants.
// With mustFit, it evicts a session whose higher cost would overfill the link.
func (s *Server) priceSession(current *session, broadcast *segment.Broadcast, mustFit bool) {
	rendition := broadcast.Renditions[min(current.claim.ceiling, len(broadcast.Renditions)-1)]
	cost := budget.ComputeHLSViewerCost(rendition.Bitrate)
	next := admission.Reservation{Cost: cost, RequestedCost: cost}
	if !mustFit {
		s.Admission.ChangeReservation(current.reservation, next)
	} else if _, fits := s.Admission.RepriceViewer(current.reservation, []float64{cost}, 0, 0, 0); !fits {
		s.evictSession(current)
		return
	}
	current.reservation, current.pricedEpoch = next, broadcast.Epoch
	current.budgetRate.Store(int64(budgetFactor * cost))
}

func (s *Server) repriceSession(current *session) {
	if broadcast := current.feed.broadcast.Load(); broadcast != nil && broadcast.Epoch > current.pricedEpoch && !current.isEvicted.Load() {
		s.priceSession(current, broadcast, true)
	}
}

func (s *Server) releaseReservation(reservation admission.Reservation) {
	s.Admission.ReleaseViewer(reservation)
}

// tryHandOff evicts a session if its player can move and other relays have capacity. The player chooses among its own pathways.
func (s *Server) tryHandOff(current *session, reason wire.HandoffReason) bool {
	if !current.claim.isMovable || current.isEvicted.Load() {
		return false
	}
	_, hasCapacity := s.Admission.PickViewerTarget(reason, current.reservation.Cost)
	if hasCapacity {
		s.evictSession(current)
	}
	return hasCapacity
}

// evictSession frees all that the session holds. Its requests get 404, on which a player tries its next pathway at once.
func (s *Server) evictSession(current *session) {
	if !current.isEvicted.Swap(true) {
		s.releaseReservation(current.reservation)
		s.releaseFeed(current.feed)
	}
}

func (s *Server) removeSession(current *session) {
	s.evictSession(current)
	delete(s.sessionsByID, current.claim.id)
	delete(s.sessionsByTicket, current.ticket)
}

// acquireFeed returns the feed of stream. A playlist that has ended never changes, so a later broadcast gets a new feed.
func (s *Server) acquireFeed(stream string) *feed {
	f := s.feedsByStream[stream]
	if f == nil || f.hasEnded() {
		f = newFeed(s.Table, stream)
		s.feedsByStream[stream], s.feeds[f] = f, struct{}{}
	}
	f.sessionCount++
	return f
}

func (s *Server) releaseFeed(f *feed) {
	if f.sessionCount--; f.sessionCount > 0 {
		return
	}
	f.close()
	if delete(s.feeds, f); s.feedsByStream[f.stream] == f {
		delete(s.feedsByStream, f.stream)
	}
}
