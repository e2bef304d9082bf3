package hls

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/pace"
	"github.com/vokalo-live/vokalo/internal/rawio"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// connectionTimeout closes a connection that is idle, or whose peer does not read.
	connectionTimeout = 3 * steeringTTL
	// connectionsPerSession are kept open on average: one each for playlists, segments and steering.
	connectionsPerSession = 3
	// minSteeringInterval on one connection; a faster client is sent back to the listener's rate limit.
	minSteeringInterval = 100 * time.Millisecond

	initialBufferSize = 1 << 10
	maxHeadSize       = 16 << 10
)

// connection is a keep-alive connection taken over from net/http, which costs
// more per request than the kernel does; see journal/hls.md. Its goroutine uses
// no timer: Server.Tick closes it when it has been idle for too long.
type connection struct {
	server   *Server
	socket   net.Conn  // beneath any TLS
	secure   *tls.Conn // nil without TLS
	activeAt atomic.Int64

	buffer    []byte // received and not yet parsed
	turn      chan struct{}
	steeredAt instant
}

// takeOverConnection answers r, and every later request of its connection.
func (s *Server) takeOverConnection(w http.ResponseWriter, r *http.Request) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		(&wire.Refusal{Code: wire.CodeBadRequest, Message: "HLS needs HTTP/1.1"}).WriteResponse(w)
		return
	}
	conn.SetDeadline(time.Time{})
	c := &connection{server: s, socket: conn, turn: make(chan struct{}, 1)}
	if secure, ok := conn.(*tls.Conn); ok {
		c.secure, c.socket = secure, secure.NetConn()
		if coalescing, ok := c.socket.(*link.CoalescingConn); ok {
			coalescing.BeginCoalescing()
			c.socket = coalescing.Conn
		}
	}
	c.socket = rawio.Wrap(c.socket)
	pipelined, _ := buffered.Peek(buffered.Reader.Buffered())
	c.buffer = append(make([]byte, 0, initialBufferSize), pipelined...)
	c.activeAt.Store(int64(getInstant()))

	s.mutex.Lock()
	s.connections[c] = struct{}{}
	isSurplus := len(s.connections) > connectionsPerSession*len(s.sessionsByID)+s.SpareConnectionCount
	s.mutex.Unlock()
	// A new goroutine has a small stack, and lets net/http's buffers go.
	go c.serve(head{method: r.Method, target: r.URL.RequestURI(), isLast: r.Close || r.ContentLength != 0 || isSurplus})
}

func (c *connection) serve(next head) {
	defer func() {
		c.socket.Close()
		c.server.mutex.Lock()
		defer c.server.mutex.Unlock()
		delete(c.server.connections, c)
	}()
	for isOpen := true; isOpen; next, isOpen = c.readHead() {
		answer := c.answerRequest(next)
		if next.isLast {
			answer = answer.cloneAsLast()
		}
		body := answer.body
		if next.method == http.MethodHead {
			body = nil
		}
		if c.writeResponse(answer.head, body) != nil || answer.isLast {
			return
		}
	}
}

func (c *connection) answerRequest(h head) *response {
	now := getInstant()
	c.activeAt.Store(int64(now))
	request, err := parseTarget(h.target)
	switch {
	case err == errForeignTarget || h.method != http.MethodGet && h.method != http.MethodHead:
		return newSelfRedirect(h.target)
	case err != nil:
		return newBadRequestResponse(err)
	case request.kind != resourceSteering:
		return c.server.answerMedia(&request, now)
	}
	answer := c.server.answerSteering(&request, now)
	if now-c.steeredAt < minSteeringInterval {
		answer = answer.cloneAsLast()
	}
	c.steeredAt = now
	return answer
}

// readHead answers a malformed request itself.
func (c *connection) readHead() (h head, isOpen bool) {
	reader := c.socket
	if c.secure != nil {
		reader = c.secure
	}
	for {
		h, size, err := parseHead(c.buffer)
		if size > 0 {
			c.buffer = c.buffer[:copy(c.buffer, c.buffer[size:])]
			return h, true
		}
		if err == nil && len(c.buffer) >= maxHeadSize {
			err = fmt.Errorf("request head exceeds %d bytes", maxHeadSize)
		}
		if err != nil {
			answer := newBadRequestResponse(err)
			c.writeResponse(answer.head, answer.body) // the connection closes in any case
			return h, false
		}
		c.buffer = slices.Grow(c.buffer, 1)
		size, err = reader.Read(c.buffer[len(c.buffer):cap(c.buffer)])
		if c.buffer = c.buffer[:len(c.buffer)+size]; size == 0 && err != nil {
			return h, false
		}
	}
}

// writeResponse writes in pieces of at most the limiter's batch size, each in its turn. A response
// of one packet skips the queue: a late playlist would delay the request for its segment too.
func (c *connection) writeResponse(head, body []byte) error {
	const packetSize = 1400
	pacer := c.server.pacer
	if size := len(head) + len(body); size <= packetSize {
		pacer.limiter.Charge(time.Now(), pace.GetWireSize(size))
		return c.writePair(head, body)
	}
	for batchSize := pacer.limiter.GetBatchSize(); len(head)+len(body) > 0; head = nil {
		piece := body[:min(len(body), batchSize)]
		pacer.awaitTurn(pace.GetWireSize(len(head)+len(piece)), c.turn)
		if err := c.writePair(head, piece); err != nil {
			return err
		}
		if body = body[len(piece):]; len(body) > 0 {
			c.activeAt.Store(int64(getInstant()))
		}
	}
	return nil
}

var ciphertextPool = sync.Pool{New: func() any { return new([]byte) }}

func (c *connection) writePair(head, body []byte) (err error) {
	var writer net.Conn = c.socket
	if c.secure != nil {
		if coalescing, ok := c.secure.NetConn().(*link.CoalescingConn); ok {
			return c.writeEncrypted(coalescing, head, body)
		}
		writer = c.secure
	}
	if raw, ok := writer.(*rawio.Conn); ok {
		return raw.WritePair(head, body)
	}
	_, err = (&net.Buffers{head, body}).WriteTo(writer)
	return err
}

// writeEncrypted sends all the TLS records of head and body in one system call.
func (c *connection) writeEncrypted(coalescing *link.CoalescingConn, head, body []byte) (err error) {
	ciphertext := ciphertextPool.Get().(*[]byte)
	defer ciphertextPool.Put(ciphertext)
	*ciphertext = (*ciphertext)[:0]
	for _, plaintext := range [...][]byte{head, body} {
		if *ciphertext, err = coalescing.Collect(*ciphertext, c.secure, plaintext); err != nil {
			return err
		}
	}
	_, err = c.socket.Write(*ciphertext)
	return err
}
