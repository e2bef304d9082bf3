package upstream

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// rejectionBackoff is how long a source that refused or did not answer is avoided for one stream.
const rejectionBackoff = 2 * time.Second

// routeState summarises a route. Every state but stateSettled is reconciled at each tick.
type routeState uint8

// The first that applies is the route's state.
const (
	stateClosed      routeState = iota + 1 // it has no demand, and is no longer in use
	stateShed                              // a shortage has ended its subscription
	stateUnreachable                       // no source serves the stream or confirms that its halls are down
	stateSubscribing                       // no selected source has answered
	stateFallback                          // its source is not the preferred one
	stateForgotten                         // its sources no longer know the broadcast, as after both halls restart, or have expired it in an outage
	stateRedundant                         // it needs a second feed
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
	fullAt         map[*Source]time.Time // of each wire.AnswerSourceFull that no grant has followed
	requestedSince time.Time             // zero while no rendition is requested
	hasParts       bool                  // some rendition is requested in parts
	forgottenSince time.Time
	expiresAt      time.Time // when its sources' wire.StateExpired is published; zero while they report another state

	rate           float64 // of the requested renditions, in bytes per second
	audience       int     // here and at subscribing relays
	hasSubscribers bool
	secondFeed     secondFeed
	needsPrefetch  bool
	isLost         bool // its viewers are handed off
}

// path is one subscription at one source.
type path struct {
	target
	connection     *Connection
	id             uint64
	route          *route
	openedAt       time.Time
	paidAt         time.Time // see payForCatchUp
	sentAudience   int
	isSecondFeed   bool
	status         wire.Status
	receivedStatus wire.Status         // ahead of status; belongs to Connection.HandleFrame
	nextOmitted    []segment.Rendition // see wire.StreamOmitted; only HandleFrame uses it
	requests       [segment.MaxRenditions]sentRequest
	reservations   pathReservations
}

// sentRequest is what a source has been asked for, of one rendition.
type sentRequest struct{ isActive, hasParts bool }

// reconcileRoute brings a route's paths in line with its demand and with the health of the sources.
func (r *Router) reconcileRoute(current *route, now time.Time) {
	if current.state == stateClosed {
		return
	}
	demand := current.stream.TakeDemand(now, r.getLinger(current, now))
	if !demand.Active {
		r.closeRoute(current)
		return
	}
	current.applyDemand(&demand, now)
	if demand.Lease.Slot == "" && r.staysShed(current, now) {
		return
	}
	for _, p := range current.paths {
		if p.status.State == wire.StatePending && now.Sub(p.openedAt) > timing.SubscribeTimeout && p.source.Node.Role == topology.RoleRelay {
			current.avoidSource(p.source, now)
			p.openedAt = now
		}
	}
	selected := r.selectTargets(current, demand.Lease, now)
	isAnswered := false
	for _, t := range selected.targets {
		isSecondFeed := t == selected.secondFeed
		p := current.findPath(t)
		if p == nil {
			p = r.openPath(current, t, demand.MayUseReserve && !isSecondFeed, now)
		}
		p.isSecondFeed = isSecondFeed
		p.sendAudience()
		isAnswered = isAnswered || p.status.State != wire.StatePending
	}
	// Make before break: an old path may still deliver until a new one answers.
	for _, p := range slices.Clone(current.paths) {
		if isAnswered && !slices.Contains(selected.targets, p.target) {
			p.close()
		} else {
			r.sendRequests(p, &demand, now)
		}
	}
	current.answerReservations(&demand, selected.targets, now)
	current.publishStatus(selected.isPartial, r.getExpiryDelay(current, now), now)

	state := stateSettled
	switch {
	case !selected.isReachable:
		state = stateUnreachable
	case !isAnswered:
		state = stateSubscribing
	case !selected.isPreferred:
		state = stateFallback
	case !current.forgottenSince.IsZero() || now.Before(current.expiresAt):
		state = stateForgotten
	case current.secondFeed.isNeeded:
		state = stateRedundant
	case demand.Lingering:
		state = stateLingering
	}
	if state != current.state {
		current.state, current.stateSince = state, now
	}
}

// getLinger lets no media linger across the site's link, where it would double the bytes of a short session. A status
// costs next to nothing, and lingers unless a link is short.
func (r *Router) getLinger(current *route, now time.Time) (linger live.Linger) {
	for _, p := range current.paths {
		// The subscribers may have moved to a parent that pulls the stream too.
		if p.source.isPacedHall(now) && p.source.getDelay() >= minDelay {
			return linger
		}
	}
	linger.Status = timing.SubscriptionLinger
	if r.self.Tier == topology.TierCentral {
		linger.Rendition = timing.SubscriptionLinger
	}
	if r.awaitsViewers(current, now) {
		linger.Status, linger.Rendition = healthscore.BasePenalty, healthscore.BasePenalty
	}
	return linger
}

func (r *route) applyDemand(demand *live.Demand, now time.Time) {
	r.hasParts = slices.ContainsFunc(demand.Renditions[:], func(d live.RenditionDemand) bool { return d.Parts })
	if !slices.ContainsFunc(demand.Renditions[:], func(d live.RenditionDemand) bool { return d.Active }) {
		r.requestedSince = time.Time{}
	} else if r.requestedSince.IsZero() {
		r.requestedSince = now
	}
	r.rate = 0
	for index, rendition := range r.stream.GetStatus().Broadcast.Renditions {
		if requested := demand.Renditions[index]; requested.Active {
			r.rate += budget.ComputeSubscriptionCost(rendition.Bitrate, requested.Parts)
		}
	}
}

// getSilence returns for how long requested media has not arrived, and the usual interval between two arrivals.
func (r *route) getSilence(now time.Time) (silence, interval time.Duration) {
	if r.requestedSince.IsZero() || !r.stream.GetStatus().State.IsOnAir() {
		return 0, 0
	}
	progress := r.stream.GetProgress()
	return min(now.Sub(progress.ArrivedAt), now.Sub(r.requestedSince)), progress.Interval
}

// isBehind reports whether the next segment should have arrived, or the latest one came that late.
func (r *route) isBehind(now time.Time) bool {
	silence, interval := r.getSilence(now)
	if silence > 0 {
		silence += r.stream.GetProgress().Age
	}
	return silence > max(interval, timing.NominalSegmentDuration)+timing.SegmentStallMargin
}

// isLateAt reports whether source is too late for this route. Parts tolerate less than link.StalenessLimit, but
// a part that is overdue on a punctual link is late from its broadcaster.
func (r *route) isLateAt(source *Source, now time.Time) bool {
	if !source.isHealthy {
		return true
	}
	if !r.hasParts || source.lag <= timing.PartStallMargin {
		return false
	}
	silence, interval := r.getSilence(now)
	return silence > interval+timing.PartStallMargin
}

func (r *route) hasLateSource(now time.Time) bool {
	return slices.ContainsFunc(r.paths, func(p *path) bool { return r.isLateAt(p.source, now) })
}

func (r *route) closePaths() {
	for len(r.paths) > 0 {
		r.paths[0].close()
	}
}

func (r *route) hasPathAt(source *Source) bool {
	return slices.ContainsFunc(r.paths, func(p *path) bool { return p.source == source })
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
func (r *route) publishStatus(isPartial bool, expiryDelay time.Duration, now time.Time) {
	var best wire.Status
	isAnswerAwaited := false
	for _, p := range r.paths {
		isAnswerAwaited = isAnswerAwaited || p.status.State == wire.StatePending && p.source.isHealthy
		if cmp.Or(cmp.Compare(p.status.Broadcast.Epoch, best.Broadcast.Epoch), cmp.Compare(p.status.State, best.State),
			cmp.Compare(p.status.LastSequence, best.LastSequence)) > 0 {
			best = p.status
		}
	}
	current, isWithheld := r.stream.GetStatus(), r.withholdExpiry(&best, expiryDelay, now)
	isUnknown := best.State == wire.StateUnknown || best.Broadcast.Epoch < current.Broadcast.Epoch
	if best.State == wire.StatePending || isPartial && isUnknown {
		r.forgottenSince = time.Time{} // no broadcaster can return to halls that are down
		return
	} else if isAnswerAwaited && !best.State.IsOnAir() {
		return // one hall's "not on air" is not final while the other has yet to answer
	}
	if best.Broadcast.Epoch >= current.Broadcast.Epoch || !current.State.IsOnAir() {
		r.forgottenSince = time.Time{}
		if isWithheld && current.State.IsOnAir() {
			best = current
			best.State = wire.StateInterrupted
		} else if isWithheld && current.State <= wire.StateUnknown {
			best = wire.Status{State: wire.StateUnknown}
		}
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
		p.source.refusedAt = now // a second feed there yields
		return
	}
	successor := topology.Slot{ID: p.slot, Holder: message.Holder, Token: message.Token}
	if successor.Token > r.newerGrants[p.slot].Token {
		r.newerGrants[p.slot] = successor
	}
	r.driver.Fence(successor)
}

func (r *Router) closeRoute(closed *route) {
	closed.closePaths()
	closed.state = stateClosed
	delete(r.routesByName, closed.stream.Name)
	closed.stream.Release()
}

func (r *Router) openPath(owner *route, t target, mayUseReserve bool, now time.Time) *path {
	r.lastPathID++
	c := t.source.connection
	p := &path{target: t, connection: c, id: r.lastPathID, route: owner, openedAt: now}
	owner.paths = append(owner.paths, p)
	c.pathMutex.Lock()
	c.paths[p.id] = p
	c.pathMutex.Unlock()
	c.link.Send(wire.Subscribe{ID: p.id, Stream: owner.stream.Name, Slot: t.slot, Token: t.token, MayUseReserve: mayUseReserve})
	return p
}

// sendRequests tells p's source what has changed in demand.
func (r *Router) sendRequests(p *path, demand *live.Demand, now time.Time) {
	for index, rendition := range demand.Renditions {
		sent := &p.requests[index]
		rendition.Parts = rendition.Parts || r.isPrefetched(p, index, rendition)
		if rendition.Active == sent.isActive && rendition.Parts == sent.hasParts && !rendition.Rewind {
			continue
		}
		if rendition.Active && !p.mayRequest(index, now) {
			continue
		}
		cursor := r.limitCursor(p, rendition, !sent.isActive, now)
		sent.isActive, sent.hasParts = rendition.Active, rendition.Parts
		p.connection.link.Send(wire.Request{
			ID: p.id, Rendition: uint8(index), Cancel: !rendition.Active, Parts: rendition.Parts,
			After: cursor.After, PartCount: cursor.PartCount,
		})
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
