package hlsplayer

import (
	"net/url"
	"slices"
	"strings"
	"time"
)

// progress is a player's position in the media.
type progress struct {
	// next is what to play next. Its number is -1 before the first playlist.
	next position
	// size counts the bytes of the segment's earlier parts, the last of which arrived at receivedAt.
	size       int
	receivedAt time.Duration
	// received is a complete download that has yet to be played; its uri is "" if there is none.
	received    download
	refusedHint string
	isAfterMark bool
	source      *url.URL // see Media.Source
	played      playedSegment
}

// playedSegment describes the latest media. playlistURL is nil before the first.
type playedSegment struct {
	playlistURL         *url.URL
	discontinuityNumber int64
	epoch               uint64 // of the latest that was not filler
}

// recordPlayed reports whether listed follows a discontinuity that only EXT-X-DISCONTINUITY-SEQUENCE states, as it does for
// a playlist's first segment. Another variant's higher number may be a relay's mistake, so it also needs a new epoch.
func (p *Player) recordPlayed(listed *listedSegment) (isAfterDiscontinuity bool) {
	previous := p.played
	p.played.playlistURL, p.played.discontinuityNumber = p.playlistURL, listed.discontinuityNumber
	if sequence, isOwn := parseSequence(listed.getFirstURI()); isOwn {
		p.played.epoch = sequence >> 32
	}
	if previous.playlistURL == nil || p.next.number != p.playlist.firstNumber || listed.discontinuityNumber <= previous.discontinuityNumber {
		return false
	}
	return isSamePlaylist(previous.playlistURL, p.playlistURL) || p.played.epoch > previous.epoch
}

func isSamePlaylist(first, second *url.URL) bool {
	return first.Host == second.Host && first.Path == second.Path
}

func (p *Player) receiveMedia(now time.Duration, media *download, data []byte) {
	if sequence, isOwn := parseSequence(media.uri); isOwn {
		p.observer.OnPayload(sequence, media.offset+media.size, data)
	}
	media.size += len(data)
	media.receivedAt = now
}

// findNext returns the segment at p.next, and the URI to fetch for that position. Without a segment the URI is the
// preload hint, or "". For a segment whose parts have all been played it is "".
func (p *Player) findNext() (listed *listedSegment, uri string, kind requestKind) {
	rest := p.playlist.listFrom(p.next.number)
	switch {
	case p.next == p.playlist.getLiveEdge() && !p.config.IgnorePreloadHints:
		return nil, p.playlist.hintURI, kindPart
	case len(rest) == 0 || p.next.number < 0:
		return nil, "", kindPart
	case p.next.partIndex < len(rest[0].parts):
		return &rest[0], rest[0].parts[p.next.partIndex].uri, kindPart
	case rest[0].uri == "":
		return nil, "", kindPart
	case p.next.partIndex == len(rest[0].parts) && p.next.partIndex > 0:
		return &rest[0], "", kindPart
	}
	return &rest[0], rest[0].uri, kindSegment
}

// fetchNext plays what has been received and is listed, and requests what follows.
func (p *Player) fetchNext(now time.Duration) {
	for {
		listed, uri, kind := p.findNext()
		isReceived := uri != "" && uri == p.received.uri
		switch {
		case listed != nil && listed.isGap:
			p.isAfterMark = true
			hasMoreMedia := slices.ContainsFunc(p.playlist.listFrom(p.next.number), listedSegment.isOwn)
			if p.segmentRelay != "" && !hasMoreMedia { // a gap needs only the relay of the playlist
				p.setSegmentRelay(p.playlistRelay)
			}
			p.passSegment()
		case listed != nil && (isReceived || uri == ""):
			p.playReceived(listed, uri, kind)
		case listed == nil && p.playlist.isEnded:
			p.end("the playlist has ended")
			return
		case listed == nil && (isReceived || uri == "" || uri == p.refusedHint):
			return
		case p.switchLevel(now):
			return
		default:
			p.requestMedia(now, download{uri: uri, requestedAt: now, isHinted: listed == nil}, kind)
			return
		}
	}
}

// playReceived reports p.received, which is the part or the whole of listed with the given URI.
// uri is "" if the playlist has closed the segment after its last part was played.
func (p *Player) playReceived(listed *listedSegment, uri string, kind requestKind) {
	if uri != "" {
		p.size, p.receivedAt = p.received.offset+p.received.size, p.received.receivedAt
		duration := listed.duration
		if kind == kindPart {
			duration = listed.parts[p.next.partIndex].end - listed.parts[p.next.partIndex].start
		}
		p.measureLoad(p.received, kind, duration)
		p.received = download{}
	}
	isFirstPiece := p.next.partIndex == 0
	hasHigherNumber := p.recordPlayed(listed)
	p.isAfterMark = p.isAfterMark || isFirstPiece && (listed.isAfterDiscontinuity || hasHigherNumber)
	media := Media{CapturedAt: listed.capturedAt, Size: p.size, ReceivedAt: p.receivedAt, IsAfterMark: p.isAfterMark}
	media.Source = p.source
	media.IsFirst = isFirstPiece
	if kind == kindPart && uri != "" {
		part := listed.parts[p.next.partIndex]
		media.Start, media.End = part.start, part.end
		p.next.partIndex++
	}
	media.IsLast = kind == kindSegment || listed.uri != "" && p.next.partIndex == len(listed.parts)
	var isOwn bool
	if media.Sequence, isOwn = parseSequence(listed.getFirstURI()); isOwn {
		p.observer.OnMedia(media)
		p.isAfterMark = false
	}
	if media.IsLast {
		p.failures = failureRound{}
		p.passSegment()
	}
}

func (p *Player) passSegment() {
	p.next = position{number: p.next.number + 1}
	p.size = 0
	p.followPartPolicy()
	p.reportDependencies()
}

func (p *Player) requestMedia(now time.Duration, media download, kind requestKind) {
	uri := media.uri
	address, err := p.locator.resolveURI(p.playlistURL, uri)
	if err != nil {
		p.end(err.Error())
		return
	}
	if _, isOwn := parseSequence(uri); isOwn && p.isAdmitted {
		p.setSegmentRelay(p.getRelayOf(uri))
	}
	if kind == kindPart {
		media.offset = p.size
	}
	p.received = download{}
	p.startRequest(now, &Request{URL: address, kind: kind, media: media})
}

// cancelWithdrawnHint closes the request for a part if the new playlist names another for its position.
func (p *Player) cancelWithdrawnHint() {
	if p.fetching == nil || p.fetching.kind != kindPart {
		return
	}
	listed, uri, _ := p.findNext()
	isUnknown := listed == nil && uri == "" && !p.playlist.isEnded
	if !isUnknown && uri != p.fetching.media.uri {
		p.closeRequest(p.fetching)
	}
}

// getRelayOf returns the base URL of a URI in the playlist.
func (p *Player) getRelayOf(uri string) string {
	scheme, rest, isAbsolute := strings.Cut(uri, "://")
	if !isAbsolute {
		return p.playlistRelay
	}
	host, _, _ := strings.Cut(rest, "/")
	return uri[:len(scheme)+len("://")+len(host)]
}

func (p *Player) setSegmentRelay(relay string) {
	if relay != p.segmentRelay {
		p.segmentRelay = strings.Clone(relay)
		p.observer.OnAccept(p.segmentRelay)
	}
}

func (p *Player) reportDependencies() {
	if !p.isAdmitted {
		return
	}
	relays := append(make([]string, 0, 4), p.variants[p.variantIndex].relay)
	addRelay := func(uri string) {
		// OnAccept has reported the relay of the segments.
		if relay := p.getRelayOf(uri); relay != p.segmentRelay && !slices.Contains(relays, relay) {
			relays = append(relays, strings.Clone(relay))
		}
	}
	for _, listed := range p.playlist.listFrom(p.next.number) {
		if !listed.isGap {
			addRelay(listed.getFirstURI())
		}
	}
	if running := p.fetching; running != nil && running.redirectCount > 0 && p.source != nil && running.URL.Host == p.source.Host {
		addRelay(running.URL.String())
	}
	if p.playlist.hintURI != "" {
		addRelay(p.playlist.hintURI)
	}
	p.setDependencies(relays)
}

func (p *Player) setDependencies(relays []string) {
	if !slices.Equal(relays, p.dependencies) {
		p.dependencies = slices.Clone(relays)
		p.observer.OnDependencies(slices.Clone(relays))
	}
}
