package useragent

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/h2client"
)

// maxIdleConnections bounds the HTTP/1.1 connections that one viewer keeps for later requests.
const maxIdleConnections = 4

// http1Protocol runs one exchange at a time.
type http1Protocol struct {
	connection *Connection
	// exchange is nil while the connection is idle.
	exchange *exchange
	// isReused is true from the second request on.
	isReused bool
	http1Response
}

// http1Response is the position in the response being read.
type http1Response struct {
	hasInput bool
	// head is the part of the response read so far.
	head []byte
	// remainingSize counts the rest of a 200's body, and is negative if the close ends it.
	remainingSize int
	// isInBody is true within the body of a 200. isReusable is true once the connection could take another request.
	isInBody, isKeptAlive, isReusable bool
}

func (p *http1Protocol) acceptsRequest() bool { return p.exchange == nil }
func (p *http1Protocol) hasRequest() bool     { return p.exchange != nil }
func (p *http1Protocol) isStreaming() bool    { return p.exchange == nil || p.isInBody }

func (p *http1Protocol) start(e *exchange) {
	p.exchange = e
	p.http1Response = http1Response{}
	request := []byte("GET " + e.target + " HTTP/1.1\r\nHost: " + GetHost(e.relay) + "\r\n")
	if e.agent.OffersHTTP2 {
		for _, field := range h2client.BrowserHeaders {
			request = fmt.Appendf(request, "%s: %s\r\n", field.Name, field.Value)
		}
	}
	p.connection.socket.Write(append(request, "\r\n"...))
}

func (p *http1Protocol) finish(*exchange) {
	switch agent := p.connection.agent; {
	case p.isReusable && !agent.isStopped:
		p.exchange = nil
		p.isReused = true
		agent.closeIdleConnections(maxIdleConnections)
	case p.isInBody:
		p.connection.close(CloseOrderly)
	default:
		p.connection.close(CloseReset)
	}
}

// closeIdleConnections closes the oldest idle HTTP/1.1 connections beyond keptCount.
func (a *Agent) closeIdleConnections(keptCount int) {
	for _, c := range slices.Backward(a.connections) {
		if p, isHTTP1 := c.protocol.(*http1Protocol); isHTTP1 && p.exchange == nil {
			if keptCount--; keptCount < 0 {
				c.close(CloseReset)
			}
		}
	}
}

func (p *http1Protocol) handleInput(now time.Duration, data []byte) error {
	e := p.exchange
	if e != nil {
		e.lastInputAt = now
	}
	if len(data) == 0 {
		return nil
	} else if e == nil {
		return fmt.Errorf("%d bytes arrived on an idle connection", len(data))
	}
	p.hasInput = true
	if !p.isInBody {
		data = p.receiveHead(now, data)
	}
	if e.isClosed || !p.isInBody {
		return nil
	}
	if p.remainingSize >= 0 {
		p.isReusable = len(data) == p.remainingSize && p.isKeptAlive
		data = data[:min(len(data), p.remainingSize)]
		p.remainingSize -= len(data)
	}
	e.handler.handleBody(now, data, p.remainingSize == 0)
	return nil
}

// receiveHead adds data, which is empty at the end of the input, to the response's
// head. It returns the bytes that follow the head of a 200.
func (p *http1Protocol) receiveHead(now time.Duration, data []byte) []byte {
	input := data
	if p.head != nil {
		input = append(p.head, data...)
	}
	head, rest, err := parseResponse(input, len(data) == 0)
	if err != nil {
		p.exchange.fail(now, err, false)
		return nil
	} else if head.Status == 0 {
		p.head = append(p.head, data...)
		return nil
	}
	p.head = nil
	p.remainingSize, p.isKeptAlive = head.contentLength, head.IsKeptAlive
	p.isInBody = head.Status == http.StatusOK
	p.isReusable = !p.isInBody && head.IsKeptAlive && len(rest) == 0
	p.exchange.handler.handleResponse(now, &head)
	return rest
}

func (p *http1Protocol) handleFailure(now time.Duration, err error) {
	e := p.exchange
	switch {
	case e == nil:
		return
	case err == io.EOF && p.head != nil:
		p.receiveHead(now, nil)
	case err == io.EOF && p.isInBody && p.remainingSize < 0:
		e.handler.handleBody(now, nil, true)
	}
	e.fail(now, err, p.isReused && !p.hasInput)
}
