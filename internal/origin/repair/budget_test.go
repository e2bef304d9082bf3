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
	}{{250 * time.Millisecond, 0, 600, 360}, {750 * time.Millisecond, 450, 0, 360}, {time.Second, 500, 0, 460}, {time.Millisecond, 900, 0, 460}, {time.Second, 900, 0, 10}} {
		now = now.Add(step.elapsed)
		budget.AddBroadcast(step.attachedRate, now)
		budget.AddLiveBytes(step.liveBytes)
		if rate := budget.GetSpareRate(now); math.Abs(rate-step.expectedRate) > 1e-6 {
			t.Fatalf("%+v: got %v", step, rate)
		}
	}
}

func TestRequestIsSizedByTheSpareRate(t *testing.T) {
	for _, test := range []struct {
		rate                      float64
		recordSize, expectedCount int
	}{{35e3, 11e3, 1}, {880e3, 11e3, 20}, {1e9, 11e3, maxFetchRecords}, {1e9, 0, 1}} {
		if count := getFetchRecordCount(test.rate, test.recordSize); count != test.expectedCount {
			t.Errorf("%+v: got %d", test, count)
		}
	}
}
