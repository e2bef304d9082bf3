package hls

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Media types of responses.
const (
	PlaylistType = "application/vnd.apple.mpegurl"
	MediaType    = "video/mp4"
)

const (
	corsHeader    = "Access-Control-Allow-Origin: *\r\n"
	privateHeader = "Cache-Control: no-store\r\n"
	// cacheableHeader outlasts a segment's listing. A CDN does not check tickets, so this also bounds the use of an expired one.
	cacheableHeader = "Cache-Control: public, max-age=60, immutable\r\n"
	closeHeader     = "Connection: close\r\n"
)

// response is a rendered HTTP/1.1 response. It is immutable, and may be shared by all who request it.
type response struct {
	head, body []byte
	isLast     bool // head says that the connection closes
}

func newResponse(contentType string, body []byte) *response {
	return newResponseWithCaching(privateHeader, contentType, body)
}

func newResponseWithCaching(cacheHeader, contentType string, body []byte) *response {
	head := append(make([]byte, 0, 176), "HTTP/1.1 200 OK\r\n"+corsHeader...)
	head = append(append(append(head, cacheHeader...), "Content-Type: "...), contentType...)
	head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), int64(len(body)), 10)
	return &response{head: append(head, "\r\n\r\n"...), body: body}
}

func (r *response) getWireSize() int { return budget.GetWireSize(len(r.head) + len(r.body)) }

// cloneAsLast returns r with a header that announces the end of the connection.
func (r *response) cloneAsLast() *response {
	if r.isLast {
		return r
	}
	return &response{head: slices.Concat(r.head[:len(r.head)-len("\r\n")], []byte(closeHeader+"\r\n")), body: r.body, isLast: true}
}

func newRedirect(location string) *response {
	return &response{head: fmt.Appendf(nil, "HTTP/1.1 307 Temporary Redirect\r\n%s%sLocation: %s\r\nContent-Length: 0\r\n\r\n", corsHeader, privateHeader, location)}
}

func writeRefusal(w http.ResponseWriter, refusal *wire.Refusal) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
	refusal.WriteResponse(w)
}

func newRefusalResponse(refusal *wire.Refusal) *response {
	head, body := httpserver.EncodeResponse(func(w http.ResponseWriter) { writeRefusal(w, refusal) })
	return &response{head: head, body: body}
}

// newClientError closes the connection, so that a client that keeps failing meets the listener's limits.
func newClientError(code string, err error) *response {
	return newRefusalResponse(&wire.Refusal{Code: code, Message: err.Error()}).cloneAsLast()
}

// newUnavailableResponse is also the answer for media that this relay lacks: a 404 ends playback in several players.
func newUnavailableResponse(format string, arguments ...any) *response {
	return newRefusalResponse(&wire.Refusal{Code: wire.CodeUnavailable, Message: fmt.Sprintf(format, arguments...), RetryAfterMillis: 1000})
}

var (
	// goneResponse sends a player to a redundant variant at once. hls.js would retry a 503 for seconds before it moves.
	goneResponse       = newRefusalResponse(&wire.Refusal{Code: wire.CodeEnded, Message: "this variant has ended; use a redundant one"})
	overBudgetResponse = newUnavailableResponse("the session downloads more than it reserved; each player needs a session of its own, from %s", entryName).cloneAsLast()
)
