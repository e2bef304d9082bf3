package demand

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// session is the stay of one client.
type session struct {
	start, end time.Duration
	// channel is set for long-tail viewers; noChannel marks a period with no live channel.
	channel int32
}

const noChannel = -1

// newSession returns a session of at least 1 ms, so that time always advances.
func newSession(start time.Duration, lengthS float64) session {
	return session{start: start, end: start + scenario.Seconds(min(max(lengthS, 0.001), scenario.MaxDurationS))}
}

// step is a change in the number of clients that a curve demands.
type step struct {
	at     time.Duration
	change int
}

// listSteps returns the steps of one of partitionCount interleaved partitions of
// a curve. The partitions' counts add up to the curve, rounded to the nearest integer.
func listSteps(curve scenario.Curve, partition, partitionCount int) []step {
	// The partition's client k exists while the curve is at least getThreshold(k).
	getThreshold := func(k int) float64 { return float64(k*partitionCount+partition) + 0.5 }
	countClients := func(count float64) int {
		return int(math.Floor((count-getThreshold(0))/float64(partitionCount))) + 1
	}
	level := countClients(curve[0][1])
	steps := []step{{at: 0, change: level}}
	for index := 1; index < len(curve); index++ {
		left, right := curve[index-1], curve[index]
		for target := countClients(right[1]); level != target; {
			change, crossed := 1, level
			if target < level {
				change, crossed = -1, level-1
			}
			second := left[0] + (right[0]-left[0])*(getThreshold(crossed)-left[1])/(right[1]-left[1])
			steps = append(steps, step{scenario.Seconds(min(second, scenario.MaxDurationS)), change})
			level += change
		}
	}
	return steps
}

// absorbWindow is how much earlier than drawn a client may leave to follow a
// falling curve. Clients that leave anyway thus absorb the fall, and random ones
// leave only when the curve falls faster.
const absorbWindow = time.Second

// followSteps returns, ordered by start, sessions whose concurrent count follows
// steps until duration. drawSession starts one at the given instant.
func followSteps(steps []step, duration time.Duration, random *rand.Rand, drawSession func(now time.Duration) session) []session {
	var sessions []session
	var present departureHeap
	level := 0
	for {
		now := duration
		if len(steps) > 0 {
			now = min(now, steps[0].at)
		}
		if len(present) > 0 {
			now = min(now, present[0].end)
		}
		if now == duration {
			break
		}
		for ; len(steps) > 0 && steps[0].at <= now; steps = steps[1:] {
			level += steps[0].change
		}
		for len(present) > 0 && (present[0].end == now || len(present) > level) {
			position := 0
			if present[0].end > now+absorbWindow || present[0].end == duration {
				position = random.IntN(len(present))
			}
			sessions[present.remove(position)].end = now
		}
		for len(present) < level {
			added := drawSession(now)
			added.end = min(added.end, duration)
			present = append(present, departure{added.end, len(sessions)})
			heap.Fix(&present, len(present)-1)
			sessions = append(sessions, added)
		}
	}
	return slices.DeleteFunc(sessions, func(s session) bool { return s.channel == noChannel })
}

type departure struct {
	end          time.Duration
	sessionIndex int
}

// departureHeap orders the present clients by departure. followSteps changes it
// with heap.Fix only, because Push and Pop allocate for every element.
type departureHeap []departure

func (h *departureHeap) Len() int           { return len(*h) }
func (h *departureHeap) Less(i, j int) bool { return (*h)[i].end < (*h)[j].end }
func (h *departureHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *departureHeap) Push(element any)   { *h = append(*h, element.(departure)) }

func (h *departureHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// remove deletes the element at position and returns its session's index.
func (h *departureHeap) remove(position int) int {
	sessionIndex, last := (*h)[position].sessionIndex, len(*h)-1
	h.Swap(position, last)
	*h = (*h)[:last]
	if position < last {
		heap.Fix(h, position)
	}
	return sessionIndex
}
