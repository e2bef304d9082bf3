package repair

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
)

const (
	linkShare = budget.HallIngressShare
	// minimumShare keeps repair progressing on a link that live traffic fills.
	minimumShare = 0.01
	// measurementWindow spans several chunks of every broadcaster.
	measurementWindow = 500 * time.Millisecond
)

// Budget derives the rate that repair may use from the measured live traffic on the ingress link.
type Budget struct {
	linkRate  float64
	liveBytes atomic.Int64 // since windowStart

	mutex       sync.Mutex
	windowStart time.Time
	liveRate    float64 // of the previous window, plus what that window did not see
	unseenBytes float64 // what the broadcasts that attached in this window would have sent in it before that
}

// NewBudget returns the budget of a link of linkRate wire bytes per second.
func NewBudget(linkRate float64, now time.Time) *Budget {
	return &Budget{linkRate: linkRate, windowStart: now}
}

// AddLiveBytes counts received wire bytes that have priority over repair.
func (b *Budget) AddLiveBytes(wireSize int) { b.liveBytes.Add(int64(wireSize)) }

// AddBroadcast counts the rate of a broadcast that has just attached, until a whole window has
// measured it. Gateways reconnect at the very moment at which a returning hall starts its repair.
func (b *Budget) AddBroadcast(rate float64, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.liveRate += rate
	b.unseenBytes += rate * max(now.Sub(b.windowStart), 0).Seconds()
}

// GetSpareRate returns the wire bytes per second that are left for repair. It must be called at least
// once per measurementWindow, or it averages over a longer time.
func (b *Budget) GetSpareRate(now time.Time) float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if elapsed := now.Sub(b.windowStart); elapsed >= measurementWindow {
		b.liveRate, b.windowStart = (float64(b.liveBytes.Swap(0))+b.unseenBytes)/elapsed.Seconds(), now
		b.unseenBytes = 0
	}
	return max(linkShare*b.linkRate-b.liveRate, minimumShare*b.linkRate)
}
