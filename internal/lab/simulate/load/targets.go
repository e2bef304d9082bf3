package load

import (
	"cmp"
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// audienceSampleSize is the number of viewers from which the most watched channels are estimated.
const audienceSampleSize = 50000

// targets are the clients that a fault hits.
type targets struct {
	// broadcasterIDs covers all workers; viewers only this one.
	broadcasterIDs []int
	viewers        []*viewer
}

// samplePlannedAudiences counts, for each most_viewers fault on broadcasters, the
// viewers planned for each channel when it fires. Every worker gets the same result.
func samplePlannedAudiences(s *scenario.Scenario) map[int][]int {
	audiences := map[int][]int{}
	var sample *demand.Plan
	for index, fault := range s.Faults {
		if fault.Target.Tier != scenario.TierBroadcaster || fault.Target.Select != scenario.SelectMostViewers {
			continue
		}
		if sample == nil {
			sample = demand.NewPlan(s, 0, 1+int(s.FindPeakViewers())/audienceSampleSize)
		}
		audiences[index] = make([]int, len(sample.Broadcasters))
		for _, viewer := range sample.Viewers {
			if at := scenario.Seconds(fault.AtS); viewer.Arrival <= at && at < viewer.Departure {
				audiences[index][viewer.Channel]++
			}
		}
	}
	return audiences
}

// selectTargets resolves a target that is not a same_as. Its candidates are the
// broadcasters on air, or the admitted viewers.
func (w *worker) selectTargets(faultIndex int) targets {
	target := w.scenario.Faults[faultIndex].Target
	matchesFilters := func(region, channel int) bool {
		return (target.Region == "" || w.scenario.FindRegion(target.Region) == region) &&
			(target.Channel == "" || w.plan.Broadcasters[channel].Name == target.Channel)
	}
	salt := topology.MixHash(uint64(w.scenario.Seed) + uint64(faultIndex)<<32)
	compareRandomly := func(a, b int64) int {
		return cmp.Compare(topology.MixHash(salt^uint64(a)), topology.MixHash(salt^uint64(b)))
	}
	if target.Tier == scenario.TierBroadcaster {
		var ids []int
		for id, planned := range w.plan.Broadcasters {
			if w.isOnAir(id) && matchesFilters(planned.Region, id) {
				ids = append(ids, id)
			}
		}
		slices.SortFunc(ids, func(a, b int) int { return compareRandomly(int64(a), int64(b)) })
		if audience := w.plannedAudiences[faultIndex]; audience != nil {
			slices.SortStableFunc(ids, func(a, b int) int { return audience[b] - audience[a] })
		}
		return targets{broadcasterIDs: ids[:target.CountSelected(len(ids))]}
	}
	var candidates []*viewer
	w.visitViewers(func(v *viewer) {
		if v.recording.IsAdmitted && matchesFilters(int(v.planned.Region), int(v.channel)) {
			candidates = append(candidates, v)
		}
	})
	slices.SortFunc(candidates, func(a, b *viewer) int { return compareRandomly(a.planned.ID, b.planned.ID) })
	return targets{viewers: candidates[:w.countOwnViewerTargets(target, len(candidates))]}
}

// countOwnViewerTargets returns this worker's part of a selection of viewers. A
// count is divided among the workers whose hosts run viewers of the target's region.
func (w *worker) countOwnViewerTargets(target scenario.Target, candidateCount int) int {
	if target.Select == "" {
		return candidateCount
	}
	hasViewers := make([]bool, w.config.HostCount)
	for index, edge := range w.scenario.ListEdges() {
		if target.Region == "" || target.Region == edge.Region {
			hasViewers[w.config.EdgeHosts[index]] = true
		}
	}
	position, workerCount := w.localIndex, 0
	for host := range hasViewers {
		if host == w.config.HostIndex {
			position += workerCount
		}
		if hasViewers[host] {
			workerCount += w.config.countHostWorkers(host)
		}
	}
	switch {
	case target.Share > 0 && position == 0:
		return target.CountSelected(candidateCount)
	case target.Share > 0:
		return int(math.Round(target.Share * float64(candidateCount)))
	}
	return min(candidateCount, (max(1, target.Count)+workerCount-1-position)/max(1, workerCount))
}
