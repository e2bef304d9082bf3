package edge

import (
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// session is an admitted viewer's reservation and resume state. Once attached, only its worker's goroutine uses it.
type session struct {
	edge          *Edge
	id            uint64
	stream        string
	requestedName string
	acceptsLower  bool

	broadcast            segment.Broadcast
	rendition, requested int
	reservation          admission.Reservation

	fallbacks   []string
	recordAt    time.Time // of the latest session record
	handedOffAt time.Time
}

func newSession(e *Edge, request *wire.WatchRequest, grant *Grant) *session {
	return &session{
		// The request's strings are cloned so that they do not keep its whole line in memory.
		edge: e, id: grant.SessionID, stream: strings.Clone(request.Stream), requestedName: strings.Clone(request.Rendition),
		broadcast: grant.Broadcast, rendition: grant.Rendition, requested: grant.Requested,
		reservation: grant.Reservation, fallbacks: grant.Fallbacks, acceptsLower: request.AcceptLower,
	}
}

func getSession(v *fanout.Viewer) *session { return v.GetSession().(*session) }

func (s *session) newRecord(rendition int, now time.Time) wire.Session {
	return s.newRecordWithTicket(auth.TicketResume, rendition, now)
}

func (s *session) newRecordWithTicket(kind auth.TicketKind, rendition int, now time.Time) wire.Session {
	s.recordAt = now
	return wire.Session{
		ID: strconv.FormatUint(s.id, 16), Broadcast: s.broadcast, Rendition: rendition, Fallbacks: s.fallbacks,
		Ticket: s.edge.Keys.SignTicket(auth.Ticket{Kind: kind, NotBefore: now, Session: s.id}, s.stream),
	}
}

// Release implements fanout.Session.
func (s *session) Release(fanout.CloseReason) {
	s.edge.Admission.ReleaseViewer(s.reservation)
}

// HandleBroadcast implements fanout.Session. A new broadcast may have other renditions and bitrates, which must not
// overfill the link: a viewer for which no rendition fits is closed, and resumes at a fallback with a ticket
// that leaves the failover reserve to other streams.
func (s *session) HandleBroadcast(v *fanout.Viewer, broadcast *segment.Broadcast) {
	if broadcast.Epoch <= s.broadcast.Epoch {
		return
	}
	previous, previousBroadcast, lowered := s.rendition, s.broadcast, s.rendition < s.requested
	s.broadcast, s.requested = *broadcast, resolveRendition(broadcast, s.requestedName)
	lowest, highest := s.requested, s.requested
	if lowered {
		highest = min(previous, s.requested)
	}
	if lowered || s.acceptsLower {
		lowest = 0
	}
	costs := computeCosts(broadcast.Renditions)
	rendition, fits := s.edge.Admission.RepriceViewer(s.reservation, costs, lowest, highest, s.requested)
	if !fits {
		s.broadcast = previousBroadcast // the record's rendition is an index into it
		v.CloseWithRecord(s.newRecordWithTicket(auth.TicketDisplaced, previous, time.Now()))
		return
	}
	s.rendition, s.reservation = rendition, admission.NewReservation(costs, rendition, s.requested)
	if rendition != previous {
		v.Move(uint8(rendition))
	}
	v.SendRecord(s.newRecord(rendition, time.Now()))
}

func (s *session) HandleAttach(*fanout.Viewer) {}

func (s *session) HandleLateWrite(time.Time, bool) {}
