package edge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	unavailableRetryAfter   = 500 * time.Millisecond
	unknownStreamRetryAfter = time.Second
)

// Grant is an admitted viewer's reservation. Its holder must release it with admission.Controller.ReleaseViewer.
type Grant struct {
	SessionID   uint64
	Broadcast   segment.Broadcast
	Rendition   int // to be sent
	Requested   int
	Reservation admission.Reservation
	Fallbacks   []string
	Resumed     bool
}

// Outcome is the answer to a viewer's request. Exactly one field is set.
type Outcome struct {
	Grant       *Grant
	RedirectURL string // base URL; repeat the request there with one more hop
	Refusal     *wire.Refusal
}

func refuse(code string, retryAfter time.Duration, format string, arguments ...any) Outcome {
	return Outcome{Refusal: &wire.Refusal{Code: code, Message: fmt.Sprintf(format, arguments...), RetryAfterMillis: retryAfter.Milliseconds()}}
}

// Admit authenticates a viewer and decides its request, whichever protocol it
// speaks. A refusal for lack of capacity needs no other node.
func (e *Edge) Admit(ctx context.Context, request *wire.WatchRequest) Outcome {
	return e.admitWithStatus(ctx, request, e.Table.PeekStatus(request.Stream))
}

// admitWithStatus blocks only if status is pending.
func (e *Edge) admitWithStatus(ctx context.Context, request *wire.WatchRequest, status wire.Status) Outcome {
	now := time.Now()
	client, sessionID, err := e.authenticate(request, now)
	if err != nil {
		return refuseAccess(err)
	}
	if status.State == wire.StatePending && !client.Resume {
		switch e.Table.ScreenName(request.Stream) {
		case live.VerdictUnknown:
			status.State = wire.StateUnknown
		case live.VerdictOverLimit:
			return refuse(wire.CodeUnavailable, unavailableRetryAfter, "this relay has its limit of subscriptions to unconfirmed stream names")
		}
	}
	query := admission.ViewerRequest{Client: client, Stream: request.Stream, AcceptLower: request.AcceptLower, Current: request.Current}
	for {
		if status.State != wire.StatePending {
			if outcome := e.checkStatus(request, &query, &status); outcome.Refusal != nil {
				return outcome
			}
		} else if e.Upstream.IsIsolated() {
			return refuse(wire.CodeUnavailable, unavailableRetryAfter, "this relay reaches no upstream")
		}
		decision := e.Admission.AdmitViewer(now, &query)
		var fallbacks []string
		if decision.Action == admission.Admit {
			fallbacks = e.Admission.PickFallbacks()
		}

		if decision.Action != admission.Subscribe {
			e.metrics.decisions[decision.Action].Inc()
		}
		switch decision.Action {
		case admission.Admit:
			return Outcome{Grant: &Grant{
				SessionID: sessionID, Broadcast: status.Broadcast, Rendition: decision.Rendition, Requested: query.Requested,
				Reservation: query.GetReservation(decision.Rendition), Fallbacks: fallbacks, Resumed: client.Resume,
			}}
		case admission.Redirect:
			return Outcome{RedirectURL: decision.URL}
		case admission.Queue:
			return Outcome{Refusal: e.newQueueRefusal(request, client, decision, now)}
		case admission.Decline:
			return refuse(wire.CodeUnavailable, decision.RetryAfter, "this relay has no room")
		}
		if status = e.awaitStatus(ctx, request.Stream, client.Resume); status.State == wire.StatePending {
			return refuse(wire.CodeUnavailable, unavailableRetryAfter, "no upstream answered for stream %q", request.Stream)
		}
		query.Screened, now = true, time.Now()
	}
}

func (e *Edge) authenticate(request *wire.WatchRequest, now time.Time) (client admission.Client, sessionID uint64, err error) {
	client = admission.Client{Pinned: request.Pinned, Hops: request.Hops}
	if request.Ticket != "" {
		ticket, err := e.Keys.VerifyTicket(request.Ticket, request.Stream, now)
		switch {
		case err != nil:
			return client, 0, err
		case ticket.Kind == auth.TicketResume || ticket.Kind == auth.TicketDisplaced:
			client.Resume, client.Displaced, client.Handoff = true, ticket.Kind == auth.TicketDisplaced, request.Handoff
			return client, ticket.Session, nil
		case ticket.Kind != auth.TicketQueue:
			return client, 0, fmt.Errorf("ticket of kind %d is not a viewer's", ticket.Kind)
		}
		waited, early := ticket.GetQueueTimes(now)
		client.Waited, client.Early = max(waited, time.Millisecond), early
	}
	return client, rand.Uint64(), e.checkToken(request.Token, request.Stream)
}

// checkStatus refuses a stream that cannot be watched, and otherwise fills in query's costs.
func (e *Edge) checkStatus(request *wire.WatchRequest, query *admission.ViewerRequest, status *wire.Status) Outcome {
	switch {
	case e.Upstream.IsLost(request.Stream):
		return refuse(wire.CodeUnavailable, unavailableRetryAfter, "this relay has no upstream for stream %q", request.Stream)
	case status.State.IsOnAir():
	case !query.Resume:
		return refuse(wire.CodeUnknownStream, unknownStreamRetryAfter, "nobody is broadcasting stream %q", request.Stream)
	case status.State == wire.StateUnknown || status.Broadcast.Epoch < request.After.Epoch():
		return refuse(wire.CodeUnavailable, unavailableRetryAfter, "the origins do not know stream %q at present", request.Stream)
	default:
		outcome := refuse(wire.CodeEnded, 0, "the broadcast of stream %q is over", request.Stream)
		if request.After != 0 && request.After < status.LastSequence {
			outcome.Refusal.Gap = &wire.FinalGap{First: request.After + 1, Last: status.LastSequence}
		}
		return outcome
	}
	renditions := status.Broadcast.Renditions
	// A resuming viewer's rendition may have gone with an earlier broadcast.
	if request.Rendition != "" && status.Broadcast.FindRendition(request.Rendition) < 0 && !query.Resume {
		names := make([]string, len(renditions))
		for index, rendition := range renditions {
			names[index] = rendition.Name
		}
		return refuse(wire.CodeBadRequest, 0, "stream %q has no rendition %q, only %q", request.Stream, request.Rendition, names)
	}
	query.Requested = resolveRendition(&status.Broadcast, request.Rendition)
	query.Costs = computeCosts(renditions)
	return Outcome{}
}

// resolveRendition returns the index of the rendition called name, or of the highest.
func resolveRendition(broadcast *segment.Broadcast, name string) int {
	if index := broadcast.FindRendition(name); index >= 0 {
		return index
	}
	return len(broadcast.Renditions) - 1
}

func computeCost(rendition segment.Rendition) float64 {
	return budget.GetWireRate(rendition.Bitrate, 1, wire.SegmentOverhead)
}

func computeCosts(renditions []segment.Rendition) []float64 {
	costs := make([]float64, len(renditions))
	for index, rendition := range renditions {
		costs[index] = computeCost(rendition)
	}
	return costs
}

func (e *Edge) newQueueRefusal(request *wire.WatchRequest, client admission.Client, decision admission.Decision, now time.Time) *wire.Refusal {
	// An early retry keeps its ticket, and a displaced viewer keeps its right to resume.
	ticket := request.Ticket
	if client.Early == 0 && !client.Resume {
		ticket = e.Keys.SignTicket(auth.NewQueueTicket(now, client.Waited, decision.RetryAfter), request.Stream)
	}
	return &wire.Refusal{
		Code: wire.CodeQueued, Ticket: ticket,
		RetryAfterMillis: max(decision.RetryAfter.Milliseconds(), 1), EstimatedWaitMillis: decision.EstimatedWait.Milliseconds(),
	}
}

// statusSink passes on a stream's first definite status.
type statusSink chan wire.Status

func (s statusSink) HandleSegment(*live.Entry) {}

func (s statusSink) HandleStatus(status wire.Status) {
	if status.State != wire.StatePending {
		select {
		case s <- status:
		default:
		}
	}
}

// awaitStatus joins the stream's one upstream subscription and is woken by its answer.
func (e *Edge) awaitStatus(ctx context.Context, stream string, urgent bool) wire.Status {
	sink := make(statusSink, 1)
	defer e.Table.Subscribe(stream, live.Lease{Urgent: urgent}, sink).Close()
	select {
	case status := <-sink:
		return status
	case <-ctx.Done():
	case <-time.After(timing.StatusTimeout):
	}
	return wire.Status{}
}
