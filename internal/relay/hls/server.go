// Package hls serves live streams to stock HLS players, from the relay's live
// cache and under its admission control.
//
// A request for the multivariant playlist admits a viewer. Every later URL
// carries a signed session, which holds a reservation at the relay that it is
// polled at. All other URLs are relative, so one rendered playlist serves every
// session. Content steering moves sessions between relays. See docs/hls.md.
package hls

import (
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	sweepInterval = time.Second
	// workerRate is the link rate, in bytes per second, that one worker is given. A core can write about twice that.
	workerRate = 1e9
	// steeringGrace is the time within which every steered player has reloaded its steering manifest.
	steeringGrace = steeringTTL + 2*time.Second
)

// Options configures a Server. Every field is required.
type Options struct {
	Self  topology.Node
	Keys  *auth.Keys
	Table *live.Table
	// Admit is edge.Edge.Admit.
	Admit func(context.Context, *wire.WatchRequest) edge.Outcome
	// IsLost reports whether a stream has no source at this relay.
	IsLost    func(stream string) bool
	Admission *admission.Controller
	Limiter   *budget.Limiter
	// GetView returns nil until the relay knows the cluster.
	GetView func() *topology.View
	// SpareConnectionCount connections are kept open in addition to those of this relay's own sessions.
	SpareConnectionCount int
	Logger               *slog.Logger
	Registerer           prometheus.Registerer
}

// Server is one relay's HLS duty. Locks are taken in the order Server, live.Stream, feed.
type Server struct {
	Options
	workers         []*worker
	connectionCount atomic.Int64
	acceptedCount   atomic.Uint64
	writeLag        atomic.Int64
	isClosed        atomic.Bool
	relayIndex      atomic.Pointer[relayIndex]
	steeredAt       atomic.Int64 // instant of the latest steering request
	segmentCount    prometheus.Counter

	mutex            sync.RWMutex
	sessionsByTicket map[string]*session
	sessionsByID     map[uint64]*session
	feedsByStream    map[string]*feed // those that new sessions join
	feeds            map[*feed]struct{}
	sweptAt          instant
	drainingSince    instant // 0 while not draining
}

// instant is a time on the monotonic clock that fits an atomic integer. It is never 0.
type instant = time.Duration

var clockOrigin = time.Now().Add(-time.Hour)

func getInstant() instant { return time.Since(clockOrigin) }

// NewServer returns a server whose owner calls Tick every admission.TickInterval.
func NewServer(options Options) *Server {
	s := &Server{
		Options:          options,
		sessionsByTicket: map[string]*session{}, sessionsByID: map[uint64]*session{},
		feedsByStream: map[string]*feed{}, feeds: map[*feed]struct{}{},
	}
	for range min(1+int(options.Self.EgressRate/workerRate), runtime.GOMAXPROCS(0)) {
		s.workers = append(s.workers, &worker{server: s})
	}
	factory := promauto.With(options.Registerer)
	s.segmentCount = factory.NewCounter(prometheus.CounterOpts{Name: "vokalo_hls_segments_total", Help: "Segments served to HLS viewers."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vokalo_hls_sessions", Help: "HLS sessions at this relay."}, func() float64 {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return float64(len(s.sessionsByID))
	})
	return s
}

// AddRoutes registers the multivariant playlist and the resources of sessions.
func (s *Server) AddRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET "+streamPrefix+"{stream}/"+entryName, s.handleJoin)
	mux.HandleFunc("GET "+streamPrefix+"{stream}/"+sessionDirectory, s.takeOverConnection)
}

// Tick advances playlists that wait for a timeout, and expires sessions.
func (s *Server) Tick(isDraining bool) {
	now := getInstant()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isDraining {
		s.drainingSince = 0
	} else if s.drainingSince == 0 {
		s.drainingSince = now
	}
	for f := range s.feeds {
		f.tick(now)
	}
	if now-s.sweptAt < sweepInterval {
		return
	}
	s.sweptAt = now
	lost := map[*feed]bool{}
	for f := range s.feeds {
		lost[f] = s.IsLost(f.stream)
	}
	// A player that is still here has lost its steering server.
	isOverdue := isDraining && now-s.drainingSince > steeringGrace
	for _, current := range s.sessionsByID {
		switch {
		case now-instant(current.activeAt.Load()) > sessionTimeout:
			s.removeSession(current)
		case lost[current.feed] && s.tryHandOff(current, wire.HandoffUpstreamLost):
		case isOverdue && s.tryHandOff(current, wire.HandoffDrain):
		default:
			s.repriceSession(current)
		}
	}
}

// Evict moves sessions worth rate wire bytes per second, as far as there is capacity elsewhere, and returns the rate that is left.
func (s *Server) Evict(rate float64) (remaining float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.sessionsByID {
		if rate > 0 && s.tryHandOff(current, wire.HandoffOverload) {
			rate -= current.reservation.Cost
		}
	}
	return max(rate, 0)
}

// IsSteering reports whether a draining relay should stay up, because other
// relays' viewers may not yet have been given another steering server.
func (s *Server) IsSteering() bool {
	now := getInstant()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return now-instant(s.steeredAt.Load()) < steeringGrace && (s.drainingSince == 0 || now-s.drainingSince < steeringGrace)
}

// TakeWriteLag returns and resets the longest time that a write has waited for its turn on the link.
func (s *Server) TakeWriteLag() time.Duration { return time.Duration(s.writeLag.Swap(0)) }

// AddViewerCounts adds each stream's number of sessions to counts.
func (s *Server) AddViewerCounts(counts map[string]int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for f := range s.feeds {
		counts[f.stream] += f.sessionCount
	}
}

// Close ends every session and connection.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed.Store(true)
	for _, current := range s.sessionsByID {
		s.removeSession(current)
	}
}
