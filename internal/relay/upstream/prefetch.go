package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// With fewer than prefetchAudience viewers, all too often leave before a segment is complete, which wastes its parts.
	prefetchAudience = 5
	// The sources' link is bursty from a queue in burstyShare of the ticks, until that falls to smoothShare.
	burstyShare = 0.2
	smoothShare = 0.02
	// burstWeight is that of one tick in the mean.
	burstWeight = float64(timing.RouteTickInterval) / float64(4*time.Second)
)

// burstMeter finds a shared link that queues for much of the time, as when many sellers' segments end together.
type burstMeter struct {
	queueShare float64
	isBursty   bool
}

func (m *burstMeter) update(isQueued bool) {
	m.queueShare += burstWeight * (float64(countIf(isQueued)) - m.queueShare)
	m.isBursty = m.queueShare >= burstyShare || m.isBursty && m.queueShare > smoothShare
}

// mayPrefetch reports whether current may pull parts for viewers of whole segments. They cross a bursty link while that
// is idle, and leave only the last part to the burst. A crowd's segments stay whole, since the site's budget measures
// the link by their bursts.
func (r *Router) mayPrefetch(current *route) bool {
	return r.bursts.isBursty && !current.secondFeed.isNeeded
}

// updatePrefetches follows a new count of the audiences. No prefetch starts on a link that lacks capacity.
func (r *Router) updatePrefetches(now time.Time) {
	hasCapacity := !r.recovery.isSiteLimited && !r.recovery.isLinkFull(now)
	for _, each := range r.routes {
		each.needsPrefetch = r.mayPrefetch(each) && hasCapacity && each.audience >= prefetchAudience
		isPrefetching := !each.hasParts && slices.ContainsFunc(each.paths, (*path).hasParts)
		if each.needsPrefetch || isPrefetching {
			r.reconcileRoute(each, now)
		}
	}
}

func (p *path) hasParts() bool {
	return slices.ContainsFunc(p.requests[:], func(sent sentRequest) bool { return sent.hasParts })
}

// isPrefetched reports whether p should request parts of the rendition at index whatever demand says. Its first request
// is for whole segments, since a newcomer needs the latest complete one. A prefetch outlasts its audience: the source
// would send the parts of the present segment again.
func (r *Router) isPrefetched(p *path, index int, demand live.RenditionDemand) bool {
	sent := p.requests[index]
	if !demand.Active || !sent.isActive || p.source.isOrigin() || !r.mayPrefetch(p.route) {
		return false
	}
	return sent.hasParts || p.route.needsPrefetch && demand.Cursor.After > live.OldestCursor
}
