package deterministic

import (
	"cmp"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// targets are what a fault hits. Only one list is set.
type targets struct {
	nodes          []*node
	viewers        []*viewer
	broadcasterIDs []int
}

// selectBest returns the target's share of candidates, those with the highest score first and otherwise at random.
func selectBest[T any](sim *simulation, target scenario.Target, candidates []T, getScore func(T) int) []T {
	sim.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b T) int { return cmp.Compare(getScore(b), getScore(a)) })
	return candidates[:target.CountSelected(len(candidates))]
}

// resolveTargets follows the rules of docs/reference/scenarios.md at the present instant.
func (sim *simulation) resolveTargets(fault *scenario.Fault) (selected targets) {
	target := fault.Target
	if target.SameAs != "" {
		return sim.faultTargets[sim.scenario.FindFault(target.SameAs)]
	}
	matchesClient := func(c *client, channel int) bool {
		return (target.Region == "" || target.Region == c.region) && (target.Channel == "" || target.Channel == sim.demand.Broadcasters[channel].Name)
	}
	switch target.Tier {
	case scenario.TierViewer:
		candidates := slices.DeleteFunc(slices.Clone(sim.viewers), func(v *viewer) bool { return !v.IsAdmitted || !matchesClient(&v.client, int(v.session.Channel)) })
		selected.viewers = selectBest(sim, target, candidates, func(*viewer) int { return 0 })
	case scenario.TierBroadcaster:
		var ids []int
		for _, b := range sim.broadcasters {
			if id := b.planned.ID; sim.isOnAir[id] && b.encoder == nil && matchesClient(&b.client, id) && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
		audiences := make([]int, len(sim.isOnAir))
		for _, v := range sim.viewers {
			if v.IsAdmitted && target.Select == scenario.SelectMostViewers {
				audiences[v.session.Channel]++
			}
		}
		selected.broadcasterIDs = selectBest(sim, target, ids, func(id int) int { return audiences[id] })
	default:
		selected.nodes = sim.selectNodes(fault)
	}
	return selected
}

// selectNodes takes a paused or stopped node only when no other is left. It never drains a stopped one.
func (sim *simulation) selectNodes(fault *scenario.Fault) []*node {
	target, scores, carriesChannel := fault.Target, map[*node]int{}, map[*node]bool{}
	countClient := func(relay *node, channel int, selector scenario.Selector) {
		carriesChannel[relay] = carriesChannel[relay] || sim.demand.Broadcasters[channel].Name == target.Channel
		if target.Select == selector {
			scores[relay]++
		}
	}
	for _, v := range sim.viewers {
		if v.player != nil {
			countClient(sim.nodesByName[v.player.GetRelay()], int(v.session.Channel), scenario.SelectMostViewers)
		}
	}
	for _, b := range sim.broadcasters {
		countClient(b.relay, b.planned.ID, scenario.SelectMostBroadcasters)
	}
	if t := sim.findTerm(); t != nil {
		for _, slot := range slices.Concat(t.state.Groups[topology.GetGroup(target.Channel)][:], t.state.HotStreams[target.Channel]) {
			carriesChannel[sim.nodesByName[slot.Holder]] = true
		}
		if target.Select == scenario.SelectLeader {
			scores[t.node]++
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(sim.nodes), func(n *node) bool {
		switch {
		case n.isRemoved || !target.Tier.Matches(n.tier),
			target.Region != "" && target.Region != n.region,
			target.Hall != "" && target.Hall != n.description.Hall,
			target.Select != "" && fault.Action == scenario.ActionDrain && (!n.isUp() || n.isDraining):
			return true
		case target.Channel == "" || n.tier == scenario.TierDirectory:
			return false
		case n.tier == scenario.TierOrigin:
			return n.description.Shard != sim.getShard(target.Channel)
		}
		return !carriesChannel[n]
	})
	return selectBest(sim, target, candidates, func(n *node) int {
		switch {
		case !n.isUp():
			return -2
		case n.process.IsPaused():
			return -1
		case target.Select == scenario.SelectMostSubscribers && n.relay != nil:
			return n.relay.GetReport(false).Subscriptions
		}
		return scores[n]
	})
}

func (sim *simulation) getShard(stream string) int {
	return sim.getShardTable().ListAssignments(stream).GetLatest().Shard
}
