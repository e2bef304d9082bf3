package chaos

import (
	"reflect"
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

func forEachScenario(t *testing.T, check func(*scenario.Scenario)) {
	for _, size := range []Size{Full, Short} {
		for seed := range int64(200) {
			if check(GenerateScenario(seed, size)); t.Failed() {
				t.Fatalf("seed %d, size %+v", seed, size)
			}
		}
	}
}

func TestSavedFileReproducesTheScenario(t *testing.T) {
	forEachScenario(t, func(generated *scenario.Scenario) {
		data, err := generated.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := scenario.Parse(generated.Name, data)
		if err != nil {
			t.Fatal(err)
		}
		if len(generated.Faults) == 0 || !reflect.DeepEqual(parsed.Faults, generated.Faults) {
			t.Errorf("parsed faults = %+v, expected %+v and at least one", parsed.Faults, generated.Faults)
		}
	})
}

func TestEvenSeedsFailOneNodeAtATime(t *testing.T) {
	forEachScenario(t, func(s *scenario.Scenario) {
		if IsOverlapping(s.Seed) {
			return
		}
		previousEndS := 0.0
		for _, fault := range s.Faults {
			if fault.AtS <= previousEndS {
				t.Errorf("fault at %v s starts before %v s", fault.AtS, previousEndS)
			}
			previousEndS = fault.AtS + fault.ForS + fault.WithinS
			if fault.RestartAfterS != nil {
				previousEndS += *fault.RestartAfterS
			}
			if fault.Repeat != nil {
				previousEndS += float64(fault.Repeat.Count) * fault.Repeat.EveryS
			}
			mayMiss := fault.Action == scenario.ActionTakeover || fault.Action == scenario.ActionThrottle
			if fault.MayShed || fault.MaxMissed > 0 && !mayMiss {
				t.Errorf("fault %+v allows misses", fault)
			}
		}
	})
}

func TestOneCopyOfAllDataSurvives(t *testing.T) {
	forEachScenario(t, func(s *scenario.Scenario) {
		halls, directoryLossCount := map[string]bool{}, 0
		for _, fault := range s.Faults {
			if fault.Disk != scenario.DiskEmpty && fault.Disk != scenario.DiskOld {
				continue
			}
			if fault.Target.Tier == scenario.TierOrigin {
				halls[fault.Target.Hall] = true
			} else {
				directoryLossCount += fault.Target.CountSelected(s.Topology.Directory.Replicas)
			}
		}
		if len(halls) > 1 || halls[""] || directoryLossCount > 1 {
			t.Errorf("disks are lost in halls %v and on %d directory replicas", halls, directoryLossCount)
		}
	})
}

func TestKilledBroadcasterIsNeverTheOnlyTarget(t *testing.T) {
	forEachScenario(t, func(s *scenario.Scenario) {
		restartS := 0.0
		for _, fault := range s.Faults {
			if fault.Target.Tier != scenario.TierBroadcaster {
				continue
			}
			if fault.Target.Channel != "" && fault.AtS <= restartS {
				t.Errorf("%s at %v s targets a broadcaster that may be killed until %v s", fault.Action, fault.AtS, restartS)
			}
			if fault.Action == scenario.ActionKill {
				restartS = max(restartS, fault.AtS+*fault.RestartAfterS)
			}
		}
	})
}

func TestOnlyOverlappingRunsMayMissSegments(t *testing.T) {
	for _, test := range []struct {
		seed         int64
		violation    verify.Violation
		onTimeCount  int64
		failureCount int
	}{
		{2, verify.MissedSegment, 1, 1},
		{1, verify.MissedSegment, 1, 0},
		{1, verify.EarlyAck, 1, 1},
		{1, verify.MissedSegment, 0, 1},
	} {
		verdict := &verify.Report{Seed: test.seed, Violations: map[verify.Violation]int64{test.violation: 1}}
		verdict.Details.SegmentsOnTime = test.onTimeCount
		if failures := ListFailures(verdict); len(failures) != test.failureCount {
			t.Errorf("%+v: failures = %q", test, failures)
		}
	}
}

func TestEveryOddSeedLosesARegion(t *testing.T) {
	forEachScenario(t, func(s *scenario.Scenario) {
		isRegionLoss := func(fault scenario.Fault) bool { return fault.Target.Region != "" && fault.MayLower }
		if hasLoss := slices.ContainsFunc(s.Faults, isRegionLoss); hasLoss != IsOverlapping(s.Seed) {
			t.Errorf("the schedule loses a region: %v, expected that only with overlapping faults", hasLoss)
		}
	})
}

func TestEveryFourthSeedLosesAHall(t *testing.T) {
	forEachScenario(t, func(s *scenario.Scenario) {
		isHallLoss := func(fault scenario.Fault) bool {
			return fault.Target.Tier == scenario.TierCentral && fault.Target.Hall != ""
		}
		if hasLoss := slices.ContainsFunc(s.Faults, isHallLoss); hasLoss != (s.Seed%4 == 3) {
			t.Errorf("the schedule loses a hall: %v, expected that for seeds 3 modulo 4", hasLoss)
		}
	})
}
