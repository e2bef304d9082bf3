package useragent

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/hlsplayer"
)

// hlsPlayer drives an hlsplayer.Player.
type hlsPlayer struct {
	*hlsplayer.Player
	agent *Agent
	// dialsBackups is true for a player in a browser, on a path that may lose a SYN.
	dialsBackups bool
}

// NewHLSPlayer returns a stock HLS player, which makes its first request in the first Advance.
func (a *Agent) NewHLSPlayer(config hlsplayer.Config, observer hlsplayer.Observer) Player {
	player := &hlsPlayer{agent: a}
	config.MayGiveUpParts, config.OnLevelChange = a.Adaptation.MeasuresPath, a.Adaptation.OnChoice
	config.UseInline = config.UseSteering && config.OnLevelChange != nil // the relay chooses the first level
	player.dialsBackups = config.UseInline && a.OffersHTTP2
	player.Player = hlsplayer.New(config, player, observer)
	return player
}

// GetDeadline implements Player.
func (p *hlsPlayer) GetDeadline() time.Duration {
	if p.dialsBackups {
		return min(p.Player.GetDeadline(), p.agent.getBackupTime())
	}
	return p.Player.GetDeadline()
}

// Advance implements Player.
func (p *hlsPlayer) Advance(now time.Duration) {
	p.Player.Advance(now)
	if p.dialsBackups {
		p.agent.dialBackups(now)
	}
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
	opened.exchange = p.agent.startExchange(request.Relay, request.Target, opened)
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
