package deterministic

import (
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const invariantBacklog = "backlog_is_stored"

const (
	// A broadcaster's unacknowledged segments beyond the first inFlightSegmentCount are its backlog.
	inFlightSegmentCount = 2
	// From recoveryTime after the last fault, the backlog must fall by minResendShare of its holders' live rate,
	// or by minSpareUse of what the halls have room for if that is less.
	minResendShare = 0.06
	minSpareUse    = 0.25
)

// checkBacklog runs at the end of every second.
func (sim *simulation) checkBacklog() {
	c := &sim.invariants
	backlogCount, holderCount := 0, 0
	for _, b := range sim.broadcasters {
		b.peakUnackedCount = max(b.peakUnackedCount, b.machine.CountUnacked())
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
	c.allowedBacklog = max(c.allowedBacklog-sim.computeExpectedResendRate(), 0)
	if float64(backlogCount-holderCount*inFlightSegmentCount) > c.allowedBacklog {
		sim.addBreach(invariantBacklog, "%d broadcasters hold %d old segments; expected at most %.0f",
			holderCount, backlogCount, c.allowedBacklog)
	}
}

func (b *broadcaster) countBacklog() int {
	return max(b.machine.CountUnacked()-inFlightSegmentCount, 0)
}

// computeExpectedResendRate returns segments per second. There must be a broadcaster.
func (sim *simulation) computeExpectedResendRate() (rate float64) {
	streamRate := budget.ComputeIngestCost(&segment.Broadcast{Renditions: sim.broadcasters[0].machine.GetRenditions()})
	shards := make([]struct{ streamCount, holderCount int }, sim.scenario.Topology.Origins.Shards)
	for _, b := range sim.broadcasters {
		shard := &shards[sim.getShard(b.planned.Name)]
		shard.streamCount++
		shard.holderCount += min(b.countBacklog(), 1)
	}
	hallStreamCount := sim.convertMbps(sim.scenario.Topology.Origins.IngressMbps) / streamRate
	for _, shard := range shards {
		spareCount := max(hallStreamCount-float64(shard.streamCount), 0)
		rate += min(minSpareUse*spareCount, minResendShare*float64(shard.holderCount))
	}
	return rate
}

// checkLoss allows a broadcaster to lose segments only if its buffer has been full, or an operator or a takeover has stopped it.
func (b *broadcaster) checkLoss(epoch uint32, indexes wire.IndexRanges) {
	isStopped := b.hasStopped || b.sim.isDeleted(grantKey{b.planned.Name, epoch}, false)
	if !isStopped && float64(b.peakUnackedCount+inFlightSegmentCount) < b.sim.scenario.Broadcasters.ResendBufferS {
		b.sim.addBreach(invariantBacklog, "%s lost segments %v, and held at most %d", b.planned.Name, indexes, b.peakUnackedCount)
	}
}
