package edge

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/overflow"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Upstream is the edge's view of where its streams come from.
type Upstream interface {
	// IsIsolated reports whether no stream can be had.
	IsIsolated() bool
	// IsIsolatedAlone reports whether that is so, and may not be at other relays.
	IsIsolatedAlone() bool
	// PeekReservations and Reserve are those of live.Table.
	PeekReservations(stream string) (unreserved segment.RenditionSet, isRefused bool)
	Reserve(stream string, request live.Reservation) (isGranted, isRefused bool)
	// IsSiteLimited reports whether an admitted viewer's rendition needs a reservation too.
	IsSiteLimited() bool
	// IsLost reports whether stream, although cached, has no source.
	IsLost(stream string) bool
	// AcceptsResume reports whether an admitted viewer may come here. With isMove it can also stay at its own relay.
	AcceptsResume(isMove bool) bool
	// MustQueue reports whether a further viewer of stream would add load to a link that is short.
	MustQueue(stream string, isNewcomer bool) bool
}

// Options configures a Core or an Edge.
type Options struct {
	Keys        *auth.Keys
	Table       *live.Table
	Upstream    Upstream
	Admission   *admission.Controller
	GetPlayback func() topology.Playback // returns "" while the policy is not known
	Overflow    *overflow.Table          // nil for no CDN
	Logger      *slog.Logger
	Sessions    *diagnosis.SessionLog // nil for none
	Registerer  prometheus.Registerer // nil for none
}

// Core makes the edge's decisions, without sockets, goroutines or timers. Its sessions are divided into partitions,
// each of which belongs to one goroutine. A Core from NewCore has one partition, which belongs to the caller.
type Core struct {
	Options
	now     func() time.Time
	metrics metrics

	mutex        sync.Mutex // guards the next two
	sessionsByID map[uint64]*Session
	random       *rand.Rand

	partitions []*partition
	// runOnPartitions calls call for each partition on its goroutine, one at a time, and waits.
	// postToPartitions does the same concurrently, and does not wait.
	runOnPartitions, postToPartitions func(call func(*partition))
	postToPartition                   func(index int, call func())
}

// NewCore returns a core that reads the time from now, and draws session IDs from seed.
func NewCore(options Options, now func() time.Time, seed uint64) *Core {
	c := &Core{
		Options: options, now: now, metrics: newMetrics(options.Registerer), random: rand.New(rand.NewPCG(seed, 1)),
		sessionsByID: map[uint64]*Session{}, partitions: []*partition{newPartition()},
	}
	c.postToPartition = func(_ int, call func()) { call() }
	c.runOnPartitions = func(call func(*partition)) { call(c.partitions[0]) }
	c.postToPartitions = c.runOnPartitions
	return c
}

func (c *Core) drawID() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.Uint64()
}

// setAttached records that s has its session's connection, or with isAttached false that it no longer has.
func (c *Core) setAttached(s *Session, isAttached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAttached {
		c.sessionsByID[s.id] = s
	} else if c.sessionsByID[s.id] == s {
		delete(c.sessionsByID, s.id)
	}
}

func (c *Core) isAttached(sessionID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sessionsByID[sessionID] != nil
}
