package load

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// activeFault is a fault on clients that has fired.
type activeFault struct {
	*scenario.Fault
	index, repetitionIndex int
	// end is the end of a pause, partition or throttle, or the restart after a kill.
	end time.Duration
	// edgeRegions maps each edge's IP:PORT to its region. region is the client's.
	edgeRegions map[string]int
	region      int
}

// separatesFrom reports whether the fault's `from` includes the relay at address.
// A client knows only which relays are edges, so central and cloud mean both.
func (f *activeFault) separatesFrom(address string) bool {
	region, isEdge := f.edgeRegions[address]
	return slices.ContainsFunc(f.From, func(tier scenario.Tier) bool {
		if isEdge {
			return tier.Matches(scenario.TierEdge) || tier == scenario.FromOtherRegions && region != f.region
		}
		return tier.Matches(scenario.TierCentral) || tier.Matches(scenario.TierCloud)
	})
}

// activeFaults holds the pauses, partitions and throttles in effect on one client.
type activeFaults []*activeFault

func (faults activeFaults) remove(ended *activeFault) activeFaults {
	return slices.DeleteFunc(faults, func(fault *activeFault) bool { return fault == ended })
}

// getPauseEnd returns 0 if no pause is in effect.
func (faults activeFaults) getPauseEnd() (end time.Duration) {
	for _, fault := range faults {
		if fault.Action == scenario.ActionPause {
			end = max(end, fault.end)
		}
	}
	return end
}

// getThrottleFactor ignores the direction: a throttle slows the client's media.
func (faults activeFaults) getThrottleFactor() float64 {
	factor := 1.0
	for _, fault := range faults {
		if fault.Action == scenario.ActionThrottle {
			factor *= fault.Factor
		}
	}
	return factor
}

// isPartitionedFrom reports whether packets are lost in direction, or for
// DirectionBoth in either.
func (faults activeFaults) isPartitionedFrom(address string, direction scenario.Direction) bool {
	return slices.ContainsFunc(faults, func(fault *activeFault) bool {
		isAffected := fault.Direction == direction || fault.Direction == scenario.DirectionBoth || direction == scenario.DirectionBoth
		return fault.Action == scenario.ActionPartition && isAffected && fault.separatesFrom(address)
	})
}

// runFaults fires the scenario's faults on this worker's clients.
func (w *worker) runFaults(ctx context.Context) {
	var indexes []int
	for index := range w.scenario.Faults {
		if w.scenario.ResolveTarget(index).Tier.IsClient() {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(w.scenario.Faults[a].AtS, w.scenario.Faults[b].AtS) })
	edgeRegions := map[string]int{}
	for index, edge := range w.scenario.ListEdges() {
		edgeRegions[getAddress(w.config.EdgeURLs[index])] = edge.RegionIndex
	}
	resolved := map[int]targets{}
	for _, index := range indexes {
		fault := activeFault{Fault: &w.scenario.Faults[index], index: index, edgeRegions: edgeRegions}
		if !w.waitUntil(ctx, scenario.Seconds(fault.AtS)) {
			return
		}
		if id := fault.Target.SameAs; id != "" {
			resolved[index] = resolved[w.scenario.FindFault(id)]
		} else {
			resolved[index] = w.selectTargets(index)
		}
		if fault.Repeat == nil {
			w.fireFault(ctx, fault, resolved[index])
			continue
		}
		for _, id := range resolved[index].broadcasterIDs {
			w.repeatFault(ctx, fault, w.plan.Broadcasters[id].Name, targets{broadcasterIDs: []int{id}})
		}
		for _, target := range resolved[index].viewers {
			w.repeatFault(ctx, fault, strconv.FormatInt(target.planned.ID, 10), targets{viewers: []*viewer{target}})
		}
	}
}

// repeatFault starts the series of a fault with repeat on one target.
func (w *worker) repeatFault(ctx context.Context, fault activeFault, targetName string, target targets) {
	w.group.Go(func() {
		for index, instant := range w.scenario.ListRepetitions(fault.index, targetName) {
			if !w.waitUntil(ctx, instant) {
				return
			}
			fault.repetitionIndex = index
			w.fireFault(ctx, fault, target)
		}
	})
}

// fireFault applies a copy of fault to each target, and lifts it at its end.
func (w *worker) fireFault(ctx context.Context, fault activeFault, selected targets) {
	fault.end = w.getNow() + scenario.Seconds(fault.ForS)
	if fault.RestartAfterS != nil {
		fault.end += scenario.Seconds(*fault.RestartAfterS)
	}
	var lifts []func()
	for _, id := range selected.broadcasterIDs {
		w.mutex.Lock()
		sessions := slices.Clone(w.broadcasts[id])
		w.mutex.Unlock()
		if len(sessions) > 0 {
			session, own := sessions[len(sessions)-1], fault
			own.region = session.planned.Region
			session.startFault(ctx, &own)
			lifts = append(lifts, func() { session.uplink.removeFault(&own) })
		}
	}
	owns := make([]activeFault, len(selected.viewers))
	for index, target := range selected.viewers {
		owns[index] = fault
		owns[index].region = int(target.planned.Region)
	}
	applyToViewers := func(apply func(*viewer, *activeFault)) {
		w.viewerLoop.call(func() {
			for index, target := range selected.viewers {
				apply(target, &owns[index])
			}
		})
	}
	applyToViewers((*viewer).startFault)
	lifts = append(lifts, func() { applyToViewers((*viewer).endFault) })
	w.group.Go(func() {
		w.waitUntil(ctx, min(fault.end, w.scenario.Duration()+finalAckTimeout))
		for _, lift := range lifts {
			lift()
		}
	})
}
