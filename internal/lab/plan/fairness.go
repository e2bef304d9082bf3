package plan

import "time"

const (
	// promptWait is the longest wait that counts as a prompt admission.
	promptWait = 10 * time.Second
	// minGroupShare of all arrivals makes a group large enough to judge.
	minGroupShare = 0.02
)

// arrivalCounts counts viewers by group and second of arrival. The groups are
// everyone, then each region, then each named channel, then the long tail.
type arrivalCounts [][]float64

func (sim *simulation) newArrivalCounts() arrivalCounts {
	counts := make(arrivalCounts, 1+len(sim.scenario.Topology.Edges.PerRegion)+len(sim.scenario.Channels)+1)
	for group := range counts {
		counts[group] = make([]float64, int(sim.scenario.DurationS)+1)
	}
	return counts
}

func (sim *simulation) countArrival(counts arrivalCounts, c *client) {
	channelGroup := 1 + len(sim.scenario.Topology.Edges.PerRegion) + min(int(c.stream), len(sim.scenario.Channels))
	for _, group := range [...]int{0, 1 + int(c.plan.Region), channelGroup} {
		counts[group][c.arrivedAt/time.Second]++
	}
}

// computeFairness returns the worst group's share of prompt admissions over that
// of everyone who arrived in the same seconds.
func (sim *simulation) computeFairness() float64 {
	arrivals, late := sim.statistics.arrivals, sim.newArrivalCounts()
	for _, c := range sim.refusedViewers {
		if !c.served || c.waitEndedAt-c.arrivedAt > promptWait {
			sim.countArrival(late, c)
		}
	}
	fairness := 1.0
	for group := range arrivals {
		var total, prompt, expected float64
		for second, count := range arrivals[group] {
			total += count
			prompt += count - late[group][second]
			expected += count * divideShare(arrivals[0][second]-late[0][second], arrivals[0][second])
		}
		if total >= minGroupShare*float64(sim.statistics.viewerCount) {
			fairness = min(fairness, divideShare(prompt, expected))
		}
	}
	return fairness
}
