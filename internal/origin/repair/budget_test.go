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
		attachedRate float64
		expectedRate float64
	}{{0, 0, 600, 360}, {time.Second, 100, 0, 260}, {time.Second, 500, 0, 460}, {time.Millisecond, 900, 0, 460}, {time.Second, 900, 0, 10}} {
		now = now.Add(step.elapsed)
		budget.AddBroadcast(step.attachedRate)
		budget.AddLiveBytes(step.liveBytes)
		if rate := budget.GetSpareRate(now); math.Abs(rate-step.expectedRate) > 1e-6 {
			t.Fatalf("%+v: got %v", step, rate)
		}
	}
}
