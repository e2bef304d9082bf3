package deterministic

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// repairTimeout bounds the wait for the halls before the read-back.
const repairTimeout = 5 * time.Minute

// judge writes the run's records into directory, and returns the verdict on them.
func (sim *simulation) judge(directory string) (*verify.Report, error) {
	manifest := verify.Manifest{StartTime: model.Epoch, HostCount: 1, WorkerCount: 1, LinksShaped: true}
	if err := errors.Join(verify.WriteManifest(directory, sim.scenario, manifest), sim.recorder.Save(directory)); err != nil {
		return nil, err
	}
	record := sim.describeRun()
	requests, err := verify.PlanReadBack(directory, []int{0})
	if err != nil {
		return nil, err
	}
	for end := sim.Now() + repairTimeout; sim.Now() < end && slices.ContainsFunc(sim.nodes, (*node).isRepairing); {
		sim.RunUntil(sim.Now() + time.Second)
	}
	sim.checkErasures()
	for shard, requests := range verify.SplitByShard(requests, sim.getShardTable()) {
		for _, request := range requests {
			for _, n := range sim.getHalls(shard) {
				record.ReadBack = append(record.ReadBack, n.readBack(request))
			}
		}
	}
	record.Errors = sim.errors
	if err := verify.WriteHostRecord(directory, record); err != nil {
		return nil, err
	}
	return verify.Judge(directory)
}

func (n *node) isRepairing() bool {
	return n.tier == scenario.TierOrigin && !n.isRemoved && (!n.isUp() || !n.origin.repairer.IsInSync())
}

// getHalls returns the origins of shard, in the order of topology.Halls.
func (sim *simulation) getHalls(shard int) [len(topology.Halls)]*node {
	first := len(sim.replicas) + shard
	return [...]*node{sim.nodes[first], sim.nodes[first+sim.scenario.Topology.Origins.Shards]}
}

func (n *node) readBack(request verify.ReadBackRequest) verify.ReadBackResult {
	result := verify.ReadBackResult{Stream: request.Stream, Hall: n.description.Hall, Shard: n.description.Shard}
	stream := store.HashStream(request.Stream)
	for _, span := range request.Ranges {
		epoch := segment.Sequence(span.First).Epoch()
		if n.sim.isDeleted(grantKey{request.Stream, epoch}, false) { // it is not lost; see checkErasures
			result.Correct = append(result.Correct, span)
			continue
		}
		renditionCount := len(n.sim.scenario.Renditions) - request.OmittedRenditions[epoch]
		expected := slices.Repeat([][]byte{makeStandIn(request.Stream, epoch, true)}, renditionCount)
		for _, stored := range n.origin.store.readRecords(store.Range{Stream: stream, First: span.First, Last: span.Last}) {
			if slices.EqualFunc(stored.Parts, expected, bytes.Equal) {
				result.Correct = verify.AppendSequence(result.Correct, stored.Sequence)
			} else {
				result.Mismatched = verify.AppendSequence(result.Mismatched, stored.Sequence)
			}
		}
	}
	return result
}

func (sim *simulation) describeRun() verify.HostRecord {
	record := verify.HostRecord{StreamShards: map[string]int{}, SiteBytes: sim.countSiteBytes()}
	for _, planned := range sim.demand.Broadcasters {
		record.StreamShards[planned.Name] = sim.getShard(planned.Name)
		// The judge knows one shard for each stream. For one that has had two, only invariantBothHalls judges the acks.
		if len(sim.getShardTable().ListAssignments(planned.Name)) > 1 {
			record.StreamShards[planned.Name] = -1
		}
	}
	for _, n := range sim.nodes {
		if n.tier != scenario.TierCloud {
			record.Nodes = append(record.Nodes, n.describeForJudge())
		}
		if n.origin != nil {
			record.OriginReads = append(record.OriginReads, verify.OriginReads{Hall: n.description.Hall, Shard: n.description.Shard, MaxReads: n.origin.getMaxSendCount()})
		}
	}
	for _, event := range sim.faultEvents {
		recorded := *event
		if event.Node == string(scenario.TierSite) && event.End != 0 && sim.options.Conditions.Loads != (SharedLoads{}) {
			recorded.End += recoveryTime / 2 // with the verifier's own allowance, that is recoveryTime
		}
		record.Faults = append(record.Faults, recorded)
	}
	for _, entry := range sim.ledger.Entries() {
		bootedAt, isBooted := sim.bootedAt[entry.ID]
		record.Ledger = append(record.Ledger, verify.Instance{
			Node: verify.Node{Name: entry.ID, Tier: scenario.TierCloud, Mbps: sim.scenario.Topology.Cloud.Mbps}, LaunchedAt: entry.LaunchedAt,
			Booted: isBooted, BootedAt: bootedAt, Terminated: entry.Terminated, TerminatedAt: entry.TerminatedAt,
		})
	}
	return record
}
