package upstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A relay that loses its sources cannot tell its own failure from the site's. It therefore listens to the heartbeats of
// witnessCount other relays, and to the next ones after each witnessPeriod.
const (
	witnessCount  = 3
	witnessPeriod = 2 * time.Second
)

// rankWitnesses returns the relays outside the site, those of other regions first, in an order of this relay's own.
func (r *Router) rankWitnesses(view *topology.View) (nodes []*topology.Node) {
	for _, node := range view.Nodes {
		isOutside := node.Role == topology.RoleRelay && node.Tier != topology.TierCentral
		if isOutside && node.ID != r.self.ID && node.IsUsable() {
			nodes = append(nodes, node)
		}
	}
	getRank := func(node *topology.Node) uint64 {
		rank := topology.MixHash(r.selfHash^topology.HashString(node.ID)) >> 1
		if node.Region == r.self.Region {
			rank |= 1 << 63
		}
		return rank
	}
	slices.SortFunc(nodes, func(a, b *topology.Node) int { return cmp.Compare(getRank(a), getRank(b)) })
	return nodes
}

// witnesses is a relay's evidence about its peers, for as long as it is unsteady.
type witnesses struct {
	ranked        []*topology.Node // as of startedAt
	startedAt     time.Time        // zero while the relay is steady
	isFaultShared bool             // the latest result of Router.isFaultShared
}

// isFaultShared reports whether the other relays are known to do no better than this one, so that moving a viewer
// would only add load. A relay that hears none of its witnesses has a fault of its own.
func (r *Router) isFaultShared(now time.Time) bool {
	w := &r.witnesses
	if !r.recovery.isUnsteady || r.view == nil {
		*w = witnesses{}
		return false
	}
	if w.startedAt.IsZero() {
		*w = witnesses{ranked: r.rankWitnesses(r.view), startedAt: now}
	}
	// Each group is dialled one period before it replaces the previous one.
	period := int(now.Sub(w.startedAt) / witnessPeriod)
	count := min(witnessCount, len(w.ranked))
	first := max(period-1, 0) * count
	unsteadyCount, isAnySteady := 0, false
	for index := first; index < (period+1)*count; index++ {
		witness := r.acquireNode(w.ranked[index%len(w.ranked)], now)
		if index >= first+count || !witness.isHeard() || !witness.peer.HasHeartbeat {
			continue
		}
		if witness.peer.Conditions&link.ConditionUnsteady != 0 {
			unsteadyCount++
		} else {
			isAnySteady = true
		}
	}
	w.isFaultShared = 2*unsteadyCount > count && !isAnySteady
	return w.isFaultShared
}
