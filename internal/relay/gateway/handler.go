package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ServeHTTP answers a request for a grant, or attaches a broadcast.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	parsed, err := wire.ParseIngestRequest(request.PathValue("stream"), request)
	if err != nil {
		g.RefuseMalformed(err).WriteResponse(w)
		return
	}
	defer g.addWorker()()
	parsed.Token = auth.GetRequestToken(request)
	wake := make(chan struct{}, 1)
	signal := func() { alarm.Signal(wake) }
	exchange := g.NewExchange(parsed, signal)
	response := waitForResponse(request.Context(), exchange, wake)
	if response != nil && response.NeedsTokenCheck {
		if refusal := g.directory.AuthorizePublisher(request.Context(), parsed.Stream, parsed.Token); refusal != nil {
			response = exchange.RefuseToken(refusal)
		} else {
			response = waitForResponse(request.Context(), g.NewExchange(parsed, signal), wake)
		}
	}
	switch {
	case response == nil || response.NeedsTokenCheck:
		(&wire.Refusal{Code: wire.CodeUnavailable, Message: "the request was cancelled"}).WriteResponse(w)
	case response.Refusal != nil:
		response.Refusal.WriteResponse(w)
	case response.Location != "":
		w.Header().Set("Location", response.Location)
		w.WriteHeader(http.StatusTemporaryRedirect)
	case response.Grant != nil:
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		json.NewEncoder(w).Encode(response.Grant) // a write error means that the client has left
	default:
		g.upgradeConnection(w, response.Session, wake)
	}
}

// waitForResponse returns nil if ctx ends first: the broadcaster got an answer from another relay, or this one was paused.
func waitForResponse(ctx context.Context, exchange *forwarding.Exchange, wake <-chan struct{}) *forwarding.Response {
	for ctx.Err() == nil {
		response, deadline := exchange.Poll(time.Now())
		if response != nil {
			return response
		}
		select {
		case <-ctx.Done():
		case <-wake:
		case <-time.After(time.Until(deadline)):
		}
	}
	exchange.Cancel()
	return nil
}

func (g *Gateway) upgradeConnection(w http.ResponseWriter, session *forwarding.Session, wake chan struct{}) {
	socket, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		session.Close(forwarding.CloseDisconnected)
		g.RefuseMalformed(errors.New("the connection cannot be upgraded; use HTTP/1.1")).WriteResponse(w)
		return
	}
	socket.SetDeadline(time.Time{})
	g.workers.Add(1) // the request is a worker, so the counter is not zero
	// Returning frees the HTTP server's buffers and the stack that signature checks have grown.
	go func() {
		defer g.workers.Done()
		g.serveSession(session, socket, wake)
	}()
}
