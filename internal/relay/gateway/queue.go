package gateway

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// fullMemory is how long after an origin's refusal early retries are queued without asking it again.
	fullMemory = time.Second

	// Bounds for the hint of a full origin.
	minOriginHint = 2 * time.Second
	maxOriginHint = 10 * time.Second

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

// add counts one more broadcaster until retryAt.
func (q *queueEstimate) add(retryAt time.Time) {
	tick := q.getTick(retryAt)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	bucket := &q.buckets[tick%queueBucketCount]
	if bucket.tick != tick {
		bucket.tick, bucket.count = tick, 0
	}
	bucket.count++
}
