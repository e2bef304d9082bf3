package live

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// minPopularAudience is the number of viewers behind one subscription from which it overtakes the long tail.
const minPopularAudience = 8

// Rank is a stream's claim on a link that is short.
type Rank struct {
	Audience int
	Rate     float64 // bytes per second
}

// CompareRanks sorts the most watched stream first, and among equals that with the lowest rate.
func CompareRanks(a, b Rank) int {
	return cmp.Or(cmp.Compare(b.Audience, a.Audience), cmp.Compare(a.Rate, b.Rate))
}

// IsPopular reports whether a subscription for audience viewers is not of the long tail.
func IsPopular(audience int) bool { return audience >= minPopularAudience }

// computePopularity returns 0 for the long tail, and 1 more for each doubling of audience.
func computePopularity(audience int) int { return bits.Len(uint(audience / minPopularAudience)) }

// flow is one subscription's queue in its link's backlog. backlog.mutex guards it.
type flow struct {
	id         uint64
	frames     []outgoing       // in order of arrival
	popularity int              // as of the arrival that found frames empty
	heapIndex  int              // valid while frames is not empty
	newest     segment.Sequence // the highest that has arrived
	lostAt     time.Time        // of the latest segment that was dropped, or missing on arrival
}

// outgoing is a delivery, or without an entry a status that must follow the subscription's earlier deliveries.
type outgoing struct {
	entry     *Entry
	firstPart int
	status    *wire.Status
	queuedAt  time.Time
}

// getCaptureEnd returns the zero time for a status, which therefore waits for no other flow's media.
func (o *outgoing) getCaptureEnd() time.Time {
	if o.entry == nil {
		return time.Time{}
	}
	return o.entry.EndedAt
}

// isExpired is false on a link that keeps up, since a failover's catch-up is old and may still be on time.
func (o *outgoing) isExpired(now time.Time) bool {
	return now.Sub(o.entry.EndedAt) > timing.MaxBacklogAge && now.Sub(o.queuedAt) > timing.LinkStalenessLimit
}

// flowHeap implements heap.Interface. The most popular flow is first, and among equals that with the oldest media.
type flowHeap []*flow

func (h flowHeap) Len() int { return len(h) }

func (h flowHeap) Less(i, j int) bool {
	return cmp.Or(
		cmp.Compare(h[j].popularity, h[i].popularity),
		h[i].frames[0].getCaptureEnd().Compare(h[j].frames[0].getCaptureEnd()),
		cmp.Compare(h[i].id, h[j].id),
	) < 0
}

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap) Push(item any) {
	added := item.(*flow)
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return item
}
