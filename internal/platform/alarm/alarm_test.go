package alarm

import (
	"testing"
	"time"
)

func TestTimersFireInOrderAndNeverEarly(t *testing.T) {
	start := time.Now().Add(200 * time.Millisecond)
	getDeadline := func(index int) time.Time { return start.Add(time.Duration(index) * time.Millisecond) }
	const timerCount, stoppedIndex = 20, 7
	fired := make(chan int, timerCount)
	var timers []*Timer
	for index := range timerCount {
		timer := NewTimer(func() {
			if time.Now().Before(getDeadline(index)) {
				t.Errorf("timer %d fired before its deadline", index)
			}
			fired <- index
		})
		timer.Reset(start.Add(time.Hour - time.Duration(index)))
		timers = append(timers, timer)
	}
	for index, timer := range timers {
		if index == stoppedIndex {
			timer.Stop()
		} else {
			timer.Reset(getDeadline(index))
		}
	}
	for expected := range timerCount {
		if expected == stoppedIndex {
			continue
		}
		if index := <-fired; index != expected {
			t.Fatalf("timer %d fired, expected %d", index, expected)
		}
	}
}

func TestTickerRepeats(t *testing.T) {
	const interval, tickCount = 5 * time.Millisecond, 4
	start := time.Now()
	ticker := NewTicker(interval)
	defer ticker.Stop()
	for range tickCount {
		<-ticker.C
	}
	if elapsed := time.Since(start); elapsed < (tickCount-1)*interval {
		t.Errorf("%d ticks of %v took only %v", tickCount, interval, elapsed)
	}
}

func TestAlignedIntervalsShareInstants(t *testing.T) {
	now := origin.Add(1950 * time.Millisecond)
	for _, interval := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, time.Second} {
		if offset := Align(now, interval).Sub(origin); offset != 2*time.Second {
			t.Errorf("interval %v is next due at %v, expected 2s", interval, offset)
		}
	}
}
