package useragent

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/h2client"
)

// maxRepeats bounds how often a request is sent again because a connection ended under it.
const maxRepeats = 2

// responseHandler receives one response. It may close the exchange in any call, and gets no call after that.
type responseHandler interface {
	// handleResponse gets the head of a 200, or else the whole response.
	handleResponse(now time.Duration, head *response)
	// handleBody gets the next bytes of a 200. isLast is true if they complete it.
	handleBody(now time.Duration, data []byte, isLast bool)
	handleFailure(now time.Duration, err error)
}

// protocol is the HTTP version of one connection, or the wait for the handshake that selects it.
type protocol interface {
	// acceptsRequest reports whether start may be called.
	acceptsRequest() bool
	// start sends the exchange's request as soon as the connection allows. It does not call the handler.
	start(*exchange)
	// finish releases an exchange that its handler has closed.
	finish(*exchange)
	hasRequest() bool
	// isStreaming reports whether what arrives next may be media.
	isStreaming() bool
	// handleInput is called for every read, also one that completes no plaintext.
	handleInput(now time.Duration, plaintext []byte) error
	// handleFailure fails the exchanges of a connection that has been closed.
	handleFailure(now time.Duration, err error)
}

// exchange is one GET request and its response.
type exchange struct {
	handler       responseHandler
	agent         *Agent
	relay, target string
	connection    *Connection
	// stream is nil unless the connection speaks HTTP/2.
	stream *h2client.Stream
	// lastInputAt is the time of the request, or of the latest bytes since, those of a handshake included.
	lastInputAt time.Duration
	repeatCount int
	isClosed    bool
}

// startExchange sends a request, on an open connection to relay if one accepts it. It does not call handler.
func (a *Agent) startExchange(relay, target string, handler responseHandler) *exchange {
	started := &exchange{handler: handler, agent: a, relay: relay, target: target, lastInputAt: a.Environment.GetNow()}
	started.send()
	return started
}

func (e *exchange) send() {
	for _, open := range e.agent.connections {
		if open.Relay == e.relay && open.protocol.acceptsRequest() {
			e.sendOn(open)
			return
		}
	}
	e.sendOn(e.agent.connect(e.relay))
}

func (e *exchange) sendOn(c *Connection) {
	e.connection = c
	c.protocol.start(e)
}

// close ends the exchange, and keeps the connection if it can serve another.
func (e *exchange) close() {
	if !e.isClosed {
		e.isClosed = true
		e.connection.protocol.finish(e)
	}
}

// fail reports err, or else sends the request again. As in a browser, mayRepeat is true if the relay has not
// processed the request, or may have closed the connection while it was idle.
func (e *exchange) fail(now time.Duration, err error, mayRepeat bool) {
	switch {
	case e.isClosed:
	case mayRepeat && e.repeatCount < maxRepeats:
		e.repeatCount++
		e.send()
	default:
		e.handler.handleFailure(now, err)
	}
}
