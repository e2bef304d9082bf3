package ingest

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The retry hint grows with the position, which bounds the rate of retries and keeps the head of the queue prompt.
	minRetryHint       = 2 * time.Second
	maxRetryHint       = 10 * time.Second
	retryHintPerWaiter = 10 * time.Millisecond
	// A waiter is dropped after its hint, the gateway's jitter of up to a third of that, and waiterTimeout.
	waiterTimeout  = 2 * time.Second
	maxWaiterCount = 1 << 16
)

// waiter is a stream whose new broadcast was refused, and is expected to retry.
type waiter struct {
	stream    string
	arrivedAt time.Time // by a gateway's wall clock, so both halls have the same order; used for nothing else
	rate      float64
	expiresAt time.Time
}

func compareWaiters(a, b *waiter) int {
	return cmp.Or(a.arrivedAt.Compare(b.arrivedAt), cmp.Compare(a.stream, b.stream))
}

// waitingQueue keeps free capacity for the broadcasters that have waited longest. It is soft state:
// each retry restores its entry from its ticket. It reads no clock, and its zero value is empty.
type waitingQueue struct {
	waiters  []*waiter // oldest first
	byStream map[string]*waiter
	rate     float64 // of all waiters
}

// hasCapacity reports whether freeRate suffices for candidate and every older waiter.
func (q *waitingQueue) hasCapacity(candidate *waiter, freeRate float64) bool {
	freeRate -= candidate.rate
	for _, older := range q.waiters {
		if freeRate < 0 || compareWaiters(older, candidate) >= 0 {
			break
		} else if older.stream != candidate.stream {
			freeRate -= older.rate
		}
	}
	return freeRate >= 0
}

// add replaces the entry of added.stream, and returns its retry hint.
func (q *waitingQueue) add(added *waiter, now time.Time) time.Duration {
	q.remove(added.stream)
	position, _ := slices.BinarySearchFunc(q.waiters, added, compareWaiters)
	hint := min(minRetryHint+time.Duration(position)*retryHintPerWaiter, maxRetryHint)
	added.expiresAt = now.Add(hint + hint/3 + waiterTimeout)
	if q.byStream == nil {
		q.byStream = map[string]*waiter{}
	}
	q.waiters, q.byStream[added.stream] = slices.Insert(q.waiters, position, added), added
	q.rate += added.rate
	if len(q.waiters) > maxWaiterCount {
		q.remove(q.waiters[maxWaiterCount].stream)
	}
	return hint
}

func (q *waitingQueue) remove(stream string) {
	if removed := q.byStream[stream]; removed != nil {
		position, _ := slices.BinarySearchFunc(q.waiters, removed, compareWaiters)
		q.waiters = slices.Delete(q.waiters, position, position+1)
		delete(q.byStream, stream)
		q.rate -= removed.rate
	}
}

// expire drops the waiters that have not retried in time.
func (q *waitingQueue) expire(now time.Time) {
	q.waiters = slices.DeleteFunc(q.waiters, func(w *waiter) bool {
		isExpired := now.After(w.expiresAt)
		if isExpired {
			delete(q.byStream, w.stream)
			q.rate -= w.rate
		}
		return isExpired
	})
}
