package load

import (
	"io"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
)

// nativePlayer drives a playback.Machine, the state machine of client.Viewer, with a viewer's sockets.
type nativePlayer struct {
	*playback.Machine
	viewer *viewer
}

func newNativePlayer(v *viewer, config playback.Config) *nativePlayer {
	player := &nativePlayer{viewer: v}
	player.Machine = playback.NewMachine(config, player, nativeObserver{&v.recording, v})
	return player
}

// nativeRequest is the Handle of a playback.Connection.
type nativeRequest struct {
	machine    *playback.Machine
	connection *playback.Connection
	exchange   *exchange
	// heldFailure is a failure that happened during a handoff, and matters only if that is declined.
	isHeld      bool
	heldFailure error
}

// Open implements playback.Driver.
func (p *nativePlayer) Open(connection *playback.Connection) {
	request := &nativeRequest{machine: p.Machine, connection: connection}
	connection.Handle = request
	request.exchange = p.viewer.startExchange(connection.Relay, connection.Target, request)
}

// Close implements playback.Driver.
func (p *nativePlayer) Close(connection *playback.Connection) {
	connection.Handle.(*nativeRequest).exchange.close()
}

// SetReading implements playback.Driver. Most handoffs end before more input
// arrives, so a held socket leaves the poller only when it becomes ready. An HTTP/2 connection is read on, as by a
// browser, since it may carry the handoff's own request. The machine keeps what arrives meanwhile.
func (p *nativePlayer) SetReading(connection *playback.Connection, isReading bool) {
	request := connection.Handle.(*nativeRequest)
	request.isHeld = !isReading
	if err := request.heldFailure; isReading && err != nil {
		p.viewer.deferCall(func(now time.Duration) { request.handleFailure(now, err) })
	}
	held := request.exchange.socket
	if _, isHTTP2 := held.protocol.(*http2Protocol); isHTTP2 {
		return
	}
	held.isHeld = !isReading
	if isReading {
		held.updateInterest()
	}
}

func (r *nativeRequest) handleResponse(now time.Duration, head *response) {
	r.machine.HandleResponse(now, r.connection, head.Response)
}

func (r *nativeRequest) handleBody(now time.Duration, data []byte, isLast bool) {
	r.machine.HandleData(now, r.connection, data)
	if isLast {
		r.handleFailure(now, io.EOF)
	}
}

func (r *nativeRequest) handleFailure(now time.Duration, err error) {
	if r.isHeld {
		r.heldFailure = err
		return
	}
	r.machine.HandleFailure(now, r.connection, err)
}
