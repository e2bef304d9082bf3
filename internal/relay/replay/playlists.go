package replay

import (
	"bytes"
	"context"
	"fmt"
	"net/url"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// tokenMark stands for each request's own token in a playlist that several share. No URL or tag contains it.
const tokenMark = "\x00"

type sharedPlaylist struct {
	text   []byte
	showID uint32
}

func servePlaylist(e *exchange) error { return e.serveSharedPlaylist((*exchange).buildMediaPlaylist) }

func serveMultivariant(e *exchange) error {
	return e.serveSharedPlaylist((*exchange).buildMultivariant)
}

// serveSharedPlaylist answers with absolute URLs that carry the request's token, so that the playlist can be saved and
// played. Concurrent requests that differ only in their tokens share one call of build.
func (e *exchange) serveSharedPlaylist(build func(*exchange) ([]byte, error)) error {
	s, request := e.output.server, e.Clone(e.Context()) // the call may outlive this request
	key := e.URL.Path + "?" + e.getSelectingQuery().Encode()
	shared, err := s.playlistReads.runShared(e.Context(), key, func(ctx context.Context) (sharedPlaylist, error) {
		if err := takeSlot(ctx, s.longSlots); err != nil {
			return sharedPlaylist{}, err
		}
		defer func() { <-s.longSlots }()
		builder := &exchange{Request: request.WithContext(ctx), archive: e.archive, publicURL: s.PublicURL}
		text, err := build(builder)
		return sharedPlaylist{text, builder.showID}, err
	})
	if err != nil {
		return err
	}
	mark, token := []byte(tokenMark), []byte(url.QueryEscape(auth.GetRequestToken(e.Request)))
	return e.output.reserveBacklog(len(shared.text)+bytes.Count(shared.text, mark)*len(token), func() error {
		e.output.setShow(shared.showID)
		e.output.setContentType(hls.PlaylistType)
		_, err := e.output.Write(bytes.ReplaceAll(shared.text, mark, token))
		return err
	})
}

// getSelectingQuery returns the parameters on which a playlist depends.
func (e *exchange) getSelectingQuery() url.Values {
	query, selecting := e.URL.Query(), url.Values{}
	for _, name := range []string{"first", "last", "start", "end", "rendition"} {
		if value := query.Get(name); value != "" {
			selecting.Set(name, value)
		}
	}
	return selecting
}

// buildMultivariant lists the renditions of the last selected epoch. It names the show or the epoch, so that a later
// broadcast does not change what the player gets.
func (e *exchange) buildMultivariant() ([]byte, error) {
	show, err := e.resolveShow(maxPlaylistSegmentCount)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprint(show[0].first.Epoch())
	if e.showID != 0 {
		name = fmt.Sprint(ShowPrefix, e.showID)
	} else if len(show) > 1 { // the first release stored no ID
		name = LatestEpoch
	}
	query := e.getSelectingQuery()
	return hls.RenderVariants(e.renditions, func(variant int) string {
		query.Set("rendition", e.renditions[variant].Name)
		path := FormatListPath(e.archive.stream) + "/" + name + "/" + PlaylistName
		return e.publicURL + path + "?" + query.Encode() + "&token=" + tokenMark
	}), nil
}

func (e *exchange) buildMediaPlaylist() ([]byte, error) {
	show, err := e.resolveShow(maxPlaylistSegmentCount)
	if err != nil {
		return nil, err
	}
	r := show[0].selection
	ranges, m, err := e.extendToKeyframe(r)
	if err != nil {
		return nil, err
	} else if m.init != "" { // a playlist's segments are whole, and a decoder is reset where their audio format changes
		ranges = []selection{r}
	}
	discontinuous := map[uint32]bool{} // by epoch
	for _, epoch := range show[1:] {
		ranges, discontinuous[epoch.first.Epoch()] = append(ranges, epoch.selection), !epoch.isContinuation
	}
	entries, err := e.archive.readTimeline(e.Context(), ranges)
	if err != nil {
		return nil, err
	}
	const query = "?token=" + tokenMark
	buffer := []byte(playlist.Header + "#EXT-X-PLAYLIST-TYPE:VOD\n")
	listURL := e.publicURL + FormatListPath(e.archive.stream)
	var previous segment.Sequence
	err = e.archive.readRanges(e.Context(), ranges, false, func(stored *segment.Segment) error {
		base := fmt.Sprintf("%s/%d/%d/", listURL, stored.Sequence.Epoch(), stored.Rendition)
		index := stored.Sequence.Index()
		isSameEpoch := stored.Sequence.Epoch() == previous.Epoch()
		needsMap := previous == 0 || !isSameEpoch && discontinuous[stored.Sequence.Epoch()]
		if previous != 0 && (needsMap || isSameEpoch && stored.Sequence != previous+1) {
			buffer = append(buffer, "#EXT-X-DISCONTINUITY\n"...)
		}
		if needsMap {
			buffer = fmt.Appendf(buffer, "#EXT-X-MAP:URI=\"%s%d%s%s\"\n", base, index, initSuffix, query)
		}
		previous = stored.Sequence
		buffer = playlist.AppendSegmentTags(buffer, getDate(entries[stored.Sequence.Epoch()], stored), stored.Duration)
		buffer = fmt.Appendf(buffer, "%s%d%s%s\n", base, index, segmentSuffix, query)
		return nil
	})
	if err != nil {
		return nil, err
	} else if previous == 0 {
		return nil, newEmptyRangeRefusal(r)
	}
	return append(buffer, "#EXT-X-ENDLIST\n"...), nil
}
