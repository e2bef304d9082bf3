package forwarding

import (
	"sync"
	"time"
)

const (
	// shardFullCacheTime is how long after an origin's refusal early retries are queued without asking it again.
	shardFullCacheTime = time.Second

	// Bounds for the hint of a full origin.
	minOriginHint = 2 * time.Second
	maxOriginHint = 10 * time.Second

	queueBucketWidth = 250 * time.Millisecond
	queueBucketCount = int(2 * maxOriginHint / queueBucketWidth)
)

// queueEstimate counts refused broadcasters until their hints expire. The queue itself holds no state.
type queueEstimate struct {
	startedAt time.Time

	mutex   sync.Mutex
	buckets [queueBucketCount]struct{ tick, count int } // by the tick at which the hint expires
}

func (q *queueEstimate) getTick(instant time.Time) int {
	return int(instant.Sub(q.startedAt) / queueBucketWidth)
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
