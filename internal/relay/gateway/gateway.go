// Package gateway is the relay's duty towards broadcasters: it admits them,
// forwards their chunks to both halls, and acknowledges what both have stored.
// It keeps no media, so a broadcaster can resume at any gateway.
//
// The protocol is in docs/ingest-protocol.md.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Pattern is the net/http pattern under which a Gateway must be served, over HTTP/1.1.
const Pattern = wire.IngestPattern

// handoffRetryInterval exceeds the time that a broadcaster spends on one handoff.
const handoffRetryInterval = time.Second

// maxSessionsPerStream allows for the attempts of a race, and for dead connections until their timeout.
const maxSessionsPerStream = 8

// Directory is the part of agent.Agent that a gateway uses.
type Directory interface {
	GetView() *topology.View
	WatchChanges() <-chan struct{}
	OpenBroadcast(ctx context.Context, stream string, tokenIssuedAt time.Time) (grant string, err error)
	RenewGrant(ctx context.Context, grant string) (string, error)
}

// Options configures a Gateway.
type Options struct {
	NodeID     string
	Keys       *auth.Keys // of the relay role
	Directory  Directory
	Capacity   Capacity
	Limiter    *budget.Limiter // paces the links to origins; nil for none
	EgressRate float64         // of the relay's link, in wire bytes per second; it sizes the budget for resends
	Logger     *slog.Logger
	Registerer prometheus.Registerer // nil for none
	// HandleTimeout, unless nil, is called when a silent broadcaster's connection is closed, before its capacity is released.
	HandleTimeout func(stream string)
}

// Gateway serves broadcasters. It is an http.Handler for Pattern.
type Gateway struct {
	options Options
	metrics metrics
	poller  *rawio.Poller // of broadcasters' sockets

	lifetime context.Context // ends when Run does
	stop     context.CancelFunc
	workers  sync.WaitGroup // shards and sessions

	directoryFailedAt atomic.Pointer[time.Time]
	originQueue       queueEstimate
	sessionCount      atomic.Int64

	mutex         sync.Mutex
	shards        map[int]*shard // only those in use, so an edge without broadcasters has no links
	sessionCounts map[string]int // by stream
	lastID        uint64
}

// New returns a gateway. Call Run as well.
func New(options Options) *Gateway {
	g := &Gateway{options: options, shards: map[int]*shard{}, sessionCounts: map[string]int{}}
	g.lifetime, g.stop = context.WithCancel(context.Background())
	g.poller = rawio.NewPoller(budget.WakeInterval, g.flushLinks)
	g.originQueue.origin = time.Now()
	g.metrics = newMetrics(options.Registerer, g.GetCounts)
	return g
}

// Run ends the broadcasts that an operator terminates. When ctx ends, it closes
// every connection and returns once their capacity is released.
func (g *Gateway) Run(ctx context.Context) {
	var previous *topology.View
	for ctx.Err() == nil {
		changed := g.options.Directory.WatchChanges()
		if view := g.options.Directory.GetView(); view != previous && len(view.Terminated) > 0 {
			previous = view
			for _, session := range g.listSessions() {
				if refusal := checkTermination(view, session.stream, session.broadcast.Epoch); refusal != nil {
					session.fail(refusal)
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	g.mutex.Lock()
	g.stop()
	g.mutex.Unlock()
	g.workers.Wait()
}

func checkTermination(view *topology.View, stream string, epoch uint32) *wire.Refusal {
	if epoch > view.Terminated[stream] {
		return nil
	}
	return newTerminationRefusal(stream, epoch)
}

func newTerminationRefusal(stream string, epoch uint32) *wire.Refusal {
	return &wire.Refusal{Code: wire.CodeEnded, Message: fmt.Sprintf("an operator ended epoch %d of stream %q", epoch, stream)}
}

// explainFencing returns the refusal for an epoch that an origin has fenced.
func (g *Gateway) explainFencing(stream string, epoch uint32, message string) *wire.Refusal {
	if refusal := checkTermination(g.options.Directory.GetView(), stream, epoch); refusal != nil {
		return refusal
	}
	return &wire.Refusal{Code: wire.CodeSuperseded, Message: message}
}

// Counts is the gateway's part of a relay's report.
type Counts struct {
	Broadcasters    int // connections, those being admitted included
	AckBacklog      int // segments received or announced, and not acknowledged
	QueuedByOrigins int // estimate of the broadcasters that wait because their origin shard is full
}

// GetCounts returns the current counts. Its cost grows with the number of broadcasters.
func (g *Gateway) GetCounts() Counts {
	sessions := g.listSessions()
	counts := Counts{Broadcasters: len(sessions), QueuedByOrigins: g.originQueue.getLength(time.Now())}
	for _, session := range sessions {
		session.mutex.Lock()
		counts.AckBacklog += len(session.tracker.segments)
		session.mutex.Unlock()
	}
	return counts
}

// HandOff asks broadcasters, in no particular order, to move. For each it calls
// pickTarget with the broadcaster's cost, and stops when ok is false. It skips
// those that were asked within the last second, and returns how many it asked.
// A broadcaster stays, with its cost reserved, until the target has accepted it.
func (g *Gateway) HandOff(reason wire.HandoffReason, pickTarget func(cost float64) (baseURL string, ok bool)) (askedCount int) {
	now := time.Now()
	for _, session := range g.listSessions() {
		if !session.canHandOff(now) {
			continue
		}
		target, ok := pickTarget(session.cost)
		if !ok {
			break
		}
		session.requestHandoff(wire.Handoff{URL: target, Reason: reason})
		askedCount++
	}
	return askedCount
}

func (g *Gateway) listShards() []*shard {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Values(g.shards))
}

// flushLinks forwards the chunks of one poll, which have already waited for the grid in their sockets.
func (g *Gateway) flushLinks() {
	for _, shard := range g.listShards() {
		shard.flushLinks()
	}
}

func (g *Gateway) listSessions() (sessions []*session) {
	for _, shard := range g.listShards() {
		sessions = append(sessions, shard.listSessions()...)
	}
	return sessions
}

// startSession opens s at the halls of its shard. On success, the caller must call finishSession.
func (g *Gateway) startSession(s *session, shardIndex int) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lifetime.Err() != nil {
		return errShuttingDown
	}
	if g.sessionCounts[s.stream] >= maxSessionsPerStream {
		return errTooManySessions
	}
	g.sessionCounts[s.stream]++
	if s.shard = g.shards[shardIndex]; s.shard == nil {
		created := &shard{
			gateway: g, index: shardIndex, createdAt: time.Now(), sessions: map[uint64]*session{},
			resendBudget: budget.NewLimiter(computeResendRate(0, 0, 0, g.options.EgressRate)),
		}
		s.shard, g.shards[shardIndex] = created, created
		g.workers.Go(func() { created.run(g.lifetime) })
	}
	g.lastID++
	s.id = g.lastID
	s.shard.addSession(s)
	g.workers.Add(1)
	g.sessionCount.Add(1)
	return nil
}

func (g *Gateway) finishSession(s *session, isEnded bool) {
	s.shard.removeSession(s, isEnded)
	g.mutex.Lock()
	if g.sessionCounts[s.stream]--; g.sessionCounts[s.stream] == 0 {
		delete(g.sessionCounts, s.stream)
	}
	g.mutex.Unlock()
	g.options.Capacity.Release(s.cost)
	g.sessionCount.Add(-1)
	g.workers.Done()
}

func (g *Gateway) removeShardIfEmpty(s *shard) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(s.listSessions()) > 0 {
		return false
	}
	delete(g.shards, s.index)
	return true
}

// wasShardFull reports whether an origin of the shard refused a broadcast within fullMemory.
func (g *Gateway) wasShardFull(shardIndex int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	s := g.shards[shardIndex]
	return s != nil && isRecent(s.fullAt.Load(), fullMemory)
}

func isRecent(instant *time.Time, window time.Duration) bool {
	return instant != nil && time.Since(*instant) < window
}
