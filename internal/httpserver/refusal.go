package httpserver

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
)

const (
	// minRetryInterval is the least time from a refusal with a hint to the next answer on its connection.
	minRetryInterval = 250 * time.Millisecond
	// retryGrace is how long after its hint a refused connection is kept.
	retryGrace = 3 * time.Second
)

// wrapHandler puts requests that follow a refusal under the budget, and keeps joins off the resume port.
func (s *PublicServer) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		c, isPublic := r.Context().Value(clientConnKey{}).(*clientConn)
		if !isPublic { // from a listener within the process
			handler.ServeHTTP(w, r)
			return
		}
		w = &publicResponse{ResponseWriter: w, conn: c}
		wasRefused, retryAt := c.beginRequest()
		isResumePort := c.socket.port == ResumePort
		isMultiplexed := r.ProtoMajor > 1
		hasSession := (wasRefused || isResumePort || isMultiplexed) && s.options.HasSession(r.RequestURI)
		// Streams are concurrent, so a refusal cannot hold back the next. Only a connection's first join is paid for by its handshake.
		if isMultiplexed {
			wasRefused = !hasSession && c.hasJoined.Swap(true)
		}
		if isResumePort && !hasSession {
			s.misuse.allowAddress(c.socket.peer, time.Since(s.misuse.start))
			w.Header().Set("Location", s.options.EntryURL+r.URL.RequestURI())
			w.Header().Set("Connection", "close")
			w.WriteHeader(http.StatusTemporaryRedirect)
			return
		}
		if wasRefused {
			s.awaitRetry(c, retryAt, hasSession)
		}
		handler.ServeHTTP(w, r)
	})
}

// awaitRetry returns when the budget allows c's request, or aborts the handler.
func (s *PublicServer) awaitRetry(c *clientConn, retryAt time.Time, hasSession bool) {
	class := intake.Resume
	if !hasSession {
		class = intake.Retry
		time.Sleep(time.Until(retryAt))
	}
	released, reason := s.dispatcher.awaitTurn(class)
	if reason != "" {
		s.metrics.countClose(reason)
		panic(http.ErrAbortHandler)
	}
	close(released) // a handler may wait for another node
	c.beginWork()
}

func (c *clientConn) beginRequest() (wasRefused bool, retryAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasRefused, retryAt = c.wasRefused, c.retryAt
	c.wasRefused, c.retryAt, c.idleDeadline = false, time.Time{}, time.Time{}
	return wasRefused, retryAt
}

// beginRefusal has the next write charged. hint is 0 if the refusal has none.
func (c *clientConn) beginRefusal(hint time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRefusing, c.wasRefused = true, true
	if hint > 0 {
		now := time.Now()
		c.retryAt, c.idleDeadline = now.Add(minRetryInterval), now.Add(hint+retryGrace)
	}
}

// refusalLabel names a refusal in the metrics. It implements wire.RefusalRecorder.
type refusalLabel struct{ code string }

func (l *refusalLabel) RecordRefusal(code string) { l.code = code }

func (l *refusalLabel) getReason(statusCode int) string {
	if statusCode < http.StatusBadRequest {
		return "redirect"
	}
	return cmp.Or(l.code, "other")
}

// publicResponse notices refusals, which are responses with a redirect or an error.
type publicResponse struct {
	http.ResponseWriter
	refusalLabel
	conn *clientConn
}

// Unwrap serves http.ResponseController.
func (r *publicResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *publicResponse) WriteHeader(statusCode int) {
	if statusCode >= http.StatusMultipleChoices && statusCode != http.StatusNotModified {
		server := r.conn.socket.server
		server.metrics.countRefusal(r.getReason(statusCode))
		hintSeconds, _ := strconv.Atoi(r.Header().Get("Retry-After")) // 0 without a hint
		r.conn.beginRefusal(time.Duration(hintSeconds) * time.Second)
		// Evicting the oldest instead would close every connection of a long queue just before its retry.
		if server.waiting.isNearlyFull() {
			r.Header().Set("Connection", "close")
		}
	}
	r.ResponseWriter.WriteHeader(statusCode)
}

// Hijack removes the clientConn from beneath the connection.
func (r *publicResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(r.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	if readopted, ok := conn.(*readoptedConn); ok {
		conn = readopted.Conn
		if len(readopted.unread) > 0 {
			// The hijacker expects every byte that was read from the socket to be buffered.
			size := buffered.Reader.Buffered() + len(readopted.unread)
			buffered.Reader = bufio.NewReaderSize(buffered.Reader, size)
			buffered.Peek(size)
		}
	}
	if secure, ok := conn.(*tls.Conn); ok {
		secure.NetConn().(*rawsocket.CoalescingConn).Conn = r.conn.TCPConn
		return secure, buffered, nil
	}
	return r.conn.TCPConn, buffered, nil
}
