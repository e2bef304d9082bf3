package useragent

import (
	"io"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// nativePlayer drives a playback.Machine, the state machine of client.Viewer.
type nativePlayer struct {
	*playback.Machine
	agent *Agent
}

// NativeObserver receives all events of a native player.
type NativeObserver interface {
	playback.Observer
	playback.PartObserver
}

// NewNativePlayer returns a player of the viewer protocol, which makes its first request in the first Advance.
func (a *Agent) NewNativePlayer(config playback.Config, observer NativeObserver) Player {
	player := &nativePlayer{agent: a}
	config.StepsDown = a.Adaptation.OnChoice != nil
	player.Machine = playback.NewMachine(config, player, agentObserver{observer, a})
	return player
}

// agentObserver closes the connections that refusals have left open once the viewer is accepted, and reports its
// choices.
type agentObserver struct {
	NativeObserver
	agent *Agent
}

func (c agentObserver) OnAccept(relay string, session *wire.Session) {
	c.agent.closeIdleConnections(0)
	c.NativeObserver.OnAccept(relay, session)
}

func (c agentObserver) OnChoice(rendition int) { c.agent.Adaptation.OnChoice(rendition) }

// nativeRequest is the Handle of a playback.Connection.
type nativeRequest struct {
	player     *nativePlayer
	connection *playback.Connection
	exchange   *exchange
	// heldFailure is a failure that happened during a handoff, and matters only if that is declined.
	isHeld      bool
	heldFailure error
}

// Open implements playback.Driver.
func (p *nativePlayer) Open(connection *playback.Connection) {
	request := &nativeRequest{player: p, connection: connection}
	connection.Handle = request
	request.exchange = p.agent.startExchange(connection.Relay, connection.Target, request)
	if p.agent.Adaptation.MeasuresPath {
		request.exchange.connection.connectTime = &connection.ConnectTime
	}
}

// Close implements playback.Driver.
func (p *nativePlayer) Close(connection *playback.Connection) {
	connection.Handle.(*nativeRequest).exchange.close()
}

// SetReading implements playback.Driver. An HTTP/2 connection is read on, as by a browser, since it may carry the
// handoff's own request. The machine keeps what arrives meanwhile.
func (p *nativePlayer) SetReading(connection *playback.Connection, isReading bool) {
	request := connection.Handle.(*nativeRequest)
	request.isHeld = !isReading
	if err := request.heldFailure; isReading && err != nil {
		p.agent.Environment.Defer(func(now time.Duration) { request.handleFailure(now, err) })
	}
	held := request.exchange.connection
	if _, isHTTP2 := held.protocol.(*http2Protocol); !isHTTP2 && !held.isClosed {
		held.socket.SetReading(isReading)
	}
}

func (r *nativeRequest) handleResponse(now time.Duration, head *response) {
	r.player.HandleResponse(now, r.connection, head.Response)
}

func (r *nativeRequest) handleBody(now time.Duration, data []byte, isLast bool) {
	r.player.HandleData(now, r.connection, data)
	if isLast {
		r.handleFailure(now, io.EOF)
	}
}

func (r *nativeRequest) handleFailure(now time.Duration, err error) {
	if r.isHeld {
		r.heldFailure = err
		return
	}
	r.player.HandleFailure(now, r.connection, err)
}
