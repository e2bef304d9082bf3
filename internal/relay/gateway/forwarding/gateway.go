// Package forwarding holds every decision of a gateway: it admits broadcasters, forwards their chunks to both halls,
// and acknowledges what both have stored. It keeps no media, so a broadcaster can resume at any gateway.
//
// It starts no goroutine, waits for nothing and reads no clock, and its actions do not depend on the order of a map.
// It is safe for concurrent use. Package gateway connects it to sockets and timers.
package forwarding

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxSessionsPerStream allows for the attempts of a race, and for dead connections until their timeout.
const maxSessionsPerStream = 8

// Directory is a gateway's access to the directory. No method blocks. done is called at most once, on any goroutine,
// and need not be called after timeout.
type Directory interface {
	GetView() *topology.View
	RequestGrant(request protocol.OpenRequest, timeout time.Duration, done func(grant string, err error))
	RenewGrant(grant string, timeout time.Duration, done func(grant string, err error))
}

// Upstream is what the relay's router knows of the links that it shares with other relays.
type Upstream interface {
	// IsSteady is false while all sources are late or several queue, and for a moment afterwards.
	IsSteady() bool
	// HasClearPath is true if the links that this relay shares with others have had no queue lately.
	HasClearPath() bool
	// HasPaused is true for a moment after a pause of this relay.
	HasPaused() bool
	// IsCongested reports whether several sources deliver late, or did a moment ago.
	IsCongested() bool
	// IsSiteIngestLate reports whether most broadcasters are late at most central relays.
	IsSiteIngestLate() bool
}

// Options configures a Gateway.
type Options struct {
	Keys       *auth.Keys // of the relay role
	Capacity   Capacity
	RelayTag   uint16          // names this relay in its resume tickets
	Upstream   Upstream        // nil for one that is always steady
	Limiter    *budget.Limiter // paces the links to origins; nil for none
	Logger     *slog.Logger
	Registerer prometheus.Registerer // nil for none
	Sessions   *diagnosis.SessionLog // nil for none
	// HandleTimeout, unless nil, is called when a silent broadcaster's connection is closed, before its capacity is released.
	HandleTimeout func(stream string)
	// GetEntryURL, unless nil, returns the public URL of the relay that has resumeURL.
	GetEntryURL func(resumeURL string) string
}

// Environment is what a Gateway needs from the program that drives it.
type Environment struct {
	Directory Directory
	// StartShard must not block or call the Gateway. The driver then keeps a link to each hall of the shard open, and
	// calls Shard.Tick every TickInterval until that reports the shard's removal.
	StartShard func(*Shard)
	Seed       uint64
}

// Gateway is the state of one relay's gateway duty.
type Gateway struct {
	options     Options
	environment Environment
	metrics     metrics

	directoryFailedAt  atomic.Pointer[time.Time]
	directoryGrantedAt atomic.Pointer[time.Time]
	originQueue        queueEstimate
	waiting            waitingStreams
	takeovers          takeoverLog
	recentEnds         recentEndLog
	reportedEpochs     atomic.Pointer[map[string]uint32] // listCueEpochs of the latest AddIngests
	input              inputState

	mutex         sync.Mutex
	random        *rand.Rand
	shards        []*Shard       // by ascending Index; only those in use, so an edge without broadcasters has no links
	sessionCounts map[string]int // by Session.getAccountName
	lastID        uint64
	isStopped     bool
}

// New returns a gateway without sessions.
func New(options Options, environment Environment, now time.Time) *Gateway {
	return &Gateway{
		options: options, environment: environment, metrics: newMetrics(options.Registerer), originQueue: queueEstimate{startedAt: now},
		random: rand.New(rand.NewPCG(environment.Seed, 0)), sessionCounts: map[string]int{},
	}
}

// Stop makes the gateway refuse every later attachment. StartShard is not called after it.
func (g *Gateway) Stop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isStopped = true
}

// ApplyView ends the broadcasts that an operator has terminated.
func (g *Gateway) ApplyView(view *topology.View) {
	if len(view.Terminated) == 0 {
		return
	}
	for _, session := range g.listSessions() {
		if refusal := checkTermination(view, session.stream, session.broadcast.Epoch, session.isBackfill); refusal != nil {
			session.fail(refusal)
		}
	}
}

// checkTermination leaves the backfill of a lower epoch to the origins, which know whether it is of the ended show.
func checkTermination(view *topology.View, stream string, epoch uint32, isBackfill bool) *wire.Refusal {
	if endedEpoch := view.Terminated[stream]; epoch > endedEpoch || isBackfill && epoch < endedEpoch {
		return nil
	}
	return newTerminationRefusal(stream, epoch)
}

func newTerminationRefusal(stream string, epoch uint32) *wire.Refusal {
	return &wire.Refusal{Code: wire.CodeEnded, Message: fmt.Sprintf("an operator ended epoch %d of stream %q", epoch, stream)}
}

// explainFencing returns the refusal for an epoch that an origin has fenced.
func (g *Gateway) explainFencing(stream string, epoch uint32, message string) *wire.Refusal {
	if refusal := checkTermination(g.environment.Directory.GetView(), stream, epoch, false); refusal != nil {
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
func (g *Gateway) GetCounts(now time.Time) Counts {
	sessions := g.listSessions()
	counts := Counts{Broadcasters: len(sessions), QueuedByOrigins: g.originQueue.getLength(now)}
	for _, session := range sessions {
		session.mutex.Lock()
		counts.AckBacklog += len(session.tracker.segments)
		session.mutex.Unlock()
	}
	return counts
}

func (g *Gateway) listShards() []*Shard {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.shards)
}

func (g *Gateway) listSessions() (sessions []*Session) {
	for _, shard := range g.listShards() {
		sessions = shard.appendSessions(sessions)
	}
	return sessions
}

func (g *Gateway) findShardLocked(index int) (position int, isFound bool) {
	return slices.BinarySearchFunc(g.shards, index, func(s *Shard, index int) int { return cmp.Compare(s.Index, index) })
}

func (g *Gateway) acquireShardLocked(now time.Time, index int) *Shard {
	position, isFound := g.findShardLocked(index)
	if !isFound {
		g.shards = slices.Insert(g.shards, position, newShard(g, index, now, g.random.Uint64()))
		g.environment.StartShard(g.shards[position])
	}
	return g.shards[position]
}

// startSession opens s at the halls of its shard. On success, the caller must call finishSession.
func (g *Gateway) startSession(now time.Time, s *Session, shardIndex int) *admissionError {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped {
		return errShuttingDown
	}
	if g.sessionCounts[s.getAccountName()] >= maxSessionsPerStream {
		return errTooManySessions
	}
	g.sessionCounts[s.getAccountName()]++
	g.lastID++
	s.id, s.shard = g.lastID, g.acquireShardLocked(now, shardIndex)
	s.shard.addSession(s)
	return nil
}

// finishSession detaches s from the halls. isEnded releases its reservation there.
func (g *Gateway) finishSession(s *Session, isEnded bool) {
	s.shard.removeSession(s, isEnded)
	for _, shard := range s.fencedShards {
		shard.removeFence(s)
	}
	g.mutex.Lock()
	if g.sessionCounts[s.getAccountName()]--; g.sessionCounts[s.getAccountName()] == 0 {
		delete(g.sessionCounts, s.getAccountName())
	}
	g.mutex.Unlock()
	s.reservation.release()
}

func (g *Gateway) removeShardIfEmpty(s *Shard) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if s.isUsed() {
		return false
	}
	g.shards = slices.DeleteFunc(g.shards, func(other *Shard) bool { return other == s })
	return true
}

// wasShardFull reports whether an origin of the shard refused a broadcast within shardFullCacheTime.
func (g *Gateway) wasShardFull(now time.Time, shardIndex int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	position, isFound := g.findShardLocked(shardIndex)
	return isFound && isRecent(now, g.shards[position].fullAt.Load(), shardFullCacheTime)
}

// addJitter returns a uniform value between 2/3 and 4/3 of hint.
func (g *Gateway) addJitter(hint time.Duration) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return hint*2/3 + time.Duration(g.random.Int64N(int64(hint*2/3)))
}

func isRecent(now time.Time, instant *time.Time, window time.Duration) bool {
	return instant != nil && now.Sub(*instant) < window
}
