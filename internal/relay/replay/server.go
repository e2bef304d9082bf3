// Package replay serves stored broadcasts as MP4 files and VOD playlists. It
// reads from a parent's cache or from whichever hall has a segment, and uses only
// the part of the relay that live traffic has not reserved. See docs/reference/replay.md.
package replay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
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
	// maxStreamReadCount of the latter read one stream's segments, so that a stream whose reads hang leaves some.
	maxStreamReadCount = 12
	slotTimeout        = time.Second
	busyRetryAfter     = 2 * time.Second
)

// Options configures a Server. Every field is required.
type Options struct {
	NodeID, PublicURL string
	Keys              *auth.Keys
	// GetView returns nil until the relay knows the cluster.
	GetView func() *topology.View
	Ledger  Ledger
	// GetSpareRate returns the wire bytes per second of all reads from upstream, and of all downloads of files. At 0,
	// only admitted players are served.
	GetSpareRate func() float64
	// CountKeptConnections returns how many connections the relay may keep open for others than these players.
	CountKeptConnections func() int
	Logger               *slog.Logger
	// CheckAccess applies the playback policy to a live picture.
	CheckAccess func(token, stream string) *wire.Refusal
	Thumbnailer Thumbnailer // nil without ffmpeg
}

// Server is one relay's replay duty.
type Server struct {
	Options
	limiter               *budget.Limiter
	reads                 *readLimiter
	childReads            *readLimiter // holds what crosses the site's link to Ledger.GetChildReplayRate
	longSlots, shortSlots chan struct{}
	indexes               indexCache
	players               playerTable
	playerHandler         delivery.HandlerOptions
	segments              cache[segmentKey, cachedSegment]
	documents             cache[string, document]
	segmentReads          batchGroup[segmentKey, *cachedSegment]
	epochChecks           batchGroup[recordingKey, bool]
	documentReads         batchGroup[string, *document]
	pictures              pictureState
	indexReads            batchGroup[indexKey, *history.IndexAnswer]
	streamSlots           [64]chan struct{} // by the hash of the stream
	childIndexSlots       chan struct{}
	maxCachedFileSize     uint64
	backlog               writeBacklog
	writeTurn             chan struct{} // orders the writers that wait for limiter
	listShards            func(stream string) []storedShard
	findParent            func(segmentKey) parent
}

// NewServer returns a server that connects to origins on demand.
func NewServer(options Options) *Server {
	origins := &originPool{keys: options.Keys, getView: options.GetView, byAddress: map[string]*origin{}}
	s := &Server{
		Options: options, limiter: budget.NewLimiter(minRate), reads: newReadLimiter(options.GetSpareRate), listShards: origins.listShards,
		longSlots: make(chan struct{}, maxLongRequestCount), shortSlots: make(chan struct{}, maxShortRequestCount),
		childIndexSlots: make(chan struct{}, maxShortRequestCount), maxCachedFileSize: maxCachedFileSize,
		writeTurn: make(chan struct{}, 1), players: playerTable{ledger: options.Ledger},
		findParent: func(key segmentKey) parent { return origins.findParent(options.NodeID, key) },
	}
	for index := range s.streamSlots {
		s.streamSlots[index] = make(chan struct{}, maxStreamReadCount)
	}
	s.childReads = newReadLimiter(func() float64 { return min(s.Ledger.GetChildReplayRate(), math.MaxInt64) })
	s.initializePictures()
	mux := http.NewServeMux()
	s.AddRoutes(mux)
	s.playerHandler = delivery.HandlerOptions{Handler: mux, Logger: options.Logger}
	return s
}

// FormatListPath returns the path of a stream's list of broadcasts. Each broadcast's resources are below it, under its epoch.
func FormatListPath(stream string) string { return "/v1/streams/" + stream + "/broadcasts" }

// FormatSharedPath is FormatListPath for the requests of everyone who has token. A cache may share their answers.
func FormatSharedPath(stream, token string) string {
	return "/v1/streams/" + stream + "/recordings/" + token
}

// Resources of a broadcast, and the name that stands for the newest epoch.
const (
	FileName         = "video.mp4"
	PlaylistName     = "index.m3u8"
	MultivariantName = "renditions.m3u8"
	RewindName       = "rewind.m3u8"
	EventName        = "event.m3u8"
	CuesName         = "cues.json"
	LatestEpoch      = "latest"
	// ShowPrefix and a show's ID stand for all of that show's epochs.
	ShowPrefix = "show-"
	// ClipPrefix and a segment.Span stand for those segments.
	ClipPrefix = "clip-"
)

// FileCountHeader says how many MP4 files the selected epochs need. The query parameter file selects one, from 0.
const FileCountHeader = "Vokalo-File-Count"

// ShowHeader has the ID of the show in an MP4 file, by which its other files are requested.
const ShowHeader = "Vokalo-Show"

// AddRoutes registers the replay endpoints.
func (s *Server) AddRoutes(mux routing.Registrar) {
	s.addPictureRoutes(mux)
	mux.Handle("GET "+FormatListPath("{stream}"), s.newHandler(s.shortSlots, serveListing))
	for _, path := range []string{FormatListPath("{stream}"), FormatSharedPath("{stream}", "{token}")} {
		prefix := "GET " + path + "/{epoch}/"
		mux.Handle(prefix+FileName, s.newHandler(s.longSlots, serveFile))
		for name, serve := range map[string]func(*exchange) error{
			PlaylistName: servePlaylist, MultivariantName: serveMultivariant, RewindName: serveRewind,
			EventName: serveEvent, CuesName: serveCues, "{rendition}/{name}": serveSegment,
		} {
			mux.Handle(prefix+name, s.newHandler(nil, serve))
		}
	}
}

// exchange is one authorised request.
type exchange struct {
	*http.Request
	stream, token string
	right         auth.ReplayRight
	player        *player // see getPlayer
	archive       *archive
	output        *pacedWriter
	publicURL     string
	// resolveShow sets showID, unless it is not known, and the renditions of the last epoch that it selects.
	// isEnded says that no later segment can belong to the selection.
	showID          uint32
	renditions      []segment.Rendition
	lastStored      segment.Sequence // of the show, whatever the dates
	isClip, isEnded bool
	// selectFileSource sets these.
	isFileCached bool
	confirmedAt  time.Time
}

// newExchange returns an exchange that has no token and no response.
func (s *Server) newExchange(r *http.Request) *exchange {
	stream := r.PathValue("stream")
	return &exchange{
		Request: r, stream: stream, archive: s.newArchive(stream), output: &pacedWriter{server: s},
		publicURL: s.PublicURL,
	}
}

func (e *exchange) hasTokenInPath() bool { return e.PathValue("token") != "" }

func newRefusal(code, format string, arguments ...any) *wire.Refusal {
	return &wire.Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (s *Server) newArchive(stream string) *archive {
	return &archive{
		stream: stream, shards: s.listShards(stream), reads: s.reads, awaitSiteLink: s.awaitSiteLink,
		readParentIndex: s.readParentIndex, timelineEpochs: map[uint32]bool{},
	}
}

// newHandler holds one of slots during serve. If slots is nil, the exchange has no archive: its reads are shared,
// and take one themselves.
func (s *Server) newHandler(slots chan struct{}, serve func(*exchange) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		token := r.PathValue("token")
		if token == "" {
			token = auth.GetRequestToken(r)
		}
		output := &pacedWriter{server: s, ctx: r.Context(), response: w}
		e := &exchange{
			Request: r.WithContext(history.WithReplayToken(r.Context(), token)), stream: r.PathValue("stream"),
			token:  token,
			output: output, publicURL: s.PublicURL,
		}
		w.Header().Set("Access-Control-Expose-Headers", "Retry-After, Content-Range, "+FileCountHeader+", "+ShowHeader)
		w.Header().Set("Cache-Control", "no-store")
		err := s.admitRequest(e)
		if err == nil && slots != nil {
			if err = takeSlot(r.Context(), slots); err == nil {
				defer func() { <-slots }()
				e.archive = s.newArchive(e.stream)
			}
		}
		if err == nil {
			err = serve(e)
		}
		var refusal *wire.Refusal
		switch {
		case err == nil:
			return
		case output.hasStarted:
			s.Logger.Info("replay aborted", "stream", e.stream, "error", err)
			panic(http.ErrAbortHandler) // the client must not take the body for a complete one
		case !errors.As(err, &refusal):
			refusal = &wire.Refusal{Code: wire.CodeUnavailable, Message: err.Error(), RetryAfterMillis: busyRetryAfter.Milliseconds()}
		}
		output.extendDeadline()
		w.Header().Del("Content-Encoding")
		refusal.WriteResponse(w)
	})
}

// admitRequest needs a replay token even where live streams are public.
func (s *Server) admitRequest(e *exchange) (err error) {
	if err := segment.ValidateStreamName(e.stream); err != nil {
		return newRefusal(wire.CodeBadRequest, "%v", err)
	}
	if e.right, err = s.Keys.VerifyReplayRequest(e.token, e.stream); err != nil {
		return newRefusal(wire.CodeUnauthorized, "%v", err)
	}
	if isSegment := e.PathValue("name") != ""; !isSegment {
		if err := e.authorizeSelection(); err != nil {
			return err
		}
	}
	if !e.getPlayer().isAdmitted.Load() && s.GetSpareRate() < minRate {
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
