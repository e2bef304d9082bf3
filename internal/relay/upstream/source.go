package upstream

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// sourceIdleTimeout disconnects a source that no route has needed for this long.
	sourceIdleTimeout = 10 * time.Second
	// healthLogInterval bounds the log of a source whose health flaps, as all do on an overloaded machine.
	healthLogInterval = 5 * time.Second
)

// Link is the part of a link.Conn that a Router uses. Its methods must not block.
type Link interface {
	Send(wire.Message)
	IsHealthy() bool
	GetStaleness() time.Duration
	GetPeerStatus() uint64
}

// Source is a parent or an origin. Its unexported fields belong to the Router's owner.
type Source struct {
	Node topology.Node // never changes

	usedAt     time.Time
	isRemoved  bool
	connection *Connection // nil while disconnected

	isHealthy         bool // implies a connection
	healthySince      time.Time
	unreachableShards uint64 // a parent's Router.GetUnreachableShards

	loggedAt            time.Time
	unloggedChangeCount int
}

// acquireSource returns the source for node and keeps it connected. It returns nil for this relay or no node.
func (r *Router) acquireSource(node *topology.Node, now time.Time) *Source {
	if node == nil || node.ID == r.self.ID {
		return nil
	}
	source := r.sourcesByID[node.ID]
	if source == nil || source.Node.Address != node.Address {
		if source != nil {
			r.removeSource(source)
		}
		source = &Source{Node: *node}
		r.sources, r.sourcesByID[node.ID] = append(r.sources, source), source
		r.driver.Connect(source)
	}
	source.usedAt = now
	return source
}

// acquireOrigins returns the sources for the halls of shard.
func (r *Router) acquireOrigins(shard int, now time.Time) (origins []*Source) {
	for _, node := range r.origins[shard] {
		if source := r.acquireSource(node, now); source != nil {
			origins = append(origins, source)
		}
	}
	return origins
}

// removeSource leaves the source's paths to the Close of its connection.
func (r *Router) removeSource(source *Source) {
	source.isRemoved, source.isHealthy = true, false
	r.sources = slices.DeleteFunc(r.sources, func(other *Source) bool { return other == source })
	delete(r.sourcesByID, source.Node.ID)
	r.driver.Disconnect(source)
}

// updateHealth reports whether anything changed that routes depend on.
func (s *Source) updateHealth(now time.Time) (isChanged bool) {
	isHealthy, unreachableShards := s.connection != nil && !s.isRemoved && s.connection.link.IsHealthy(), uint64(0)
	if isHealthy {
		unreachableShards = s.connection.link.GetPeerStatus()
	}
	if isChanged = isHealthy != s.isHealthy || unreachableShards != s.unreachableShards; isChanged {
		s.isHealthy, s.unreachableShards, s.healthySince = isHealthy, unreachableShards, now
		s.unloggedChangeCount++
	}
	return isChanged
}

func (s *Source) logHealth(logger *slog.Logger, now time.Time) {
	if s.unloggedChangeCount > 0 && now.Sub(s.loggedAt) >= healthLogInterval {
		logger.Info("upstream health changed", "peer", s.Node.ID, "healthy", s.isHealthy, "unreachable_shards", s.unreachableShards,
			"change_count", s.unloggedChangeCount)
		s.unloggedChangeCount, s.loggedAt = 0, now
	}
}

// Connection is one link to a Source. The goroutine that reads the link calls its methods.
type Connection struct {
	router *Router
	source *Source
	link   Link

	// pathMutex is held for one map operation. Only the Router's owner writes paths, and it reads them without the mutex.
	pathMutex sync.Mutex
	paths     map[uint64]*path
}

// AddConnection reports that link to source is open. The caller must Close the result before it adds the next.
func (r *Router) AddConnection(source *Source, link Link) *Connection {
	c := &Connection{router: r, source: source, link: link, paths: map[uint64]*path{}}
	r.queueEvent(func(now time.Time) { r.setConnection(source, c, now) })
	return c
}

// Close reports that the link has failed.
func (c *Connection) Close() {
	c.router.queueEvent(func(now time.Time) {
		for _, p := range c.paths {
			p.forget()
		}
		c.router.setConnection(c.source, nil, now)
	})
}

func (r *Router) setConnection(source *Source, c *Connection, now time.Time) {
	source.connection = c
	source.updateHealth(now)
	r.reconcileAllRoutes(now)
}

func (c *Connection) countPaths() int {
	if c == nil {
		return 0
	}
	return len(c.paths)
}

func (c *Connection) findPath(id uint64) *path {
	c.pathMutex.Lock()
	defer c.pathMutex.Unlock()
	return c.paths[id]
}

// HandleFrame forwards media at once, and queues the rest for the Router's owner. It does not retain frame.
// After an error the link must be closed.
func (c *Connection) HandleFrame(now time.Time, frame wire.Frame) error {
	r := c.router
	switch frame.Type {
	case wire.TypeDelivery:
		delivery, err := wire.ParseDelivery(frame)
		if p := c.findPath(delivery.ID); err == nil && p != nil {
			return p.route.stream.Deliver(now, &delivery, link.ComputeTransitDelay(c.link.GetStaleness()))
		}
		return err
	case wire.TypeStreamStatus:
		message, err := wire.ParseStreamStatus(frame)
		if p := c.findPath(message.ID); err == nil && p != nil {
			c.queuePathEvent(p, func(time.Time) { p.status = message.Status })
			// Subscribers must learn of a broadcast before its first delivery, which does not wait for the owner.
			p.route.stream.BeginBroadcast(message.Status)
		}
		return err
	case wire.TypeRejection:
		message, err := wire.ParseRejection(frame)
		if p := c.findPath(message.ID); err == nil && p != nil {
			c.queuePathEvent(p, func(now time.Time) { r.handleRejection(p, message, now) })
		}
		return err
	case wire.TypeNames:
		names, err := wire.ParseNames(frame)
		if err == nil {
			r.queueEvent(func(now time.Time) {
				r.Table.SetNames(names, max(slices.Index(topology.Halls[:], c.source.Node.Hall), 0), now)
			})
		}
		return err
	}
	return nil
}

// queuePathEvent has the owner call handle and reconcile p's route, unless p is closed by then.
func (c *Connection) queuePathEvent(p *path, handle func(now time.Time)) {
	c.router.queueEvent(func(now time.Time) {
		if c.paths[p.id] == p {
			handle(now)
			c.router.reconcileRoute(p.route, now)
		}
	})
}
