package httpserver

import (
	"container/list"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	evictionResponse = "HTTP/1.1 408 Request Timeout\r\nConnection: close\r\nContent-Type: text/plain\r\n\r\n" +
		"too many connections have sent no request, and this is the oldest\n"
	evictionWriteTimeout = 10 * time.Millisecond
	// minEvictionAge protects a burst of joins that is accepted faster than it is read.
	minEvictionAge = time.Second
)

// waitingSet bounds the connections that are new or idle. It closes the oldest instead of refusing the newest, so
// clients that connect and stay silent cannot lock out those that send a request at once.
type waitingSet struct {
	maxCount int

	mutex    sync.Mutex
	queue    list.List // of waitingConn, oldest first
	elements map[net.Conn]*list.Element
}

type waitingConn struct {
	conn  net.Conn
	since time.Time
}

func newWaitingSet(maxCount int) *waitingSet {
	return &waitingSet{maxCount: maxCount, elements: map[net.Conn]*list.Element{}}
}

// recordState is an http.Server.ConnState. An eviction holds the mutex, so it cannot interleave with a response.
func (s *waitingSet) recordState(conn net.Conn, state http.ConnState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeConn(conn)
	if state != http.StateNew && state != http.StateIdle {
		return
	}
	now := time.Now()
	s.elements[conn] = s.queue.PushBack(waitingConn{conn, now})
	for s.queue.Len() > s.maxCount {
		oldest := s.queue.Front().Value.(waitingConn)
		if now.Sub(oldest.since) < minEvictionAge {
			return
		}
		s.removeConn(oldest.conn)
		evictConn(oldest.conn)
	}
}

func (s *waitingSet) removeConn(conn net.Conn) {
	if element := s.elements[conn]; element != nil {
		s.queue.Remove(element)
		delete(s.elements, conn)
	}
}

func evictConn(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		secure.NetConn().Close() // a write could wait for the handshake
		return
	}
	conn.SetWriteDeadline(time.Now().Add(evictionWriteTimeout))
	io.WriteString(conn, evictionResponse) // the connection is closed in any case
	conn.Close()
}
