// Package whip serves the WebRTC-HTTP ingestion protocol (RFC 9725), and the status of each session that a page needs
// to follow a queue or a drain. docs/reference/encoders.md describes both.
package whip

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/webrtcinput"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	offerType    = "application/sdp"
	fragmentType = "application/trickle-ice-sdpfrag"
	// RelaysHeader lists the base URLs of other relays that may take a seller, separated by commas.
	RelaysHeader = "Vokalo-Ingest-Relays"
	// previousEpochHeader, in an offer that a sender makes by itself, is Status.LastEpoch of its previous session.
	previousEpochHeader = "Vokalo-Previous-Epoch"

	// maxBodySize is five times a browser's offer with all of its codecs and candidates.
	maxBodySize = 64 << 10
	bodyTimeout = 10 * time.Second
	retryDelay  = time.Second
)

// FormatPath returns the path to which a sender of stream POSTs its offer.
func FormatPath(stream string) string { return "/v1/streams/" + stream + "/whip" }

// Request is a sender that asks to publish.
type Request struct {
	Stream, Token, RawQuery string
	// Source is not read before the sender is authorized and admitted. Its first read negotiates the connection.
	Source  media.Source
	OnEvent func(client.PublisherEvent)
}

// Server serves WHIP on one relay.
type Server struct {
	// Listener is nil on a relay that only refers senders to others.
	Listener *webrtcinput.Listener
	// Publish returns when the request's source has ended, or with a *wire.Refusal.
	Publish func(context.Context, Request) error
	// CheckReconnection refuses an authorized sender whose previous session was ended or taken over.
	CheckReconnection func(ctx context.Context, stream, token string, lastEpoch uint32) *wire.Refusal
	// ListRelays returns the value of RelaysHeader.
	ListRelays func() []string
	// IsDraining reports whether senders should move to another relay.
	IsDraining func() bool
	// CountViewers returns the audience of a stream that ListStreams has returned.
	CountViewers func(stream string) int

	sessions sessionTable
}

// AddRoutes serves sessions that last until ctx ends.
func (s *Server) AddRoutes(ctx context.Context, mux routing.Registrar) {
	endpoint := FormatPath("{stream}")
	addRoute := func(pattern string, handle http.HandlerFunc) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
			header := w.Header()
			header.Set("Access-Control-Allow-Origin", "*")
			header.Set("Access-Control-Expose-Headers", "Location, ETag, Retry-After, "+RelaysHeader)
			header.Set("Cache-Control", "no-store")
			header.Set(RelaysHeader, strings.Join(s.ListRelays(), ","))
			handle(w, request)
		})
	}
	addRoute("POST "+endpoint, func(w http.ResponseWriter, request *http.Request) { s.serveOffer(ctx, w, request) })
	addRoute("GET "+endpoint, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	for method, handle := range map[string]func(http.ResponseWriter, *http.Request, *session){
		http.MethodGet: s.serveStatus, http.MethodPatch: serveFragment, http.MethodDelete: serveEnd,
	} {
		addRoute(method+" "+endpoint+"/{session}", func(w http.ResponseWriter, request *http.Request) {
			if found := s.sessions.find(request.PathValue("stream"), request.PathValue("session")); found != nil {
				handle(w, request, found)
			} else {
				(&wire.Refusal{Code: wire.CodeNotFound, Message: "this relay has no such session"}).WriteResponse(w)
			}
		})
	}
}

// ListStreams returns the streams that have a session, in name order.
func (s *Server) ListStreams() []string { return s.sessions.listStreams() }

func (s *Server) serveOffer(ctx context.Context, w http.ResponseWriter, request *http.Request) {
	if s.Listener == nil {
		const message = "this relay has no relay.whip_listen: publish to a relay that has"
		(&wire.Refusal{Code: wire.CodeUnavailable, Message: message}).WriteResponse(w)
		return
	}
	offer, isRead := readBody(w, request, offerType)
	if !isRead {
		return
	}
	previousEpoch, err := strconv.ParseUint(cmp.Or(request.Header.Get(previousEpochHeader), "0"), 10, 32)
	if err != nil {
		writeProblem(w, http.StatusBadRequest, previousEpochHeader+" is not an epoch")
		return
	}
	token := auth.GetRequestToken(request)
	opened := &session{
		server: s, id: rand.Text(), stream: request.PathValue("stream"), offer: offer,
		tokenBitrate: auth.PeekPublishRight(token).Bitrate, answered: make(chan struct{}),
	}
	if previousEpoch != 0 {
		opened.checkReconnection = func() *wire.Refusal {
			return s.CheckReconnection(ctx, opened.stream, token, uint32(previousEpoch))
		}
	}
	opened.finishAnswer = sync.OnceFunc(func() { close(opened.answered) })
	go opened.run(ctx, Request{Stream: opened.stream, Token: token, RawQuery: request.URL.RawQuery})
	<-opened.answered
	if opened.offerErr != nil {
		writeError(w, opened.offerErr)
		return
	}
	w.Header().Set("Location", FormatPath(opened.stream)+"/"+opened.id)
	w.Header().Set("Accept-Patch", fragmentType)
	writeDescription(w, http.StatusCreated, offerType, opened.answer, opened.peer)
}

func (s *Server) serveStatus(w http.ResponseWriter, _ *http.Request, found *session) {
	status := found.getStatus()
	status.IsDraining, status.ViewerCount = s.IsDraining(), s.CountViewers(found.stream)
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(status) // a write error means that the client has left
}

func serveEnd(w http.ResponseWriter, _ *http.Request, found *session) {
	found.peer.End()
	w.WriteHeader(http.StatusOK)
}

// serveFragment serves trickle ICE and ICE restarts.
func serveFragment(w http.ResponseWriter, request *http.Request, found *session) {
	fragment, isRead := readBody(w, request, fragmentType)
	if !isRead {
		return
	}
	condition := strings.Trim(request.Header.Get("If-Match"), `"`)
	switch {
	case found.getStatus().State == stateEnded:
		(&wire.Refusal{Code: wire.CodeNotFound, Message: "the session has ended"}).WriteResponse(w)
	case condition != "" && condition != "*" && condition != found.peer.GetICESession():
		writeProblem(w, http.StatusPreconditionFailed, "If-Match names an earlier ICE session")
	case !found.updateLimiter.Allow():
		writeError(w, &wire.Refusal{Code: wire.CodeUnavailable, Message: "the session gets too many PATCH requests"})
	default:
		if answer, err := found.peer.UpdateICE(fragment); err != nil {
			writeError(w, err)
		} else if answer == "" {
			w.WriteHeader(http.StatusNoContent)
		} else {
			writeDescription(w, http.StatusOK, fragmentType, answer, found.peer)
		}
	}
}

// readBody answers the request itself if it reports false.
func readBody(w http.ResponseWriter, request *http.Request, expectedType string) (body string, isRead bool) {
	if contentType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); contentType != expectedType {
		writeProblem(w, http.StatusUnsupportedMediaType, "expected Content-Type: "+expectedType)
		return "", false
	}
	http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
	content, err := io.ReadAll(http.MaxBytesReader(w, request.Body, maxBodySize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		writeProblem(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body exceeds %d KiB", maxBodySize>>10))
	} else if err != nil {
		writeProblem(w, http.StatusBadRequest, "the body is incomplete")
	}
	return string(content), err == nil
}

func writeDescription(w http.ResponseWriter, status int, contentType, text string, peer *webrtcinput.Peer) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", fmt.Sprint(len(text)))
	w.Header().Set("ETag", `"`+peer.GetICESession()+`"`)
	w.WriteHeader(status)
	io.WriteString(w, text)
}

// writeError sends an error of the negotiation, or a *wire.Refusal.
func writeError(w http.ResponseWriter, err error) {
	if errors.Is(err, webrtcinput.ErrMalformed) {
		writeProblem(w, http.StatusBadRequest, err.Error())
		return
	} else if _, isUnsupported := errors.AsType[*media.InputError](err); isUnsupported {
		writeProblem(w, http.StatusUnprocessableEntity, err.Error())
		return
	}
	refusal := *convertToRefusal(err)
	if refusal.Code == wire.CodeUnavailable && refusal.RetryAfterMillis == 0 {
		refusal.RetryAfterMillis = retryDelay.Milliseconds()
	} else if refusal.Code == wire.CodeUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	refusal.WriteResponse(w)
}

func convertToRefusal(err error) *wire.Refusal {
	if refusal, isRefusal := errors.AsType[*wire.Refusal](err); isRefusal {
		return refusal
	}
	return &wire.Refusal{Code: wire.CodeUnavailable, Message: err.Error()}
}

// writeProblem sends the body of a bad request with a status that RFC 9725 prescribes.
func writeProblem(w http.ResponseWriter, status int, message string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(wire.Refusal{Code: wire.CodeBadRequest, Message: message})
}
