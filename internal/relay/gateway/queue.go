package gateway

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// fullMemory is how long after an origin's refusal first arrivals are queued without asking it again.
	fullMemory = time.Second

	// The hint for a full origin grows with the queue, which bounds the rate of retries.
	minOriginHint       = 2 * time.Second
	maxOriginHint       = 10 * time.Second
	originHintPerQueued = 10 * time.Millisecond

	queueBucketWidth = 250 * time.Millisecond
	queueBucketCount = int(2 * maxOriginHint / queueBucketWidth)
)

// addJitter returns a uniform value between 2/3 and 4/3 of hint.
func addJitter(hint time.Duration) time.Duration { return hint*2/3 + rand.N(hint*2/3) }

// queueEstimate counts refused broadcasters until their hints expire. The queue itself holds no state.
type queueEstimate struct {
	origin time.Time

	mutex   sync.Mutex
	buckets [queueBucketCount]struct{ tick, count int } // by the tick at which the hint expires
}

func (q *queueEstimate) getTick(instant time.Time) int {
	return int(instant.Sub(q.origin) / queueBucketWidth)
}

func (q *queueEstimate) getLength(now time.Time) (length int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, bucket := range q.buckets {
		if bucket.tick > q.getTick(now) {
			length += bucket.count
		}
	}
	return length
}

// add counts one more broadcaster, and returns its retry hint.
func (q *queueEstimate) add(now time.Time) time.Duration {
	hint := addJitter(min(minOriginHint+time.Duration(q.getLength(now))*originHintPerQueued, maxOriginHint))
	tick := q.getTick(now.Add(hint))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	bucket := &q.buckets[tick%queueBucketCount]
	if bucket.tick != tick {
		bucket.tick, bucket.count = tick, 0
	}
	bucket.count++
	return hint
}
