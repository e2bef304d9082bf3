package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/vokalo-live/vokalo/internal/relay/hls"
)

const (
	// tokenMark stands for each request's own token in a playlist that several share. No URL or tag contains it.
	tokenMark = "\x00"
	// maxAbsoluteSegmentCount is about two hours, and 3 MB with a token in each URL.
	maxAbsoluteSegmentCount = 7200
	// maxPlaylistSegmentCount is a day and a half.
	maxPlaylistSegmentCount = 129_600
)

var errLongPlaylist = errors.New("the playlist is too long for absolute URLs")

// servePlaylist redirects a long one with absolute URLs to its compact form.
func servePlaylist(e *exchange) error {
	if e.hasTokenInPath() {
		return e.serveDocument(buildCompactPlaylist)
	}
	err := e.serveWithToken(buildAbsolutePlaylist)
	if errors.Is(err, errLongPlaylist) {
		location := e.formatSharedURL(e.token, e.PathValue("epoch"), PlaylistName, e.getSelectingQuery())
		http.Redirect(e.output.response, e.Request, location, http.StatusTemporaryRedirect)
		return nil
	}
	return err
}

func serveMultivariant(e *exchange) error { return e.serveVariants(PlaylistName) }

// serveVariants lists the renditions of the last selected epoch, each as the media playlist mediaName.
func (e *exchange) serveVariants(mediaName string) error {
	return e.serveDocument(func(e *exchange, _ *document) (*document, error) {
		show, err := e.resolveShow(maxPlaylistSegmentCount)
		if err != nil {
			return nil, err
		}
		name := e.formatSelection(show)
		query := e.getSelectingQuery()
		text := hls.RenderVariants(e.renditions, func(variant int) string {
			query.Set("rendition", e.renditions[variant].Name)
			if e.hasTokenInPath() {
				return "../" + name + "/" + mediaName + "?" + query.Encode()
			}
			return e.formatSharedURL(tokenMark, name, mediaName, query)
		})
		return e.newDocument(text, hls.PlaylistType, show), nil
	})
}

// formatSelection names show, which the request has resolved, so that a later broadcast does not change what it
// selects.
func (e *exchange) formatSelection(show []showEpoch) string {
	switch name := e.PathValue("epoch"); {
	case name != LatestEpoch:
		return name
	case e.showID != 0:
		return fmt.Sprint(ShowPrefix, e.showID)
	case len(show) == 1:
		return fmt.Sprint(show[0].first.Epoch())
	}
	return LatestEpoch // see nameOneShow
}

// formatSharedURL returns the URL of a resource with token in its path.
func (e *exchange) formatSharedURL(token, selection, name string, query url.Values) string {
	location := e.publicURL + FormatSharedPath(e.stream, token) + "/" + url.PathEscape(selection) + "/" + name
	if len(query) > 0 {
		location += "?" + query.Encode()
	}
	return location
}

// serveWithToken answers with a playlist whose absolute URLs carry the request's token, so that it can be saved and
// played. Concurrent requests that differ only in their tokens share one call of build.
func (e *exchange) serveWithToken(build documentBuilder) error {
	shared, err := e.output.server.documentReads.runShared(e.Context(), e.getDocumentKey(), e.bindBuilder(build, nil))
	if err == nil {
		err = e.admitPlaylist(shared.bitrate)
	}
	if err != nil {
		return err
	}
	return e.writeWithToken(shared)
}

func (e *exchange) writeWithToken(shared *document) error {
	text := bytes.ReplaceAll(shared.text, []byte(tokenMark), []byte(url.QueryEscape(e.token)))
	return e.output.reserveBacklog(text, func() error {
		e.output.setShow(shared.showID)
		e.output.setContentType(shared.contentType)
		_, err := e.output.Write(text)
		return err
	})
}

func buildAbsolutePlaylist(e *exchange, _ *document) (*document, error) {
	show, err := e.resolveShow(maxPlaylistSegmentCount)
	if err != nil {
		return nil, err
	} else if countSegments(show) > maxAbsoluteSegmentCount {
		return nil, errLongPlaylist
	}
	listURL := e.publicURL + FormatListPath(e.stream)
	return e.buildVOD(show, playlistText{uriPrefix: listURL + "/", uriSuffix: "?token=" + tokenMark})
}

func buildCompactPlaylist(e *exchange, _ *document) (*document, error) {
	show, err := e.resolveShow(maxPlaylistSegmentCount)
	if err != nil {
		return nil, err
	}
	return e.buildVOD(show, playlistText{uriPrefix: "../"})
}

func (e *exchange) buildVOD(show []showEpoch, p playlistText) (*document, error) {
	p.text = []byte(vodHeader)
	if err := e.appendShow(e.Context(), &p, show); err != nil {
		return nil, err
	}
	built := e.newDocument(append(p.text, endTag...), hls.PlaylistType, show)
	built.bitrate = e.getBitrate(show)
	return built, nil
}

// getBitrate returns that of the rendition that is selected in the last epoch of show.
func (e *exchange) getBitrate(show []showEpoch) uint64 {
	return e.renditions[show[len(show)-1].rendition].Bitrate
}

// appendShow appends the segments of show that follow p.last. An empty playlist starts at a keyframe.
func (e *exchange) appendShow(ctx context.Context, p *playlistText, show []showEpoch) error {
	if p.last.Sequence == 0 {
		first := show[0].selection
		ranges, m, err := e.extendToKeyframe(first)
		if err != nil {
			return err
		} else if m.init != "" {
			// a playlist's segments are whole, and a decoder is reset where their audio format changes
			ranges = []selection{first}
		}
		for _, r := range ranges {
			if err := e.appendRange(ctx, p, showEpoch{selection: r, isContinuation: true}); err != nil {
				return err
			}
		}
		show = show[1:]
		if p.last.Sequence == 0 && len(show) == 0 {
			return newEmptyRangeRefusal(first)
		}
	}
	for _, epoch := range show {
		if err := e.appendRange(ctx, p, epoch); err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) appendRange(ctx context.Context, p *playlistText, epoch showEpoch) error {
	if epoch.first = max(epoch.first, p.last.Sequence+1); epoch.first > epoch.last {
		return nil
	}
	outlines, err := e.archive.listOutlines(ctx, epoch.selection, false)
	p.appendSegments(outlines, epoch.rendition, epoch.isContinuation)
	return err
}
