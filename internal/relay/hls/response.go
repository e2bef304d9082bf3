package hls

import (
	"fmt"
	"net/http"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Media types of responses.
const (
	PlaylistType = "application/vnd.apple.mpegurl"
	MediaType    = "video/mp4"
)

// Values of Cache-Control.
const (
	privateHeader = "no-store"
	// cacheableHeader outlasts a segment's listing. A CDN does not check tickets, so this also bounds their use after the show.
	cacheableHeader     = "public, max-age=60, immutable"
	listingCacheHeader  = "public, max-age=0, s-maxage=1" // a browser's cache would add its second to the CDN's
	steeringCacheHeader = "public, max-age=5"             // below the TTL, or a player would get each manifest twice
)

// response is immutable, and may be shared by all who request it.
type response = delivery.Response

func newResponse(contentType string, body []byte) *response {
	return newResponseWithCaching(privateHeader, contentType, body)
}

// newResponseWithCaching compresses playlists, as Apple's authoring specification requires.
func newResponseWithCaching(cacheControl, contentType string, body []byte) *response {
	header := []delivery.Field{
		delivery.AllowAnyOrigin, {Name: "Cache-Control", Value: cacheControl}, {Name: "Content-Type", Value: contentType},
	}
	return &response{Status: http.StatusOK, Header: header, Body: body, IsCompressible: contentType == PlaylistType}
}

// markAsLast has answer, which is new, end its connection.
func markAsLast(answer *response) *response {
	answer.IsLast = true
	return answer
}

func newRefusalResponse(refusal *wire.Refusal) *response {
	return delivery.RecordResponse(func(w http.ResponseWriter) {
		w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
		refusal.WriteResponse(w)
	})
}

// newClientError closes the connection, so that a client that keeps failing meets the listener's limits.
func newClientError(code string, err error) *response {
	return markAsLast(newRefusalResponse(&wire.Refusal{Code: code, Message: err.Error()}))
}

// newUnavailableResponse is also the answer for media that this relay lacks: a 404 ends playback in several players.
func newUnavailableResponse(format string, arguments ...any) *response {
	return newRefusalResponse(&wire.Refusal{Code: wire.CodeUnavailable, Message: fmt.Sprintf(format, arguments...), RetryAfterMillis: 1000})
}

var (
	// goneResponse sends a player to a redundant variant at once. hls.js would retry a 503 for seconds before it moves.
	goneResponse = newRefusalResponse(&wire.Refusal{Code: wire.CodeEnded, Message: "this variant has ended; use a redundant one"})
	// unfedResponse is for a fault that passes. After goneResponse, a player whose other variants fail too would stop.
	unfedResponse      = newUnavailableResponse("%v", errUnfed)
	overBudgetResponse = markAsLast(newUnavailableResponse(
		"the session downloads more than it reserved; each player needs a session of its own, from %s", entryName))
)
