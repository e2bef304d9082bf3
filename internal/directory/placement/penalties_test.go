package placement

import (
	"fmt"
	"slices"
	"testing"
)

func TestPenalizedHolderLosesSlotsByItsLevel(t *testing.T) {
	for _, test := range []struct {
		level         float64
		mayEvict      bool
		expectedCount int
	}{{1, true, 127}, {2, true, 0}, {2, false, 127}} {
		input := makeInput(Central, 100, 100, 100, 100)
		planUntilStable(t, input)
		group := slices.IndexFunc(input.Groups, func(holders [2]string) bool { return holders[0] == "r0" })
		input.HotStreams = []HotStream{{Name: "star", Group: group, FanOutRate: 40}}
		input.Relays[0].IsPenalized, input.Relays[0].FaultLevel, input.MayEvict = true, test.level, test.mayEvict
		if count := planUntilStable(t, input)["r0"]; count != test.expectedCount {
			t.Errorf("%+v: the penalized relay has %d slots", test, count)
		}
		if slices.Contains(input.HotStreams[0].Holders, "r0") {
			t.Errorf("%+v: the penalized relay has an extra slot", test)
		}
		input.Relays[0].IsPenalized = false
		if count := planUntilStable(t, input)["r0"]; count < 126 {
			t.Errorf("%+v: the relay has %d slots after its penalty, expected about 128", test, count)
		}
	}
}

func TestPenalizedRelayIsTheLastSuccessor(t *testing.T) {
	input := makeInput(Central, 1, 1, 1)
	planUntilStable(t, input)
	input.Relays[0].Condition = Removed
	input.Relays[1].IsPenalized, input.Relays[1].FaultLevel, input.MayEvict = true, 3, true
	if counts := planUntilStable(t, input); counts["r1"] != 256 || counts["r2"] != 256 {
		t.Errorf("slot counts %v, expected two holders for every group", counts)
	}
}

func TestEveryGroupKeepsAHolderWithoutAPenalty(t *testing.T) {
	input := makeInput(Central, 1, 1, 1, 1)
	planUntilStable(t, input)
	input.Relays[0].IsPenalized, input.Relays[1].IsPenalized = true, true
	planUntilStable(t, input)
	for group, holders := range input.Groups {
		if max(holders[0], holders[1]) < "r2" {
			t.Fatalf("group %d has the holders %q, which both have a penalty", group, holders)
		}
	}
}

func TestHotGroupAvoidsARelayWhosePenaltyHasEnded(t *testing.T) {
	input := makeInput(Central, 100, 100, 100, 100)
	planUntilStable(t, input)
	input.Relays[0].IsPenalized, input.Relays[0].FaultLevel, input.MayEvict = true, 2, true
	planUntilStable(t, input)
	const hotGroupCount = 32
	for group := range hotGroupCount {
		input.HotStreams = append(input.HotStreams, HotStream{Name: fmt.Sprint("star-", group), Group: group})
	}
	input.Relays[0].IsPenalized = false
	if count := planUntilStable(t, input)["r0"]; count < 120 {
		t.Errorf("the relay has %d slots after its penalty, expected about 128", count)
	}
	for group, holders := range input.Groups[:hotGroupCount] {
		if slices.Contains(holders[:], "r0") {
			t.Errorf("hot group %d has the holders %q, expected none with a recent fault", group, holders)
		}
	}
}
