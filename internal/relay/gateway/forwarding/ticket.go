package forwarding

import (
	"errors"
	"fmt"
	"strings"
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

// ticketSeparator, which is not in base64url, joins the two signatures of a resume ticket. The first covers getResumeSubject,
// and authenticates. The second covers only the stream, because a listener sets a request's priority from its target alone.
const ticketSeparator = "."

func (s *Session) signResumeTicket(keys *auth.Keys, relayTag uint16, now time.Time) string {
	ticket := auth.Ticket{
		Kind: auth.TicketBroadcastResume, NotBefore: now, Session: uint64(s.addedShard)<<32 | uint64(s.broadcast.Epoch), Epoch: relayTag,
	}
	return keys.SignTicket(ticket, getResumeSubject(s.stream, s.grant, s.broadcast)) + ticketSeparator + keys.SignTicket(ticket, getQueueSubject(s.stream))
}

// IsResumeTicket reports whether encoded was issued to an admitted broadcaster of stream. It does not authenticate a request.
func IsResumeTicket(keys *auth.Keys, encoded, stream string, now time.Time) bool {
	_, isValid := verifyStreamTicket(keys, encoded, stream, now)
	return isValid
}

// verifyStreamTicket checks the second signature of a resume ticket.
func verifyStreamTicket(keys *auth.Keys, encoded, stream string, now time.Time) (ticket auth.Ticket, isValid bool) {
	_, streamTicket, _ := strings.Cut(encoded, ticketSeparator)
	ticket, err := keys.VerifyTicket(streamTicket, getQueueSubject(stream), now)
	return ticket, err == nil && ticket.Kind == auth.TicketBroadcastResume
}

func (g *Gateway) makeSessionRecord(s *Session, now time.Time) wire.IngestSession {
	s.mutex.Lock()
	firstNumber, firstDiscontinuity := s.getFirstNumbersLocked(now)
	warning := s.warning
	s.mutex.Unlock()
	return wire.IngestSession{
		Epoch:       s.broadcast.Epoch,
		Ticket:      s.signResumeTicket(g.options.Keys, g.options.RelayTag, now),
		Fallbacks:   append([]string{}, g.options.Capacity.PickFallbacks()...),
		FirstNumber: firstNumber, FirstDiscontinuity: firstDiscontinuity, Warning: warning,
	}
}

// authenticate checks the request's grant, ticket and token. A resume ticket replaces the token, which may have expired meanwhile.
func (e *Exchange) authenticate() error {
	keys, request := e.gateway.options.Keys, &e.request
	var extension auth.TokenExtension
	hasPreviousTicket := false
	if request.Grant != "" {
		grantTicket, _, _ := strings.Cut(request.Ticket, ticketSeparator)
		ticket, err := keys.VerifyTicket(grantTicket, getResumeSubject(request.Stream, request.Grant, request.Broadcast), e.receivedAt)
		isOfEpoch := request.Broadcast.Epoch == 0 || request.Broadcast.Epoch == uint32(ticket.Session)
		if err == nil && ticket.Kind == auth.TicketBroadcastResume && isOfEpoch {
			e.isResume, e.addedShard, request.Broadcast.Epoch = true, int(ticket.Session>>32), uint32(ticket.Session)
			e.previousTag = ticket.Epoch
			return nil
		} else if errors.Is(err, auth.ErrNoTicketKey) {
			return err
		} else if request.IsBackfill && request.Ticket == "" && request.PreviousTicket == "" {
			// One whose ticket has expired, or lost its key, needs its token. The halls check that its epoch has been on air.
			return errors.New("a backfill needs a resume ticket of its grant")
		}
		grant, err := keys.VerifyGrant(request.Grant)
		if err != nil {
			return err
		}
		if grant.Stream != request.Stream {
			return fmt.Errorf("the grant is for stream %q, not %q", grant.Stream, request.Stream)
		}
		if err := e.selectEpoch(&grant); err != nil {
			return err
		}
		e.addedShard, e.hasHeadroom = grant.AddedShard, grant.Headroom != auth.Headroom{}
		extension, hasPreviousTicket = grant.TokenExtension, e.hasPreviousTicket(&grant)
	}
	request.Handoff = ""
	if ticket, err := keys.VerifyTicket(request.Ticket, getQueueSubject(request.Stream), e.receivedAt); err == nil && ticket.Kind == auth.TicketQueue {
		e.waited, e.early = ticket.GetQueueTimes(e.receivedAt)
	}
	right, err := keys.VerifyPublishToken(request.Token, request.Stream)
	switch {
	case err != nil && hasPreviousTicket:
		right.Bitrate, err = extension.TokenBitrate, nil
	case err == nil || !auth.IsPublishTokenExpired(request.Token):
	case extension.ExtendedUntil > keys.GetTokenTime(e.receivedAt).Unix():
		right.Bitrate, err = extension.TokenBitrate, nil
	case request.Grant == "" && request.PreviousGrant != "":
		previous, grantErr := keys.VerifyGrant(request.PreviousGrant)
		if e.isTokenUnchecked = grantErr == nil && previous.Stream == request.Stream; e.isTokenUnchecked {
			return nil
		}
	}
	for _, rendition := range request.Broadcast.Renditions {
		if right.Bitrate > 0 && rendition.Bitrate > right.Bitrate {
			return fmt.Errorf("rendition %q declares %d bit/s, but the publish token permits %d", rendition.Name, rendition.Bitrate, right.Bitrate)
		}
	}
	return err
}

// queue returns a refusal with a hint. A resume keeps its resume ticket, and an early retry its queue ticket.
func (e *Exchange) queue(err *admissionError, hint, estimatedWait time.Duration) *Response {
	refusal := &wire.Refusal{
		Code: wire.CodeQueued, Message: err.message, Reason: err.reason, Ticket: e.request.Ticket,
		RetryAfterMillis: max((hint + time.Millisecond - 1).Milliseconds(), 1), EstimatedWaitMillis: estimatedWait.Milliseconds(),
	}
	if !e.isResume && e.early == 0 {
		refusal.Ticket = e.gateway.options.Keys.SignTicket(auth.NewQueueTicket(e.receivedAt, e.waited, hint), getQueueSubject(e.request.Stream))
	}
	return e.refuse(err.reason, refusal)
}

func (e *Exchange) queueForOrigin(err *admissionError, hint time.Duration) *Response {
	if e.early > 0 {
		return e.queue(err, min(e.early, hint), 0)
	}
	hint = e.gateway.addJitter(hint)
	e.gateway.originQueue.add(e.receivedAt.Add(hint))
	return e.queue(err, hint, 0)
}
