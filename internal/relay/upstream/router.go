// Package upstream keeps a relay's streams fed. However many viewers and relays
// subscribe to a stream here, it has one route: from both halls if this relay
// holds one of the stream's slots, else from a parent, else from an origin
// directly. A route moves from its cursor when another source does better than its
// own. While all do badly, it stays, and one budget pays for whatever recovery adds.
//
// Router makes every decision, and has no clock, socket or goroutine. Manager runs it on real links.
package upstream

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Driver performs a Router's actions, other than sending on a Link. Its methods must not block.
type Driver interface {
	// Wake asks for a call of Router.ProcessEvents. Any goroutine may call it.
	Wake()
	// Connect keeps a link to source open until Disconnect, and passes each new one to Router.AddConnection.
	Connect(source *Source)
	Disconnect(source *Source)
	// Fence passes on a newer grant that a source reported, so that this relay's own subscribers learn of it.
	Fence(grant topology.Slot)
	// HandOff is called at every tick with the streams that have no upstream, if there are any.
	HandOff(streams []string)
	// Displace is called at every tick with the streams that a shortage has ended, if there are any.
	Displace(streams []string)
}

// Router owns a relay's routes. One goroutine, the owner, calls ProcessEvents and Tick. Any goroutine
// may call the other methods, which queue an event or read published values, and never wait for the owner.
type Router struct {
	// Table holds the streams that the router feeds.
	Table *live.Table
	// HandleNotice, if set before SetView, is called on the goroutine of the link, ahead of its later frames.
	HandleNotice func(wire.AccessNotice)

	self     topology.Node
	selfHash uint64
	driver   Driver
	logger   *slog.Logger

	// eventMutex is taken under a stream's mutex, and so guards nothing else.
	eventMutex sync.Mutex
	events     []func(now time.Time)
	demanded   map[string]bool // the streams that have a demand event in events

	state        atomic.Pointer[state]
	receivedSize atomic.Int64 // of deliveries since the latest tick

	// The remaining fields belong to the owner.
	view            *topology.View
	origins         [][2]*topology.Node // by shard
	holders         []*topology.Node    // sorted by ID
	standingParents []*topology.Node    // those of holders that are always connected
	holdsSlot       bool
	newerGrants     map[string]topology.Slot // by slot ID; learned from rejections, ahead of the view
	connected       []*Source                // in order of creation
	sources         []*Source                // those of connected that supply media
	standbyNode     *topology.Node           // the origin to which a relay outside the site keeps a link
	standby         *Source
	sourcesByID     map[string]*Source
	routes          []*route // as of rankRoutes, then in order of creation; a closed one stays until the next tick
	routesByName    map[string]*route
	lastPathID      uint64
	tickedAt        time.Time
	wasTickLate     bool
	hasClearPath    bool      // see HasClearPath
	pausedAt        time.Time // of the latest tick that followed a pause of this relay

	recovery         recovery
	bursts           burstMeter
	standIns         standIns
	witnesses        witnesses
	observed         Observations
	egress           egressProbe
	cutOff           cutOff
	rankedAt         time.Time
	hallOutages      [topology.MaxShardCount]outage // no source reaches that shard
	subscriberOutage outage                         // see cutOff

	lostStreams, shedStreams []string // sorted, and never modified
}

// NewRouter returns the router of relay self, which has no source before SetView.
func NewRouter(self topology.Node, driver Driver, logger *slog.Logger) *Router {
	r := &Router{
		self: self, selfHash: topology.HashString(self.ID), driver: driver, logger: logger,
		newerGrants: map[string]topology.Slot{}, sourcesByID: map[string]*Source{}, routesByName: map[string]*route{}, demanded: map[string]bool{},
	}
	r.Table = live.NewRelayTable(r.queueDemand)
	r.state.Store(&state{unreachableShards: ^uint64(0), isIsolated: true, acceptsStreams: true})
	return r
}

func (r *Router) queueEvent(handle func(now time.Time)) {
	r.eventMutex.Lock()
	r.events = append(r.events, handle)
	isFirst := len(r.events) == 1
	r.eventMutex.Unlock()
	if isFirst {
		r.driver.Wake()
	}
}

// queueDemand queues one event for a stream, however many subscribers change its demand before the owner runs.
func (r *Router) queueDemand(name string) {
	r.eventMutex.Lock()
	isQueued := r.demanded[name]
	r.demanded[name] = true
	r.eventMutex.Unlock()
	if !isQueued {
		r.queueEvent(func(now time.Time) { r.handleDemand(name, now) })
	}
}

// ProcessEvents handles the events that were queued before the call.
func (r *Router) ProcessEvents(now time.Time) {
	r.eventMutex.Lock()
	events := r.events
	r.events = nil
	clear(r.demanded)
	r.eventMutex.Unlock()
	for _, handle := range events {
		handle(now)
	}
}

func (r *Router) handleDemand(name string, now time.Time) {
	demanded := r.routesByName[name]
	if demanded == nil {
		demanded = &route{stream: r.Table.Acquire(name), hash: topology.HashString(name)}
		r.routes, r.routesByName[name] = append(r.routes, demanded), demanded
	}
	r.reconcileRoute(demanded, now)
}

func (r *Router) reconcileAllRoutes(now time.Time) {
	r.keepStandingLinks(now)
	for _, each := range r.routes {
		r.reconcileRoute(each, now)
	}
	r.publishState(now)
}

// Tick acts on the sources' health and the routes' deadlines. Call it every timing.RouteTickInterval.
func (r *Router) Tick(now time.Time) {
	r.ProcessEvents(now)
	// After a delay of its own, the relay cannot tell a late peer from heartbeats that it has yet to read.
	r.wasTickLate = now.Sub(r.tickedAt) > 3*timing.RouteTickInterval && !r.wasTickLate
	if r.isPaused(now) {
		r.pausedAt = now
	}
	r.tickedAt = now
	isHealthChanged := r.updateSources(now)
	if now.Sub(r.rankedAt) >= rankInterval {
		r.rankedAt = now
		r.rankRoutes()
		r.shedRoutes(now)
		r.updatePrefetches(now)
	}
	for _, each := range r.routes {
		isSettled := each.state == stateSettled && !each.secondFeed.isNeeded
		isAtRisk := each.hasParts && each.hasLateSource(now) || r.mayNeedLink(each)
		if isHealthChanged || !isSettled || isAtRisk {
			r.reconcileRoute(each, now)
		}
	}
	r.routes = slices.DeleteFunc(r.routes, func(each *route) bool { return each.state == stateClosed })
	r.listUnfedStreams(now)
	r.publishState(now)
	r.updateOutages(now)
	if len(r.lostStreams) > 0 {
		r.driver.HandOff(r.lostStreams)
	}
	if len(r.shedStreams) > 0 {
		r.driver.Displace(r.shedStreams)
	}
	for _, shard := range r.Table.ListStaleNameShards(now) {
		r.requestNames(shard, now)
	}
}

// updateSources reports whether the health of a source has changed.
func (r *Router) updateSources(now time.Time) (isHealthChanged bool) {
	r.keepStandingLinks(now)
	for _, source := range slices.Clone(r.connected) {
		isChanged := !r.wasTickLate && source.updateHealth(now)
		isHealthChanged = isHealthChanged || isChanged && source.suppliesMedia
		// A parent whose own sources queue is as good as late. Parents do not pass that on, and former
		// parents do not count, or they would sustain it.
		isSource := func(holder *topology.Node) bool { return holder.ID == source.Node.ID }
		isUnsteady := source.peer.Conditions&link.ConditionUnsteady != 0
		if isUnsteady && !r.holdsSlot && slices.ContainsFunc(r.holders, isSource) {
			source.unsteadyAt = now
		}
		source.logHealth(r.logger, now)
		if source.connection.countPaths() == 0 && now.Sub(source.usedAt) > sourceIdleTimeout {
			r.removeSource(source)
		}
	}
	r.detectStalledParents(now)
	r.recovery.update(removeStalled(r.listJudgedSources(), now), r.receivedSize.Swap(0), now)
	r.bursts.update(r.recovery.isSlowed)
	r.blameLateParents(now)
	return isHealthChanged
}

// listUnfedStreams finds the streams whose viewers must leave. While a link queues, the budget pays for their
// subscriptions at other relays.
func (r *Router) listUnfedStreams(now time.Time) {
	isFaultShared := r.isFaultShared(now)
	if isFaultShared {
		r.recovery.recordSharedFault(now)
	}
	r.lostStreams, r.shedStreams = nil, nil
	for _, each := range r.routes {
		isUnreachable := each.state == stateUnreachable && now.Sub(each.stateSince) >= timing.UpstreamLostTimeout
		switch {
		case !isUnreachable || isFaultShared:
			each.isLost = false
		case !each.isLost:
			each.isLost = !r.recovery.isCongested || r.recovery.tryPay(each.rate*timing.SubscriptionLinger.Seconds())
		}
		if each.isLost {
			r.lostStreams = append(r.lostStreams, each.stream.Name)
		} else if each.state == stateShed {
			r.shedStreams = append(r.shedStreams, each.stream.Name)
		}
	}
	slices.Sort(r.lostStreams)
	slices.Sort(r.shedStreams)
}

// requestNames asks for the names of shard's streams: at both halls if this relay is a parent, and otherwise at one parent.
func (r *Router) requestNames(shard int, now time.Time) {
	var sources []*Source
	if r.holdsSlot {
		sources = r.acquireOrigins(shard, now)
	} else {
		for _, holder := range r.standingParents {
			if parent := r.acquireSource(holder, now); parent != nil && parent.isHealthy && parent.unreachableShards&(1<<shard) == 0 {
				sources = append(sources, parent)
			}
		}
		if len(sources) > 0 {
			sources = sources[r.selfHash%uint64(len(sources)):][:1]
		}
	}
	for _, source := range sources {
		if source.isHealthy {
			source.connection.link.Send(r.Table.MakeNamesRequest(shard, source.getHallIndex()))
		}
	}
}

// selectStandby spreads the relays over the origins that are alive. It returns nil if there is none.
func (r *Router) selectStandby() (selected *topology.Node) {
	var bestScore uint64
	for _, halls := range r.origins {
		for _, node := range halls {
			if node == nil || !node.Alive {
				continue
			}
			if score := topology.MixHash(r.selfHash ^ topology.HashString(node.ID)); score >= bestScore {
				selected, bestScore = node, score
			}
		}
	}
	return selected
}

func (r *Router) isNodeReachable(node *topology.Node) bool {
	return node != nil && r.sourcesByID[node.ID] != nil && r.sourcesByID[node.ID].isReachable()
}

// SetView routes by a new placement table.
func (r *Router) SetView(view *topology.View) {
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
	var holders []*topology.Node
	for _, id := range slices.Sorted(maps.Keys(holderIDs)) {
		if holder := view.Nodes[id]; holder != nil {
			holders = append(holders, holder)
		}
	}
	standingParents := selectStandingParents(view, holders, r.selfHash)
	r.queueEvent(func(now time.Time) {
		r.view, r.origins = view, origins
		r.holders, r.standingParents = holders, standingParents
		r.holdsSlot = holderIDs[r.self.ID]
		r.standbyNode = r.selectStandby()
		r.Table.SetShardTable(view.GetShardTable())
		r.reconcileAllRoutes(now)
	})
}
