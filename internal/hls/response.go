package hls

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/pace"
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

func (r *response) getWireSize() int { return pace.GetWireSize(len(r.head) + len(r.body)) }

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

// recorder is an http.ResponseWriter in memory.
type recorder struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *recorder) Header() http.Header    { return r.header }
func (r *recorder) WriteHeader(status int) { r.status = status }

// newRefusalResponse closes the connection, so that a client that keeps failing meets the listener's rate limit.
func newRefusalResponse(refusal *wire.Refusal) *response {
	recorded := recorder{header: http.Header{"Access-Control-Allow-Origin": {"*"}}}
	refusal.WriteResponse(&recorded)
	head := bytes.NewBufferString(fmt.Sprintf("HTTP/1.1 %d %s\r\n%sContent-Length: %d\r\n", recorded.status, http.StatusText(recorded.status), closeHeader, recorded.Len()))
	recorded.header.Write(head) // a buffer does not fail
	return &response{head: append(head.Bytes(), "\r\n"...), body: recorded.Bytes(), isLast: true}
}

// newNotFoundResponse is also the answer when another relay should be tried: hls.js retries a 503 for seconds before it moves.
func newNotFoundResponse(format string, arguments ...any) *response {
	return newRefusalResponse(&wire.Refusal{Code: wire.CodeNotFound, Message: fmt.Sprintf(format, arguments...)})
}

func newBadRequestResponse(err error) *response {
	return newRefusalResponse(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
}

// answerMedia answers a request for a playlist or a segment. It may block for blockTimeout.
func (s *Server) answerMedia(request *request, now instant) *response {
	current, refusal := s.findSession(request)
	if refusal != nil {
		return refusal
	}
	if current.isEvicted.Load() {
		return newNotFoundResponse("the session must move to another relay")
	}
	if request.variantIndex > current.claim.ceiling {
		return newNotFoundResponse("variant %d is above the highest that the session reserved, %d", request.variantIndex, current.claim.ceiling)
	}
	current.activeAt.Store(int64(now))
	v := s.getVariant(current.feed, request.variantIndex, now)
	var answer *response
	if request.kind == resourcePlaylist {
		answer = answerPlaylist(v, request.number, now)
	} else if answer = findMedia(awaitSnapshot(v, 0, now), request); request.kind == resourceSegment && !answer.isLast {
		s.segmentCount.Inc()
	}
	if !current.chargeBudget(now, answer.getWireSize()) {
		return newRefusalResponse(&wire.Refusal{
			Code: wire.CodeUnavailable, RetryAfterMillis: 1000,
			Message: "the session downloads more than it reserved; each player needs a session of its own, from " + entryName,
		})
	}
	return answer
}

// awaitSnapshot returns the first snapshot that lists number, or the current one after blockTimeout.
func awaitSnapshot(v *variant, number uint64, start instant) *snapshot {
	for {
		current := v.current.Load()
		if current.isEnded || current.playlist != nil && current.lastNumber >= number || getInstant()-start >= blockTimeout {
			return current
		}
		<-current.superseded
	}
}

// answerPlaylist answers a blocked reload that times out with the unchanged playlist. With the 503
// that the specification suggests, hls.js would give up while the broadcaster is reconnecting.
func answerPlaylist(v *variant, number uint64, now instant) *response {
	if current := v.current.Load(); current.playlist != nil && !current.isEnded && number > current.lastNumber+maxBlockAhead {
		return newBadRequestResponse(fmt.Errorf("_HLS_msn is %d, more than %d beyond the last segment, %d", number, maxBlockAhead, current.lastNumber))
	}
	switch current := awaitSnapshot(v, number, now); {
	case current.playlist != nil:
		return current.playlist
	case current.isEnded:
		return newNotFoundResponse("the playlist has ended")
	}
	return newRefusalResponse(&wire.Refusal{Code: wire.CodeUnavailable, Message: "the broadcast has no segment yet", RetryAfterMillis: 1000})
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
