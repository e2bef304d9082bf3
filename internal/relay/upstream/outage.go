package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// outage is the latest period in which broadcasters may have been cut off from the halls. Those then expire broadcasts
// that continue once the link returns.
type outage struct {
	isActive           bool
	startedAt, endedAt time.Time
}

func (o *outage) update(isActive bool, now time.Time) {
	if isActive && !o.isActive && o.getHoldTime(now) == 0 { // a link that flaps has one outage
		o.startedAt = now
	}
	if o.isActive = isActive; isActive {
		o.endedAt = now
	}
}

// getHoldTime returns how much longer broadcasters are given to return: the grace period that the outage took from them.
func (o *outage) getHoldTime(now time.Time) time.Duration {
	return max(min(o.endedAt.Sub(o.startedAt), timing.BroadcastGrace)-min(now.Sub(o.endedAt), timing.BroadcastGrace), 0)
}

// updateOutages follows publishState.
func (r *Router) updateOutages(now time.Time) {
	unreachableShards := r.GetUnreachableShards()
	for _, source := range r.sources {
		if source.isHealthy && !source.isOrigin() {
			unreachableShards &= source.unreachableShards
		}
	}
	for shard := range r.hallOutages {
		r.hallOutages[shard].update(unreachableShards&(1<<shard) != 0, now)
	}
	r.subscriberOutage.update(r.cutOff.isActive, now)
}

// getExpiryDelay returns for how long an expiry that current learns of now is not passed on. Viewers that are attached
// to a parent show that it is not cut off from clients.
func (r *Router) getExpiryDelay(current *route, now time.Time) time.Duration {
	var delay time.Duration
	if r.view == nil || !slices.ContainsFunc(current.paths, func(p *path) bool { return p.status.State == wire.StateExpired }) {
		return delay
	}
	status := current.stream.GetStatus()
	for _, assignment := range r.view.GetShardTable().ListAssignments(current.stream.Name).DropBefore(status.Broadcast.Epoch) {
		delay = max(delay, r.hallOutages[assignment.Shard].getHoldTime(now))
	}
	if holdTime := r.subscriberOutage.getHoldTime(now); holdTime > delay && status.State <= wire.StateUnknown {
		return holdTime
	}
	return delay
}

// withholdExpiry reports whether best is an expiry that must not be published yet. delay applies to a new one.
func (r *route) withholdExpiry(best *wire.Status, delay time.Duration, now time.Time) bool {
	if best.State != wire.StateExpired {
		r.expiresAt = time.Time{}
	} else if r.expiresAt.IsZero() {
		r.expiresAt = now.Add(delay)
	}
	return now.Before(r.expiresAt)
}
