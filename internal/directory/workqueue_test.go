package directory

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

// Whatever the number of waiters and the length of their steps, each class gets its weight's share of the one slot.
func TestWorkQueueSharesItsTimeByWeight(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const duration = 12 * time.Second
		queue := newWorkQueue(1)
		runStep := func(ctx context.Context, class workClass, cost time.Duration) bool {
			slot := queue.newSlot(class)
			defer slot.release()
			if slot.acquire(ctx) != nil {
				return false
			}
			time.Sleep(cost)
			return true
		}
		runStep(t.Context(), classHeartbeat, time.Hour) // the idle classes save no credit meanwhile
		runStep(t.Context(), classHeartbeat, 0)

		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var workers sync.WaitGroup
		var mutex sync.Mutex
		var usedTimes [workClassCount]time.Duration
		costs := [workClassCount]time.Duration{time.Millisecond, 2 * time.Millisecond, 20 * time.Millisecond}
		for class, workerCount := range [workClassCount]int{classHeartbeat: 3, classHandshake: 50, classSeller: 500} {
			for range workerCount {
				workers.Go(func() {
					for ctx.Err() == nil && runStep(ctx, workClass(class), costs[class]) {
						mutex.Lock()
						usedTimes[class] += costs[class]
						mutex.Unlock()
					}
				})
			}
		}
		workers.Wait()
		for class, expected := range [workClassCount]float64{classHeartbeat: 6, classHandshake: 4, classSeller: 2} {
			if math.Abs(usedTimes[class].Seconds()-expected) > 0.1 {
				t.Errorf("class %d used %v of %v, expected %v s", class, usedTimes[class], duration, expected)
			}
		}
		if queue.freeCount != 1 {
			t.Errorf("%d slots are free after the waiters gave up, expected 1", queue.freeCount)
		}
	})
}

func TestWorkQueueReportsItsOldestWaiter(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		queue := newWorkQueue(0)
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			go queue.newSlot(classHeartbeat).acquire(ctx)
			time.Sleep(2 * time.Second)
		}
		if delay := queue.getDelay(classHeartbeat); delay != 2*time.Second || queue.getDelay(classSeller) != 0 {
			t.Errorf("the delay is %v after the first waiter has left, expected 2s", delay)
		}
	})
}
