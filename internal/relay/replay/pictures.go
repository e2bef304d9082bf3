package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// This file answers clients' requests for thumbnails and previews. See docs/guides/thumbnails.md.

// The pictures of a stream or of a recording.
const (
	ThumbnailName = "thumbnail.jpg"
	PreviewName   = "preview.mp4"
	// CaptureTimeHeader has the time of the picture by its broadcaster's clock.
	CaptureTimeHeader = "Vokalo-Capture-Time"
)

const (
	// maxLiveCacheAge bounds how long a CDN or a browser keeps a live picture after a moderator's cut.
	maxLiveCacheAge = 5 * time.Second
	// positionLifetime is for how long a time's segment is remembered. That of LatestEpoch has documentLifetime.
	positionLifetime = 5 * time.Second
	defaultSize      = "medium"
)

// thumbnailSides has the longer side in pixels by the parameter size.
var thumbnailSides = map[string]int{"small": 320, defaultSize: 640, "large": 1280}

// pictureState is the part of a Server that only pictures use.
type pictureState struct {
	cache         cache[pictureKey, cachedPicture]
	reads         batchGroup[pictureKey, *cachedPicture]
	positions     cache[string, position]
	positionReads batchGroup[string, *position]
	// Each of these has an element for a read in progress: for this relay's clients, for its own cache, and of a hall.
	clientSlots, ownSlots, hallSlots chan struct{}
	listOwners                       func(history.PictureSubject) []pictureOwner
}

func (s *Server) initializePictures() {
	// An owner that is slow with pictures must stay the parent for recordings, so these connections are apart.
	origins := &originPool{keys: s.Keys, getView: s.GetView, byAddress: map[string]*origin{}}
	s.pictures.clientSlots = make(chan struct{}, maxPictureReadCount)
	s.pictures.ownSlots = make(chan struct{}, maxPictureReadCount)
	s.pictures.hallSlots = make(chan struct{}, maxHallPictureCount)
	s.pictures.listOwners = func(subject history.PictureSubject) []pictureOwner {
		return origins.listOwners(s.NodeID, s, subject)
	}
}

func (s *Server) addPictureRoutes(mux routing.Registrar) {
	for _, name := range []string{ThumbnailName, PreviewName} {
		mux.HandleFunc("GET /v1/streams/{stream}/"+name, s.serveLivePicture)
		for _, path := range []string{FormatListPath("{stream}"), FormatSharedPath("{stream}", "{token}")} {
			mux.Handle("GET "+path+"/{epoch}/"+name, s.newHandler(nil, serveRecordedPicture))
		}
	}
}

// IsPictureTarget reports whether target, a request's path and query, names a picture.
func IsPictureTarget(target string) bool {
	path, _, _ := strings.Cut(target, "?")
	return strings.HasSuffix(path, "/"+ThumbnailName) || strings.HasSuffix(path, "/"+PreviewName)
}

func parsePictureSubject(r *http.Request) (history.PictureSubject, error) {
	subject := history.PictureSubject{Stream: r.PathValue("stream")}
	if err := segment.ValidateStreamName(subject.Stream); err != nil {
		return subject, newRefusal(wire.CodeBadRequest, "%v", err)
	}
	if subject.IsJPEG = strings.HasSuffix(r.URL.Path, ThumbnailName); subject.IsJPEG {
		size := cmp.Or(r.URL.Query().Get("size"), defaultSize)
		if subject.Side = thumbnailSides[size]; subject.Side == 0 {
			return subject, newRefusal(wire.CodeBadRequest, "size is %.40q, expected small, medium or large", size)
		}
	}
	return subject, nil
}

func (s *Server) serveLivePicture(w http.ResponseWriter, r *http.Request) {
	err := s.sendLivePicture(&pacedWriter{server: s, ctx: r.Context(), response: w}, r)
	if err == nil {
		return
	}
	refusal := newRefusal(wire.CodeUnavailable, "%v", err)
	if cause, isRefusal := errors.AsType[*wire.Refusal](err); isRefusal {
		*refusal = *cause
	}
	if refusal.Code == wire.CodeUnavailable && refusal.RetryAfterMillis == 0 {
		refusal.RetryAfterMillis = busyRetryAfter.Milliseconds()
	}
	w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
	refusal.WriteResponse(w)
}

func (s *Server) sendLivePicture(output *pacedWriter, r *http.Request) error {
	subject, err := parsePictureSubject(r)
	if err != nil {
		return err
	} else if r.URL.Query().Has("time") {
		return newRefusal(wire.CodeBadRequest, "a live picture does not take time: request that of a recording")
	}
	isPublic := s.CheckAccess("", subject.Stream) == nil
	if !isPublic {
		if refusal := s.CheckAccess(auth.GetRequestToken(r), subject.Stream); refusal != nil {
			return refusal
		}
	}
	if s.GetSpareRate() < minRate {
		return errors.New("this relay is starting, draining or full of live traffic")
	}
	cached, err := s.fetchPicture(r.Context(), pictureKey{PictureSubject: subject})
	if err != nil {
		return err
	} else if s.isTerminated(subject.Stream, cached.ID.Sequence.Epoch()) {
		return newRefusal(wire.CodeUnknownStream, "stream %q is not on air", subject.Stream)
	} else if age := cached.getAge(); subject.IsJPEG && age > history.MaxPictureAge { // its decoder was short of CPU
		return fmt.Errorf("the thumbnail is %.1f s old, above %v", age.Seconds(), history.MaxPictureAge)
	}
	maxAge := min(max(history.MaxPictureAge-cached.getAge(), 0), maxLiveCacheAge)
	audience := "private" // a shared cache may leave the token out of its key
	if isPublic {
		audience = "public"
	}
	return sendPicture(output, r, subject, cached, fmt.Sprintf("%s, max-age=%d", audience, maxAge/time.Second))
}

// isTerminated reports whether the relay has heard that an operator has ended epoch.
func (s *Server) isTerminated(stream string, epoch uint32) bool {
	view := s.GetView()
	return view != nil && epoch <= view.Terminated[stream]
}

func sendPicture(
	output *pacedWriter, r *http.Request, subject history.PictureSubject, cached *cachedPicture, caching string,
) error {
	contentType := hls.MediaType
	if subject.IsJPEG {
		contentType = "image/jpeg"
	}
	tag := fmt.Sprintf(`"%v-%d"`, cached.ID.Sequence, cached.ID.CaptureTime)
	response := &delivery.Response{Status: http.StatusOK, Body: cached.File, Header: []delivery.Field{
		delivery.AllowAnyOrigin,
		{Name: "Access-Control-Expose-Headers", Value: "ETag, " + CaptureTimeHeader},
		{Name: "Cache-Control", Value: caching},
		{Name: "Content-Type", Value: contentType},
		{Name: "ETag", Value: tag},
		{Name: CaptureTimeHeader, Value: time.UnixMicro(cached.ID.CaptureTime).UTC().Format(time.RFC3339Nano)},
	}}
	if !subject.IsJPEG {
		response.Header = append(response.Header, delivery.Field{Name: "Accept-Ranges", Value: "bytes"})
	}
	if r.Header.Get("If-None-Match") == "" && r.Header.Get("Range") == "" {
		return output.sendResponse(response)
	}
	// Safari requests every video in ranges.
	return output.sendResponse(delivery.RecordResponse(func(w http.ResponseWriter) {
		for _, field := range response.Header {
			w.Header().Set(field.Name, field.Value)
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(cached.File))
	}))
}
