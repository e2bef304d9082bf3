package hls

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// blockTimeout is three target durations.
	blockTimeout = 3 * time.Second
	// maxBlockAhead is how far beyond its last segment a playlist may be requested.
	maxBlockAhead = 2

	commonHeaders = "Access-Control-Allow-Origin: *\r\nCache-Control: no-store\r\n"
	closeHeader   = "Connection: close\r\n"
)

// response is a rendered HTTP response. It is immutable, and shared by all who request it.
type response struct {
	head, body []byte
	isLast     bool // head says that the connection closes
}

func newResponse(contentType string, body []byte) *response {
	return &response{head: fmt.Appendf(nil, "HTTP/1.1 200 OK\r\n%sContent-Type: %s\r\nContent-Length: %d\r\n\r\n", commonHeaders, contentType, len(body)), body: body}
}

func (r *response) getWireSize() int { return budget.GetWireSize(len(r.head) + len(r.body)) }

// cloneAsLast returns r with a header that announces the end of the connection.
func (r *response) cloneAsLast() *response {
	if r.isLast {
		return r
	}
	return &response{head: slices.Concat(r.head[:len(r.head)-len("\r\n")], []byte(closeHeader+"\r\n")), body: r.body, isLast: true}
}

// newSelfRedirect sends a request of another handler to a new connection, which net/http will serve.
func newSelfRedirect(target string) *response {
	return &response{head: fmt.Appendf(nil, "HTTP/1.1 307 Temporary Redirect\r\n%s%sLocation: %s\r\nContent-Length: 0\r\n\r\n", commonHeaders, closeHeader, target), isLast: true}
}

// newRefusalResponse closes the connection, so that a client that keeps failing meets the listener's rate limit.
func newRefusalResponse(refusal *wire.Refusal) *response {
	head, body := httpserver.EncodeResponse(func(w http.ResponseWriter) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Connection", "close")
		refusal.WriteResponse(w)
	})
	return &response{head: head, body: body, isLast: true}
}

// newNotFoundResponse is also the answer when another relay should be tried: hls.js retries a 503 for seconds before it moves.
func newNotFoundResponse(format string, arguments ...any) *response {
	return newRefusalResponse(&wire.Refusal{Code: wire.CodeNotFound, Message: fmt.Sprintf(format, arguments...)})
}

func newBadRequestResponse(err error) *response {
	return newRefusalResponse(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
}

// mediaRequest is a request for a playlist or a segment, from a known session.
type mediaRequest struct {
	request
	session    *session
	variant    *variant
	receivedAt instant
}

// checkMediaRequest returns a refusal, or sets r.variant.
func (s *Server) checkMediaRequest(r *mediaRequest) *response {
	if r.session.isEvicted.Load() {
		return newNotFoundResponse("the session must move to another relay")
	}
	if ceiling := r.session.claim.ceiling; r.variantIndex > ceiling {
		return newNotFoundResponse("variant %d is above the highest that the session reserved, %d", r.variantIndex, ceiling)
	}
	r.session.activeAt.Store(int64(r.receivedAt))
	r.variant = s.getVariant(r.session.feed, r.variantIndex, r.receivedAt)
	if current := r.variant.current.Load(); r.kind == resourcePlaylist && current.playlist != nil && !current.isEnded && r.number > current.lastNumber+maxBlockAhead {
		return newBadRequestResponse(fmt.Errorf("_HLS_msn is %d, more than %d beyond the last segment, %d", r.number, maxBlockAhead, current.lastNumber))
	}
	return nil
}

// answerMediaRequest returns nil if r must wait for a later snapshot. A reload that times out gets the unchanged
// playlist: with the 503 that the specification suggests, hls.js would give up while the broadcaster is reconnecting.
func (s *Server) answerMediaRequest(r *mediaRequest, current *snapshot, now instant) (answer *response) {
	isSatisfied := current.playlist != nil && (r.kind != resourcePlaylist || r.number <= current.lastNumber)
	switch {
	case !isSatisfied && !current.isEnded && now-r.receivedAt < blockTimeout:
		return nil
	case r.kind != resourcePlaylist:
		answer = findMedia(current, &r.request)
	case current.playlist != nil:
		answer = current.playlist
	case current.isEnded:
		return newNotFoundResponse("the playlist has ended")
	default:
		return newRefusalResponse(&wire.Refusal{Code: wire.CodeUnavailable, Message: "the broadcast has no segment yet", RetryAfterMillis: 1000})
	}
	if !r.session.chargeBudget(now, answer.getWireSize()) {
		return newRefusalResponse(&wire.Refusal{
			Code: wire.CodeUnavailable, RetryAfterMillis: 1000,
			Message: "the session downloads more than it reserved; each player needs a session of its own, from " + entryName,
		})
	}
	if r.kind == resourceSegment && !answer.isLast {
		s.segmentCount.Inc()
	}
	return answer
}

func findMedia(current *snapshot, request *request) *response {
	for _, i := range slices.Backward(current.items) {
		if request.kind == resourceSegment && i.number == request.number {
			return i.media
		} else if request.kind == resourceInit && i.discontinuityNumber == request.number {
			return i.init
		}
	}
	return newNotFoundResponse("resource %d is not in the live window", request.number)
}
