package hls

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// joinWireSize is the egress of a connection and of a short response's head.
const joinWireSize = 4*budget.AckCost + 380

// FormatEntryPath returns the path of a stream's multivariant playlist.
func FormatEntryPath(stream string) string { return streamPrefix + stream + "/" + entryName }

// handleJoin admits a viewer, and answers with a multivariant playlist whose URLs carry its session.
func (s *Server) handleJoin(w http.ResponseWriter, r *http.Request) {
	s.Limiter.Charge(time.Now(), joinWireSize)
	w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
	request, err := wire.ParseWatchRequest(r.PathValue("stream"), r.URL.RawQuery)
	if err != nil {
		(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()}).WriteResponse(w)
		return
	}
	request.Token = auth.GetRequestToken(r)
	isMovable, relayIndex := r.URL.Query().Get("steering") == "1", s.getRelayIndex()
	if s.Self.Tier == topology.TierCloud && !isMovable {
		// The player may be one that reloads from its first address for ever, so that must not be a rented node.
		if target := relayIndex.drawOwned(uint64(getInstant())); target != nil {
			redirectJoin(w, r, target.PublicURL, request.Hops)
		} else {
			(&wire.Refusal{Code: wire.CodeUnavailable, Message: "no owned relay is usable", RetryAfterMillis: 1000}).WriteResponse(w)
		}
		return
	}
	outcome := s.Admit(r.Context(), &request)
	grant := outcome.Grant
	switch {
	case outcome.Refusal != nil:
		outcome.Refusal.WriteResponse(w)
	case grant == nil:
		redirectJoin(w, r, outcome.RedirectURL, request.Hops)
	case grant.Broadcast.Format != segment.FormatFMP4:
		s.releaseReservation(grant.Reservation)
		message := fmt.Sprintf("stream %q has format %q, and HLS needs %q", request.Stream, grant.Broadcast.Format, segment.FormatFMP4)
		(&wire.Refusal{Code: wire.CodeBadRequest, Message: message}).WriteResponse(w)
	default:
		claim := claim{id: grant.SessionID >> claimIDShift, ceiling: grant.Rendition, isMovable: isMovable, issuedAt: time.Now()}
		ticket := claim.signTicket(s.Keys, request.Stream)
		s.addSession(strings.Clone(request.Stream), ticket, claim, grant)
		body := relayIndex.renderMultivariant(&s.Self, request.Stream, ticket, claim, grant.Broadcast.Renditions)
		s.Limiter.Charge(time.Now(), budget.GetWireSize(len(body)))
		w.Header().Set("Content-Type", PlaylistType)
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		w.Write(body) // a session that is never polled expires
	}
}

func redirectJoin(w http.ResponseWriter, r *http.Request, baseURL string, hopCount int) {
	query := r.URL.Query()
	query.Set("hops", strconv.Itoa(hopCount+1))
	if token := auth.GetRequestToken(r); token != "" {
		query.Set("token", token) // clients drop the Authorization header when the host changes
	}
	w.Header().Set("Location", baseURL+r.URL.EscapedPath()+"?"+query.Encode())
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusTemporaryRedirect)
}
