package useragent

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/h2client"
)

// http2Protocol runs all of a viewer's exchanges with one host and port.
type http2Protocol struct {
	connection *Connection
	conn       *h2client.Conn
	// isReused is true once a response has begun.
	isReused bool
}

func newHTTP2Protocol(c *Connection) *http2Protocol {
	conn := h2client.NewConn(GetHost(c.Relay), c.socket)
	conn.HeadCache = c.agent.HeadCache
	return &http2Protocol{connection: c, conn: conn}
}

func (p *http2Protocol) acceptsRequest() bool { return p.conn.AcceptsRequests() }
func (p *http2Protocol) hasRequest() bool     { return p.conn.CountStreams() > 0 }
func (p *http2Protocol) isStreaming() bool    { return true }

func (p *http2Protocol) start(e *exchange) {
	e.stream = p.conn.Get(e.target, &http2Response{protocol: p, exchange: e})
}

func (p *http2Protocol) finish(e *exchange) {
	p.conn.Cancel(e.stream)
	p.closeIfDrained()
}

// closeIfDrained closes a connection whose last stream after a GOAWAY has ended.
func (p *http2Protocol) closeIfDrained() {
	if !p.conn.AcceptsRequests() && p.conn.CountStreams() == 0 {
		p.connection.close(CloseReset)
	}
}

func (p *http2Protocol) handleInput(_ time.Duration, data []byte) error {
	err := p.conn.Receive(data)
	p.closeIfDrained()
	return err
}

func (p *http2Protocol) handleFailure(_ time.Duration, err error) {
	p.conn.Fail(err)
}

// http2Response implements h2client.Handler for one exchange.
type http2Response struct {
	protocol *http2Protocol
	exchange *exchange
	// head has status 0 before the response. Unless that is 200, it collects the body.
	head response
}

func (r *http2Response) HandleHead(head h2client.Head) {
	e := r.exchange
	e.lastInputAt = e.agent.Environment.GetNow()
	r.protocol.isReused = true
	r.head = response{isGzip: head.IsGzip, isHTTP2: true}
	r.head.Status, r.head.Location = head.Status, head.Location
	r.head.IsKeptAlive = r.protocol.acceptsRequest()
	r.head.retryAfterS, _ = strconv.Atoi(head.RetryAfter) // 0 without a number
	if head.Status == http.StatusOK {
		e.handler.handleResponse(e.agent.Environment.GetNow(), &r.head)
	}
}

func (r *http2Response) HandleData(data []byte, isLast bool) {
	e, now := r.exchange, r.exchange.agent.Environment.GetNow()
	e.lastInputAt = now
	if r.head.Status == http.StatusOK {
		e.handler.handleBody(now, data, isLast)
		return
	}
	r.head.Body = append(r.head.Body, data...)
	if len(r.head.Body) > maxResponseSize {
		e.fail(now, fmt.Errorf("response exceeds %d bytes", maxResponseSize), false)
	} else if isLast {
		e.handler.handleResponse(now, &r.head)
	}
}

func (r *http2Response) HandleReset(cause error) {
	isStale := r.protocol.connection.isClosed && r.protocol.isReused
	mayRepeat := isStale || errors.Is(cause, h2client.ErrNotProcessed)
	r.exchange.fail(r.exchange.agent.Environment.GetNow(), cause, mayRepeat && r.head.Status == 0)
}

// handshakeProtocol holds the exchanges of a connection until TLS has selected the HTTP version.
type handshakeProtocol struct {
	connection *Connection
	waiting    []*exchange
}

// acceptsRequest makes requests wait for a connection that may turn out to be HTTP/2.
func (p *handshakeProtocol) acceptsRequest() bool { return p.connection.agent.OffersHTTP2 }
func (p *handshakeProtocol) hasRequest() bool     { return true }
func (p *handshakeProtocol) isStreaming() bool    { return false }
func (p *handshakeProtocol) start(e *exchange)    { p.waiting = append(p.waiting, e) }

func (p *handshakeProtocol) finish(e *exchange) {
	p.waiting = slices.DeleteFunc(p.waiting, func(other *exchange) bool { return other == e })
	if len(p.waiting) == 0 {
		p.connection.close(CloseReset)
	}
}

func (p *handshakeProtocol) handleInput(now time.Duration, _ []byte) error {
	for _, e := range p.waiting {
		e.lastInputAt = now
	}
	return nil
}

func (p *handshakeProtocol) handleFailure(now time.Duration, err error) {
	for _, e := range slices.Clone(p.waiting) {
		e.fail(now, err, false)
	}
}
