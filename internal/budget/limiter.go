// Package budget spreads a node's writes over time so that its link's queue stays
// short, and has the cost on the wire of every kind of traffic.
package budget

import (
	"math"
	"sync"
	"time"
)

// How far ahead of the link each class may write. A shaped link queues about 50 ms.
const (
	priorityLead = 46 * time.Millisecond
	bulkLead     = 40 * time.Millisecond
	// batchTime is the link time of one write to a node link. The fan-out refills the queue once per
	// WakeInterval, and so may wake bulkLead - WakeInterval late without idling the link.
	batchTime = 12 * time.Millisecond
)

// Limiter models one link as a queue that empties at a fixed rate. Priority
// traffic (node links) takes its turn at once; bulk traffic (viewers, repair)
// writes only while the queue is short, so it never delays priority traffic by
// more than bulkLead. A nil Limiter imposes no limit.
type Limiter struct {
	parent *Limiter // nil unless it is from NewChild

	mutex     sync.Mutex
	rate      float64
	busyUntil time.Time
	total     float64
}

// NewLimiter returns a limiter of rate wire bytes per second.
func NewLimiter(rate float64) *Limiter { return &Limiter{rate: rate} }

// NewChild returns a limiter for bulk writers, which are subject to both its rate and that of l. Its own rate is +Inf
// until SetRate.
func (l *Limiter) NewChild() *Limiter { return &Limiter{parent: l, rate: math.Inf(1)} }

// SetRate changes the rate of later writes.
func (l *Limiter) SetRate(rate float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rate = rate
}

// GetTotal returns the wire bytes charged so far.
func (l *Limiter) GetTotal() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.total
}

// Charge accounts for wireSize bytes, and returns how long a priority writer
// should wait before it writes them. Bulk writers charge what they have written.
func (l *Limiter) Charge(now time.Time, wireSize int) time.Duration {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	backlog := max(l.busyUntil.Sub(now), 0)
	l.busyUntil = now.Add(backlog + time.Duration(float64(wireSize)/l.rate*float64(time.Second)))
	l.total += float64(wireSize)
	return max(backlog-priorityLead, l.parent.Charge(now, wireSize))
}

// GetAllowance returns the wire bytes that bulk writers may write now. When that
// is 0 or less, delay is the time until a whole batch is allowed.
func (l *Limiter) GetAllowance(now time.Time) (wireSize int, delay time.Duration) {
	if l == nil {
		return math.MaxInt32, 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	backlog := max(l.busyUntil.Sub(now), 0)
	wireSize, delay = l.parent.GetAllowance(now)
	ownSize := min((bulkLead-backlog).Seconds()*l.rate, float64(wireSize))
	return int(ownSize), max(backlog-(bulkLead-batchTime), delay)
}

// GetBatchSize returns the bytes that the link carries in batchTime: the largest write that keeps pacing smooth.
func (l *Limiter) GetBatchSize() int {
	if l == nil {
		return math.MaxInt32
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size := min(l.rate*batchTime.Seconds(), float64(l.parent.GetBatchSize()))
	return max(int(size), 2*packetPayload)
}
