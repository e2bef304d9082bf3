package forwarding

import (
	"math/rand/v2"
	"testing"
	"time"
)

// countOffers returns the handoffs that one broadcaster is offered in a minute, and whether the first came at once.
func countOffers(getPath func(tick int) pathState) (count int, isImmediate bool) {
	random := rand.New(rand.NewPCG(1, 0))
	var filter pathFilter
	var schedule handoffSchedule
	for tick := range int(time.Minute / TickInterval) {
		now := time.Unix(0, 0).Add(time.Duration(tick) * TickInterval)
		if schedule.isDue(filter.apply(getPath(tick), now), now, random) {
			count, isImmediate = count+1, isImmediate || tick == 0
		}
	}
	return count, isImmediate
}

func TestHandoffOffersArePromptButBounded(t *testing.T) {
	for name, getPath := range map[string]func(int) pathState{
		"lost":     func(int) pathState { return pathLost },
		"slow":     func(int) pathState { return pathSlow },
		"flapping": func(tick int) pathState { return []pathState{pathSlow, pathGood, pathLost, pathGood}[tick%4] },
	} {
		if count, isImmediate := countOffers(getPath); !isImmediate || count < 5 || count > int(time.Minute/repeatedOfferDelay) {
			t.Errorf("%s: %d offers, the first immediate: %v; expected an immediate one, then at most one per %v", name, count, isImmediate, repeatedOfferDelay)
		}
	}
}

func TestSaturatedHallCausesNoHandoff(t *testing.T) {
	saturated, dip := classifyPath(time.Second, 10, 1000), classifyPath(time.Second, 200, 1000)
	if count, _ := countOffers(func(tick int) pathState { return []pathState{saturated, dip, dip, pathLost}[tick%4] }); count != 0 || dip != pathSlow {
		t.Errorf("%d offers, and a dip alone is %v; expected 0 and slow", count, dip)
	}
}

func TestRecentMoveDelaysHandoffFromLostPathOnlyBriefly(t *testing.T) {
	movedAt, random := time.Unix(0, 0), rand.New(rand.NewPCG(1, 0))
	schedule := handoffSchedule{movedAt: movedAt}
	lostAt := movedAt.Add(moveHoldoff / 2)
	if schedule.isDue(pathLost, lostAt, random) || !schedule.isDue(pathLost, lostAt.Add(lostPathOfferDelay), random) {
		t.Errorf("expected no offer at once, and one after %v", lostPathOfferDelay)
	}
}
