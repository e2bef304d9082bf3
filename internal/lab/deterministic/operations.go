package deterministic

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// operatorRetryInterval is how long an operator waits before they repeat a command or start a process.
const operatorRetryInterval = 500 * time.Millisecond

// Operations are what an operator does during a run, besides the scenario's drains. The zero value is nothing.
type Operations struct {
	// AddShardAt, unless 0, is when they add the last of the scenario's shards, which the cluster lacks until then.
	AddShardAt time.Duration
	// DeleteAt are the times at which they delete a random seller's recordings.
	DeleteAt []time.Duration
	// Reserve, unless empty, is set as the policy before the first client.
	Reserve topology.Reserve
	// Restores must not overlap.
	Restores []Restore
}

func (sim *simulation) scheduleOperations() {
	sim.scheduleGrowth()
	sim.scheduleReserve()
	for _, at := range sim.options.Operations.DeleteAt {
		sim.scheduleDeletion(at)
	}
	for _, restore := range sim.options.Operations.Restores {
		sim.scheduleRestore(restore)
	}
}

func (sim *simulation) scheduleReserve() {
	reserve := sim.options.Operations.Reserve
	if reserve == "" {
		return
	}
	sim.Schedule(-startupTime/2, func() {
		sim.commitAsOperator(state.Command{ChangePolicy: &state.PolicyChange{Reserve: &reserve}}, func(err error) {
			if err != nil {
				sim.addError("operator", err)
			}
		})
	})
}

func (sim *simulation) getInitialShardCount() int {
	if sim.options.Operations.AddShardAt != 0 {
		return sim.scenario.Topology.Origins.Shards - 1
	}
	return sim.scenario.Topology.Origins.Shards
}

func (sim *simulation) isAddedLater(n *node) bool {
	return n.tier == scenario.TierOrigin && n.description.Shard >= sim.getInitialShardCount()
}

// scheduleGrowth follows docs/guides/maintenance.md: the operator requests the shard, and then starts its origins.
func (sim *simulation) scheduleGrowth() {
	sim.shardTable.Count = sim.getInitialShardCount()
	if sim.options.Operations.AddShardAt == 0 {
		return
	}
	for _, n := range sim.nodes {
		n.isRemoved = sim.isAddedLater(n) // so that no fault starts it
	}
	sim.Schedule(sim.options.Operations.AddShardAt, sim.requestShard)
}

// requestShard repeats the request until the shard is added, since a restore may lose it.
func (sim *simulation) requestShard() {
	count := sim.scenario.Topology.Origins.Shards
	if sim.getShardTable().Count == count {
		return
	}
	sim.commitAsOperator(state.Command{SetTargetShardCount: count}, func(err error) {
		if err != nil {
			sim.addError("operator", err)
		}
		for _, n := range sim.nodes {
			if sim.isAddedLater(n) {
				n.isRemoved = false
				sim.Schedule(sim.Now(), n.start)
			}
		}
		sim.Schedule(sim.Now()+10*operatorRetryInterval, sim.requestShard)
	})
}

// getShardTable returns the latest table that any replica has applied.
func (sim *simulation) getShardTable() topology.ShardTable {
	for _, n := range sim.replicas {
		if n.replica != nil && n.replica.state.GetUsableShardTable().Count > sim.shardTable.Count {
			sim.shardTable = n.replica.state.GetUsableShardTable()
		}
	}
	return sim.shardTable
}

func (t *term) updateShows() {
	update := t.tracker.PlanShows(t.state, timing.BroadcastGrace, t.getElapsed(), t.process.Now())
	for _, part := range update.Split(math.MaxInt) {
		t.commit(state.Command{UpdateShows: part}, func(state.Result) {})
	}
}
