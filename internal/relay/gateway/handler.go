package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	grantTimeout = 1500 * time.Millisecond
	renewTimeout = 200 * time.Millisecond
	// directoryFailureMemory is how long after a failed grant others are refused without waiting.
	directoryFailureMemory = 500 * time.Millisecond

	unavailableHint       = time.Second
	unavailableResumeHint = 300 * time.Millisecond
)

// arrival is one request, and what its ticket proves.
type arrival struct {
	wire.IngestRequest
	now         time.Time
	shardIndex  int
	isResume    bool
	hasHeadroom bool // the grant limits the bitrates
	waited      time.Duration
	early       time.Duration
}

// ServeHTTP answers a request for a grant, or attaches a broadcast.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if refusal := g.serveRequest(w, request); refusal != nil {
		g.metrics.refusals.WithLabelValues(refusal.Code).Inc()
		refusal.WriteResponse(w)
	}
}

// serveRequest writes a response unless it returns a refusal.
func (g *Gateway) serveRequest(w http.ResponseWriter, request *http.Request) *wire.Refusal {
	parsed, err := wire.ParseIngestRequest(request.PathValue("stream"), request)
	if err != nil {
		return &wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()}
	}
	a := &arrival{IngestRequest: parsed, now: time.Now()}
	tokenIssuedAt, err := g.authenticate(a, auth.GetRequestToken(request))
	if err != nil {
		return &wire.Refusal{Code: wire.CodeUnauthorized, Message: err.Error()}
	}
	view := g.options.Directory.GetView()
	if view == nil || view.ShardCount == 0 {
		return a.refuseAsUnavailable("this relay has not heard from the directory yet")
	}
	a.shardIndex = topology.GetShard(a.Stream, view.ShardCount)
	// Every other request asks the origins: only they know the queue's order, and whose stream is still on air.
	if a.early > 0 && g.wasShardFull(a.shardIndex) {
		return g.queue(a, errShardFull.Error(), min(a.early, maxOriginHint), 0)
	}
	if a.Grant == "" {
		return g.serveGrant(request.Context(), w, a, tokenIssuedAt)
	}
	if refusal := checkTermination(view, a.Stream, a.Broadcast.Epoch); refusal != nil {
		return refusal
	}
	return g.serveAttachment(request.Context(), w, a)
}

func (a *arrival) refuseAsUnavailable(message string) *wire.Refusal {
	hint := unavailableHint
	if a.isResume {
		hint = unavailableResumeHint
	}
	return &wire.Refusal{Code: wire.CodeUnavailable, Message: message, RetryAfterMillis: addJitter(hint).Milliseconds()}
}

// serveGrant commits the stream's next epoch. The grant fences nobody until it is attached.
func (g *Gateway) serveGrant(ctx context.Context, w http.ResponseWriter, a *arrival, tokenIssuedAt time.Time) *wire.Refusal {
	const message = "the directory is unavailable, so a new broadcast cannot start yet"
	if isRecent(g.directoryFailedAt.Load(), directoryFailureMemory) {
		return a.refuseAsUnavailable(message)
	}
	grantContext, cancel := context.WithTimeout(ctx, grantTimeout)
	defer cancel()
	encoded, err := g.options.Directory.OpenBroadcast(grantContext, a.Stream, tokenIssuedAt)
	var grant auth.Grant
	if err == nil {
		grant, err = g.options.Keys.VerifyGrant(encoded)
	}
	switch {
	case errors.Is(err, topology.ErrRevoked):
		return &wire.Refusal{Code: wire.CodeUnauthorized, Message: topology.ErrRevoked.Error()}
	case err != nil:
		if ctx.Err() == nil && !isRecent(g.directoryFailedAt.Swap(new(time.Now())), directoryFailureMemory) {
			g.options.Logger.Warn("no grant from the directory", "stream", a.Stream, "error", err)
		}
		return a.refuseAsUnavailable(message)
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(wire.IngestGrant{Epoch: grant.Epoch, Grant: encoded}) // a write error means that the client has left
	return nil
}

// renewGrant returns the grant to show the halls. A queued takeover gets the present headroom, since the one in its
// grant would keep it queued after the load has fallen. Without the directory, the earlier one applies.
func (g *Gateway) renewGrant(ctx context.Context, a *arrival) string {
	if !a.hasHeadroom || a.isResume || a.waited == 0 {
		return a.Grant
	}
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	if renewed, err := g.options.Directory.RenewGrant(ctx, a.Grant); err == nil {
		return renewed
	}
	return a.Grant
}

// serveAttachment reserves capacity at this relay and then at the halls, and upgrades the connection.
func (g *Gateway) serveAttachment(ctx context.Context, w http.ResponseWriter, a *arrival) *wire.Refusal {
	if ctx.Err() != nil {
		return a.refuseAsUnavailable("the broadcaster has left") // it lost a race, or this relay was paused
	}
	s := &session{
		stream: a.Stream, grant: a.Grant, originGrant: g.renewGrant(ctx, a), broadcast: a.Broadcast, cost: ComputeCost(&a.Broadcast), arrivedAt: a.now.Add(-a.waited),
		isAdmitted: a.isResume, hasNoAlternative: a.isResume && a.Handoff == "", wake: make(chan struct{}, 1),
	}
	if a.Handoff == wire.HandoffUpstreamLost {
		s.escape.movedAt = a.now
	}
	decision := g.options.Capacity.Admit(Request{
		Cost: s.cost, Resume: a.isResume, Handoff: a.Handoff, Pinned: a.Pinned, Hops: a.Hops, Waited: a.waited, Early: a.early,
	})
	switch {
	case decision.Admit:
	case decision.RedirectURL != "":
		a.Hops++
		w.Header().Set("Location", decision.RedirectURL+a.FormatTarget())
		w.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	case decision.Unavailable:
		return a.refuseAsUnavailable("this relay takes no broadcasters now")
	default:
		return g.queue(a, "no relay has capacity for this broadcast", decision.RetryAfter, decision.EstimatedWait)
	}
	if err := g.startSession(s, a.shardIndex); err != nil {
		g.options.Capacity.Release(s.cost)
		return a.refuseAsUnavailable(err.Error())
	}
	if err := s.waitForHalls(ctx); err != nil {
		hint, reason := s.getRetryHint()
		g.finishSession(s, err == errShardFull)
		if refusal, isRefusal := errors.AsType[*wire.Refusal](err); isRefusal {
			return refusal
		} else if err == errShardFull {
			s.shard.fullAt.Store(new(time.Now()))
			return g.queueForOrigin(a, hint, reason)
		}
		return a.refuseAsUnavailable(err.Error())
	}
	socket, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		g.finishSession(s, false)
		return &wire.Refusal{Code: wire.CodeBadRequest, Message: "the connection cannot be upgraded; use HTTP/1.1"}
	}
	socket.SetDeadline(time.Time{})
	kind := "open"
	if a.isResume {
		kind = "resume"
	}
	g.metrics.accepts.WithLabelValues(kind).Inc()
	// Returning frees the HTTP server's buffers and the stack that signature checks have grown.
	go func() { g.finishSession(s, s.serve(g.lifetime, g.prepareSocket(socket))) }()
	return nil
}
