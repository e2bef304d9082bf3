// Package hls serves live streams to stock HLS players, from the relay's live cache and under its admission control.
//
// A request for the multivariant playlist admits a viewer, and every later URL carries its signed session. An owned
// relay holds the session's media playlists. Their segment URIs name whichever relay holds the reservation,
// so a handoff is a change in later URIs, which every player follows. No relay asks another: the holder chooses a target
// from the directory's load hints, and the target reserves at the first request or redirects it. See docs/reference/hls.md.
package hls

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/overflow"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Options configures a Server. Every field is required.
type Options struct {
	Self     topology.Node
	Keys     *auth.Keys
	Table    *live.Table
	Overflow *overflow.Table
	// Admit is edge.Edge.AdmitJoin.
	Admit     func(*delivery.Exchange, *edge.Join, func(edge.Outcome))
	Upstream  edge.Upstream
	Admission *admission.Controller
	// GetView returns nil until the relay knows the cluster.
	GetView func() *topology.View
	// SpareConnectionCount connections are kept open in addition to those of this relay's own sessions.
	SpareConnectionCount int
	// CDNSecret must be in the header of every pull of the CDN, unless it is "".
	CDNSecret string
	// FetchStatus returns the HTTP status of a URL of the CDN or of a relay, or 0 after an error. It may block. If it is nil, every
	// probe is inconclusive, and no voucher is shared.
	FetchStatus func(address string) int
	// Now and Seed are the only sources of time and of randomness, except for the nonces that go to FetchStatus.
	Now        func() time.Time
	Seed       uint64
	Logger     *slog.Logger
	Sessions   *diagnosis.SessionLog // nil for none
	Registerer prometheus.Registerer
}

type metrics struct {
	segments, upgrades, overflows prometheus.Counter
	handoffs                      *prometheus.CounterVec
}

// Server is one relay's HLS duty. Locks are taken in the order Server, session, live.Stream, feed.
type Server struct {
	Options
	clock
	unmovableCount atomic.Int64 // at the latest sweep
	isClosed       atomic.Bool
	isDraining     atomic.Bool
	tickedAt       atomic.Int64 // instant
	// isolatedSince is the instant at which the relay lost every upstream, until isolationHoldTime after one is back; otherwise 0.
	isolatedSince       atomic.Int64
	relayIndex          atomic.Pointer[relayIndex]
	copies              atomic.Pointer[topology.CDNCopies] // at the latest sweep
	restoredUpgradeTime atomic.Pointer[time.Time]          // see RestoreUpgradeTime
	retries             retryTable
	cdnPeers            cdnPeers
	metrics             metrics
	minInlineRoundTrip  atomic.Int64 // the constant, except in tests

	mutex              sync.RWMutex
	sessions           map[string]*session // by session.ticket
	feedsByStream      map[string]*feed    // those that new sessions join
	endedFeedsByStream map[string]*feed    // see acquireSessionFeed
	// feeds and ordered are in the order of creation, so that a tick does not depend on a map's. ordered has the
	// sessions, and until the next tick also removed ones.
	feeds         []*feed
	ordered       []*session
	random        *rand.Rand
	drainingSince instant // 0 while not draining

	flood floodDetector
	// unlistedWeights sums, by identity, the weights of the unused reservations whose players have requested no playlist.
	unlistedWeights map[uint64]float64
	departed        departedTable

	sealHolds  []sealHold // oldest first
	pulledAt   instant    // of the latest sweep that found a session of the CDN, or 0
	sweptAt    instant
	isolatedAt instant // of the latest tick without an upstream
}

// NewServer returns a server whose owner calls Tick every admission.TickInterval.
func NewServer(options Options) *Server {
	s := &Server{
		Options: options, clock: newClock(options.Now), random: rand.New(rand.NewPCG(options.Seed, 0)),
		sessions: map[string]*session{}, feedsByStream: map[string]*feed{},
		endedFeedsByStream: map[string]*feed{}, unlistedWeights: map[uint64]float64{},
	}
	s.minInlineRoundTrip.Store(int64(minInlineRoundTrip))
	factory := promauto.With(options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "vokalo_hls_" + name + "_total", Help: help})
	}
	s.metrics = metrics{
		segments:  newCounter("segments", "Segments and parts served to HLS viewers and the CDN."),
		upgrades:  newCounter("upgrades", "HLS sessions raised to their requested rendition, or brought back from the CDN."),
		overflows: newCounter("overflows", "HLS newcomers sent to the CDN instead of the queue."),
		handoffs:  factory.NewCounterVec(prometheus.CounterOpts{Name: "vokalo_hls_handoffs_total", Help: "HLS sessions moved to another relay."}, []string{"reason"}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vokalo_hls_sessions", Help: "HLS sessions whose playlists or segments this relay serves."}, func() float64 {
		return float64(s.countSessions())
	})
	return s
}

// FillReport sets the fields of report that only HLS knows.
func (s *Server) FillReport(report *topology.Report) {
	report.UnmovableViewers = int(s.unmovableCount.Load())
	s.Overflow.FillReport(report)
	report.CDN.Copies = s.copies.Load()
}

func (s *Server) drawID() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.random.Uint64()
}

// listSessions needs Server.mutex. A loop over the result may remove the session that it visits.
func (s *Server) listSessions() []*session {
	s.ordered = slices.DeleteFunc(s.ordered, func(listed *session) bool { return listed.isRemoved.Load() })
	return s.ordered
}

func (s *Server) countSessions() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.sessions)
}

// Close ends every session and connection.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed.Store(true)
	for _, current := range s.sessions {
		s.removeSession(current)
	}
}
