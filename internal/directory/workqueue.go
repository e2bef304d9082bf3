package directory

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// workClass is a kind of work that the nodes cause.
type workClass uint8

const (
	classHeartbeat workClass = iota
	classHandshake
	classSeller
	workClassCount
)

// workWeights are the classes' shares of the slots' time while all have work waiting.
var workWeights = [workClassCount]time.Duration{classHeartbeat: 3, classHandshake: 2, classSeller: 1}

// workQueue bounds the goroutines that compute for nodes. The Go scheduler has no priorities, so Raft's messages, the
// autoscaler and the admin API wait behind every runnable goroutine; those in this queue are not runnable.
// See journal/directory-overload.md.
type workQueue struct {
	mutex     sync.Mutex
	freeCount int
	waiters   [workClassCount]list.List // of *workWaiter, oldest first
	// virtualTimes are the slots' time that each class has used, divided by its weight. The lowest is served next.
	virtualTimes [workClassCount]time.Duration
	// servedTime is the virtual time of the class that was served last. An idle class saves no credit beyond it.
	servedTime time.Duration
}

type workWaiter struct {
	queuedAt time.Time
	admitted chan struct{}
}

// workSlot is one goroutine's right to compute. Its holder must not wait for the network or for a commit.
type workSlot struct {
	queue      *workQueue
	class      workClass
	acquiredAt time.Time // zero while it is not held
	wasHeld    bool
}

func newWorkQueue(slotCount int) *workQueue { return &workQueue{freeCount: slotCount} }

// newSlot returns a slot that is not held yet.
func (q *workQueue) newSlot(class workClass) *workSlot { return &workSlot{queue: q, class: class} }

// getDelay returns how long the next waiter of class has waited.
func (q *workQueue) getDelay(class workClass) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if next := q.waiters[class].Front(); next != nil {
		return time.Since(next.Value.(*workWaiter).queuedAt)
	}
	return 0
}

// acquire waits until s is held, or ctx ends. Work that has begun precedes the other waiters of its class.
func (s *workSlot) acquire(ctx context.Context) error {
	q := s.queue
	q.mutex.Lock()
	waiter := &workWaiter{queuedAt: time.Now(), admitted: make(chan struct{})}
	element := q.waiters[s.class].PushBack(waiter)
	if s.wasHeld {
		q.waiters[s.class].MoveToFront(element)
	}
	q.virtualTimes[s.class] = max(q.virtualTimes[s.class], q.servedTime)
	q.admitNext()
	q.mutex.Unlock()
	select {
	case <-waiter.admitted:
		s.acquiredAt, s.wasHeld = time.Now(), true
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-waiter.admitted:
		q.freeCount++
		q.admitNext()
	default:
		q.waiters[s.class].Remove(element)
	}
	return ctx.Err()
}

// release does nothing unless s is held.
func (s *workSlot) release() {
	if s.acquiredAt.IsZero() {
		return
	}
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.virtualTimes[s.class] += time.Since(s.acquiredAt) / workWeights[s.class]
	s.acquiredAt = time.Time{}
	q.freeCount++
	q.admitNext()
}

// admitNext gives a free slot, if there is one, to the oldest waiter of the class that is next.
func (q *workQueue) admitNext() {
	next := workClassCount
	for class := range workClassCount {
		if q.waiters[class].Len() > 0 && (next == workClassCount || q.virtualTimes[class] < q.virtualTimes[next]) {
			next = class
		}
	}
	if q.freeCount == 0 || next == workClassCount {
		return
	}
	q.freeCount--
	q.servedTime = q.virtualTimes[next]
	waiters := &q.waiters[next]
	close(waiters.Remove(waiters.Front()).(*workWaiter).admitted)
}
