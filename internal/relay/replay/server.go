// Package replay serves stored broadcasts as MP4 files and VOD playlists. It
// reads from whichever hall has a segment, and writes only with the part of the
// relay's link that live traffic has not reserved. See docs/hls.md.
package replay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// Requests beyond these counts wait for slotTimeout and are then refused. Downloads and
	// playlists are counted apart, so that long ones cannot lock out the segments of VOD players.
	// Requests that share a read of the halls count as one.
	maxLongRequestCount  = 8
	maxShortRequestCount = 16
	slotTimeout          = time.Second
	busyRetryAfter       = 2 * time.Second
)

// Options configures a Server. Every field is required.
type Options struct {
	PublicURL string
	Keys      *auth.Keys
	// GetView returns nil until the relay knows the cluster.
	GetView func() *topology.View
	// GetSpareRate returns the wire bytes per second that all replays together may use. At 0, new ones are refused.
	GetSpareRate func() float64
	Logger       *slog.Logger
}

// Server is one relay's replay duty.
type Server struct {
	Options
	limiter               *budget.Limiter
	reads                 *readLimiter
	longSlots, shortSlots chan struct{}
	indexes               indexCache
	cache                 segmentCache
	segmentReads          batchGroup[segmentKey, *segment.Segment]
	epochChecks           batchGroup[recordingKey, bool]
	playlistReads         batchGroup[string, sharedPlaylist]
	backlog               writeBacklog
	writeTurn             chan struct{} // orders the writers that wait for limiter
	listShards            func(stream string) []storedShard
}

// NewServer returns a server that connects to origins on demand.
func NewServer(options Options) *Server {
	origins := &originPool{keys: options.Keys, getView: options.GetView, byAddress: map[string]*origin{}}
	return &Server{
		Options: options, limiter: budget.NewLimiter(minRate), reads: newReadLimiter(options.GetSpareRate), listShards: origins.listShards,
		longSlots: make(chan struct{}, maxLongRequestCount), shortSlots: make(chan struct{}, maxShortRequestCount),
		writeTurn: make(chan struct{}, 1),
	}
}

// FormatListPath returns the path of a stream's list of broadcasts. Each broadcast's resources are below it, under its epoch.
func FormatListPath(stream string) string { return "/v1/streams/" + stream + "/broadcasts" }

// Resources of a broadcast, and the name that stands for the newest epoch.
const (
	FileName         = "video.mp4"
	PlaylistName     = "index.m3u8"
	MultivariantName = "renditions.m3u8"
	LatestEpoch      = "latest"
	// ShowPrefix and a show's ID stand for all of that show's epochs.
	ShowPrefix = "show-"
)

// FileCountHeader says how many MP4 files the selected epochs need. The query parameter file selects one, from 0.
const FileCountHeader = "Vokalo-File-Count"

// ShowHeader has the ID of the show in an MP4 file, by which its other files are requested.
const ShowHeader = "Vokalo-Show"

// AddRoutes registers the replay endpoints.
func (s *Server) AddRoutes(mux *http.ServeMux) {
	prefix := "GET " + FormatListPath("{stream}")
	mux.Handle(prefix, s.newHandler(s.shortSlots, serveListing))
	mux.Handle(prefix+"/{epoch}/"+FileName, s.newHandler(s.longSlots, serveFile))
	mux.Handle(prefix+"/{epoch}/"+PlaylistName, s.newHandler(nil, servePlaylist))
	mux.Handle(prefix+"/{epoch}/"+MultivariantName, s.newHandler(nil, serveMultivariant))
	mux.Handle(prefix+"/{epoch}/{rendition}/{name}", s.newHandler(nil, serveSegment))
}

// exchange is one authorised request.
type exchange struct {
	*http.Request
	archive   *archive
	output    *pacedWriter
	publicURL string
	// resolveShow sets showID, unless it is not known, and the renditions of the last epoch that it selects.
	showID     uint32
	renditions []segment.Rendition
}

func newRefusal(code, format string, arguments ...any) *wire.Refusal {
	return &wire.Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (s *Server) newArchive(stream string) *archive {
	return &archive{stream: stream, shards: s.listShards(stream), reads: s.reads, timelineEpochs: map[uint32]bool{}}
}

// newHandler holds one of slots during serve. If slots is nil, serve takes one for its shared reads.
func (s *Server) newHandler(slots chan struct{}, serve func(*exchange) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stream := r.PathValue("stream")
		output := &pacedWriter{server: s, ctx: r.Context(), response: w}
		w.Header().Set("Access-Control-Expose-Headers", "Retry-After, Content-Range, "+FileCountHeader+", "+ShowHeader)
		w.Header().Set("Cache-Control", "no-store")
		err := s.admitRequest(r, stream)
		if err == nil && slots != nil {
			if err = takeSlot(r.Context(), slots); err == nil {
				defer func() { <-slots }()
			}
		}
		if err == nil {
			r = r.WithContext(history.WithReplayToken(r.Context(), auth.GetRequestToken(r)))
			err = serve(&exchange{Request: r, archive: s.newArchive(stream), output: output, publicURL: s.PublicURL})
		}
		var refusal *wire.Refusal
		switch {
		case err == nil:
			return
		case output.hasStarted:
			s.Logger.Info("replay aborted", "stream", stream, "error", err)
			panic(http.ErrAbortHandler) // the client must not take the body for a complete one
		case !errors.As(err, &refusal):
			refusal = &wire.Refusal{Code: wire.CodeUnavailable, Message: err.Error(), RetryAfterMillis: busyRetryAfter.Milliseconds()}
		}
		output.extendDeadline()
		refusal.WriteResponse(w)
	})
}

// admitRequest needs a replay token even where live streams are public.
func (s *Server) admitRequest(r *http.Request, stream string) error {
	if err := segment.ValidateStreamName(stream); err != nil {
		return newRefusal(wire.CodeBadRequest, "%v", err)
	}
	if _, err := s.Keys.VerifyToken(auth.GetRequestToken(r), auth.ScopeReplay, stream); err != nil {
		return newRefusal(wire.CodeUnauthorized, "%v", err)
	}
	if s.GetSpareRate() < minRate {
		return errors.New("this relay is starting, draining or full of live traffic")
	}
	return nil
}

func takeSlot(ctx context.Context, slots chan struct{}) error {
	ctx, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("this relay is at its limit of %d such replay requests", cap(slots))
	}
}
