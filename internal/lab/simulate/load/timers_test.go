package load

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestTimerIsTakenOnceAndNeverLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var wheel timerWheel
		viewers := []*viewer{{index: 0}, {index: 1}, {index: 2}}
		deadlines := make([]time.Duration, len(viewers))
		now := time.Duration(0)
		drawDuration := func(minimum time.Duration) time.Duration {
			scale := rapid.SampledFrom([]time.Duration{slotDuration, time.Second, 20 * time.Second}).Draw(t, "scale")
			return minimum + time.Duration(rapid.Int64Range(0, int64(scale)).Draw(t, "duration"))
		}
		setDeadline := func(v *viewer) {
			deadlines[v.index] = now + drawDuration(-slotDuration)
			wheel.setTimer(v, deadlines[v.index])
		}
		for _, v := range viewers {
			setDeadline(v)
		}
		for range 100 {
			setDeadline(viewers[rapid.IntRange(0, len(viewers)-1).Draw(t, "viewer")])
			now += drawDuration(slotDuration)
			takenCounts := make([]int, len(viewers))
			for _, v := range wheel.takeDue(now) {
				takenCounts[v.index]++
				wheel.setTimer(v, deadlines[v.index])
			}
			for index, count := range takenCounts {
				if count > 1 || (count == 0 && deadlines[index] <= now) {
					t.Fatalf("the timer for %v was taken %d times at %v", deadlines[index], count, now)
				}
			}
		}
	})
}
