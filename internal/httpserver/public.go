package httpserver

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

const (
	// Shares of intake.Headroom.ConnectionCount. The idle connections may reach twice their share for a second.
	queuedShare    = 0.2
	handshakeShare = 0.05 // for each of the two sets
	idleShare      = 0.6
	// maxHandshakeCount per processor bounds each set of handshakes, which hold about 50 KB each. It allows 1,700 a
	// second at a round trip of 300 ms.
	maxHandshakeCount = 512
	// handshakeSetCount times that bounds the goroutines of handshakes. The third set is those that are evicted or
	// finished, and wait for the CPU or for a delivery worker.
	handshakeSetCount = 3
	minHandshakeLimit = 64
	// maxMisuseRate is the rate of requests without a session, from one address to the resume port, above which that
	// address's connections lose their priority.
	maxMisuseRate = 5
)

// PublicOptions configures a PublicServer.
type PublicOptions struct {
	// Engine owns the connections from the end of their handshakes.
	Engine *delivery.Engine
	// A request is offered to ServeSession, and then, within the budget, to Serve and to Handler. The first two may be nil.
	// They report whether they have taken it, and run as a delivery.Handler does. ServeSession takes only the requests of
	// running sessions, whose own budget limits them.
	ServeSession, Serve func(*delivery.Exchange) bool
	Handler             http.Handler
	// HasSession reports whether a request's target proves that the cluster has admitted its client. It must not block.
	HasSession func(target string) bool
	// IsUnknown, if set, reports whether target is known to name nothing, or less than a join. Where the target is
	// visible, such requests run last. It must not block.
	IsUnknown func(target string) bool
	// EntryURL is the base URL to which the resume port redirects any other request.
	EntryURL string
	// TLS is nil for plain HTTP. It must have GetCertificate.
	TLS *tls.Config
	// GetTicketKeys, if set, returns the keys of TLS session tickets for a period. The first encrypts.
	GetTicketKeys func(period int64) [][32]byte
	// MaxRequestRate is as in Limits.
	MaxRequestRate int
	// Headroom applies until SetHeadroom.
	Headroom   intake.Headroom
	Limiter    *budget.Limiter
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// PublicServer is a relay's server for clients. Its handshakes and refusals get only the CPU time, link rate and
// connections that admitted clients leave; what exceeds them waits briefly and is then closed before it costs more.
// A handler that hijacks gets a *net.TCPConn, or a *tls.Conn on a *rawsocket.CoalescingConn on one.
type PublicServer struct {
	options          PublicOptions
	dispatcher       *dispatcher
	metrics          publicMetrics
	tlsConfig        *tls.Config
	limiter          *rateLimiter
	misuse           *rateLimiter
	handler          delivery.HandlerOptions
	overRateResponse *delivery.Response
	// silent holds the handshakes whose ClientHello is incomplete, and answered the others, which have cost more.
	silent, answered *waitingSet
	closed           chan struct{}
	closeOnce        sync.Once
	// handshakeCount is the number of goroutines in runHandshake. No other starts at handshakeLimit.
	handshakeCount, handshakeLimit atomic.Int64
	// See CountEntryConnections.
	servedCount, closedCount atomic.Uint64

	mutex     sync.Mutex
	listeners []*os.File
}

// NewPublic returns a server that runs until Close.
func NewPublic(options PublicOptions) *PublicServer {
	s := &PublicServer{
		options: options, limiter: newRateLimiter(options.MaxRequestRate), closed: make(chan struct{}),
		dispatcher: newDispatcher(options.Limiter, options.Headroom), misuse: newRateLimiter(maxMisuseRate),
		silent: newWaitingSet(0, 0, ""), answered: newWaitingSet(0, 0, ""),
	}
	s.handler = delivery.HandlerOptions{Handler: options.Handler, Logger: options.Logger, ChargeResponse: s.chargePage}
	s.overRateResponse = delivery.RecordResponse(func(w http.ResponseWriter) { writeOverRate(w, options.MaxRequestRate) })
	s.metrics = newPublicMetrics(options.Registerer, s)
	for _, set := range []*waitingSet{s.silent, s.answered} {
		set.onEviction = func() { s.metrics.countClose(closeEvicted) }
	}
	if options.TLS != nil {
		if s.tlsConfig = newHandshakeConfig(options.TLS, options.GetTicketKeys); s.tlsConfig.NextProtos == nil {
			s.tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		}
	}
	s.SetHeadroom(options.Headroom)
	s.dispatcher.startWorkers(s.closed)
	return s
}

// SetHeadroom replaces the resources for clients that are not admitted.
func (s *PublicServer) SetHeadroom(headroom intake.Headroom) {
	getCount := func(share float64) int { return max(int(share*float64(headroom.ConnectionCount)), 1) }
	s.dispatcher.setHeadroom(headroom, getCount(queuedShare))
	handshakeCount := min(getCount(handshakeShare), maxHandshakeCount*runtime.GOMAXPROCS(0))
	s.handshakeLimit.Store(int64(max(handshakeSetCount*handshakeCount, minHandshakeLimit)))
	s.silent.setMaxCount(handshakeCount)
	s.answered.setMaxCount(handshakeCount)
	s.options.Engine.SetMaxIdleCount(getCount(idleShare))
}

// getHandshakeLimit keeps a quarter more for resumes, which joins cannot use up.
func (s *PublicServer) getHandshakeLimit(class intake.Class) int64 {
	limit := s.handshakeLimit.Load()
	if class == intake.Resume {
		return limit + limit/4
	}
	return limit
}

// GetRefusalCost returns the mean cost of recent refusals, with their handshakes. It is zero before the first.
func (s *PublicServer) GetRefusalCost() Cost {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	return s.dispatcher.refusalCost
}

// GetBusyTime returns the total CPU time of accepting, handshakes and refusals, without that of garbage collection.
// This work stops when admitted work needs the CPU.
func (s *PublicServer) GetBusyTime() time.Duration {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	return s.dispatcher.busyTime
}

// CountEntryConnections returns how many connections to the entry port have had their turn, and how many were closed or
// ignored while they waited for it. Those known to have a session or an invalid request are in neither total.
func (s *PublicServer) CountEntryConnections() (servedCount, closedCount uint64) {
	return s.servedCount.Load(), s.closedCount.Load()
}

// Close closes the listeners, and the connections that wait for the budget.
func (s *PublicServer) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeOnce.Do(func() { close(s.closed) })
	for _, file := range s.listeners {
		file.Close() // fails only if it is closed already
	}
	s.dispatcher.stop()
}

// readyListener passes connections that have had their turn to their protocol's server.
type readyListener struct {
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
	address   net.Addr
	onClose   func()
}

func newReadyListener(address net.Addr, onClose func()) *readyListener {
	return &readyListener{conns: make(chan net.Conn), closed: make(chan struct{}), address: address, onClose: onClose}
}

func (l *readyListener) Addr() net.Addr { return l.address }

func (l *readyListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *readyListener) Close() error {
	l.closeOnce.Do(func() {
		close(l.closed)
		l.onClose()
	})
	return nil
}

func (l *readyListener) addConn(conn net.Conn) {
	select {
	case l.conns <- conn:
	case <-l.closed:
		conn.Close()
	}
}
