package upstream

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// sourceTally counts a relay's sources by their state at one tick.
type sourceTally struct {
	slowedCount, delayedCount, laggingCount, unsteadyCount int
	isAnyQueueing, isAnyOriginHeard                        bool
	// These consider only the nodes of the site. A parent outside it stays punctual when that is cut off.
	isAnyPunctual, isAnyHealthy bool
	parents                     parentTally
}

// parentTally counts the sources that are central relays.
type parentTally struct {
	count, silentCount, lateCount int
	// Of the reportingCount that have sent a heartbeat, these have link.ConditionSiteLimited and ConditionSiteShort.
	reportingCount, limitedCount, shortCount int
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func tallySources(sources []*Source, now time.Time) (t sourceTally) {
	for _, source := range sources {
		t.slowedCount += countIf(source.isHeard() && source.getDelay() >= minSlowdown)
		t.delayedCount += countIf(now.Sub(source.delayedAt) < maxQueueingGap)
		t.laggingCount += countIf(source.isQueueing() && source.lag >= shortageLag)
		t.unsteadyCount += countIf(source.unsteadyAt.Equal(now))
		t.isAnyQueueing = t.isAnyQueueing || source.isQueueing()
		t.isAnyOriginHeard = t.isAnyOriginHeard || source.isOrigin() && source.isHeard()
		isParent := !source.isOrigin() && source.Node.Tier == topology.TierCentral
		if isParent {
			t.parents.add(source)
		}
		if source.isHealthy && (isParent || source.isOrigin()) {
			t.isAnyPunctual = t.isAnyPunctual || source.lag < punctualLag
			t.isAnyHealthy = true
		}
	}
	return t
}

func (t *parentTally) add(parent *Source) {
	t.count++
	t.silentCount += countIf(!parent.isHeard())
	t.reportingCount += countIf(parent.peer.HasHeartbeat)
	t.limitedCount += countIf(parent.peer.Conditions&link.ConditionSiteLimited != 0)
	t.shortCount += countIf(parent.peer.Conditions&link.ConditionSiteShort != 0)
	t.lateCount += countIf(!parent.isHealthy)
}

// areMany reports whether count parents are too many to have failed independently.
func (t *parentTally) areMany(count int) bool { return count > max(t.count/4, 1) || 2*count >= t.count }
