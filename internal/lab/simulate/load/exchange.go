package load

import (
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
)

// maxIdleSockets bounds the connections that one viewer keeps for later requests.
const maxIdleSockets = 4

// getHost returns the IP:PORT of a relay's base URL.
func getHost(relayURL string) string {
	_, host, _ := strings.Cut(relayURL, "://")
	return host
}

func isTLS(relayURL string) bool { return strings.HasPrefix(relayURL, "https://") }

// getAddress returns the IP:PORT by which a relay is recorded, whichever of its ports relayURL names.
func getAddress(relayURL string) string {
	address, err := netip.ParseAddrPort(getHost(relayURL))
	if err != nil {
		return relayURL
	}
	return network.GetPublicAddress(address).String()
}

// responseHandler receives one response. It may close the exchange in any call, and gets no call after that.
type responseHandler interface {
	// handleResponse gets the head of a 200, or else the whole response.
	handleResponse(now time.Duration, head *response)
	// handleBody gets the next bytes of a 200. isLast is true if they complete its Content-Length.
	handleBody(now time.Duration, data []byte, isLast bool)
	handleFailure(now time.Duration, err error)
}

// exchange is one HTTP/1.1 GET request and its response.
type exchange struct {
	handler responseHandler
	socket  *socket
	// request is nil from the first byte of the response.
	request []byte
	// lastInputAt is the time of the request, or of the latest bytes since, those of a handshake included.
	lastInputAt time.Duration
	// head is the part of the response read so far.
	head []byte
	// remainingSize counts the rest of a 200's body, and is negative if the close ends it.
	remainingSize int
	// isStreaming is true within the body of a 200. isReusable is true once the connection could take another request.
	isStreaming, isKeptAlive, isReusable bool
}

// startExchange sends a request, on an idle connection to relay if there is one. It does not call handler.
func (v *viewer) startExchange(relay, target string, handler responseHandler) *exchange {
	started := &exchange{handler: handler, lastInputAt: v.now, request: []byte("GET " + target + " HTTP/1.1\r\nHost: " + getHost(relay) + "\r\n\r\n")}
	if index := slices.IndexFunc(v.sockets, func(s *socket) bool { return s.exchange == nil && s.relay == relay }); index >= 0 {
		v.sockets[index].isReused = true
		started.sendOn(v.sockets[index])
	} else {
		started.sendOn(v.openSocket(relay))
	}
	return started
}

func (e *exchange) sendOn(s *socket) {
	e.socket, s.exchange = s, e
	s.deferFailure(s.send(e.request))
}

// close ends the exchange, and keeps the connection if the whole response was read.
func (e *exchange) close() {
	s := e.socket
	if s.exchange != e {
		return
	}
	if !e.isReusable || s.viewer.player == nil {
		s.close(e.isStreaming)
		return
	}
	s.exchange = nil
	s.viewer.closeIdleSockets(maxIdleSockets)
}

// closeIdleSockets closes the oldest idle connections beyond keptCount.
func (v *viewer) closeIdleSockets(keptCount int) {
	for index := len(v.sockets) - 1; index >= 0; index-- {
		if s := v.sockets[index]; s.exchange == nil {
			if keptCount--; keptCount < 0 {
				s.close(false)
			}
		}
	}
}

func (e *exchange) handleInput(now time.Duration, data []byte) {
	e.request = nil
	if !e.isStreaming {
		data = e.receiveHead(now, data)
	}
	if !e.isStreaming || e.socket.exchange != e {
		return
	}
	if e.remainingSize >= 0 {
		isExact := len(data) == e.remainingSize
		data = data[:min(len(data), e.remainingSize)]
		e.remainingSize -= len(data)
		e.isReusable = isExact && e.isKeptAlive
	}
	e.handler.handleBody(now, data, e.remainingSize == 0)
}

// receiveHead adds data, which is empty at the end of the input, to the response's
// head. It returns the bytes that follow the head of a 200.
func (e *exchange) receiveHead(now time.Duration, data []byte) []byte {
	input := data
	if e.head != nil {
		input = append(e.head, data...)
	}
	head, rest, err := parseResponse(input, len(data) == 0)
	if err != nil {
		e.handler.handleFailure(now, err)
		return nil
	} else if head.Status == 0 {
		e.head = append(e.head, data...)
		return nil
	}
	e.head, e.remainingSize, e.isKeptAlive = nil, head.contentLength, head.IsKeptAlive
	e.isStreaming = head.Status == http.StatusOK
	e.isReusable = !e.isStreaming && head.IsKeptAlive && len(rest) == 0
	e.handler.handleResponse(now, &head)
	return rest
}

// handleFailure repeats a request that met a connection which the relay had closed while it was idle, as browsers do.
func (e *exchange) handleFailure(now time.Duration, err error) {
	failed := e.socket
	if failed.isReused && e.request != nil {
		failed.close(false)
		e.sendOn(failed.viewer.openSocket(failed.relay))
		return
	}
	if err == io.EOF && e.head != nil {
		e.receiveHead(now, nil)
	}
	e.isReusable = false
	if failed.exchange == e {
		e.handler.handleFailure(now, err)
	}
}
