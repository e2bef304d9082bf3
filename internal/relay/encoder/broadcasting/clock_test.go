package broadcasting

import (
	"testing"
	"time"
)

func TestCaptureTimesFollowAnEncoderClockThatDrifts(t *testing.T) {
	for _, rate := range []float64{0.995, 1.005, 1.008} {
		var clock captureClock
		start := time.Now()
		for end := time.Second; end < time.Hour; end += time.Second {
			now := start.Add(time.Duration(float64(end) / rate))
			if delay := clock.getDelay(end, now, false); delay > 0 {
				t.Fatalf("rate %v: media at %v is held for %v", rate, end, delay)
			}
			clock.addArrival(end, now, false)
			if clock.paceOrigin.IsZero() {
				clock.startPacing(end, now)
			}
			isLive, _ := clock.startSegment(end-time.Second, now)
			age := now.Sub(clock.getCaptureTime(end, now))
			if !isLive || age < -200*time.Millisecond || age > maxLag+100*time.Millisecond {
				t.Fatalf("rate %v: media at %v has age %v, and isLive is %v", rate, end, age, isLive)
			}
		}
	}
}
