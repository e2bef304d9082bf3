package repair

import (
	"math"
	"testing"
	"time"
)

func TestSpareRateFollowsLiveTraffic(t *testing.T) {
	now := time.Unix(0, 0)
	budget := NewBudget(1000, now)
	for _, step := range []struct {
		elapsed      time.Duration
		liveBytes    int
		expectedRate float64
	}{{0, 0, 110}, {time.Second, 0, 960}, {time.Second, 600, 360}, {time.Millisecond, 900, 360}, {time.Second, 900, 10}} {
		now = now.Add(step.elapsed)
		budget.AddLiveBytes(step.liveBytes)
		if rate := budget.GetSpareRate(now); math.Abs(rate-step.expectedRate) > 1e-6 {
			t.Fatalf("%+v: got %v", step, rate)
		}
	}
}
