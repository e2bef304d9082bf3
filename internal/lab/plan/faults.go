package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// electionTime is how long the directory has no leader after it loses one.
const electionTime = 2 * time.Second

// applyFault models the faults that change capacity or stop the autoscaler, and lists the others as ignored.
func (sim *simulation) applyFault(index int) {
	fault, target := sim.scenario.Faults[index], sim.scenario.ResolveTarget(index)
	isOutage := fault.Action == scenario.ActionKill || fault.Action == scenario.ActionPause ||
		fault.Action == scenario.ActionPartition && slices.Contains(fault.From, scenario.FromAll)
	outageS := &fault.ForS
	if fault.Action == scenario.ActionKill {
		outageS = fault.RestartAfterS
	}
	relays := sim.faultTargets[sim.scenario.FindFault(fault.Target.SameAs)]
	if fault.Target.SameAs == "" {
		relays = sim.selectRelays(target)
	}
	sim.faultTargets[index] = relays

	switch {
	case target.Tier == scenario.TierDirectory && isOutage:
		sim.interruptDirectory(target, outageS)
	case len(relays) > 0 && (isOutage || fault.Action == scenario.ActionDrain || fault.Action == scenario.ActionThrottle):
		for _, r := range relays {
			if r.isUp() {
				sim.applyRelayFault(r, fault, outageS)
			}
		}
	default:
		sim.ignoredFaults = append(sim.ignoredFaults, fmt.Sprintf("%s of %s at %g s", fault.Action, target.Tier, fault.AtS))
	}
}

func (sim *simulation) applyRelayFault(r *relay, fault scenario.Fault, outageS *float64) {
	switch fault.Action {
	case scenario.ActionDrain:
		r.rejoinAfter = fault.RejoinAfterS
		// A running relay has an activated record, so the command cannot fail.
		_ = sim.commit(state.Command{StartDrain: &state.Drain{NodeID: r.node.ID, Cause: state.DrainByOperator}})
	case scenario.ActionThrottle:
		controller := r.admission
		controller.SetLinkRate(fault.Factor * r.node.EgressRate)
		sim.scheduleAt(sim.now+scenario.Seconds(fault.ForS), func() { controller.SetLinkRate(r.node.EgressRate) })
	default:
		sim.stopRelay(r)
		sim.scheduleRestart(r, outageS)
		if outageS == nil {
			sim.ledger.SetState(r.node.ID, provider.Dead)
		}
	}
}

// interruptDirectory assumes the worst: the leader is among the targets.
func (sim *simulation) interruptDirectory(target scenario.Target, outageS *float64) {
	sim.tracker, sim.planner = nil, nil
	resumeAt := sim.now + electionTime
	if replicaCount := sim.scenario.Topology.Directory.Replicas; 2*target.CountSelected(replicaCount) >= replicaCount {
		if outageS == nil {
			return
		}
		resumeAt += scenario.Seconds(*outageS)
	}
	sim.scheduleAt(resumeAt, sim.startTerm)
}

func (sim *simulation) selectRelays(target scenario.Target) []*relay {
	var candidates []*relay
	channel := int32(sim.scenario.FindChannel(target.Channel))
	for _, r := range sim.relays {
		if r.isUp() && target.Tier.Matches(scenario.Tier(r.node.Tier)) && (target.Region == "" || target.Region == r.node.Region) &&
			(channel < 0 || r.routes[channel] != nil || r.namedParentRates[channel] > 0) {
			candidates = append(candidates, r)
		}
	}
	getScore := func(r *relay) float64 {
		switch target.Select {
		case scenario.SelectMostViewers:
			return float64(len(r.viewers))
		case scenario.SelectMostBroadcasters:
			return float64(len(r.broadcasters))
		case scenario.SelectMostSubscribers:
			return r.parentRate
		}
		return 0
	}
	sim.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	slices.SortStableFunc(candidates, func(a, b *relay) int { return cmp.Compare(getScore(b), getScore(a)) })
	return candidates[:target.CountSelected(len(candidates))]
}
