package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// makeHalls returns central relays of equal rate, whose halls are the letters of halls.
func makeHalls(halls string) *Input {
	input := makeInput(Central)
	for index, hall := range halls {
		addRelays(input, Central, 100)
		input.Relays[index].Domain = string(hall)
	}
	return input
}

func countUnspreadGroups(input *Input, getUnit func(Relay) string) (count int) {
	units := map[string]string{}
	for _, relay := range input.Relays {
		units[relay.ID] = getUnit(relay)
	}
	for _, holders := range input.Groups {
		if units[holders[0]] == units[holders[1]] {
			count++
		}
	}
	return count
}

func getDomain(relay Relay) string { return relay.Domain }

func TestHoldersSpanHallsAfterRandomChanges(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		halls, hallSizes := "ab", map[string]float64{}
		for range random.IntN(12) {
			halls += string("ab"[random.IntN(2)])
		}
		input := makeHalls(halls)
		for range 20 {
			input.Relays[random.IntN(len(input.Relays))].Condition = Condition(random.IntN(5))
			input.FirstGroup = random.IntN(256)
			applyRound(t, input)
		}
		for index, relay := range input.Relays {
			input.Relays[index].Condition = Usable
			hallSizes[relay.Domain]++
		}
		counts := planUntilStable(t, input)
		if count := countUnspreadGroups(input, getDomain); count > 0 {
			t.Fatalf("seed %d: %d groups have both holders in one of the halls %q", seed, count, halls)
		}
		for _, relay := range input.Relays {
			if share := 256 / hallSizes[relay.Domain]; math.Abs(float64(counts[relay.ID])-share) > 2 {
				t.Fatalf("seed %d: %s has %d slots, expected %.1f", seed, relay.ID, counts[relay.ID], share)
			}
		}
	}
}

func TestSuccessorOfFailedHolderIsInItsHall(t *testing.T) {
	input := makeHalls("abababab")
	planUntilStable(t, input)
	input.Relays[0].Condition, input.SpreadLimit, input.RebalanceLimit = Removed, 0, 0
	applyRound(t, input)
	if count := countUnspreadGroups(input, getDomain); count > 0 {
		t.Fatalf("%d groups have both holders in one hall", count)
	}
}

func TestReturningHallGetsSlotsAtTheSpreadLimit(t *testing.T) {
	input := makeHalls("abab")
	input.Relays[1].Condition, input.Relays[3].Condition = Expired, Expired
	if counts := planUntilStable(t, input); counts["r0"] != 256 || counts["r2"] != 256 {
		t.Fatalf("slot counts %v, expected both slots of each group in hall a", counts)
	}
	input.Relays[1].Condition, input.Relays[3].Condition = Usable, Usable
	input.SpreadLimit, input.RebalanceLimit = 4, 0
	for expected := 252; expected >= 0; expected -= 4 {
		applyRound(t, input)
		if count := countUnspreadGroups(input, getDomain); count != expected {
			t.Fatalf("%d groups have both holders in one hall, expected %d", count, expected)
		}
	}
}

func TestHoldersSpanRacksWithinOneHall(t *testing.T) {
	input := makeHalls("aaaaaa")
	for index := range input.Relays {
		input.Relays[index].Rack = fmt.Sprint(index / 2)
	}
	planUntilStable(t, input)
	if count := countUnspreadGroups(input, func(relay Relay) string { return relay.Rack }); count > 0 {
		t.Fatalf("%d groups have both holders in one rack", count)
	}
}

func TestEdgesThatHoldSlotsSpanRegions(t *testing.T) {
	input := makeInput(Edge)
	for index := range 60 {
		addRelays(input, Edge, 100)
		input.Relays[index].Domain = fmt.Sprint(index / 50)
	}
	planUntilStable(t, input)
	if count := countUnspreadGroups(input, getDomain); count > 0 {
		t.Fatalf("%d groups have both holders in one region", count)
	}
}

func TestExtraHoldersAlternateBetweenHalls(t *testing.T) {
	for index := range 20 {
		input := makeHalls("aaaabbbb")
		input.HotStreams = []HotStream{{Name: fmt.Sprint("star", index), Group: index, FanOutRate: 55}}
		planUntilStable(t, input)
		if holders := input.HotStreams[0].Holders; len(holders) != 2 || (holders[0] < "r4") == (holders[1] < "r4") {
			t.Fatalf("the extra holders are %q, expected one in each hall", holders)
		}
	}
}
