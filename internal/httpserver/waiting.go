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

// waitingSet bounds connections that wait for their clients. It closes the oldest instead of refusing the newest, so
// clients that connect and stay silent cannot lock out those that send at once.
type waitingSet struct {
	// minAge protects a connection until the set holds twice maxCount.
	minAge time.Duration
	// response is sent to an evicted connection that has no TLS.
	response   string
	onEviction func()

	mutex    sync.Mutex
	maxCount int
	queue    list.List // of waitingConn, oldest first
	elements map[net.Conn]*list.Element
}

type waitingConn struct {
	conn  net.Conn
	since time.Time
}

func newWaitingSet(maxCount int, minAge time.Duration, response string) *waitingSet {
	return &waitingSet{maxCount: maxCount, minAge: minAge, response: response, onEviction: func() {}, elements: map[net.Conn]*list.Element{}}
}

// setMaxCount takes effect at the next addConn.
func (s *waitingSet) setMaxCount(maxCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxCount = maxCount
}

// recordState is an http.Server.ConnState that keeps the new and idle connections in the set.
func (s *waitingSet) recordState(conn net.Conn, state http.ConnState) {
	if state == http.StateNew || state == http.StateIdle {
		s.addConn(conn)
	} else {
		s.removeConn(conn)
	}
}

// addConn holds the mutex during an eviction, which therefore cannot interleave with a response.
func (s *waitingSet) addConn(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(conn)
	now := time.Now()
	s.elements[conn] = s.queue.PushBack(waitingConn{conn, now})
	for s.queue.Len() > s.maxCount {
		oldest := s.queue.Front().Value.(waitingConn)
		if now.Sub(oldest.since) < s.minAge && s.queue.Len() <= 2*s.maxCount {
			return
		}
		s.removeLocked(oldest.conn)
		s.evictConn(oldest.conn)
	}
}

func (s *waitingSet) removeConn(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(conn)
}

func (s *waitingSet) removeLocked(conn net.Conn) {
	if element := s.elements[conn]; element != nil {
		s.queue.Remove(element)
		delete(s.elements, conn)
	}
}

func (s *waitingSet) evictConn(conn net.Conn) {
	s.onEviction()
	if secure, ok := conn.(*tls.Conn); ok {
		secure.NetConn().Close() // a write could wait for the handshake
		return
	}
	if s.response != "" {
		conn.SetWriteDeadline(time.Now().Add(evictionWriteTimeout))
		io.WriteString(conn, s.response) // the connection is closed in any case
	}
	conn.Close()
}
