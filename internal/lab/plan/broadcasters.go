package plan

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The model of an origin shard's admission.
const (
	originIngestShare = 0.85
	originRetryAfter  = 3 * time.Second
)

// countBroadcaster adds (sign 1) or removes (sign -1) c from the counters.
func (sim *simulation) countBroadcaster(c *client, sign int) {
	switch c.state {
	case waiting:
		sim.counters.queuedBroadcasters += sign
	case admitted:
		sim.counters.broadcasters += sign
	}
}

func (sim *simulation) getShardIngestRate(s *stream) *float64 {
	return &sim.shardIngestRates[topology.GetShard(s.name, len(sim.shardIngestRates))]
}

func (sim *simulation) scheduleBroadcasters() {
	for _, planned := range sim.demand.Broadcasters {
		sim.streams = append(sim.streams, stream{name: planned.Name, hash: topology.HashString(planned.Name)})
		c := &client{stream: int32(planned.ID), arrivedAt: planned.Start}
		sim.scheduleAt(planned.Start, func() {
			sim.countBroadcaster(c, 1)
			sim.joinBroadcaster(c)
		})
		sim.scheduleAt(max(planned.Start, planned.End), func() {
			sim.changeState(c, departed, 0)
			sim.releaseClient(c)
			if s := &sim.streams[c.stream]; s.onAir {
				s.onAir = false
				*sim.getShardIngestRate(s) -= sim.ingestCost
			}
		})
	}
}

// joinBroadcaster makes one attempt for the waiting broadcaster c and schedules the next.
func (sim *simulation) joinBroadcaster(c *client) {
	if c.state != waiting {
		return
	}
	s := &sim.streams[c.stream]
	ingestRate := sim.getShardIngestRate(s)
	decision := admission.Decision{Action: admission.Queue, RetryAfter: originRetryAfter}
	if s.onAir || *ingestRate+sim.ingestCost <= originIngestShare*sim.convertMbps(sim.scenario.Topology.Origins.IngressMbps) {
		decision = sim.tryEntries(c, false)
	}
	if decision.Action != admission.Admit {
		c.refused = true
		sim.scheduleAt(sim.now+max(decision.RetryAfter, tickInterval), func() { sim.joinBroadcaster(c) })
	} else if !s.onAir {
		s.onAir = true
		*ingestRate += sim.ingestCost
	}
}
