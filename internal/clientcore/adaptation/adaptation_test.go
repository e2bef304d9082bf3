package adaptation

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestConstantsEqualThoseOfTheBrowserPlayer(t *testing.T) {
	for file, constants := range map[string]map[string]float64{
		"stepdown.js": {
			"FIRST_HOLD_SECONDS": firstHoldSeconds, "MAX_HOLD_SECONDS": maxHoldSeconds,
			"START_HOLD_SECONDS":       startHoldSeconds,
			"REQUEST_ROUND_TRIP_COUNT": requestRoundTripCount, "MAX_REQUEST_SHARE": maxRequestShare,
			"MAX_DEFICIT_SECONDS": MaxDeficitSeconds, "MAX_WAIT_SECONDS": maxWaitSeconds,
			"MAX_LOAD_EXCESS_SECONDS": maxLoadExcessSeconds,
			"DEFICIT_DECAY":           deficitDecay, "USABLE_SHARE": usableRateShare,
			"BITRATE_WINDOW_SECONDS": bitrateWindowSeconds, "DECLARED_WEIGHT_SECONDS": declaredWeightSeconds,
		},
		"hlslibrary.js": {"MAX_PART_DEFICIT_SECONDS": MaxPartDeficitSeconds},
		"hlsparts.js": {
			"USABLE_SHARE": usableTimeShare, "MAX_DEFICIT": maxLoadDeficit,
			"MIN_FAST_SEGMENT_COUNT": minFastSegmentCount, "MAX_FAST_SEGMENT_TIME": maxFastSegmentTime,
			"MAX_FAST_ROUND_TRIP": maxFastRoundTrip,
		},
	} {
		source, err := os.ReadFile("../../../web/player/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for name, value := range constants {
			declaration := fmt.Sprintf("const %s = %g;", name, value)
			if !strings.Contains(string(source), declaration) {
				t.Errorf("%s lacks %q", file, declaration)
			}
		}
	}
}

var bitrates = []float64{400e3, 1200e3, 2560e3}

// playSegments reads segmentCount segments of the chosen rendition at linkBitrate, and returns the last choice.
func playSegments(policy *StepDownPolicy, segmentCount int, linkBitrate float64) int {
	const readCount = 10
	for range segmentCount {
		bitrate := bitrates[policy.ChooseIndex(bitrates)]
		for range readCount {
			policy.RecordRead(int(bitrate/8/readCount), bitrate/linkBitrate/readCount, bitrate, MaxDeficitSeconds)
		}
		policy.RecordMedia(int(bitrate/8), 1)
	}
	return policy.ChooseIndex(bitrates)
}

func TestStepDownFollowsTheLink(t *testing.T) {
	policy := NewStepDownPolicy()
	for _, step := range []struct {
		segmentCount int
		linkBitrate  float64
		expected     int
	}{{60, 3e6, 2}, {3, 2e6, 1}, {20, 20e6, 1}, {15, 20e6, 2}, {1, 1e6, 0}, {50, 20e6, 0}, {100, 20e6, 2}} {
		if index := playSegments(policy, step.segmentCount, step.linkBitrate); index != step.expected {
			t.Fatalf("%+v chose %d", step, index)
		}
	}
}

func TestOneLongWaitIsNoSlowLink(t *testing.T) {
	if NewStepDownPolicy().RecordRead(1000, 3, bitrates[2], MaxDeficitSeconds) {
		t.Error("one wait of 3 s lowered the rendition")
	}
}

func TestPartsAreGivenUpOnALongPathAndTakenUpAgain(t *testing.T) {
	var policy PartPolicy
	for _, loadTime := range []float64{0.14, 0.19} {
		for range 11 {
			policy.RecordPart(0.2, loadTime)
		}
		if policy.IsSuitable() != (loadTime < 0.15) {
			t.Fatalf("after requests of %g s, IsSuitable is %v", loadTime, policy.IsSuitable())
		}
	}
	for count := 1; count <= minFastSegmentCount; count++ {
		if policy.RecordSegment(0.1, 0.03); policy.IsSuitable() != (count == minFastSegmentCount) {
			t.Fatalf("after %d fast segments, IsSuitable is %v", count, policy.IsSuitable())
		}
	}
}

func TestStartLimitHoldsUntilThePathIsMeasured(t *testing.T) {
	for roundTrip, expected := range map[float64]int{0: 1, 0.18: 0} {
		policy := NewStepDownPolicy()
		policy.LimitStart(600e3)
		policy.SetRoundTrip(roundTrip)
		if index := playSegments(policy, startHoldSeconds-1, 2e6); index != 0 {
			t.Errorf("at a round trip of %g s, chose %d before the measurement, expected 0", roundTrip, index)
		}
		if index := playSegments(policy, 1, 2e6); index != expected {
			t.Errorf("at a round trip of %g s, chose %d, expected %d", roundTrip, index, expected)
		}
	}
}

func TestLoadsThatDriftBehindStepDown(t *testing.T) {
	for name, test := range map[string]struct {
		loadTimes []float64
		expected  int
	}{
		"in time":       {[]float64{0.8, 0.8, 0.8, 0.8, 0.8}, 2},
		"one failover":  {[]float64{0.5, 3, 0.5, 0.5, 3}, 2},
		"slightly slow": {[]float64{0.9, 0.9, 0.9, 0.9, 0.9}, 1},
	} {
		policy := NewStepDownPolicy()
		policy.SetRoundTrip(0.19)
		playSegments(policy, 1, 20e6)
		for _, loadTime := range test.loadTimes {
			policy.RecordLoad(loadTime, 1)
		}
		if index := policy.ChooseIndex(bitrates); index != test.expected {
			t.Errorf("%s: chose %d, expected %d", name, index, test.expected)
		}
	}
}
