package testutil

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// With synctest.Test in place of RunInBubble, this crashes the race detector of Go 1.26.
func TestBubbleRunsTimersOfManyGoroutines(t *testing.T) {
	const goroutineCount, timerCount = 20, 300
	processorCount := runtime.GOMAXPROCS(0)
	var firedCount atomic.Int64
	RunInBubble(t, func(*testing.T) {
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(func() {
				for range timerCount {
					time.Sleep(time.Millisecond)
					time.AfterFunc(0, func() { firedCount.Add(1) })
				}
			})
		}
		group.Wait()
		time.Sleep(time.Second)
	})
	if actual := firedCount.Load(); actual != goroutineCount*timerCount {
		t.Errorf("%d timers fired, expected %d", actual, goroutineCount*timerCount)
	}
	if actual := runtime.GOMAXPROCS(0); actual != processorCount {
		t.Errorf("GOMAXPROCS is %d after the bubble, expected %d", actual, processorCount)
	}
}
