package load

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/lab/hlsplayer"
	"github.com/vokalo-live/vokalo/internal/lab/recording"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// hlsPlayer drives an hlsplayer.Player with a viewer's sockets.
type hlsPlayer struct {
	*hlsplayer.Player
	viewer *viewer
}

func newHLSPlayer(v *viewer, native playback.Config, kind scenario.Player) *hlsPlayer {
	config, err := recording.NewHLSConfig(native, kind, &v.loop.playlistDecoder)
	v.loop.recordError(err)
	player := &hlsPlayer{viewer: v}
	player.Player = hlsplayer.New(config, player, &recording.HLSObserver{Viewer: &v.recording})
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
		IsHTTP2: head.isHTTP2, IsGzip: head.isGzip,
	})
}

func (r *hlsRequest) handleBody(now time.Duration, data []byte, isLast bool) {
	r.player.HandleBody(now, r.request, data, isLast)
}

func (r *hlsRequest) handleFailure(now time.Duration, _ error) {
	r.player.HandleFailure(now, r.request)
}
