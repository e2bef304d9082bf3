package hlsplayer

import (
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
)

// handleInline takes the answer to an entry URL with inline=1, as the browser player does. After the multivariant
// playlist, it may have a media playlist, an initialization segment and the media to start with.
func (p *Player) handleInline(now time.Duration, request *Request, body string) error {
	resources, err := playlist.ParseInline(body)
	if err != nil || len(resources) == 0 {
		return errors.New("the answer is neither a playlist nor inline resources")
	}
	if err := p.handleMultivariant(now, request.URL, resources[0].Body); err != nil || len(resources) == 1 {
		return err
	}
	selected := p.variants[p.variantIndex]
	if p.next.number >= 0 || !strings.HasSuffix(selected.url.Path, "/"+resources[1].Name) {
		return nil
	}
	load := &Request{URL: selected.url, Relay: selected.relay, kind: kindMedia, startedAt: now, isHTTP2: request.isHTTP2}
	load.body = []byte(resources[1].Body)
	if err := p.handleMedia(now, load); err != nil {
		return err
	}
	return p.startAt(now, selected.url, resources[len(resources)-1])
}

// startAt starts playback with media, if the playlist at base lists that at the start of a segment.
func (p *Player) startAt(now time.Duration, base *url.URL, media playlist.InlineResource) (err error) {
	index := slices.IndexFunc(p.playlist.segments, func(s listedSegment) bool { return s.getFirstURI() == media.Name })
	if index < 0 {
		return nil
	}
	p.next.number = p.playlist.firstNumber + int64(index)
	p.received = download{uri: strings.Clone(media.Name), requestedAt: now, firstByteAt: now}
	p.receiveMedia(now, &p.received, []byte(media.Body))
	p.source, err = base.Parse(p.received.uri)
	return err
}
