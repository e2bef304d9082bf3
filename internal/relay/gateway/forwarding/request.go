package forwarding

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	grantTimeout = 1500 * time.Millisecond
	renewTimeout = 200 * time.Millisecond
	// directoryFailureCacheTime is how long after a failed grant others are refused without waiting.
	directoryFailureCacheTime = 500 * time.Millisecond

	unavailableHint       = time.Second
	unavailableResumeHint = 300 * time.Millisecond
)

var errDirectoryTimeout = errors.New("the directory did not answer in time")

// Response answers an Exchange. Exactly one field is set.
type Response struct {
	Refusal  *wire.Refusal
	Location string // of a redirect
	Grant    *wire.IngestGrant
	Session  *Session // the connection is upgraded; the driver must call Session.Close in the end
	// NeedsTokenCheck: the driver must ask the directory about the token, and then start a new Exchange or call RefuseToken.
	NeedsTokenCheck bool
}

// exchangePhase names what an Exchange waits for.
type exchangePhase uint8

const (
	phaseAuthenticating exchangePhase = iota
	phaseGranting                     // the directory commits an epoch
	phaseRenewing                     // the directory signs the grant again
	phaseOpening                      // the halls decide
	phaseAnswered
)

type directoryAnswer struct {
	grant string
	err   error
}

// Exchange is one request of a broadcaster, until it is answered. Only one goroutine at a time may use it.
type Exchange struct {
	gateway *Gateway
	request wire.IngestRequest
	wake    func()

	phase          exchangePhase
	phaseStartedAt time.Time
	answer         atomic.Pointer[directoryAnswer]
	session        *Session // in phaseOpening

	receivedAt       time.Time
	addedShard       int // see auth.Grant
	shardIndex       int
	isResume         bool
	previousTag      uint16 // see Request.PreviousTag
	hasHeadroom      bool   // the grant limits the bitrates
	isLaterEpoch     bool   // not the first of its grant
	isTokenUnchecked bool   // it has expired, so the directory decides by the previous grant
	waited           time.Duration
	early            time.Duration
}

// NewExchange returns the state of a request, whose Token must be set. The driver calls Poll at once. wake must not
// block or call the Gateway: it asks for another Poll, of the Exchange or of the Session that it has returned.
func (g *Gateway) NewExchange(request wire.IngestRequest, wake func()) *Exchange {
	return &Exchange{gateway: g, request: request, wake: wake}
}

// Poll returns the response, or nil and the time of the next Poll unless wake is called earlier.
func (e *Exchange) Poll(now time.Time) (response *Response, deadline time.Time) {
	if e.phase == phaseAuthenticating {
		response = e.start(now)
	}
	switch e.phase {
	case phaseGranting:
		answer := e.getDirectoryAnswer(now, grantTimeout)
		if answer == nil {
			return nil, e.phaseStartedAt.Add(grantTimeout)
		}
		response = e.finishGrant(now, answer)
	case phaseRenewing:
		answer := e.getDirectoryAnswer(now, renewTimeout)
		if answer == nil {
			return nil, e.phaseStartedAt.Add(renewTimeout)
		} else if answer.err != nil {
			answer.grant = e.request.Grant
		}
		response = e.startAttachment(now, answer.grant)
	}
	if e.phase == phaseOpening {
		response = e.finishAttachment(now)
	}
	if response == nil {
		return nil, now.Add(openPollInterval)
	}
	e.phase = phaseAnswered
	return response, time.Time{}
}

// Cancel releases what an unanswered request has reserved, because its client has left.
func (e *Exchange) Cancel() {
	if e.phase == phaseOpening {
		e.gateway.finishSession(e.session, false)
	}
	e.phase = phaseAnswered
}

func (e *Exchange) setPhase(now time.Time, next exchangePhase) { e.phase, e.phaseStartedAt = next, now }

func (e *Exchange) setDirectoryAnswer(grant string, err error) {
	e.answer.Store(&directoryAnswer{grant, err})
	e.wake()
}

// getDirectoryAnswer returns nil while the directory has time left.
func (e *Exchange) getDirectoryAnswer(now time.Time, timeout time.Duration) *directoryAnswer {
	answer := e.answer.Load()
	if answer == nil && now.Sub(e.phaseStartedAt) >= timeout {
		return &directoryAnswer{err: errDirectoryTimeout}
	}
	return answer
}

// start authenticates the request. It returns a response, or nil after a change of phase.
func (e *Exchange) start(now time.Time) *Response {
	g, request := e.gateway, &e.request
	e.receivedAt = now
	switch err := e.authenticate(); {
	case errors.Is(err, auth.ErrNoTicketKey):
		return e.refuseAsUnavailable(errNoView)
	case errors.Is(err, auth.ErrUnconfirmed):
		return &Response{NeedsTokenCheck: true}
	case err != nil:
		return e.refuse(reasonCredentials, &wire.Refusal{Code: wire.CodeUnauthorized, Message: err.Error()})
	}
	view := g.environment.Directory.GetView()
	if view == nil || view.ShardCount == 0 {
		return e.refuseAsUnavailable(errNoView)
	}
	e.shardIndex = view.GetShardTable().ListAssignments(request.Stream).ResolveShard(e.addedShard)
	// Every other request asks the origins: only they know the queue's order, and whose stream is still on air.
	if e.early > 0 && g.wasShardFull(now, e.shardIndex) {
		return e.queue(errEarlyRetry, min(e.early, maxOriginHint), 0)
	}
	if request.Grant == "" {
		if isRecent(now, g.directoryFailedAt.Load(), directoryFailureCacheTime) {
			return e.refuseAsUnavailable(errNoDirectory)
		}
		// This commits the stream's next epoch. The grant fences nobody until it is attached.
		e.setPhase(now, phaseGranting)
		open := protocol.NewOpenRequest(request.Stream, request.Token)
		open.PreviousGrant, open.AcceptsRange = request.PreviousGrant, request.AcceptsRange
		g.environment.Directory.RequestGrant(open, grantTimeout, e.setDirectoryAnswer)
		return nil
	}
	if refusal := checkTermination(view, request.Stream, request.Broadcast.Epoch, request.IsBackfill); refusal != nil {
		return e.refuse(refusal.Code, refusal)
	}
	if !e.needsRenewal() {
		return e.startAttachment(now, request.Grant)
	}
	e.setPhase(now, phaseRenewing)
	g.environment.Directory.RenewGrant(request.Grant, renewTimeout, e.setDirectoryAnswer)
	return nil
}

func (e *Exchange) finishGrant(now time.Time, answer *directoryAnswer) *Response {
	g, err := e.gateway, answer.err
	var grant auth.Grant
	if err == nil {
		grant, err = g.options.Keys.VerifyGrant(answer.grant)
	}
	switch {
	case errors.Is(err, topology.ErrRevoked) && e.isTokenUnchecked:
		return e.refuse(reasonCredentials, &wire.Refusal{Code: wire.CodeUnauthorized, Message: "the publish token has expired, and is revoked or its broadcast is no longer on air"})
	case errors.Is(err, topology.ErrRevoked):
		return e.refuse(reasonCredentials, &wire.Refusal{Code: wire.CodeUnauthorized, Message: topology.ErrRevoked.Error()})
	case err != nil && e.isTokenUnchecked: // the directory may be waiting for the origins' reports of this stream alone
		return e.refuseAsUnavailable(errNoDirectory)
	case err != nil && isRecent(now, g.directoryGrantedAt.Load(), grantTimeout):
		// The directory is only busy, and the newest request is served first.
		return e.refuseAsUnavailable(errNoDirectory)
	case err != nil:
		if !isRecent(now, g.directoryFailedAt.Swap(&now), directoryFailureCacheTime) {
			g.options.Logger.Warn("no grant from the directory", "stream", e.request.Stream, "error", err)
		}
		return e.refuseAsUnavailable(errNoDirectory)
	}
	g.directoryGrantedAt.Store(&now)
	return &Response{Grant: &wire.IngestGrant{Epoch: grant.Epoch, LastEpoch: grant.GetLastEpoch(), Grant: answer.grant}}
}

// startAttachment reserves capacity at this relay and shows originGrant to the halls. It returns nil if they decide.
func (e *Exchange) startAttachment(now time.Time, originGrant string) *Response {
	g, request := e.gateway, &e.request
	if !g.acceptsMove(now, request.Handoff) {
		return e.refuseAsUnavailable(g.explainRefusedMove())
	}
	s := &Session{
		stream: request.Stream, grant: request.Grant, originGrant: originGrant, broadcast: request.Broadcast, cost: budget.ComputeGatewayCost(&request.Broadcast),
		arrivedAt: e.receivedAt.Add(-e.waited), isAdmitted: e.isResume, hasNoAlternative: e.isResume && request.Handoff == "", wake: e.wake,
		ladder: request.Ladder, isResume: e.isResume, addedShard: e.addedShard, isBackfill: request.IsBackfill,
	}
	if request.Handoff == wire.HandoffUpstreamLost {
		s.handoffs.movedAt = now
	}
	hasReservation := e.isWithinReservation(originGrant)
	s.reservation = new(reservation)
	decision := s.reservation.admit(g.options.Capacity, Request{
		Stream: s.getAccountName(), Move: s.requestHandoff, Cost: s.getReservedCost(),
		Resume: e.isResume, Handoff: request.Handoff, Pinned: request.Pinned, Hops: request.Hops, Waited: e.waited, Early: e.early,
		PreviousTag: e.previousTag, HasReservation: hasReservation,
	}, e.findPreviousReservation())
	switch {
	case decision.Admit:
	case decision.RedirectURL != "":
		request.Hops++
		return &Response{Location: decision.RedirectURL + request.FormatTarget()}
	case decision.Unavailable:
		return e.refuseAsUnavailable(errNotAccepting)
	default:
		return e.queue(errRelaysFull, decision.RetryAfter, decision.EstimatedWait)
	}
	if !e.isResume && !hasReservation && g.isLinkFull(now) {
		s.reservation.release()
		return e.queueForOrigin(errLinkFull, minOriginHint)
	}
	if err := g.startSession(now, s, e.shardIndex); err != nil {
		s.reservation.release()
		return e.refuseAsUnavailable(err)
	}
	e.session = s
	e.setPhase(now, phaseOpening)
	return nil
}

// finishAttachment returns nil while the halls' answers are awaited.
func (e *Exchange) finishAttachment(now time.Time) *Response {
	g, s := e.gateway, e.session
	verdict := s.decideAdmission(now, now.Sub(e.phaseStartedAt))
	switch {
	case verdict.isAdmitted:
		kind := "open"
		if s.isBackfill {
			kind = "backfill"
		} else if e.isResume {
			kind = "resume"
		}
		g.metrics.accepts.WithLabelValues(kind).Inc()
		g.waiting.remove(s.stream)
		s.confirmAdmission()
		g.fenceEarlierShards(now, s)
		g.options.Logger.Info("broadcaster connected", "stream", s.stream, "epoch", s.broadcast.Epoch, "kind", kind, "declared_bitrate", s.broadcast.SumBitrates())
		s.logWarning()
		return &Response{Session: s}
	case verdict.failure != nil:
		g.finishSession(s, false)
		return e.refuse(verdict.failure.Code, verdict.failure)
	case verdict.retryAfter > 0:
		g.finishSession(s, true)
		if ladder := e.request.Ladder; ladder.AcceptLower || ladder.Continues != 0 { // it does not wait off air
			return e.queue(verdict.err, g.addJitter(verdict.retryAfter), 0)
		}
		s.shard.fullAt.Store(&now)
		return e.queueForOrigin(verdict.err, verdict.retryAfter)
	case verdict.err != nil:
		g.finishSession(s, false)
		return e.refuseAsUnavailable(verdict.err)
	}
	return nil
}

func (e *Exchange) refuse(reason string, refusal *wire.Refusal) *Response {
	e.gateway.metrics.refusals.WithLabelValues(refusal.Code, reason).Inc()
	e.recordRefusal(reason, refusal)
	return &Response{Refusal: refusal}
}

// RefuseToken counts and returns the refusal that followed Response.NeedsTokenCheck.
func (e *Exchange) RefuseToken(refusal *wire.Refusal) *Response {
	if refusal.Code == wire.CodeUnauthorized {
		return e.refuse(reasonCredentials, refusal)
	}
	return e.refuseAsUnavailable(errNoDirectory)
}

func (e *Exchange) refuseAsUnavailable(err *admissionError) *Response {
	hint := unavailableHint
	if e.isResume {
		hint = unavailableResumeHint
	}
	return e.refuse(err.reason, &wire.Refusal{
		Code: wire.CodeUnavailable, Message: err.message, Reason: err.reason,
		RetryAfterMillis: e.gateway.addJitter(hint).Milliseconds(),
	})
}

// RefuseMalformed counts and returns the refusal of a request that could not be parsed.
func (g *Gateway) RefuseMalformed(err error) *wire.Refusal {
	g.metrics.refusals.WithLabelValues(wire.CodeBadRequest, wire.CodeBadRequest).Inc()
	return &wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()}
}
