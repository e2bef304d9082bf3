package upstream

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// rejectionBackoff is how long a source that refused or did not answer is avoided for one stream.
	rejectionBackoff = 2 * time.Second
	// secondSourceTime is how long a second source is kept after media was overdue. It outlasts the
	// detection of a silent link, so that the second source's own deliveries do not restore a failed first one.
	secondSourceTime = 2 * timing.LinkStalenessLimit
)

// routeState summarises a route. Every state but stateSettled is reconciled at each tick.
type routeState uint8

// The first that applies is the route's state.
const (
	stateClosed      routeState = iota + 1 // it has no demand, and is no longer in use
	stateUnreachable                       // no source serves the stream or confirms that its halls are down
	stateSubscribing                       // no selected source has answered
	stateStalled                           // media is or was overdue, so it has a second source
	stateFallback                          // its source is not the preferred one
	stateForgotten                         // its sources no longer know the broadcast, as after both halls restart
	stateLingering                         // some demand ends when its linger time passes
	stateSettled
)

// route is how one stream reaches this relay. Except for stream, which never changes, it belongs to the Router's owner.
type route struct {
	stream *live.Stream
	hash   uint64
	paths  []*path

	state      routeState
	stateSince time.Time

	avoidUntil     map[*Source]time.Time
	requestedSince time.Time // zero while no rendition is requested
	hasParts       bool      // some rendition is requested in parts
	overdueAt      time.Time // when media was last seen to be overdue
	forgottenSince time.Time
}

// path is one subscription at one source.
type path struct {
	target
	connection *Connection
	id         uint64
	route      *route
	openedAt   time.Time
	status     wire.Status
	requests   [segment.MaxRenditions]struct{ isActive, hasParts bool }
}

// reconcileRoute brings a route's paths in line with its demand and with the health of the sources.
func (r *Router) reconcileRoute(current *route, now time.Time) {
	if current.state == stateClosed {
		return
	}
	demand := current.stream.TakeDemand(now, timing.SubscriptionLinger)
	if !demand.Active {
		r.closeRoute(current)
		return
	}
	current.applyDemand(&demand, now)
	for _, p := range current.paths {
		if p.status.State == wire.StatePending && now.Sub(p.openedAt) > timing.SubscribeTimeout && p.source.Node.Role == topology.RoleRelay {
			current.avoidSource(p.source, now)
			p.openedAt = now
		}
	}
	isStalled := now.Sub(current.overdueAt) < secondSourceTime
	selected := r.selectTargets(current, demand.Lease, isStalled, now)
	isAnswered := false
	for _, t := range selected.targets {
		if p := current.findPath(t); p == nil {
			r.openPath(current, t, demand.MayUseReserve, now)
		} else if p.status.State != wire.StatePending {
			isAnswered = true
		}
	}
	// Make before break: an old path may still deliver until a new one answers.
	for _, p := range slices.Clone(current.paths) {
		if isAnswered && !slices.Contains(selected.targets, p.target) {
			p.close()
		} else {
			p.sendRequests(&demand)
		}
	}
	current.publishStatus(selected.isPartial, now)

	state := stateSettled
	switch {
	case !selected.isReachable:
		state = stateUnreachable
	case !isAnswered:
		state = stateSubscribing
	case isStalled:
		state = stateStalled
	case !selected.isPreferred:
		state = stateFallback
	case !current.forgottenSince.IsZero():
		state = stateForgotten
	case demand.Lingering:
		state = stateLingering
	}
	if state != current.state {
		current.state, current.stateSince = state, now
	}
}

func (r *route) applyDemand(demand *live.Demand, now time.Time) {
	r.hasParts = slices.ContainsFunc(demand.Renditions[:], func(d live.RenditionDemand) bool { return d.Parts })
	if !slices.ContainsFunc(demand.Renditions[:], func(d live.RenditionDemand) bool { return d.Active }) {
		r.requestedSince = time.Time{}
	} else if r.requestedSince.IsZero() {
		r.requestedSince = now
	}
	if r.isOverdue(now) {
		r.overdueAt = now
	}
}

// isOverdue reports whether the next segment should have arrived, or the next part on a link that is also late.
// A part that is overdue on a punctual link is late from its broadcaster, and a second source would only double the load.
func (r *route) isOverdue(now time.Time) bool {
	if r.requestedSince.IsZero() {
		return false
	}
	progress := r.stream.GetProgress()
	silence := min(now.Sub(progress.ArrivedAt), now.Sub(r.requestedSince))
	isSegmentOverdue := silence > max(progress.Interval, timing.NominalSegmentDuration)+timing.SegmentStallMargin
	isPartOverdue := r.hasParts && silence > progress.Interval+timing.PartStallMargin &&
		slices.ContainsFunc(r.paths, func(p *path) bool { return p.connection.link.GetStaleness() > timing.PartStallMargin })
	return (isSegmentOverdue || isPartOverdue) && r.stream.GetStatus().State.IsOnAir()
}

func (r *route) findPath(t target) *path {
	if index := slices.IndexFunc(r.paths, func(p *path) bool { return p.target == t }); index >= 0 {
		return r.paths[index]
	}
	return nil
}

func (r *route) avoidSource(source *Source, now time.Time) {
	if r.avoidUntil == nil {
		r.avoidUntil = map[*Source]time.Time{}
	}
	r.avoidUntil[source] = now.Add(rejectionBackoff)
}

func (r *route) isAvoided(source *Source, now time.Time) bool {
	return now.Before(r.avoidUntil[source])
}

// publishStatus sets the stream's status to the best among the paths. With isPartial, a shard that they lack may have the stream.
func (r *route) publishStatus(isPartial bool, now time.Time) {
	var best wire.Status
	isAnswerAwaited := false
	for _, p := range r.paths {
		isAnswerAwaited = isAnswerAwaited || p.status.State == wire.StatePending && p.source.isHealthy
		if cmp.Or(cmp.Compare(p.status.Broadcast.Epoch, best.Broadcast.Epoch), cmp.Compare(p.status.State, best.State)) > 0 {
			best = p.status
		}
	}
	// One hall's "not on air" is not final while the other has yet to answer.
	if best.State == wire.StatePending || isAnswerAwaited && !best.State.IsOnAir() || isPartial && best.State == wire.StateUnknown {
		return
	}
	current := r.stream.GetStatus()
	if best.Broadcast.Epoch >= current.Broadcast.Epoch || !current.State.IsOnAir() {
		r.forgottenSince = time.Time{}
		r.stream.SetStatus(best)
		return
	}
	if r.forgottenSince.IsZero() {
		r.forgottenSince = now
	}
	current.State = wire.StateInterrupted
	if now.Sub(r.forgottenSince) > timing.BroadcastGrace {
		// No hall names the last stored segment, so the viewers' final gap covers the rest of the epoch.
		current.State, current.LastSequence = wire.StateExpired, segment.NewSequence(current.Broadcast.Epoch, math.MaxUint32)
	}
	r.stream.SetStatus(current)
}

func (r *Router) handleRejection(p *path, message wire.Rejection, now time.Time) {
	p.forget()
	if message.Token <= p.token {
		p.route.avoidSource(p.source, now)
		return
	}
	successor := topology.Slot{ID: p.slot, Holder: message.Holder, Token: message.Token}
	if successor.Token > r.newerGrants[p.slot].Token {
		r.newerGrants[p.slot] = successor
	}
	r.driver.Fence(successor)
}

func (r *Router) closeRoute(closed *route) {
	for len(closed.paths) > 0 {
		closed.paths[0].close()
	}
	closed.state = stateClosed
	delete(r.routesByName, closed.stream.Name)
	closed.stream.Release()
}

func (r *Router) openPath(owner *route, t target, mayUseReserve bool, now time.Time) {
	r.lastPathID++
	c := t.source.connection
	p := &path{target: t, connection: c, id: r.lastPathID, route: owner, openedAt: now}
	owner.paths = append(owner.paths, p)
	c.pathMutex.Lock()
	c.paths[p.id] = p
	c.pathMutex.Unlock()
	c.link.Send(wire.Subscribe{ID: p.id, Stream: owner.stream.Name, Slot: t.slot, Token: t.token, MayUseReserve: mayUseReserve})
}

func (p *path) sendRequests(demand *live.Demand) {
	for index, rendition := range demand.Renditions {
		if sent := &p.requests[index]; rendition.Active != sent.isActive || rendition.Parts != sent.hasParts || rendition.Rewind {
			sent.isActive, sent.hasParts = rendition.Active, rendition.Parts
			p.connection.link.Send(wire.Request{
				ID: p.id, Rendition: uint8(index), Cancel: !rendition.Active, Parts: rendition.Parts,
				After: rendition.Cursor.After, PartCount: rendition.Cursor.PartCount,
			})
		}
	}
}

func (p *path) close() {
	p.connection.link.Send(wire.Unsubscribe{ID: p.id})
	p.forget()
}

// forget removes p without telling its source.
func (p *path) forget() {
	p.connection.pathMutex.Lock()
	delete(p.connection.paths, p.id)
	p.connection.pathMutex.Unlock()
	p.route.paths = slices.DeleteFunc(p.route.paths, func(other *path) bool { return other == p })
}
