package hlsplayer

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/adaptation"
)

const (
	never = time.Duration(math.MaxInt64)
	// silenceTimeout is how long a request may receive nothing.
	silenceTimeout = 1500 * time.Millisecond
	// retryDelay follows the failure of every entry or every variant.
	retryDelay = 250 * time.Millisecond
	// penaltyDuration is how long steering passes over a variant that failed.
	penaltyDuration = 30 * time.Second
	// maxFailedRounds over all variants make the player load the entry URL again, as its app would.
	maxFailedRounds = 3
	maxRedirects    = 10
	maxPlaylistSize = 1 << 20
	// startDistance is the number of segments from the playlist's end at which playback starts.
	startDistance = 3
)

// Config describes one player.
type Config struct {
	// Entries holds the URL of the multivariant playlist at each entry relay.
	Entries []*url.URL
	// UseSteering makes the player follow content steering and keep a queue ticket.
	UseSteering bool
	// UseInline makes it ask for its first resources with the multivariant playlist, as the browser player does.
	UseInline bool
	// IgnorePreloadHints makes a Low-Latency player request a part only once it is listed, as hls.js does.
	IgnorePreloadHints bool
	// MayGiveUpParts makes a Low-Latency player take whole segments while its parts load too slowly.
	MayGiveUpParts bool
	// OnLevelChange, if set, makes the player choose among the listed bandwidths by its measured throughput.
	// It receives the index of each new choice, counted from the lowest.
	OnLevelChange func(index int)
	// RetryInterval, if positive, replaces every retry hint.
	RetryInterval time.Duration
	// Decoder is required, and may be shared.
	Decoder *Decoder
}

// Player is one viewer's session. It is not safe for concurrent use.
type Player struct {
	config   Config
	driver   Driver
	observer Observer

	// loading is the request for a playlist, fetching that for media, and steering that for a steering manifest.
	// Each is nil between requests.
	loading, fetching, steering *Request
	nextLoadAt, nextSteeringAt  time.Duration
	steeringURL                 *url.URL

	entryIndex int
	ticket     string
	// variants is empty until the multivariant playlist has loaded.
	variants     []variant
	variantIndex int
	failures     failureRound

	// playlist is the latest of the selected variant, which came from playlistURL. It is empty after an error.
	playlist      *mediaPlaylist
	playlistURL   *url.URL
	playlistRelay string
	reloadAt      time.Duration
	isAdmitted    bool
	progress
	path    pathState
	locator locator
	// segmentRelay is "" before the admission, and after an error.
	segmentRelay string
	dependencies []string
}

// New returns a player that makes its first request in the first Advance.
func New(config Config, driver Driver, observer Observer) *Player {
	player := &Player{
		config: config, driver: driver, observer: observer, nextSteeringAt: never,
		playlist: &mediaPlaylist{}, progress: progress{next: position{number: -1}},
	}
	if config.OnLevelChange != nil {
		player.path.stepDown = adaptation.NewStepDownPolicy()
	}
	return player
}

// GetRelay returns the base URL of the relay of the segments, or "".
func (p *Player) GetRelay() string { return p.segmentRelay }

func (p *Player) isLowLatency() bool { return p.playlist.partHoldBack > 0 }

// GetDeadline returns when to call Advance. Any other call may change it.
func (p *Player) GetDeadline() time.Duration {
	nextLoadAt := p.nextLoadAt
	if !p.needsPlaylist() {
		nextLoadAt = never
	}
	return min(p.getDeadline(p.loading, nextLoadAt), p.getDeadline(p.fetching, never), p.getDeadline(p.steering, p.nextSteeringAt))
}

func (p *Player) getDeadline(running *Request, nextStartAt time.Duration) time.Duration {
	if running == nil {
		return nextStartAt
	}
	return p.driver.GetLastInput(running) + silenceTimeout
}

// Advance acts on the deadlines up to now.
func (p *Player) Advance(now time.Duration) {
	for _, running := range []*Request{p.fetching, p.loading, p.steering} {
		if running != nil && p.getDeadline(running, never) <= now {
			p.HandleFailure(now, running)
		}
	}
	p.startDueRequests(now)
}

// Stop closes every request. No event follows.
func (p *Player) Stop() {
	p.closeRequest(p.loading)
	p.closeRequest(p.fetching)
	p.closeRequest(p.steering)
	p.playlist, p.nextLoadAt, p.nextSteeringAt = &mediaPlaylist{}, never, never
}

func (p *Player) end(cause string) {
	p.Stop()
	p.observer.OnEnd(cause)
}

func (r *Request) isForMedia() bool { return r.kind == kindSegment || r.kind == kindPart }

// getSlot returns the field that holds a running request of the same kind.
func (p *Player) getSlot(request *Request) **Request {
	switch {
	case request.kind == kindSteering:
		return &p.steering
	case request.isForMedia():
		return &p.fetching
	}
	return &p.loading
}

func (p *Player) startRequest(now time.Duration, request *Request) {
	request.startedAt = now
	request.Relay, request.Target = p.locator.formatURL(request.URL)
	*p.getSlot(request) = request
	p.driver.Open(request)
}

// closeRequest reports whether request was running.
func (p *Player) closeRequest(request *Request) bool {
	if request == nil || *p.getSlot(request) != request {
		return false
	}
	*p.getSlot(request) = nil
	p.driver.Close(request)
	return true
}

func (p *Player) startDueRequests(now time.Duration) {
	if p.fetching == nil {
		p.fetchNext(now)
	}
	if p.loading == nil && p.needsPlaylist() && p.nextLoadAt <= now {
		p.loadPlaylist(now)
	}
	if p.steering == nil && p.nextSteeringAt <= now {
		p.requestSteering(now)
	}
}

func (p *Player) needsPlaylist() bool {
	return !p.playlist.isEnded && (p.fetching == nil || p.isLowLatency())
}

func (p *Player) loadPlaylist(now time.Duration) {
	if len(p.variants) == 0 {
		address := p.config.Entries[p.entryIndex]
		if p.ticket != "" {
			address = addQuery(address, "ticket="+url.QueryEscape(p.ticket))
		}
		if p.config.UseInline {
			address = addQuery(address, "inline=1")
		}
		p.startRequest(now, &Request{URL: address, kind: kindMultivariant})
		return
	}
	address := p.variants[p.variantIndex].url
	switch edge := p.playlist.getLiveEdge(); {
	case p.playlist.canBlockReload && p.isLowLatency():
		number, partIndex := strconv.FormatInt(edge.number, 10), strconv.Itoa(edge.partIndex)
		address = addQuery(address, "_HLS_msn="+number+"&_HLS_part="+partIndex)
	case p.playlist.canBlockReload && p.next.number >= 0:
		address = addQuery(address, "_HLS_msn="+strconv.FormatInt(p.next.number, 10))
	case p.config.UseInline && p.playlistURL == nil:
		address = addQuery(address, "start=any") // it does not wait for three segments of a stream that has just begun
	case now < p.reloadAt:
		p.nextLoadAt = p.reloadAt
		return
	}
	p.startRequest(now, &Request{URL: address, kind: kindMedia})
}

// addQuery returns address with further parameters, which must be escaped.
func addQuery(address *url.URL, parameters string) *url.URL {
	extended := *address
	if extended.RawQuery != "" {
		extended.RawQuery += "&"
	}
	extended.RawQuery += parameters
	return &extended
}

// HandleResponse reports the head of a response.
func (p *Player) HandleResponse(now time.Duration, request *Request, response Response) {
	request.isHTTP2, request.isGzip = response.IsHTTP2, response.IsGzip
	if response.Status == http.StatusOK || !p.closeRequest(request) {
		return
	}
	target, err := request.URL.Parse(response.Location)
	switch {
	case response.Status/100 == 3 && err == nil && request.redirectCount < maxRedirects:
		redirectCount := request.redirectCount + 1
		p.startRequest(now, &Request{URL: target, kind: request.kind, media: request.media, redirectCount: redirectCount})
		if request.isForMedia() {
			p.reportDependencies()
		}
	case request.kind == kindMultivariant:
		p.handleRefusal(now, request, response)
	default:
		p.handleError(now, request, response)
	}
	p.startDueRequests(now)
}

// HandleBody passes on bytes of a 200 response. It does not retain data.
func (p *Player) HandleBody(now time.Duration, request *Request, data []byte, isLast bool) {
	isTooSlow := false
	if request.isForMedia() {
		isTooSlow = p.measureRead(now, request, len(data))
		p.receiveMedia(now, &request.media, data)
	} else {
		request.body = append(request.body, data...)
	}
	if len(request.body) > maxPlaylistSize {
		p.HandleFailure(now, request)
	} else if isLast && p.closeRequest(request) {
		if err := p.completeRequest(now, request); err != nil {
			p.handleError(now, request, Response{})
		}
		p.startDueRequests(now)
	} else if isTooSlow && p.closeRequest(request) {
		p.switchLevel(now)
		p.startDueRequests(now)
	}
}

// HandleFailure reports that the request's connection failed.
func (p *Player) HandleFailure(now time.Duration, request *Request) {
	if p.closeRequest(request) {
		p.handleError(now, request, Response{})
		p.startDueRequests(now)
	}
}

func (p *Player) completeRequest(now time.Duration, request *Request) error {
	switch {
	case request.kind == kindPart && !request.isHTTP2:
		p.end("a part came without HTTP/2")
		return nil
	case request.isForMedia():
		p.received, p.source = request.media, request.URL
		return nil
	case request.kind == kindMedia:
		return p.handleMedia(now, request)
	}
	text, err := p.config.Decoder.decodeText(request)
	if err != nil {
		return err
	} else if request.kind == kindSteering {
		return p.handleSteering(now, request.URL, text)
	} else if p.config.UseInline && !strings.HasPrefix(text, "#") {
		return p.handleInline(now, request, text)
	}
	return p.handleMultivariant(now, request.URL, text)
}

func (p *Player) handleMultivariant(now time.Duration, base *url.URL, text string) error {
	playlist, err := parseMultivariant(base, text)
	if err != nil {
		return err
	}
	p.variants, p.variantIndex, p.ticket, p.failures = playlist.variants, 0, "", failureRound{}
	p.setLevels(playlist.startBitrate)
	if p.config.UseSteering && playlist.steeringURL != nil {
		p.variantIndex = max(0, slices.IndexFunc(p.variants, func(v variant) bool { return v.pathway == playlist.initialPathway }))
		p.steeringURL, p.nextSteeringAt = playlist.steeringURL, now
	}
	return nil
}

func (p *Player) handleMedia(now time.Duration, request *Request) error {
	playlist, err := p.config.Decoder.decodeMedia(request)
	if err != nil {
		return err
	}
	if p.path.ignoresParts {
		playlist = playlist.removeParts()
	}
	if p.next.number < 0 && len(playlist.segments) > 0 {
		p.next.number = playlist.findStart()
	} else if p.next.number >= 0 && playlist.firstNumber > p.next.number {
		p.end(fmt.Sprintf("the playlist starts at %d, after the position %d", playlist.firstNumber, p.next.number))
		return nil
	}
	// Like hls.js, it continues in another variant only from an independent part, since the rendition may differ.
	if last := p.playlistURL; last != nil && !isSamePlaylist(last, request.URL) {
		p.next.partIndex, p.size = 0, 0
	}
	previous := p.playlist
	p.playlist, p.playlistURL, p.reloadAt = playlist, request.URL, now+playlist.targetDuration
	p.playlistRelay = request.Relay
	if !p.isAdmitted {
		p.checkAdmission()
	}
	if p.isLowLatency() && !request.isHTTP2 {
		p.end("a Low-Latency playlist came without HTTP/2")
		return nil
	}
	// A server that does not block must not be polled in a loop.
	switch {
	case !playlist.canBlockReload || !previous.canBlockReload:
	case p.isLowLatency() && playlist.getLiveEdge() == previous.getLiveEdge():
		p.nextLoadAt = request.startedAt + retryDelay
	case !p.isLowLatency() && len(playlist.listFrom(p.next.number)) == 0:
		p.nextLoadAt = now + retryDelay
	}
	p.cancelWithdrawnHint()
	p.reportDependencies()
	return nil
}

func (p *Player) checkAdmission() {
	if index := slices.IndexFunc(p.playlist.segments, listedSegment.isOwn); index >= 0 {
		p.isAdmitted = true
		p.setSegmentRelay(p.getRelayOf(p.playlist.segments[index].getFirstURI()))
	}
}
