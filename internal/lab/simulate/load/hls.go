package load

import (
	"io"
	"net/url"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/load/hlsplayer"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// hlsPlayer drives an hlsplayer.Player with a viewer's sockets, and records what it reads.
type hlsPlayer struct {
	*hlsplayer.Player
	viewer *viewer
	// matchingRenditions has a bit for each rendition whose payload equals the bytes read so far.
	matchingRenditions uint
	// lastSequence is 0 before the first segment.
	lastSequence uint64
}

func newHLSPlayer(v *viewer, native playback.Config, useSteering bool) *hlsPlayer {
	query := url.Values{"rendition": {native.Request.Rendition}}
	for name, isSet := range map[string]bool{"lower": native.Request.AcceptLower, "pin": native.Request.Pinned, "steering": useSteering} {
		if isSet {
			query.Set(name, "1")
		}
	}
	config := hlsplayer.Config{UseSteering: useSteering, RetryInterval: native.RetryInterval}
	for _, entry := range native.Entries {
		address, err := url.Parse(entry + "/v1/streams/" + native.Request.Stream + "/index.m3u8?" + query.Encode())
		if v.loop.recordError(err) == nil {
			config.Entries = append(config.Entries, address)
		}
	}
	player := &hlsPlayer{viewer: v}
	player.Player = hlsplayer.New(config, player, player)
	return player
}

// hlsRequest is the Handle of an hlsplayer.Request.
type hlsRequest struct {
	player   *hlsplayer.Player
	request  *hlsplayer.Request
	exchange *exchange
}

// Open implements hlsplayer.Driver.
func (p *hlsPlayer) Open(request *hlsplayer.Request) {
	opened := &hlsRequest{player: p.Player, request: request}
	request.Handle = opened
	opened.exchange = p.viewer.startExchange(hlsplayer.GetRelay(request.URL), request.URL.RequestURI(), opened)
}

// Close implements hlsplayer.Driver.
func (p *hlsPlayer) Close(request *hlsplayer.Request) { request.Handle.(*hlsRequest).exchange.close() }

// GetLastInput implements hlsplayer.Driver.
func (p *hlsPlayer) GetLastInput(request *hlsplayer.Request) time.Duration {
	return request.Handle.(*hlsRequest).exchange.lastInputAt
}

func (r *hlsRequest) handleResponse(now time.Duration, head *response) {
	r.player.HandleResponse(now, r.request, hlsplayer.Response{
		Status: head.Status, Location: head.Location, Body: head.Body, RetryAfter: time.Duration(head.retryAfterS) * time.Second,
	})
}

func (r *hlsRequest) handleBody(now time.Duration, data []byte, isLast bool) {
	r.player.HandleBody(now, r.request, data, isLast)
}

func (r *hlsRequest) handleFailure(now time.Duration, err error) {
	if err == io.EOF && r.exchange.isStreaming && r.exchange.remainingSize < 0 {
		r.player.HandleBody(now, r.request, nil, true)
	} else {
		r.player.HandleFailure(now, r.request)
	}
}

// OnAccept states the lowest rendition, so that the first segment, or else the request, sets the session's floor.
func (p *hlsPlayer) OnAccept(relay string) {
	p.viewer.isAdmitted = true
	p.viewer.record.RecordAccept(p.viewer.now, getAddress(relay), 0)
}

func (p *hlsPlayer) OnDependencies(relays []string) {
	for index, relay := range relays {
		relays[index] = getAddress(relay)
	}
	p.viewer.record.RecordDependencies(p.viewer.now, relays)
}

func (p *hlsPlayer) OnRefusal(relay string, hasHint bool) {
	p.viewer.record.RecordRefusal(p.viewer.now, getAddress(relay), hasHint)
}

// OnPayload tells the rendition by the bytes, since a playlist need not state it.
func (p *hlsPlayer) OnPayload(sequence uint64, offset int, data []byte) {
	renditionCount := len(p.viewer.loop.scenario.Renditions)
	if offset == 0 {
		p.matchingRenditions = 1<<renditionCount - 1
	}
	for rendition := range renditionCount {
		if bit := uint(1) << rendition; p.matchingRenditions&bit != 0 && !synthetic.NewKey(p.viewer.streamHash, segment.Sequence(sequence), uint8(rendition)).Matches(data, offset) {
			p.matchingRenditions &^= bit
		}
	}
}

func (p *hlsPlayer) OnSegment(sequence uint64, size int, capturedAt time.Time, isAfterMark bool) {
	v := p.viewer
	if isAfterMark && p.lastSequence != 0 && sequence > p.lastSequence+1 {
		v.record.RecordGap(v.now, p.lastSequence+1, sequence-1)
	}
	p.lastSequence = max(p.lastSequence, sequence)
	received := verify.Segment{Sequence: sequence, CapturedAt: v.loop.convertWallTime(capturedAt)}
	for rendition := range v.loop.scenario.Renditions {
		if p.matchingRenditions&(1<<rendition) != 0 && size == v.loop.scenario.GetSegmentBytes(rendition) {
			received.Rendition, received.Correct = rendition, true
		}
	}
	v.record.RecordSegment(v.now, received)
}

func (p *hlsPlayer) OnDisconnect() { p.viewer.record.RecordDisconnect(p.viewer.now) }

func (p *hlsPlayer) OnEnd() {
	p.viewer.hasEnded = true
	p.viewer.record.RecordEnd(p.viewer.now)
}
