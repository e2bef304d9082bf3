// Package alarm provides timers that cost one wake-up of one thread. A runtime
// timer costs up to four: the poller sleeps in whole milliseconds and then again
// for the remainder, and the runtime's monitor thread wakes for every timer too.
// Periodic work is aligned to a common origin, so that it shares wake-ups.
// Use it for timers that fire many times a second; see journal/edge-fan-out.md.
package alarm

import (
	"container/heap"
	"sync"
	"time"
)

// origin differs between processes, which keeps the nodes of one machine from waking together.
var origin = time.Now()

// Align returns the first instant after now that is a multiple of interval from the process's origin.
// A time without a monotonic reading, as in simulation, is aligned to the zero time, so that the result is repeatable.
func Align(now time.Time, interval time.Duration) time.Time {
	if now == now.Round(0) {
		return now.Truncate(interval).Add(interval)
	}
	return origin.Add((now.Sub(origin)/interval + 1) * interval)
}

// Timer calls a function at a deadline. It is safe for concurrent use.
type Timer struct {
	fire     func()
	interval time.Duration // 0 unless periodic
	deadline time.Time
	index    int // in scheduler.timers; -1 while stopped
}

// NewTimer returns a stopped timer. All timers call fire on one goroutine, so it must not block.
// A call that is already due may still happen after Stop or Reset.
func NewTimer(fire func()) *Timer { return &Timer{fire: fire, index: -1} }

// StartPeriodic returns a timer that calls fire at each aligned multiple of interval. Missed calls are dropped.
func StartPeriodic(interval time.Duration, fire func()) *Timer {
	t := &Timer{fire: fire, interval: interval, index: -1}
	t.Reset(Align(time.Now(), interval))
	return t
}

// Reset replaces the deadline.
func (t *Timer) Reset(deadline time.Time) {
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.deadline = deadline
	if t.index < 0 {
		heap.Push(&s.timers, t)
	} else {
		heap.Fix(&s.timers, t.index)
	}
	s.armClock()
}

// Stop cancels the deadline. A timer that is not stopped is never garbage collected.
func (t *Timer) Stop() {
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.index >= 0 {
		heap.Remove(&s.timers, t.index)
	}
}

// Ticker is a periodic Timer that signals a channel.
type Ticker struct {
	*Timer
	C <-chan struct{}
}

// NewTicker returns a ticker of the aligned multiples of interval.
func NewTicker(interval time.Duration) Ticker {
	ticks := make(chan struct{}, 1)
	return Ticker{StartPeriodic(interval, func() { Signal(ticks) }), ticks}
}

// Signal sends to a buffered channel unless it is full.
func Signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// clock is one operating-system timer.
type clock interface {
	arm(delay time.Duration)
	wait()
}

// runtimeClock is the portable clock.
type runtimeClock struct{ timer *time.Timer }

func newRuntimeClock() clock                   { return runtimeClock{time.NewTimer(time.Hour)} }
func (c runtimeClock) arm(delay time.Duration) { c.timer.Reset(delay) }
func (c runtimeClock) wait()                   { <-c.timer.C }

type scheduler struct {
	clock clock

	mutex   sync.Mutex
	timers  timerHeap
	armedAt time.Time // the deadline that clock is armed for; zero if none
}

var getScheduler = sync.OnceValue(func() *scheduler {
	s := &scheduler{clock: newClock()}
	go s.run()
	return s
})

func (s *scheduler) armClock() {
	if len(s.timers) > 0 && !s.timers[0].deadline.Equal(s.armedAt) {
		s.armedAt = s.timers[0].deadline
		s.clock.arm(max(time.Until(s.armedAt), 1))
	}
}

func (s *scheduler) run() {
	var due []*Timer
	for {
		s.clock.wait()
		s.mutex.Lock()
		for now := time.Now(); len(s.timers) > 0 && !s.timers[0].deadline.After(now); {
			t := s.timers[0]
			due = append(due, t)
			if t.interval > 0 {
				t.deadline = Align(now, t.interval)
				heap.Fix(&s.timers, 0)
			} else {
				heap.Pop(&s.timers)
			}
		}
		s.armedAt = time.Time{}
		s.armClock()
		s.mutex.Unlock()
		for _, t := range due {
			t.fire()
		}
		clear(due)
		due = due[:0]
	}
}

// timerHeap implements heap.Interface, earliest deadline first.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(a, b int) bool { return h[a].deadline.Before(h[b].deadline) }

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].index, h[b].index = a, b
}

func (h *timerHeap) Push(item any) {
	t := item.(*Timer)
	t.index, *h = len(*h), append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	t.index, (*h)[last], *h = -1, nil, (*h)[:last]
	return t
}
