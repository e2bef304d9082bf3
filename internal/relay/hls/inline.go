package hls

import (
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

// A join with inline=1 is answered together with the next two or three requests that its player would make. That
// saves it two round trips; see journal/first-picture.md.
const (
	// minInlineRoundTrip is that from which the saving is worth a copy of the media.
	minInlineRoundTrip = 10 * time.Millisecond
	// inlineTimeout covers the start of a rendition at this relay. The answer then has what is ready.
	inlineTimeout = 300 * time.Millisecond
	// maxInlineSize bounds a segment or part, in bytes. A player cannot abandon it on a slow link.
	maxInlineSize = 100_000
)

// inlineJoin makes those requests for the player. While it waits, it is a delivery.Waiter.
type inlineJoin struct {
	servedRequest
	// directory is the path of the start variant, with its last slash. names are the requests that have no answer yet.
	directory string
	names     []string
	// startDistance is that of playlist.FindStartURIs.
	startDistance int
	expiresAt     instant

	body      []byte
	mediaSize int // at the end of body
	class     delivery.Class
}

// mayInline reports whether j's player continues on j's connection, if this relay holds its playlists.
func (s *Server) mayInline(j *join) bool {
	isRequested := j.query.Get("inline") == "1" && j.claim.canFailOver
	isWorthwhile := int64(j.path.MinRoundTrip) >= s.minInlineRoundTrip.Load()
	return isRequested && isWorthwhile && j.exchange.IsMultiplexed()
}

// sendInline answers j with m, whose first pathway is this relay's, and with the start of its variant.
func (s *Server) sendInline(j *join, current *session, m *multivariant, name sessionName, variant int) {
	now := j.exchange.GetWorker().Now()
	r := &inlineJoin{
		servedRequest: servedRequest{exchange: exchange{session: current}, server: s, client: j.exchange},
		directory:     formatSessionURL("", j.Stream, name) + strconv.Itoa(variant) + "/",
		names:         []string{playlist.FileName},
		startDistance: playlist.StartCount,
		expiresAt:     s.convertTime(now) + inlineTimeout,
		body:          playlist.AppendInline(nil, entryName, m.render()),
	}
	if j.query.Get("latency") == "low" {
		r.startDistance = 1
	}
	j.exchange.KeepConnection(current, s.CountKeptConnections())
	r.handleAnswer(r.beginNext(now), now)
}

// beginNext starts the request for the first of r.names. Its result is that of Server.begin.
func (r *inlineJoin) beginNext(now time.Time) *response {
	target := path.Join(r.directory, r.names[0])
	if r.names[0] == playlist.FileName {
		target += "?start=any"
	}
	next, err := parseTarget(target)
	if err != nil || strings.Contains(r.names[0], "://") { // the session's segments have moved
		return unfedResponse
	}
	next.isInline = true
	return r.server.begin(&r.exchange, next, false, r.server.convertTime(now))
}

// handleAnswer takes the answer to the first of r.names, which is nil if that must wait.
func (r *inlineJoin) handleAnswer(answer *response, now time.Time) {
	for answer != nil && answer.Status == http.StatusOK && len(answer.Body) <= maxInlineSize {
		if r.addResource(answer); len(r.names) == 0 {
			break
		}
		answer = r.beginNext(now)
	}
	if answer == nil && r.server.convertTime(now) < r.expiresAt {
		r.deadline = min(r.deadline, r.expiresAt)
		r.wait(r, now)
		return
	}
	combined := newResponse(playlist.InlineType, r.body)
	combined.IsCompressible, combined.IncompressibleSize = true, r.mediaSize
	r.client.Respond(combined, r.class)
}

func (r *inlineJoin) addResource(answer *response) {
	name := r.names[0]
	r.names, r.class = r.names[1:], r.getClass(answer)
	if r.kind == resourcePlaylist {
		name = strconv.Itoa(r.variantIndex) + "/" + name
		r.names = playlist.FindStartURIs(string(answer.Body), r.startDistance)
	} else if r.name.Kind != playlist.KindInit {
		r.mediaSize = len(answer.Body)
	}
	r.body = playlist.AppendInline(r.body, name, answer.Body)
}

// Retry implements delivery.Waiter.
func (r *inlineJoin) Retry(now time.Time) {
	if !r.client.IsClosed() {
		r.handleAnswer(r.server.answer(&r.exchange, r.server.convertTime(now)), now)
	}
}
