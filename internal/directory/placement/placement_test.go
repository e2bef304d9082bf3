package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func makeInput(preference Preference, rates ...float64) *Input {
	input := &Input{Groups: make([][2]string, 256), ExpiryLimit: 64, SpreadLimit: 64, RebalanceLimit: 64}
	addRelays(input, preference, rates...)
	return input
}

func addRelays(input *Input, preference Preference, rates ...float64) {
	for _, rate := range rates {
		id := fmt.Sprint("r", len(input.Relays))
		input.Relays = append(input.Relays, Relay{ID: id, Preference: preference, Condition: Usable, LinkRate: rate, Domain: id})
	}
}

// applyRound applies one plan, checks that holders are distinct and usable, and returns the number of moves.
func applyRound(t *testing.T, input *Input) int {
	t.Helper()
	moves := PlanMoves(*input)
	for _, move := range moves {
		if move.Holder != "" && !slices.ContainsFunc(input.Relays, func(r Relay) bool { return r.ID == move.Holder && r.Condition == Usable }) {
			t.Fatalf("move %+v selects a relay that is not usable", move)
		}
		if move.Stream != "" {
			stream := &input.HotStreams[0]
			if move.Index == len(stream.Holders) {
				stream.Holders = append(stream.Holders, "")
			}
			stream.Holders[move.Index] = move.Holder
			continue
		}
		if move.Holder != "" && input.Groups[move.Group][1-move.Index] == move.Holder {
			t.Fatalf("move %+v gives one relay both slots", move)
		}
		input.Groups[move.Group][move.Index] = move.Holder
	}
	return len(moves)
}

// planUntilStable applies plans until none is left and returns the slot count of each holder.
func planUntilStable(t *testing.T, input *Input) map[string]int {
	t.Helper()
	for round := 0; applyRound(t, input) > 0; round++ {
		if round == 100 {
			t.Fatal("no fixed point after 100 rounds")
		}
	}
	counts := map[string]int{}
	for _, holders := range input.Groups {
		counts[holders[0]]++
		counts[holders[1]]++
	}
	return counts
}

func TestSharesFollowLinkRatesAfterRandomChanges(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		input, totalRate := makeInput(Edge, 100, 100, 100), 0.0
		for range 5 + random.IntN(30) {
			rate := float64(100 + 50*random.IntN(3))
			addRelays(input, Central, rate)
			totalRate += rate
			input.Relays[random.IntN(len(input.Relays))].Condition = Condition(random.IntN(5))
			input.FirstGroup = random.IntN(256)
			applyRound(t, input)
		}
		for index := range input.Relays {
			input.Relays[index].Condition = Usable
		}
		counts := planUntilStable(t, input)
		for _, relay := range input.Relays[3:] {
			if share := 512 * relay.LinkRate / totalRate; math.Abs(float64(counts[relay.ID])-share) > 2 {
				t.Fatalf("seed %d: %s has %d slots, expected %.1f", seed, relay.ID, counts[relay.ID], share)
			}
		}
		if counts[""]+counts["r0"]+counts["r1"]+counts["r2"] != 0 {
			t.Fatalf("seed %d: slots are vacant or on edges: %v", seed, counts)
		}
	}
}

func TestMoveRatesDependOnCondition(t *testing.T) {
	for condition, expected := range map[Condition]int{Removed: 128, Draining: 128, Expired: 10, Unconfirmed: 0} {
		input := makeInput(Central, 1, 1, 1, 1)
		planUntilStable(t, input)
		input.Relays[0].Condition, input.ExpiryLimit, input.RebalanceLimit = condition, 10, 0
		if moveCount := applyRound(t, input); moveCount != expected {
			t.Errorf("condition %d: %d moves, expected %d", condition, moveCount, expected)
		}
	}
}

func TestEveryGroupReturnsToTheCentralTierAtTheExpiryRate(t *testing.T) {
	input := makeInput(Cloud, 1, 1)
	planUntilStable(t, input)
	addRelays(input, Central, 1, 1, 1)
	input.RebalanceLimit = 0
	for range len(input.Groups) / input.ExpiryLimit {
		applyRound(t, input)
	}
	for group, holders := range input.Groups {
		if centralCount := len(slices.DeleteFunc(holders[:], func(id string) bool { return id == "r0" || id == "r1" })); centralCount != 1 {
			t.Fatalf("group %d has %d central holders, expected 1", group, centralCount)
		}
	}
}

func TestSilenceOfAllRelaysMovesNothing(t *testing.T) {
	input := makeInput(Central, 1, 1, 1)
	planUntilStable(t, input)
	for index := range input.Relays {
		input.Relays[index].Condition = Expired
	}
	if moveCount := applyRound(t, input); moveCount != 0 {
		t.Fatalf("%d moves, expected none", moveCount)
	}
}

func TestFallbackUsesFewRelaysOfTheNextTier(t *testing.T) {
	input := makeInput(Central, 1)
	addRelays(input, Edge, slices.Repeat([]float64{5}, 600)...)
	if counts := planUntilStable(t, input); counts["r0"] != 256 || len(counts) != 1+fallbackCount {
		t.Fatalf("slot counts %v, expected 256 on the central relay and the rest on %d edges", counts, fallbackCount)
	}
	addRelays(input, Cloud, 2)
	if counts := planUntilStable(t, input); counts["r0"] != 256 || counts["r601"] != 256 {
		t.Fatalf("slot counts %v, expected only the central and the cloud relay", counts)
	}
}

func TestPartnersAreSpread(t *testing.T) {
	input := makeInput(Central, 1, 1, 1, 1)
	planUntilStable(t, input)
	pairCounts := map[[2]string]int{}
	for _, holders := range input.Groups {
		pairCounts[[2]string{min(holders[0], holders[1]), max(holders[0], holders[1])}]++
	}
	for pair, count := range pairCounts {
		if count > 64 {
			t.Errorf("pair %v shares %d of 256 groups, expected about 43", pair, count)
		}
	}
}

func TestExtraSlotsFollowFanOut(t *testing.T) {
	input := makeInput(Central, 100, 100, 100, 100)
	addRelays(input, Cloud, 100, 100)
	input.HotStreams = []HotStream{{Name: "star", Group: 7}}
	for _, step := range []struct {
		fanOutRate float64
		expected   int
	}{{29, 0}, {31, 1}, {20, 1}, {190, 2}, {240, 3}, {1000, 4}, {12, 1}, {0, 0}} {
		input.HotStreams[0].FanOutRate = step.fanOutRate
		planUntilStable(t, input)
		holders := slices.Concat(input.Groups[7][:], input.HotStreams[0].Holders)
		holders = slices.Compact(slices.Sorted(slices.Values(append(holders, ""))))
		if extraCount := len(holders) - 3; extraCount != step.expected {
			t.Fatalf("fan-out %v: distinct holders %q, expected %d extra", step.fanOutRate, holders[1:], step.expected)
		}
	}
}
