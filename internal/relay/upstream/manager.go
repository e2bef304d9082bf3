// Package upstream keeps a relay's streams fed. However many viewers and relays
// subscribe to a stream here, it has one route: from both halls if this relay
// holds one of the stream's slots, else from a parent, else from an origin
// directly. A route moves from its cursor when its source stops making progress.
package upstream

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	tickInterval = 100 * time.Millisecond
	// With BatchReads, sources are read at each tick. They are read once per budget.WakeInterval for answerPollTime
	// after a request, and for largePollTime after a segment of largeSegmentSize, whose bytes cost more than wake-ups.
	answerPollTime   = 50 * time.Millisecond
	largePollTime    = 2 * time.Second
	largeSegmentSize = 16 << 10
)

// Options configures a Manager.
type Options struct {
	Self    topology.Node
	Keys    *auth.Keys
	Limiter *budget.Limiter
	Logger  *slog.Logger
	// BatchReads reads all sources together, which delays small segments by up to tickInterval and saves wake-ups.
	BatchReads bool
	// Fence passes on a newer grant that a source reported, so that this relay's own subscribers learn of it.
	Fence func(topology.Slot)
	// HandleLost is called at every tick with the streams that have no upstream. It must not block.
	HandleLost func(streams []string)
}

// Manager owns a relay's routes and upstream connections.
type Manager struct {
	// Table holds the streams that the manager feeds.
	Table *live.Table

	ctx        context.Context
	self       topology.Node
	selfHash   uint64
	keys       *auth.Keys
	limiter    *budget.Limiter
	logger     *slog.Logger
	fence      func(topology.Slot)
	handleLost func([]string)
	batchReads bool

	unreachableShards atomic.Uint64
	isolated          atomic.Bool

	// dirtyMutex is taken under a stream's mutex, and so guards nothing else.
	dirtyMutex sync.Mutex
	dirty      map[string]struct{}
	wake       chan struct{}

	mutex       sync.Mutex
	view        *topology.View
	origins     [][2]*topology.Node // by shard
	holders     []*topology.Node
	holdsSlot   bool
	newerGrants map[string]topology.Slot // learned from rejections, ahead of the view
	sources     map[string]*source       // by node ID
	routes      map[string]*route
	lastPathID  uint64
	pollUntil   time.Time
	tickedAt    time.Time
	isDelayed   bool
}

// NewManager returns a manager that works until ctx ends.
func NewManager(ctx context.Context, options Options) *Manager {
	m := &Manager{
		ctx: ctx, self: options.Self, selfHash: topology.HashString(options.Self.ID), keys: options.Keys,
		limiter: options.Limiter, logger: options.Logger, fence: options.Fence, handleLost: options.HandleLost, batchReads: options.BatchReads,
		dirty: map[string]struct{}{}, wake: make(chan struct{}, 1),
		newerGrants: map[string]topology.Slot{}, sources: map[string]*source{}, routes: map[string]*route{},
	}
	m.Table = live.NewRelayTable(m.markDirty)
	m.unreachableShards.Store(^uint64(0))
	m.isolated.Store(true)
	go m.run()
	return m
}

func (m *Manager) markDirty(stream string) {
	m.dirtyMutex.Lock()
	m.dirty[stream] = struct{}{}
	m.dirtyMutex.Unlock()
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

func (m *Manager) run() {
	ticker := alarm.NewTicker(tickInterval)
	defer ticker.Stop()
	polls := make(chan struct{}, 1)
	pollTimer := alarm.NewTimer(func() { alarm.Signal(polls) })
	defer pollTimer.Stop()
	spare := map[string]struct{}{}
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-polls:
			m.pollSources(pollTimer)
		case <-ticker.C:
			m.pollSources(pollTimer)
			runtime.Gosched() // health is judged after the heartbeats that have arrived are read
			if lost := m.tick(); len(lost) > 0 {
				m.handleLost(lost)
			}
		case <-m.wake:
			m.dirtyMutex.Lock()
			m.dirty, spare = spare, m.dirty
			m.dirtyMutex.Unlock()
			m.reviewStreams(spare)
			clear(spare)
			m.pollSources(pollTimer)
		}
	}
}

func (m *Manager) extendPolling(until time.Time) {
	if until.After(m.pollUntil) {
		m.pollUntil = until
	}
}

// pollSources reads batched links, and sets next if they are due again before the tick.
func (m *Manager) pollSources(next *alarm.Timer) {
	if !m.batchReads {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.sources {
		if s.conn != nil {
			s.conn.Poll()
		}
	}
	if now := time.Now(); now.Before(m.pollUntil) {
		next.Reset(budget.AlignWake(now))
	}
}

func (m *Manager) reviewStreams(streams map[string]struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.extendPolling(now.Add(answerPollTime))
	for name := range streams {
		if m.routes[name] == nil {
			m.routes[name] = &route{stream: m.Table.Acquire(name), hash: topology.HashString(name)}
		}
		m.review(m.routes[name], now)
	}
}

func (m *Manager) reviewAll(now time.Time) {
	m.summarizeHealth(now)
	for _, r := range m.routes {
		m.review(r, now)
	}
}

func (m *Manager) tick() (lost []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	// After a delay of its own, the relay cannot tell a late peer from heartbeats that it has yet to read.
	m.isDelayed = now.Sub(m.tickedAt) > 3*tickInterval && !m.isDelayed
	m.tickedAt = now
	changed := false
	for id, s := range m.sources {
		if !m.isDelayed && s.updateHealth(now) {
			changed = true
			s.unloggedChangeCount++
		}
		if s.unloggedChangeCount > 0 && now.Sub(s.loggedAt) >= healthLogInterval {
			m.logger.Info("upstream health changed", "peer", id, "healthy", s.healthy, "unreachable_shards", s.unreachableShards,
				"change_count", s.unloggedChangeCount)
			s.unloggedChangeCount, s.loggedAt = 0, now
		}
		if len(s.paths) == 0 && now.Sub(s.usedAt) > sourceIdleTimeout {
			s.disconnect()
			delete(m.sources, id)
		}
	}
	m.summarizeHealth(now)
	for name, r := range m.routes {
		if changed || r.unsettled || r.stalled != (r.requesting && now.Sub(r.progressAt) > stallTimeout) {
			m.review(r, now)
		}
		if r.isLost(now) {
			lost = append(lost, name)
		}
	}
	return lost
}

// summarizeHealth keeps standing connections open, so that a failover needs no
// handshake, and updates what other goroutines read without the mutex.
func (m *Manager) summarizeHealth(now time.Time) {
	unreachable, anyHealthy := ^uint64(0), false
	for _, holder := range m.holders {
		m.getSource(holder, now)
	}
	for shard, nodes := range m.origins {
		for _, node := range nodes {
			if m.holdsSlot || m.self.Tier == topology.TierCentral {
				m.getSource(node, now)
			}
			if node != nil && m.sources[node.ID] != nil && m.sources[node.ID].healthy {
				unreachable &^= 1 << shard
			}
		}
	}
	for _, s := range m.sources {
		anyHealthy = anyHealthy || s.healthy
	}
	m.unreachableShards.Store(unreachable & (1<<len(m.origins) - 1))
	m.isolated.Store(!anyHealthy)
}

// SetView routes by a new placement table.
func (m *Manager) SetView(view *topology.View) {
	origins := make([][2]*topology.Node, view.ShardCount)
	for shard := range origins {
		origins[shard] = view.FindOrigins(shard)
	}
	holderIDs := map[string]bool{}
	for _, slots := range view.Groups {
		for _, slot := range slots {
			holderIDs[slot.Holder] = true
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.view, m.origins, m.holdsSlot, m.holders = view, origins, holderIDs[m.self.ID], nil
	for id := range holderIDs {
		m.holders = append(m.holders, view.Nodes[id])
	}
	m.reviewAll(time.Now())
}

// GetUnreachableShards returns a bit for each shard of which this relay reaches neither hall.
func (m *Manager) GetUnreachableShards() uint64 { return m.unreachableShards.Load() }

// IsIsolated reports whether no parent and no origin is reachable.
func (m *Manager) IsIsolated() bool { return m.isolated.Load() }

// IsLost reports whether stream has a route that leads nowhere.
func (m *Manager) IsLost(stream string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	r := m.routes[stream]
	return r != nil && r.isLost(time.Now())
}
