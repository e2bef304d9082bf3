package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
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
)

// Observations is what the relay's other duties tell its Router.
type Observations struct {
	// ViewerCounts has this relay's own viewers by stream, or is nil if they have not been counted again.
	ViewerCounts map[string]int
	// AreSubscribersSilent: most subscribing relays, and several, are not heard. SubscriberCount are heard.
	AreSubscribersSilent bool
	SubscriberCount      int
	// IsIngestLate is link.ConditionIngestLate.
	IsIngestLate bool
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
	if !r.recovery.isShort(now) {
		return
	}
	for _, source := range r.sources {
		if source.isQueueing() {
			r.recovery.shortAt = now
			r.shedAt(source)
		}
	}
}

// shedAt never sheds a route of the more watched half, or one on which other relays depend.
func (r *Router) shedAt(source *Source) {
	excess := 0.0
	for _, each := range r.routes {
		if each.hasPathAt(source) {
			excess += shedShare * each.rate
		}
	}
	for _, each := range slices.Backward(r.routes[(len(r.routes)+1)/2:]) {
		if excess > 0 && each.hasPathAt(source) && !each.hasSubscribers {
			excess -= each.rate
			each.closePaths()
			each.state = stateShed
		}
	}
}

// acceptsStreams reports whether the relay may add a stream. In a shortage the budget lets its demand rise again.
func (r *Router) acceptsStreams(now time.Time) bool {
	if !r.recovery.isReturning(now) && !r.recovery.isLasting {
		return true
	}
	return r.recovery.hasBalance() && !slices.ContainsFunc(r.sources, (*Source).isQueueing)
}
