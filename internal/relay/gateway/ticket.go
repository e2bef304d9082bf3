package gateway

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A ticket's subject contains a byte that no stream name does, so viewers' tickets are not valid here.
func getQueueSubject(stream string) string { return stream + "/ingest" }

// getResumeSubject binds a resume ticket to the grant and the declaration that were
// admitted, so that a resume costs no signature check.
func getResumeSubject(stream, grant string, broadcast segment.Broadcast) string {
	e := wire.BeginFrame([]byte(getQueueSubject(stream)), wire.TypeOpen)
	e.PutString(grant)
	broadcast.Epoch = 0 // the ticket carries it
	e.PutBroadcast(&broadcast)
	return string(e.EndFrame())
}

func (g *Gateway) makeSessionRecord(s *session, now time.Time) wire.IngestSession {
	ticket := auth.Ticket{Kind: auth.TicketBroadcastResume, NotBefore: now, Session: uint64(s.broadcast.Epoch)}
	return wire.IngestSession{
		Epoch:     s.broadcast.Epoch,
		Ticket:    g.options.Keys.SignTicket(ticket, getResumeSubject(s.stream, s.grant, s.broadcast)),
		Fallbacks: append([]string{}, g.options.Capacity.PickFallbacks()...),
	}
}

// authenticate checks a's grant, ticket and token. A resume ticket replaces the token, which may have expired meanwhile.
func (g *Gateway) authenticate(a *arrival, token string) (tokenIssuedAt time.Time, err error) {
	keys := g.options.Keys
	if a.Grant != "" {
		ticket, err := keys.VerifyTicket(a.Ticket, getResumeSubject(a.Stream, a.Grant, a.Broadcast), a.now)
		if err == nil && ticket.Kind == auth.TicketBroadcastResume {
			a.isResume, a.Broadcast.Epoch = true, uint32(ticket.Session)
			return time.Time{}, nil
		}
		grant, err := keys.VerifyGrant(a.Grant)
		if err != nil {
			return time.Time{}, err
		}
		if grant.Stream != a.Stream {
			return time.Time{}, fmt.Errorf("the grant is for stream %q, not %q", grant.Stream, a.Stream)
		}
		a.Broadcast.Epoch, a.hasHeadroom = grant.Epoch, grant.Headroom != auth.Headroom{}
	}
	a.Handoff = ""
	if ticket, err := keys.VerifyTicket(a.Ticket, getQueueSubject(a.Stream), a.now); err == nil && ticket.Kind == auth.TicketQueue {
		a.waited, a.early = ticket.GetQueueTimes(a.now)
	}
	right, err := keys.VerifyPublishToken(token, a.Stream)
	for _, rendition := range a.Broadcast.Renditions {
		if right.Bitrate > 0 && rendition.Bitrate > right.Bitrate {
			return time.Time{}, fmt.Errorf("rendition %q declares %d bit/s, but the publish token permits %d", rendition.Name, rendition.Bitrate, right.Bitrate)
		}
	}
	return right.IssuedAt, err
}

// queue returns a refusal with a hint. A resume keeps its resume ticket, and an early retry its queue ticket.
func (g *Gateway) queue(a *arrival, message string, hint, estimatedWait time.Duration) *wire.Refusal {
	refusal := &wire.Refusal{
		Code: wire.CodeQueued, Message: message, Ticket: a.Ticket,
		RetryAfterMillis: max((hint + time.Millisecond - 1).Milliseconds(), 1), EstimatedWaitMillis: estimatedWait.Milliseconds(),
	}
	if !a.isResume && a.early == 0 {
		refusal.Ticket = g.options.Keys.SignTicket(auth.NewQueueTicket(a.now, a.waited, hint), getQueueSubject(a.Stream))
	}
	return refusal
}

func (g *Gateway) queueForOrigin(a *arrival, hint time.Duration, reason string) *wire.Refusal {
	if a.early > 0 {
		return g.queue(a, reason, min(a.early, hint), 0)
	}
	hint = addJitter(hint)
	g.originQueue.add(a.now.Add(hint))
	return g.queue(a, reason, hint, 0)
}
