package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestUpgradeBacklogIsWithinAnEighthOfItsSessions(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		sessions := make([]WaitingUpgrade, 200+random.IntN(200))
		for index := range sessions {
			age := time.Duration(random.ExpFloat64() * float64(10*time.Second))
			sessions[index] = WaitingUpgrade{StartedAt: start.Add(-age), Rate: float64(1000 + random.IntN(2000))}
		}
		sumBefore := func(limit time.Time) (rate float64) {
			for _, session := range sessions {
				if session.StartedAt.Before(limit) {
					rate += session.Rate
				}
			}
			return rate
		}
		upgradedBefore := start.Add(-20 * time.Second)
		backlog, total := computeUpgradeBacklog(slices.Clone(sessions), upgradedBefore), sumBefore(start)
		end := start.Add(time.Second)
		for limit := upgradedBefore.Add(-time.Millisecond); limit.Before(end); limit = limit.Add(time.Second) {
			got, expected := backlog.SumRateBefore(limit.UnixMilli()), max(sumBefore(limit), sumBefore(upgradedBefore))
			if math.Abs(got-expected) > total/8 {
				t.Fatalf("seed %d: SumRateBefore(%v) = %.0f, expected %.0f of %.0f", seed, limit, got, expected, total)
			}
		}
		if got := backlog.SumRateBefore(start.Add(time.Second).UnixMilli()); got != total {
			t.Fatalf("seed %d: the whole backlog is %.0f, expected %.0f", seed, got, total)
		}
	}
}
