package healthscore

import (
	"math/rand/v2"
	"testing"
	"time"
)

var startTime = time.Unix(1000, 0)

// measurePenalty returns how long after now the factor stays below 1.
func measurePenalty(s *Score, now time.Time) (duration time.Duration) {
	for s.GetFactor(now.Add(duration)) < 1 {
		duration += 100 * time.Millisecond
	}
	return duration
}

func TestPenaltyDoublesWithEachRelapseAndIsForgotten(t *testing.T) {
	var s Score
	now := startTime
	for _, expectedSeconds := range []time.Duration{10, 20, 40, 80, 160, 320, 320} {
		now = now.Add(6 * time.Second)
		if isNew := s.RecordFault(now); !isNew || measurePenalty(&s, now) != expectedSeconds*time.Second {
			t.Fatalf("the penalty is %v, expected %d s", measurePenalty(&s, now), expectedSeconds)
		}
	}
	now = now.Add(320*time.Second + MaxLevel*levelDecayTime)
	if s.RecordFault(now); measurePenalty(&s, now) != BasePenalty {
		t.Errorf("after a long time the penalty is %v, expected %v", measurePenalty(&s, now), BasePenalty)
	}
}

func TestContinuousEvidenceIsOneFault(t *testing.T) {
	var s Score
	now := startTime
	for index := range 60 {
		now = now.Add(time.Second)
		if isNew := s.RecordFault(now); isNew != (index == 0) {
			t.Fatalf("evidence %d is a new fault: %v", index, isNew)
		}
	}
	if duration := measurePenalty(&s, now); duration != BasePenalty {
		t.Errorf("the penalty is %v, expected %v", duration, BasePenalty)
	}
}

func TestOnlyTheLatestFaultIsRevoked(t *testing.T) {
	var s Score
	s.RecordFault(startTime)
	now := startTime.Add(4 * time.Second)
	s.RecordFault(now)
	if s.RevokeFault(now) || !s.RevokeFault(startTime.Add(-time.Second)) || s.RevokeFault(startTime.Add(-time.Second)) {
		t.Error("expected one revocation, and only of a fault after the given time")
	}
	if duration := measurePenalty(&s, now); duration != 6*time.Second || s.IsSteady(now) {
		t.Errorf("the penalty is %v, expected the rest of the first and an unsteady node", duration)
	}
}

func TestFactorRisesBetweenRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var s Score
		now, previous := startTime, 1.0
		for range 300 {
			now = now.Add(time.Duration(random.ExpFloat64() * float64(3*time.Second)))
			factor, level := s.GetFactor(now), s.GetLevel(now)
			if factor < previous || factor > 1 || level < 0 || level > MaxLevel {
				t.Fatalf("seed %d: factor %v after %v, at level %v", seed, factor, previous, level)
			}
			if previous = factor; random.IntN(10) == 0 {
				s.RecordFault(now)
				if previous = s.GetFactor(now); previous != 0 || s.GetLevel(now) < level {
					t.Fatalf("seed %d: factor %v and level %v after a fault at level %v", seed, previous, s.GetLevel(now), level)
				}
			}
		}
	}
}
