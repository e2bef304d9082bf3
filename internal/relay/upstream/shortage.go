package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A relay is short once several sources have queued for shortageDelay, and half of them lag by shortageLag.
	// The backlog of a cut, which has drained by shortageDelayAfterCut, is no shortage.
	// It stays so until no source has queued for shortageHoldTime.
	shortageDelay         = 6 * time.Second
	shortageDelayAfterCut = 12 * time.Second
	shortageLag           = time.Second
	shortageHoldTime      = 5 * time.Second
	// In each rankInterval, it sheds shedShare of the rate of every source that queues.
	rankInterval = time.Second
	shedShare    = 0.1
	// minShedTime lets the viewers of a shed route leave before it subscribes again.
	minShedTime = time.Second
)

// Observations is what the relay's other duties tell its Router.
type Observations struct {
	// ViewerCounts has this relay's own viewers by stream, or is nil if they have not been counted again.
	ViewerCounts map[string]int
	// AreSubscribersSilent: most subscribing relays, and several, are not heard. SubscriberCount are heard.
	AreSubscribersSilent bool
	SubscriberCount      int
	// IsEgressSuspect is ledger.Estimates.IsLinkSuspect.
	IsEgressSuspect bool
	// IsIngestLate is link.ConditionIngestLate.
	IsIngestLate bool
	// SiteConditions has link.ConditionSiteLimited and link.ConditionSiteShort.
	SiteConditions link.Conditions
}

// Observe replaces the previous observations.
func (r *Router) Observe(observed Observations) {
	r.queueEvent(func(time.Time) {
		if observed.ViewerCounts == nil {
			observed.ViewerCounts = r.observed.ViewerCounts
		}
		r.observed = observed
	})
}

// rankRoutes orders the routes by live.CompareRanks, in which they draw on the budget, and tells the sources of changed audiences.
func (r *Router) rankRoutes() {
	r.recovery.demandRate = 0
	for _, each := range r.routes {
		remoteAudience := each.stream.GetRemoteAudience()
		each.hasSubscribers = remoteAudience > 0
		each.audience = r.observed.ViewerCounts[each.stream.Name] + remoteAudience
		r.recovery.demandRate += each.rate
		each.secondFeed.update(each.audience)
		for _, p := range each.paths {
			p.sendAudience()
		}
	}
	slices.SortStableFunc(r.routes, func(a, b *route) int {
		return live.CompareRanks(live.Rank{Audience: a.audience, Rate: a.rate}, live.Rank{Audience: b.audience, Rate: b.rate})
	})
}

func (p *path) sendAudience() {
	audience := p.route.audience
	if p.isSecondFeed {
		audience = 1 // so the parent sends it last
	}
	if live.IsAudienceChanged(p.sentAudience, audience) {
		p.sentAudience = audience
		p.connection.link.Send(wire.Audience{ID: p.id, ViewerCount: audience})
	}
}

// shedRoutes ends the least watched streams of each source that cannot deliver them all.
func (r *Router) shedRoutes(now time.Time) {
	// The parents end what the site's link cannot carry. What still queues after that is a backlog.
	if !r.recovery.isShort(now) || now.Sub(r.recovery.siteShortAt) < shortageHoldTime {
		return
	}
	for _, source := range r.sources {
		if source.isQueueing() {
			r.recovery.shortAt = now
			r.shedAt(source, now)
		}
	}
}

// listSheddableRoutes returns the routes that receive media, the least watched first. It leaves out those on which other
// relays depend, and the more watched half.
func (r *Router) listSheddableRoutes() (sheddable []*route) {
	isIdle := func(each *route) bool { return len(each.paths) == 0 || each.rate == 0 }
	active := slices.DeleteFunc(slices.Clone(r.routes), isIdle)
	for index, each := range slices.Backward(active) {
		if isLessWatched := index >= (len(active)+1)/2; isLessWatched && !each.hasSubscribers {
			sheddable = append(sheddable, each)
		}
	}
	return sheddable
}

func (r *route) shed(now time.Time) {
	r.closePaths()
	r.state, r.stateSince = stateShed, now
}

func (r *Router) shedAt(source *Source, now time.Time) {
	excess := 0.0
	for _, each := range r.routes {
		if each.hasPathAt(source) {
			excess += shedShare * each.rate
		}
	}
	for _, each := range r.listSheddableRoutes() {
		if excess > 0 && each.hasPathAt(source) {
			excess -= each.rate
			each.shed(now)
		}
	}
}

// handleEnding follows wire.AnswerEnded. The route is shed unless it has another feed.
func (r *Router) handleEnding(p *path, now time.Time) {
	p.forget()
	r.recovery.shortAt, r.recovery.siteShortAt = now, now
	if !p.isSecondFeed && len(p.route.paths) == 0 {
		p.route.shed(now)
	}
}

// forbidsDirectPull reports whether current has a parent that is heard over a link that is short. A pull from an origin
// would cross the same link, and no reservation would cover it.
func (r *Router) forbidsDirectPull(current *route, now time.Time) bool {
	if !r.recovery.isSiteLimited && !r.recovery.isShort(now) {
		return false
	}
	return slices.ContainsFunc(r.view.GetSlots(current.stream.Name), func(slot topology.Slot) bool {
		parent := r.findSource(r.view.Nodes[slot.Holder])
		return parent != nil && parent.connection != nil && parent.peer.Silence < maxQueueingGap
	})
}

// staysShed reports whether current must do without a source.
func (r *Router) staysShed(current *route, now time.Time) bool {
	return current.state == stateShed && (now.Sub(current.stateSince) < minShedTime || !r.acceptsStreams(now))
}

// acceptsStreams reports whether the relay may add a stream. In a shortage the budget lets its demand rise again.
func (r *Router) acceptsStreams(now time.Time) bool {
	if !r.recovery.isReturning(now) && !r.recovery.isLasting {
		return true
	}
	return !r.recovery.isSiteShort && r.recovery.hasBalance() && !slices.ContainsFunc(r.sources, (*Source).isQueueing)
}
