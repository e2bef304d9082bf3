package upstream

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// sourceTally counts a relay's sources by their state at one tick.
type sourceTally struct {
	slowedCount, delayedCount, laggingCount, unsteadyCount int
	isAnyQueueing                                          bool
	// These consider only the nodes of the site. A parent outside it stays punctual when that is cut off.
	isAnyPunctual, isAnyHealthy, isAnyHeard bool
	parentCount, lateParentCount            int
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
		isParent := !source.isOrigin() && source.Node.Tier == topology.TierCentral
		t.parentCount += countIf(isParent)
		t.lateParentCount += countIf(isParent && !source.isHealthy)
		if isParent || source.isOrigin() {
			isPunctual := source.isHealthy && source.lag < punctualLag
			t.isAnyPunctual = t.isAnyPunctual || isPunctual
			t.isAnyHealthy = t.isAnyHealthy || source.isHealthy
			t.isAnyHeard = t.isAnyHeard || source.isHeard()
		}
	}
	return t
}

// areManyParentsLate reports whether too many are late to have failed independently.
func (t *sourceTally) areManyParentsLate() bool {
	return t.lateParentCount > max(t.parentCount/4, 1) || 2*t.lateParentCount >= t.parentCount
}
