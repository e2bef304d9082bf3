package upstream

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// sourceIdleTimeout disconnects a source that no route has needed for this long.
	sourceIdleTimeout = 10 * time.Second
	// healthLogInterval bounds the log of a source whose health flaps, as all do on an overloaded machine.
	healthLogInterval = 5 * time.Second
	// saturationHoldTime covers the pause between two bursts of segments that end together.
	saturationHoldTime = time.Second
)

// Link is the part of a link.Conn that a Router uses. Its methods must not block.
type Link interface {
	Send(wire.Message)
	GetStaleness() time.Duration
	GetPeerState() link.PeerState
	SendHeartbeat()
}

// Source is a parent, an origin or a witness. Its unexported fields belong to the Router's owner.
type Source struct {
	Node topology.Node // never changes

	usedAt        time.Time
	isRemoved     bool
	hasConnected  bool
	suppliesMedia bool        // false for a witness
	connection    *Connection // nil while disconnected

	peer link.PeerState // the zero value while disconnected
	// lag bounds the age of what the source has yet to deliver. While it is disconnected, that counts from healthyAt.
	lag               time.Duration
	isHealthy         bool   // it is connected, and lag is below link.StalenessLimit
	unreachableShards uint64 // a healthy parent's Router.GetUnreachableShards

	isDemoted bool // see Router.SetDemotedIDs
	// queuedAt is the latest time at which a heartbeat was overdue or had met a queue. For stalledAt, see isStalled.
	queuedAt, stalledAt time.Time
	// score is disturbed while the source is late or disconnected, and has a fault if the other parents are not.
	score     healthscore.Score
	healthyAt time.Time // the latest at which it was healthy or new
	delayedAt time.Time // see minDelay
	pacedAt   time.Time // the latest at which it reported link.ConditionPaced
	// isSaturated: it is a hall that is heard, and whose own rate limit delays it. Any other relay would find it as late.
	isSaturated bool
	unsteadyAt  time.Time // the latest at which it reported link.ConditionUnsteady

	refusedAt time.Time // of the latest reservation that it refused

	loggedAt            time.Time
	unloggedChangeCount int
}

// acquireSource returns the source for node and keeps it connected. It returns nil for this relay or no node.
func (r *Router) acquireSource(node *topology.Node, now time.Time) *Source {
	if node == nil || node.ID == r.self.ID {
		return nil
	}
	source := r.acquireNode(node, now)
	if !source.suppliesMedia {
		source.suppliesMedia = true
		r.sources = append(r.sources, source)
		// A new link to an origin has no past, and would look punctual just after a fault of the whole site.
		if standby := r.standby; source.isOrigin() && standby != nil && now.Sub(standby.healthyAt) < timing.SteadyTime {
			source.score.RecordDisturbance(standby.score.GetDisturbanceTime())
		}
	}
	return source
}

// acquireNode keeps node connected, without counting it among the sources of media.
func (r *Router) acquireNode(node *topology.Node, now time.Time) *Source {
	source := r.sourcesByID[node.ID]
	if source == nil || source.Node.Address != node.Address {
		if source != nil {
			r.removeSource(source)
		}
		source = &Source{Node: *node, healthyAt: now}
		r.connected = append(r.connected, source)
		r.sourcesByID[node.ID] = source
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
	source.isRemoved, source.isHealthy, source.isSaturated = true, false, false
	isRemoved := func(other *Source) bool { return other == source }
	r.sources, r.connected = slices.DeleteFunc(r.sources, isRemoved), slices.DeleteFunc(r.connected, isRemoved)
	delete(r.sourcesByID, source.Node.ID)
	r.driver.Disconnect(source)
}

// updateHealth reports whether anything changed that routes depend on.
func (s *Source) updateHealth(now time.Time) (isChanged bool) {
	isConnected := s.connection != nil && !s.isRemoved
	s.peer, s.lag = link.PeerState{}, now.Sub(s.healthyAt)
	if isConnected {
		s.peer = discountTransfer(s.connection.link.GetPeerState(), s.connection.router.getTransferAllowance(s))
		s.lag = s.peer.GetLag()
	}
	isHealthy, unreachableShards := isConnected && s.lag < link.StalenessLimit, uint64(0)
	if isHealthy {
		s.healthyAt, unreachableShards = now, s.peer.Status
	} else if s.lag >= link.StalenessLimit {
		s.score.RecordDisturbance(now)
	}
	if s.isHeard() && s.getDelay() >= minDelay {
		s.delayedAt = now
	}
	if s.peer.Conditions&link.ConditionPaced != 0 {
		s.pacedAt = now
	}
	isSaturated := !isHealthy && s.isPacedHall(now)
	if isChanged = isHealthy != s.isHealthy || unreachableShards != s.unreachableShards || isSaturated != s.isSaturated; isChanged {
		s.isHealthy, s.unreachableShards, s.isSaturated = isHealthy, unreachableShards, isSaturated
		s.unloggedChangeCount++
	}
	return isChanged
}

// getDelay returns for how long the latest heartbeat, and the media behind it, had waited.
func (s *Source) getDelay() time.Duration { return s.lag - s.peer.Silence }

func (s *Source) isPacedHall(now time.Time) bool {
	return s.isOrigin() && s.isHeard() && now.Sub(s.pacedAt) < saturationHoldTime
}

// isReachable reports whether another path to s would not do better.
func (s *Source) isReachable() bool { return s.isHealthy || s.isSaturated }

func (s *Source) isOrigin() bool { return s.Node.Role == topology.RoleOrigin }

// isHeard reports whether s is alive, however late it is.
func (s *Source) isHeard() bool {
	return s.connection != nil && !s.isRemoved && s.peer.Silence < link.StalenessLimit
}

// isQueueing reports whether s delivers, and what it delivers is late.
func (s *Source) isQueueing() bool {
	return s.isHeard() && s.getDelay() >= punctualLag && s.lag >= link.StalenessLimit
}

func (s *Source) isSteady(now time.Time) bool {
	return s.isHealthy && s.score.IsSteady(now)
}

// isBetterThan reports whether s has not shared the fault of late: it has been heard since that fell behind,
// and has not merely recovered first.
func (s *Source) isBetterThan(late *Source, now time.Time) bool {
	const margin = timing.LinkHeartbeatInterval
	// Media arrives more often than heartbeats, and so shows sooner that only late has stopped.
	isAhead := s.lag+margin < late.lag || s.peer.Silence+margin < late.peer.Silence
	return isAhead && (s.score.GetDisturbanceTime().Before(late.healthyAt) || s.isSteady(now))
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
	source.connection, source.hasConnected = c, true
	source.updateHealth(now)
	if c == nil {
		source.score.RecordDisturbance(now)
	}
	if source.suppliesMedia {
		r.reconcileAllRoutes(now)
	}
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
			r.receivedSize.Add(int64(len(frame.Body)))
			return p.route.stream.Deliver(now, &delivery, link.ComputeTransitDelay(c.link.GetStaleness()))
		}
		return err
	case wire.TypeOmitted:
		message, err := wire.ParseStreamOmitted(frame)
		if p := c.findPath(message.ID); err == nil && p != nil {
			p.nextOmitted = message.Renditions
		}
		return err
	case wire.TypeStreamStatus:
		message, err := wire.ParseStreamStatus(frame)
		if p := c.findPath(message.ID); err == nil && p != nil {
			if message.Broadcast.Omitted, p.nextOmitted = p.nextOmitted, nil; message.Broadcast.Omitted != nil {
				if err := message.Broadcast.Validate(); err != nil {
					return err
				}
			}
			c.queuePathEvent(p, func(time.Time) { p.status = message.Status })
			// Subscribers must learn of a broadcast before its first delivery, which does not wait for the owner.
			p.route.stream.BeginBroadcast(p.receivedStatus, message.Status)
			p.receivedStatus = message.Status
		}
		return err
	case wire.TypeTimeline:
		update, err := wire.ParseTimelineUpdate(frame)
		if p := c.findPath(update.ID); err == nil && p != nil {
			p.route.stream.MergeTimeline(update.Entries)
		}
		return err
	case wire.TypeShowEnd:
		message, err := wire.ParseStreamShowEnd(frame)
		if p := c.findPath(message.ID); err == nil && p != nil {
			p.route.stream.RecordShowEnd(message.ShowEnd)
		}
		return err
	case wire.TypeEndedShow:
		message, err := wire.ParseStreamStatus(frame)
		if p := c.findPath(message.ID); err == nil && p != nil {
			p.route.stream.RecordEndedShow(message.Status)
		}
		return err
	case wire.TypeRejection:
		message, err := wire.ParseRejection(frame)
		if p := c.findPath(message.ID); err == nil && p != nil {
			c.queuePathEvent(p, func(now time.Time) { r.handleRejection(p, message, now) })
		}
		return err
	case wire.TypeReservation:
		message, err := wire.ParseReservation(frame)
		if p := c.findPath(message.ID); err == nil && p != nil {
			c.queuePathEvent(p, func(now time.Time) {
				if message.Answer == wire.AnswerEnded {
					r.handleEnding(p, now)
				} else {
					p.handleReservation(message, now)
				}
			})
		}
		return err
	case wire.TypeAccessNotice:
		notice, err := wire.ParseAccessNotice(frame)
		if err == nil && r.HandleNotice != nil && c.source.Node.Tier != topology.TierEdge { // an edge may be in other hands
			r.HandleNotice(notice)
		}
		return err
	case wire.TypeNames:
		names, err := wire.ParseNames(frame)
		if err == nil {
			r.queueEvent(func(now time.Time) {
				r.Table.SetNames(names, c.source.getHallIndex(), now)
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

// getHallIndex returns 0 for a parent.
func (s *Source) getHallIndex() int {
	if s.Node.Role != topology.RoleOrigin {
		return 0
	}
	return max(slices.Index(topology.Halls[:], s.Node.Hall), 0)
}
