package deterministic

import (
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const invariantBacklog = "backlog_is_stored"

const (
	// A broadcaster's unacknowledged segments beyond the first inFlightSegmentCount are its backlog.
	inFlightSegmentCount = 2
	// From recoveryTime after the last fault, the backlog must fall by minSpareUse of what the links have room for.
	minSpareUse = 0.5
)

// checkBacklog runs at the end of every second.
func (sim *simulation) checkBacklog() {
	c := &sim.invariants
	backlogCount, holderCount := 0, 0
	for _, b := range sim.broadcasters {
		backlogCount += b.countBacklog()
		holderCount += min(b.countBacklog(), 1)
	}
	sim.statistics.BacklogCounts = append(sim.statistics.BacklogCounts, backlogCount)
	if backlogCount > 0 {
		sim.trace("invariant", "backlog segments=%d broadcasters=%d", backlogCount, holderCount)
	}
	isAny := func(*scenario.Fault, scenario.Target) bool { return true }
	if backlogCount == 0 || sim.wasFaultInEffect(recoveryTime, isAny) {
		c.allowedBacklog = float64(backlogCount)
		return
	}
	c.allowedBacklog = max(c.allowedBacklog-minSpareUse*sim.countSpareStreams(), 0)
	if float64(backlogCount-holderCount*inFlightSegmentCount) > c.allowedBacklog {
		sim.addBreach(invariantBacklog, "%d broadcasters hold %d old segments; the links had room for all but %.0f",
			holderCount, backlogCount, c.allowedBacklog)
	}
}

// countBacklog is 0 for a broadcaster that is leaving.
func (b *broadcaster) countBacklog() int {
	if b.isClosing {
		return 0
	}
	return max(b.machine.CountUnacked()-inFlightSegmentCount, 0)
}

// countSpareStreams returns how many segments a second fit beside live media on the halls' links and the site's
// ingress, and at most one for each broadcaster that has a backlog. There must be a broadcaster.
func (sim *simulation) countSpareStreams() (spareCount float64) {
	streamRate := budget.ComputeIngestCost(&segment.Broadcast{Renditions: sim.broadcasters[0].machine.GetRenditions()})
	shards := make([]struct{ streamCount, holderCount int }, sim.scenario.Topology.Origins.Shards)
	for _, b := range sim.broadcasters {
		shard := &shards[sim.getShard(b.planned.Name)]
		shard.streamCount++
		shard.holderCount += min(b.countBacklog(), 1)
	}
	hallStreamCount := sim.convertMbps(sim.scenario.Topology.Origins.IngressMbps) / streamRate
	for _, shard := range shards {
		spareCount += min(max(hallStreamCount-float64(shard.streamCount), 0), float64(shard.holderCount))
	}
	if ingress := sim.network.siteIngress; ingress != nil && ingress.Rate > 0 {
		spareCount = min(spareCount, max(ingress.Rate-float64(ingress.liveSize), 0)/streamRate)
	}
	return spareCount
}
