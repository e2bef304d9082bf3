package hls

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// connectionsPerSession are kept open on average: one each for playlists, segments and steering.
	connectionsPerSession = 3
	// minSteeringInterval on one connection; a faster client is sent back to the listener's rate limit.
	minSteeringInterval = 100 * time.Millisecond
	// maxUnqueuedSize is one packet. Such a response skips the queue: a late playlist would delay its segment twice.
	maxUnqueuedSize = 1400

	initialBufferSize = 512
	maxHeadSize       = 16 << 10
)

type phase uint8

const (
	phaseReading phase = iota
	phaseBlocked       // in worker.blocked
	phaseQueued        // in worker.queue
	phaseFull          // its socket buffer is full
	phaseClosed
)

// connection is a keep-alive connection that was taken over from net/http. Only its worker uses it.
type connection struct {
	rawsocket.Socket
	phase    phase
	activeAt instant // of the latest request or write
	received []byte  // not yet parsed

	head      head
	exchange  exchange
	steeredAt instant

	unsent   response
	source   *response // of unsent, until its first write
	queuedAt instant
}

// takeOverConnection has a worker answer r and every later request of its connection.
func (s *Server) takeOverConnection(conn net.Conn, buffered *bufio.Reader, r *http.Request) {
	pipelined, _ := buffered.Peek(buffered.Buffered())
	c := &connection{received: append(make([]byte, 0, initialBufferSize), pipelined...)}
	var err error
	if c.Socket, err = rawsocket.Adopt(conn); err != nil {
		s.Logger.Warn("HLS connection could not be taken over", "error", err)
		return
	}
	s.mutex.RLock()
	isSurplus := s.connectionCount.Add(1) > int64(connectionsPerSession*len(s.sessions)+s.SpareConnectionCount)
	s.mutex.RUnlock()
	c.head = head{method: r.Method, target: r.URL.RequestURI(), isLast: r.Close || r.ContentLength != 0 || isSurplus}
	worker := s.workers[s.acceptedCount.Add(1)%uint64(len(s.workers))]
	worker.post(func() { worker.addConnection(c) })
}

// readRequests handles c's requests until one has to wait or none is left.
func (w *worker) readRequests(c *connection) {
	for c.phase == phaseReading {
		var size int
		var err error
		if c.head, size, err = parseHead(c.received); size > 0 {
			if request, err := parseTarget(c.head.target); err == errForeignTarget || c.head.method != http.MethodGet && c.head.method != http.MethodHead {
				w.returnConnection(c)
			} else {
				c.received = c.received[:copy(c.received, c.received[size:])]
				w.handleRequest(c, request, err)
			}
			continue
		}
		if err == nil && len(c.received) >= maxHeadSize {
			err = fmt.Errorf("request head exceeds %d bytes", maxHeadSize)
		}
		if err != nil {
			w.sendResponse(c, newClientError(wire.CodeBadRequest, err))
			return
		}
		c.received = slices.Grow(c.received, 1)
		size, err = c.Read(c.received[len(c.received):cap(c.received)])
		c.received = c.received[:len(c.received)+size]
		if size == 0 && err == unix.EAGAIN {
			return
		} else if size == 0 {
			w.closeConnection(c)
		}
	}
}

// returnConnection passes c back to net/http, with a request for another handler. A proxy sends any request on any of its connections.
func (w *worker) returnConnection(c *connection) {
	if err := w.poller.SetInterest(c.GetDescriptor(), connectionInterest, 0); err != nil {
		w.closeConnection(c)
		return
	}
	w.forgetConnection(c)
	if conn, err := c.Release(); err == nil { // otherwise it is closed, and the client retries
		w.server.Readopt(conn, c.received)
	}
}

// handleRequest takes the results of parseTarget.
func (w *worker) handleRequest(c *connection, request request, err error) {
	c.activeAt = w.now
	if err != nil {
		w.sendResponse(c, newClientError(wire.CodeBadRequest, err))
		return
	}
	if request.kind == resourceSteering {
		c.head.isLast, c.steeredAt = c.head.isLast || w.now-c.steeredAt < minSteeringInterval, w.now
	}
	w.continueExchange(c, w.server.begin(&c.exchange, request, c.head.method == http.MethodHead, w.now))
}

// continueExchange blocks c if answer is nil.
func (w *worker) continueExchange(c *connection, answer *response) {
	if answer == nil {
		w.blockConnection(c)
	} else {
		w.sendResponse(c, answer)
	}
}

func (w *worker) sendResponse(c *connection, answer *response) {
	if c.head.isLast {
		answer = answer.cloneAsLast()
	}
	c.unsent, c.source, c.exchange.waitsFor = *answer, answer, nil
	if c.head.method == http.MethodHead {
		c.unsent.body = nil
	}
	if len(c.unsent.head)+len(c.unsent.body) > maxUnqueuedSize {
		w.enqueueConnection(c)
	} else {
		w.writePiece(c, maxUnqueuedSize)
	}
}

// writePiece sends the rest of the head and up to limit bytes of the body, and sets the next phase.
func (w *worker) writePiece(c *connection, limit int) {
	u := &c.unsent
	var err error
	size := w.sendMirror(c, limit)
	if c.GetUnsentSize() > 0 {
		_, err = c.Flush()
	} else if size == 0 {
		body := u.body[:min(len(u.body), limit)]
		_, err = c.Write(u.head, body, true, &w.scratch)
		size = len(u.head) + len(body)
	}
	w.chargeWrite(size)
	if size > 0 {
		c.activeAt = w.now
	}
	headSize := min(size, len(u.head))
	u.head, u.body = u.head[headSize:], u.body[size-headSize:]
	switch {
	case err == nil && c.GetUnsentSize() > 0:
		c.phase = phaseFull
	case err == nil && len(u.head)+len(u.body) > 0:
		w.enqueueConnection(c)
	case err != nil || u.isLast:
		w.closeConnection(c)
	default:
		c.phase, c.unsent = phaseReading, response{}
	}
}
