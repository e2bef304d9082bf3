package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// maxGenerationSize bounds each generation of a ticketSet, at about 5 MB.
const maxGenerationSize = 1 << 16

// A gap of minPauseTime between ticks is a pause of this relay. Its backlog of requests is read within backlogTime.
const (
	minPauseTime = time.Second
	backlogTime  = time.Second
)

// ticketSet maps ticket IDs to times. It keeps an entry for at least one generation.
type ticketSet struct {
	current, previous map[uint64]time.Time
	rotatedAt         time.Time
}

func (s *ticketSet) find(id uint64) (time.Time, bool) {
	if value, found := s.current[id]; found {
		return value, true
	}
	value, found := s.previous[id]
	return value, found
}

func (s *ticketSet) add(now time.Time, id uint64, value time.Time) {
	if s.current == nil || len(s.current) >= maxGenerationSize {
		s.rotate(now)
	}
	s.current[id] = value
}

func (s *ticketSet) rotate(now time.Time) {
	s.previous, s.current, s.rotatedAt = s.current, map[uint64]time.Time{}, now
}

// ticketHistory makes a queue ticket one position in the queue, however many clients present it.
// Every ticket that renews it has the same ID.
type ticketHistory struct {
	retries  ticketSet // the earliest retry that this relay has hinted
	redeemed ticketSet // the time of admission

	tickedAt, pauseEndedAt time.Time
}

func (l *ticketHistory) advance(now time.Time) {
	if l.isTickOverdue(now) {
		l.pauseEndedAt = now
	}
	l.tickedAt = now
	if now.Sub(l.retries.rotatedAt) > 2*maxRetryAfter {
		l.retries.rotate(now)
	}
	if now.Sub(l.redeemed.rotatedAt) > auth.TicketLifetime {
		l.redeemed.rotate(now)
	}
}

// checkRequest makes the bearer of a redeemed ticket a newcomer, and a second bearer of any other ticket early.
func (l *ticketHistory) checkRequest(now time.Time, request *ViewerRequest) {
	if request.TicketID == 0 {
		return
	}
	if _, isRedeemed := l.redeemed.find(request.TicketID); isRedeemed {
		request.TicketID, request.Waited, request.Early = 0, 0, 0
	} else if retryAt, found := l.retries.find(request.TicketID); found && retryAt.Sub(now) > auth.EarlyTolerance {
		request.Early = max(request.Early, retryAt.Sub(now))
	} else if l.mayBeAbandoned(now, request) {
		request.Early = minRetryAfter
	}
}

func (l *ticketHistory) isTickOverdue(now time.Time) bool {
	return !l.tickedAt.IsZero() && now.Sub(l.tickedAt) >= minPauseTime
}

// mayBeAbandoned reports whether request may have waited through a pause of this relay, until its bearer tried another.
// To admit it would redeem the ticket of a viewer that is still queued.
func (l *ticketHistory) mayBeAbandoned(now time.Time, request *ViewerRequest) bool {
	followsPause := l.isTickOverdue(now) || now.Sub(l.pauseEndedAt) < backlogTime
	return followsPause && request.TicketDelay >= timing.ResumeHedgeDelay
}

func (l *ticketHistory) recordDecision(now time.Time, request *ViewerRequest, decision Decision) {
	switch {
	case request.TicketID == 0:
	case decision.Action == Admit:
		l.redeemed.add(now, request.TicketID, now)
	case decision.Action == Queue && request.Early == 0:
		l.retries.add(now, request.TicketID, now.Add(decision.RetryAfter))
	}
}

// IsTicketRedeemed reports whether this relay has admitted a bearer of the queue ticket with ticketID.
func (c *Controller) IsTicketRedeemed(ticketID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isRedeemed := c.tickets.redeemed.find(ticketID)
	return isRedeemed
}
