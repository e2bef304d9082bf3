package hls

import (
	"fmt"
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
	phaseReading  phase = iota
	phaseResuming       // its session is being admitted
	phaseBlocked        // in worker.blocked
	phaseQueued         // in worker.queue
	phaseFull           // its socket buffer is full
	phaseClosed
)

// connection is a keep-alive connection that was taken over from net/http. Only its worker uses it.
type connection struct {
	rawsocket.Socket
	phase    phase
	activeAt instant // of the latest request or write
	received []byte  // not yet parsed

	head      head
	media     mediaRequest // its session is kept for the next request
	steeredAt instant

	unsent   response
	source   *response // of unsent, until its first write
	queuedAt instant
}

// takeOverConnection has a worker answer r and every later request of its connection.
func (s *Server) takeOverConnection(w http.ResponseWriter, r *http.Request) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		(&wire.Refusal{Code: wire.CodeBadRequest, Message: "HLS needs HTTP/1.1"}).WriteResponse(w)
		return
	}
	pipelined, _ := buffered.Peek(buffered.Reader.Buffered())
	c := &connection{received: append(make([]byte, 0, initialBufferSize), pipelined...)}
	if c.Socket, err = rawsocket.Adopt(conn); err != nil {
		s.Logger.Warn("HLS connection could not be taken over", "error", err)
		return
	}
	s.mutex.RLock()
	isSurplus := s.connectionCount.Add(1) > int64(connectionsPerSession*len(s.sessionsByID)+s.SpareConnectionCount)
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
			c.received = c.received[:copy(c.received, c.received[size:])]
			w.handleRequest(c)
			continue
		}
		if err == nil && len(c.received) >= maxHeadSize {
			err = fmt.Errorf("request head exceeds %d bytes", maxHeadSize)
		}
		if err != nil {
			w.sendResponse(c, newBadRequestResponse(err))
			return
		}
		c.received = slices.Grow(c.received, 1)
		size, err = c.Read(c.received[len(c.received):cap(c.received)])
		if c.received = c.received[:len(c.received)+size]; size == 0 && err == unix.EAGAIN {
			return
		} else if size == 0 {
			w.closeConnection(c)
		}
	}
}

func (w *worker) handleRequest(c *connection) {
	c.activeAt = w.now
	request, err := parseTarget(c.head.target)
	switch {
	case err == errForeignTarget || c.head.method != http.MethodGet && c.head.method != http.MethodHead:
		w.sendResponse(c, newSelfRedirect(c.head.target))
	case err != nil:
		w.sendResponse(c, newBadRequestResponse(err))
	case request.kind == resourceSteering:
		c.head.isLast, c.steeredAt = c.head.isLast || w.now-c.steeredAt < minSteeringInterval, w.now
		w.sendResponse(c, w.server.answerSteering(&request, w.now))
	default:
		current := c.media.session
		if current == nil || current.isEvicted.Load() || request.ticket != c.media.ticket || request.stream != c.media.stream {
			current = w.server.findSession(&request)
		}
		if c.media = (mediaRequest{request: request, session: current, receivedAt: w.now}); current == nil {
			w.resumeSession(c)
		} else {
			w.handleMediaRequest(c)
		}
	}
}

// resumeSession admits the session of c's request on another goroutine, and then continues with that request.
func (w *worker) resumeSession(c *connection) {
	c.phase = phaseResuming
	go func(request request) {
		current, refusal := w.server.resumeSession(&request)
		w.post(func() {
			if c.phase == phaseClosed {
				return
			}
			if c.media.session = current; refusal != nil {
				w.sendResponse(c, refusal)
			} else {
				w.handleMediaRequest(c)
			}
			w.readRequests(c)
		})
	}(c.media.request)
}

func (w *worker) handleMediaRequest(c *connection) {
	answer := w.server.checkMediaRequest(&c.media)
	if answer == nil {
		current := c.media.variant.current.Load()
		if answer = w.server.answerMediaRequest(&c.media, current, w.now); answer == nil {
			w.blockConnection(c, current)
			return
		}
	}
	w.sendResponse(c, answer)
}

func (w *worker) sendResponse(c *connection, answer *response) {
	if c.head.isLast {
		answer = answer.cloneAsLast()
	}
	if c.unsent, c.source, c.media.variant = *answer, answer, nil; c.head.method == http.MethodHead {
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
	if w.chargeWrite(size); size > 0 {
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
