package edge

import (
	"cmp"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	unavailableRetryAfter   = 500 * time.Millisecond
	unknownStreamRetryAfter = time.Second

	// partWriteRate is the ledger.Cost.WriteRate of a viewer that is sent parts.
	partWriteRate = segment.NominalPartRate - 1
)

// Acceptance is an admitted viewer's entry and terms. Its holder must pass Entry to admission.Controller.Release.
type Acceptance struct {
	SessionID uint64
	Broadcast segment.Broadcast
	Rendition int // to be sent
	Requested int
	Entry     *ledger.Entry
	Fallbacks []string
	Resumed   bool

	pathLimit pathLimit // that Requested is within
}

// Outcome is the answer to a viewer's request. Exactly one field is set.
type Outcome struct {
	Acceptance  *Acceptance
	RedirectURL string // base URL; repeat the request there with one more hop
	Refusal     *wire.Refusal
}

func refuse(code string, retryAfter time.Duration, format string, arguments ...any) Outcome {
	message := fmt.Sprintf(format, arguments...)
	return Outcome{Refusal: &wire.Refusal{Code: code, Message: message, RetryAfterMillis: retryAfter.Milliseconds()}}
}

func refuseAsUnavailable(format string, arguments ...any) Outcome {
	return refuse(wire.CodeUnavailable, unavailableRetryAfter, format, arguments...)
}

// Join is a viewer's request between two calls of Decide. The caller sets the exported fields.
type Join struct {
	Request *wire.WatchRequest
	// Price returns the cost of a viewer of another protocol, and its rate in each rendition. It is nil for a native
	// one.
	Price func(renditions []segment.Rendition) (ledger.Cost, []float64)
	// StaysAtCDN says that the player cannot be brought back from a CDN.
	StaysAtCDN bool
	// IsRevocable is admission.ViewerRequest.IsRevocable.
	IsRevocable bool
	// Path is that of the viewer's connection.
	Path delivery.Path

	reservation     live.Reservation // what it waits for, or has waited for
	overflowRefusal *wire.Refusal    // set once the viewer is to go to a CDN

	// verdictDeadline is set while it waits for admission.Controller.JudgeFailover.
	verdictDeadline time.Time

	query       admission.ViewerRequest
	sessionID   uint64
	ticket      auth.Ticket // of the request, or zero
	ticketEpoch uint16
	isLowered   bool              // according to its ticket
	tokenErr    error             // set if only its queue ticket excuses its expired token
	broadcast   segment.Broadcast // that query's rendition indexes refer to

	resumedEpoch uint32 // see findResumedEpoch
}

// IsResume reports, after the first Decide, whether the viewer was admitted earlier.
func (j *Join) IsResume() bool { return j.query.Resume }

// Decide answers a viewer's request, given its stream's status here. The zero Outcome means that the viewer may fit,
// but that status is pending or its rendition needs a reservation. The caller then calls Decide again once the sources
// have answered, or after timing.StatusTimeout. It waits at most once for each. Before those, a resume may wait for
// awaitVerdict.
func (c *Core) Decide(join *Join, status wire.Status) Outcome {
	var outcome Outcome
	if join.overflowRefusal == nil {
		outcome = c.decide(join, &status)
	}
	if refusal := outcome.Refusal; refusal != nil && refusal.Code == wire.CodeQueued && join.query.CanOverflow {
		join.overflowRefusal = refusal
	}
	if join.overflowRefusal != nil {
		outcome = c.offerCDN(join, &status)
	}
	if outcome.Refusal != nil && outcome.Refusal.CDN == "" {
		c.metrics.refusals.WithLabelValues(outcome.Refusal.Code).Inc()
	}
	return outcome
}

func (c *Core) decide(join *Join, status *wire.Status) Outcome {
	now, request, query := c.now(), join.Request, &join.query
	if !query.IsRepeated {
		if err := c.authenticate(join, now); err != nil {
			return refuseAccess(err)
		}
		if outcome := c.screenByUpstream(join, now); outcome.Refusal != nil {
			return outcome
		}
		if c.awaitVerdict(join, now) {
			return Outcome{}
		}
		if status.State == wire.StatePending && !query.Resume {
			switch c.Table.ScreenName(request.Stream) {
			case live.VerdictUnknown:
				status.State = wire.StateUnknown
			case live.VerdictOverLimit:
				return refuseAsUnavailable("this relay has its limit of subscriptions to unconfirmed stream names")
			}
		}
	}
	switch {
	case status.State != wire.StatePending:
		if outcome := c.checkStatus(join, status); outcome.Refusal != nil {
			return outcome
		}
	case query.IsRepeated:
		return refuseAsUnavailable("no upstream answered for stream %q", request.Stream)
	case c.Upstream.IsIsolated():
		return refuseAsIsolated()
	}
	if join.tokenErr != nil && c.Admission.IsTicketRedeemed(query.TicketID) {
		return refuseAccess(join.tokenErr)
	}
	query.CanOverflow = c.canOverflow(request) && c.hasCDNCopy(request, status, now)
	decision := c.admitWithReservations(join, now)
	if decision.Action == admission.Subscribe {
		query.IsRepeated = true
		return Outcome{}
	}
	c.metrics.decisions[decision.Action].Inc()
	if status.State == wire.StateEnded && decision.Action != admission.Admit && decision.Action != admission.Redirect {
		return refuseAsEnded(request, status.LastSequence)
	}
	switch decision.Action {
	case admission.Admit:
		sessionID, _ := splitSession(join.sessionID)
		return Outcome{Acceptance: &Acceptance{
			SessionID: sessionID, Broadcast: join.broadcast,
			Rendition: decision.Rendition, Requested: query.Requested,
			Entry: decision.Entry, Fallbacks: c.Admission.PickFallbacks(), Resumed: query.Resume,
			pathLimit: join.newPathLimit(),
		}}
	case admission.Redirect:
		request.IsDisplaced = query.MayBeLowered // the target may get too few resumes to know the size of the loss
		return Outcome{RedirectURL: decision.URL}
	case admission.Queue:
		return Outcome{Refusal: c.newQueueRefusal(join, decision, now)}
	}
	return refuseAsUnavailable("this relay is not accepting, or has no free capacity for stream %q", request.Stream)
}

// IsUnknownTarget reports whether target is a viewer's request that is certain to be refused, and so ranks below first
// attempts. Either Table.ScreenName rules its stream out, or it comes before the hint of its queue ticket.
func (c *Core) IsUnknownTarget(target string) bool {
	request, isValid := wire.ParseWatchTarget(target)
	if !isValid {
		return false
	}
	return c.isEarly(&request) || c.Table.ScreenName(request.Stream) == live.VerdictUnknown
}

// authenticate fills in join's query and session ID.
func (c *Core) authenticate(join *Join, now time.Time) error {
	request, query := join.Request, &join.query
	*query = admission.ViewerRequest{
		Client:      admission.Client{Stream: request.Stream, Pinned: request.Pinned, Hops: request.Hops},
		AcceptLower: request.AcceptLower, Current: request.Current, IsRevocable: join.IsRevocable,
		RoundTrip: join.Path.MinRoundTrip,
	}
	query.CanOverflow = c.canOverflow(request)
	if join.Price != nil {
		query.Cost, _ = join.Price(nil)
	}
	if request.Ticket != "" {
		ticket, err := c.Keys.VerifyTicket(request.Ticket, request.Stream, now)
		join.ticket = ticket
		switch {
		case err != nil:
			return err
		case ticket.Kind == auth.TicketResume || ticket.Kind == auth.TicketDisplaced:
			query.Resume, query.Handoff = true, request.Handoff
			query.Displaced = ticket.Kind == auth.TicketDisplaced
			join.sessionID, query.Previous = splitSession(ticket.Session)
			join.ticketEpoch, join.isLowered = ticket.Epoch, ticket.Session&loweredBit != 0
			query.ReplacesSession = join.Price == nil && c.isAttached(join.sessionID)
			return nil
		case ticket.Kind != auth.TicketQueue:
			return fmt.Errorf("ticket of kind %d is not a viewer's", ticket.Kind)
		}
		waited, early := ticket.GetQueueTimes(now)
		query.Waited, query.Early, query.TicketID = max(waited, time.Millisecond), early, ticket.Session
		query.Estimate, query.TicketDelay = getRemainingEstimate(ticket, now), now.Sub(ticket.NotBefore)
	}
	join.sessionID = c.drawID()
	err := c.checkToken(request.Token, request.Stream)
	if err != nil && request.Ticket != "" && c.Keys.PermitsWaitingViewer(request.Token, request.Stream, now) {
		join.tokenErr = err
		return nil
	}
	return err
}

// loweredBit of a resume ticket's auth.Ticket.Session is ledger.Cost.IsLowered. Older tickets have a random bit there,
// which can only bring an upgrade forward.
const loweredBit = admission.TagMask + 1

// splitSession decodes the auth.Ticket.Session of a resume ticket, whose low bits name its issuer.
func splitSession(value uint64) (sessionID uint64, issuer admission.Tag) {
	return value &^ (admission.TagMask | loweredBit), admission.Tag(value & admission.TagMask)
}

// refuseUnknownStream gives a viewer with a token a ticket, so that its wait for the seller outlasts the token. The
// ticket keeps the position in the queue that the viewer had, and does not advance it.
func (c *Core) refuseUnknownStream(join *Join) Outcome {
	stream := join.Request.Stream
	outcome := refuse(wire.CodeUnknownStream, unknownStreamRetryAfter, "nobody is broadcasting stream %q", stream)
	if join.Request.Token != "" {
		ticket := auth.NewQueueTicket(c.now(), min(join.ticket.Waited, join.query.Waited), 0)
		ticket.Session = cmp.Or(join.query.TicketID, join.sessionID)
		outcome.Refusal.Ticket = c.Keys.SignTicket(ticket, stream)
	}
	return outcome
}

// checkStatus refuses a stream that cannot be watched, and otherwise fills in query's rates.
func (c *Core) checkStatus(join *Join, status *wire.Status) Outcome {
	request, query := join.Request, &join.query
	var isCertain bool
	join.resumedEpoch, isCertain = c.findResumedEpoch(join, status)
	if !isCertain && status.Broadcast.Epoch != 0 && c.mayLagResume(join, status) {
		return refuseAsUnavailable("this relay may not have the latest status of stream %q yet", request.Stream)
	}
	c.selectEndedShow(join, status)
	switch {
	case c.Upstream.IsLost(request.Stream):
		return refuseAsUnavailable("this relay has no upstream for stream %q", request.Stream)
	case query.Resume && status.FollowsShowOf(join.resumedEpoch):
		return refuseAsEnded(request, segment.NewSequence(status.Show, 0)-1)
	case status.State.IsOnAir():
	case !query.Resume:
		return c.refuseUnknownStream(join)
	case status.State == wire.StateUnknown || status.Broadcast.Epoch < max(request.After.Epoch(), join.resumedEpoch):
		return refuseAsUnavailable("the origins do not know stream %q at present", request.Stream)
	case !c.canSendLastSegments(join, status) && !join.isHandoffAtEnd(status):
		return refuseAsEnded(request, status.LastSequence)
	}
	join.selectBroadcast(status)
	query.Requested = ResolveRendition(&join.broadcast, request.Rendition)
	if join.Price != nil {
		query.Cost, query.Rates = join.Price(join.broadcast.Renditions)
		return Outcome{}
	}
	join.limitToPath()
	query.Cost = ledger.Cost{Kind: ledger.KindViewer, IsLowered: join.isLowered && request.AcceptLower}
	if request.Parts {
		query.Cost.WriteRate = partWriteRate
	}
	query.Rates = computeRates(join.broadcast.Renditions, request.Parts)
	return Outcome{}
}

// selectBroadcast sets the broadcast that the viewer is admitted to. A resume's current rendition is an index into
// the ladder of its ticket. If that is the previous broadcast, the viewer finishes it and then follows the change like
// any other.
func (j *Join) selectBroadcast(status *wire.Status) {
	query, previous := &j.query, &status.Previous
	j.broadcast, query.Current = status.Broadcast, j.Request.Current
	if j.Request.IsCurrentUnknown && !j.Request.AcceptLower {
		query.Current = segment.MaxRenditions - 1
	}
	switch {
	case j.ticketEpoch == 0 || j.ticketEpoch == uint16(status.Broadcast.Epoch):
	case previous.Epoch == 0 || j.ticketEpoch != uint16(previous.Epoch):
		query.Current = segment.MaxRenditions - 1 // only the requested rendition is certain not to be lower
	case query.Displaced:
		current := previous.Renditions[min(query.Current, len(previous.Renditions)-1)]
		query.Current = status.Broadcast.FindSuccessor(current)
	default:
		j.broadcast = *previous
	}
}

// ResolveRendition returns the index of the rendition called name, or of the highest: a broadcaster may add that one
// later.
func ResolveRendition(broadcast *segment.Broadcast, name string) int {
	if index := broadcast.FindRendition(name); index >= 0 {
		return index
	}
	return len(broadcast.Renditions) - 1
}

func computeRates(renditions []segment.Rendition, hasParts bool) []float64 {
	rates := make([]float64, len(renditions))
	for index, rendition := range renditions {
		rates[index] = budget.ComputeViewerCost(rendition.Bitrate, hasParts)
	}
	return rates
}

func (c *Core) newQueueRefusal(join *Join, decision admission.Decision, now time.Time) *wire.Refusal {
	// An early retry keeps its ticket, and a displaced viewer keeps its right to resume.
	ticket, query := join.Request.Ticket, &join.query
	if query.Early == 0 && !query.Resume {
		renewed := auth.NewQueueTicket(now, query.Waited, decision.RetryAfter)
		renewed.Epoch = encodeEstimate(decision)
		renewed.Session = cmp.Or(query.TicketID, join.sessionID)
		ticket = c.Keys.SignTicket(renewed, query.Stream)
	} else if renewed := join.ticket; query.Resume && now.Sub(renewed.NotBefore) > auth.TicketLifetime/2 {
		renewed.NotBefore = now
		ticket = c.Keys.SignTicket(renewed, query.Stream)
	}
	return &wire.Refusal{
		Code: wire.CodeQueued, Ticket: ticket,
		RetryAfterMillis:    max(decision.RetryAfter.Milliseconds(), 1),
		EstimatedWaitMillis: decision.EstimatedWait.Milliseconds(),
	}
}
