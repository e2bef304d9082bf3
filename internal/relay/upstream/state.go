package upstream

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// reconnectTime, after the first source is healthy again, lets the others follow.
const reconnectTime = time.Second

// state is what a Router publishes for other goroutines. It is never modified.
type state struct {
	unreachableShards       uint64
	isIsolated              bool
	isCongested             bool
	areLinksClear           bool
	unhealthyIDs            []string
	conditions              link.Conditions
	isFaultShared           bool // see Router.isFaultShared
	hasClearPath, hasPaused bool

	// isSiteIngestLate: most parents, which are the preferred gateways too, report link.ConditionIngestLate.
	isSiteIngestLate bool
	// isReconnecting: routes may still lack their source, and then continue at the live edge.
	isReconnecting bool
	// isLinkFull: a stream that a newcomer adds would outlast the queue, and take the capacity that clears it.
	isLinkFull     bool
	acceptsStreams bool
	isSiteLimited  bool // see recovery
	isCutOff       bool // see cutOff
	isCutEnding    bool // see cutOff.isEnding

	lostStreams, shedStreams []string // sorted
}

// publishState updates all that follows from the sources' health.
func (r *Router) publishState(now time.Time) {
	r.cutOff.update(&r.observed, now)
	next := state{
		isReconnecting: max(now.Sub(r.recovery.isolatedAt), now.Sub(r.recovery.cutAt)) < reconnectTime,
		isCutOff:       r.cutOff.isActive,
		isCutEnding:    r.cutOff.isEnding(),
		isIsolated:     true,
		hasClearPath:   r.hasClearPath,
		hasPaused:      now.Sub(r.pausedAt) < timing.SteadyTime,
		areLinksClear:  r.egress.update(now, r.sources, r.observed.IsEgressSuspect),
		isFaultShared:  r.witnesses.isFaultShared,
		isCongested:    r.recovery.isCongested,
		acceptsStreams: r.acceptsStreams(now),
		isLinkFull:     r.recovery.isLinkFull(now),
		isSiteLimited:  r.recovery.isSiteLimited,
		lostStreams:    r.lostStreams,
		shedStreams:    r.shedStreams,
	}
	for shard, nodes := range r.origins {
		if !slices.ContainsFunc(nodes[:], r.isNodeReachable) {
			next.unreachableShards |= 1 << shard
		}
	}
	ingestLateCount, parentCount := 0, countIf(r.holdsSlot)
	for _, source := range r.listJudgedSources() {
		parentCount += countIf(!source.isOrigin())
		if source.isHeard() && source.peer.Staleness < link.StalenessLimit {
			next.isIsolated = false
		} else {
			next.unhealthyIDs = append(next.unhealthyIDs, source.Node.ID)
		}
		if source.peer.Conditions&link.ConditionIngestLate != 0 {
			ingestLateCount++
		}
	}
	next.isSiteIngestLate = ingestLateCount >= minQueueingCount && 2*ingestLateCount >= min(parentCount, len(r.holders))
	if r.recovery.isUnsteady {
		next.conditions |= link.ConditionUnsteady
	}
	if r.recovery.isShort(now) {
		next.conditions |= link.ConditionShortage
	}
	if r.observed.IsIngestLate {
		next.conditions |= link.ConditionIngestLate
	}
	if now.Sub(r.recovery.backlogAt) < timing.SteadyTime {
		next.conditions |= link.ConditionAfterCut
	}
	next.conditions |= r.observed.SiteConditions
	if previous := r.state.Swap(&next); (previous.conditions^next.conditions)&link.ConditionShortage != 0 {
		r.logger.Warn("upstream shortage changed", "is_short", r.recovery.isShort(now))
	}
}

// GetUnreachableShards returns a bit for each shard of which this relay reaches neither hall.
func (r *Router) GetUnreachableShards() uint64 { return r.state.Load().unreachableShards }

// GetConditions returns what this relay tells its peers.
func (r *Router) GetConditions() link.Conditions { return r.state.Load().conditions }

// IsIsolated reports whether no parent and no origin is reachable.
func (r *Router) IsIsolated() bool { return r.state.Load().isIsolated }

// IsIsolatedAlone reports whether IsIsolated holds, and the other relays are not known to do as badly.
func (r *Router) IsIsolatedAlone() bool {
	current := r.state.Load()
	return current.isIsolated && !current.isFaultShared
}

// ListUnhealthySources returns the IDs of the nodes that this relay pulls from, or stands ready to, and does not hear.
func (r *Router) ListUnhealthySources() []string { return r.state.Load().unhealthyIDs }

// IsLost reports whether stream had no source at the latest tick, although another relay may have one.
func (r *Router) IsLost(stream string) bool {
	_, isLost := slices.BinarySearch(r.state.Load().lostStreams, stream)
	return isLost
}

// AcceptsResume reports whether an admitted viewer may come here. With isMove it can also stay at its own relay,
// so this one must be known to do no worse.
func (r *Router) AcceptsResume(isMove bool) bool {
	return !isMove || r.IsSteady() && !r.refusesAfterCut()
}

// DeclinesMoves reports whether this relay should advertise no capacity for moves. It counts as no viewer's request.
func (r *Router) DeclinesMoves() bool {
	return !r.IsSteady() || r.state.Load().isCutEnding
}

// IsSteady reports whether this relay is without link.ConditionUnsteady.
func (r *Router) IsSteady() bool { return r.GetConditions()&link.ConditionUnsteady == 0 }

// IsSiteLimited reports whether most parents have link.ConditionSiteLimited.
func (r *Router) IsSiteLimited() bool { return r.state.Load().isSiteLimited }

// IsCongested reports whether several sources deliver late, or did within timing.SteadyTime.
func (r *Router) IsCongested() bool { return r.state.Load().isCongested }

// IsSiteIngestLate reports whether most parents have link.ConditionIngestLate.
func (r *Router) IsSiteIngestLate() bool { return r.state.Load().isSiteIngestLate }

// MustQueue reports whether a further viewer of stream would add load to a link that is short.
// With isNewcomer, it is enough that the link is late.
func (r *Router) MustQueue(stream string, isNewcomer bool) bool {
	current := r.state.Load()
	if _, isShed := slices.BinarySearch(current.shedStreams, stream); isShed {
		return true
	}
	if isNewcomer && (current.isReconnecting || r.refusesAfterCut()) {
		return true
	}
	if current.isSiteLimited { // the parents decide, by each copy's audience
		return false
	}
	acceptsStream := current.acceptsStreams && !(isNewcomer && current.isLinkFull)
	return !acceptsStream && r.Table.PeekStatus(stream).State == wire.StatePending
}
