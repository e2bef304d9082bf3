package demand

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

// ranking holds the Zipf ranks of the unnamed channels that are planned to be
// live at one instant. All channels have a fixed random order, and a channel's
// rank is its position among the live ones, so a new channel takes a random rank.
type ranking struct {
	// channels holds the broadcaster IDs in the fixed order.
	channels []int
	// changes lists every start and end by time; the first appliedCount are applied.
	changes      []liveChange
	appliedCount int
	liveCount    int
	// tree is a Fenwick tree, indexed from 1, that counts the live channels.
	tree []int
	// cumulativeWeights[r] is the total Zipf weight of the ranks up to r.
	cumulativeWeights []float64
}

type liveChange struct {
	at               time.Duration
	position, change int
}

func newRanking(unnamed []Broadcaster, exponent float64, random *rand.Rand) *ranking {
	r := &ranking{tree: make([]int, len(unnamed)+1)}
	totalWeight := 0.0
	for position, index := range random.Perm(len(unnamed)) {
		channel := unnamed[index]
		r.channels = append(r.channels, channel.ID)
		r.changes = append(r.changes, liveChange{channel.Start, position, 1}, liveChange{channel.End, position, -1})
		totalWeight += math.Pow(float64(position+1), -exponent)
		r.cumulativeWeights = append(r.cumulativeWeights, totalWeight)
	}
	slices.SortStableFunc(r.changes, func(a, b liveChange) int { return cmp.Compare(a.at, b.at) })
	return r
}

// seek moves the ranking, forwards or backwards, to the given instant.
func (r *ranking) seek(now time.Duration) {
	for ; r.appliedCount < len(r.changes) && r.changes[r.appliedCount].at <= now; r.appliedCount++ {
		r.addLive(r.changes[r.appliedCount].position, r.changes[r.appliedCount].change)
	}
	for ; r.appliedCount > 0 && r.changes[r.appliedCount-1].at > now; r.appliedCount-- {
		r.addLive(r.changes[r.appliedCount-1].position, -r.changes[r.appliedCount-1].change)
	}
}

func (r *ranking) addLive(position, change int) {
	r.liveCount += change
	for node := position + 1; node < len(r.tree); node += node & -node {
		r.tree[node] += change
	}
}

// getNextChange returns when a channel next starts or ends, or else fallback.
func (r *ranking) getNextChange(fallback time.Duration) time.Duration {
	if r.appliedCount == len(r.changes) {
		return fallback
	}
	return r.changes[r.appliedCount].at
}

// drawRank returns a Zipf-distributed rank from 0. liveCount must be positive.
func (r *ranking) drawRank(random *rand.Rand) int {
	return drawIndex(random, r.cumulativeWeights[:r.liveCount])
}

// findChannel returns the broadcaster ID at a rank below liveCount.
func (r *ranking) findChannel(rank int) int {
	position := 0
	for stride := 1 << (bits.Len(uint(len(r.tree))) - 1); stride > 0; stride /= 2 {
		if next := position + stride; next < len(r.tree) && r.tree[next] <= rank {
			position, rank = next, rank-r.tree[next]
		}
	}
	return r.channels[position]
}
