package forwarding

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// fixedCapacity admits up to limit, and any replacement.
type fixedCapacity struct{ limit, reserved float64 }

func (*fixedCapacity) PickFallbacks() []string { return nil }

func (c *fixedCapacity) Admit(request Request) Decision {
	cost := request.Cost
	if !request.IsReplacement && c.reserved+cost > c.limit {
		return Decision{}
	}
	c.reserved += cost
	resize := func(next float64) { c.reserved, cost = c.reserved+next-cost, next }
	return Decision{Admit: true, Resize: resize, Release: func() { resize(0) }}
}

func TestNextEpochNeedsOnlyItsIncrease(t *testing.T) {
	for cost, isAdmitted := range map[float64]bool{4: true, 8: true, 10: true, 11: false} {
		capacity, first, next := &fixedCapacity{limit: 10}, new(reservation), new(reservation)
		first.admit(capacity, Request{Cost: 8}, nil)
		expected := 8.0
		if isAdmitted {
			expected = max(cost, 8)
		}
		if next.admit(capacity, Request{Cost: cost}, first).Admit != isAdmitted || capacity.reserved != expected {
			t.Errorf("cost %v: %v is reserved, expected %v and admission %v",
				cost, capacity.reserved, expected, isAdmitted)
		}
	}
}

func TestEveryOpenEpochStaysCovered(t *testing.T) {
	for seed := range uint64(500) {
		random, capacity := rand.New(rand.NewPCG(seed, 0)), &fixedCapacity{limit: 40}
		var open []*reservation
		for range 30 {
			var chosen *reservation
			if len(open) > 0 {
				chosen = open[random.IntN(len(open))]
			}
			if added := new(reservation); chosen != nil && random.IntN(2) == 0 {
				chosen.release()
				open = slices.DeleteFunc(open, func(other *reservation) bool { return other == chosen })
			} else if added.admit(capacity, Request{Cost: float64(1 + random.IntN(10))}, chosen).Admit {
				open = append(open, added)
			}
			highest, sum := 0.0, 0.0
			for _, held := range open {
				highest, sum = max(highest, held.cost), sum+held.cost
			}
			if capacity.reserved < highest || capacity.reserved > sum {
				t.Fatalf("seed %d: %v is reserved, expected %v to %v", seed, capacity.reserved, highest, sum)
			}
		}
	}
}
