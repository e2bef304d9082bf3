package deterministic

import (
	"sync"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func (sim *simulation) getInitialShardCount() int {
	if sim.options.AddShardAt != 0 {
		return sim.scenario.Topology.Origins.Shards - 1
	}
	return sim.scenario.Topology.Origins.Shards
}

func (sim *simulation) isAddedLater(n *node) bool {
	return n.tier == scenario.TierOrigin && n.description.Shard >= sim.getInitialShardCount()
}

// scheduleGrowth follows docs/growth.md: the operator requests the shard, and then starts its origins.
func (sim *simulation) scheduleGrowth() {
	sim.shardTable.Count = sim.getInitialShardCount()
	if sim.options.AddShardAt == 0 {
		return
	}
	sim.Schedule(sim.options.AddShardAt, func() {
		sim.commitAsOperator(state.Command{SetTargetShardCount: sim.scenario.Topology.Origins.Shards}, func(err error) {
			if err != nil {
				sim.addError("operator", err)
			}
			for _, n := range sim.nodes {
				if sim.isAddedLater(n) {
					sim.Schedule(sim.Now(), n.start)
				}
			}
		})
	})
}

// getShardTable returns the latest table that any replica has applied.
func (sim *simulation) getShardTable() topology.ShardTable {
	for _, n := range sim.replicas {
		if n.replica != nil && n.replica.state.ShardCount > sim.shardTable.Count {
			sim.shardTable = n.replica.state.GetShardTable()
		}
	}
	return sim.shardTable
}

func (t *term) updateShows() {
	update := t.tracker.PlanShows(new(sync.Mutex), t.state, timing.BroadcastGrace, t.getElapsed(), t.process.Now())
	if !update.IsEmpty() {
		t.commit(state.Command{UpdateShows: &update}, func(state.Result) {})
	}
}
