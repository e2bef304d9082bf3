// Package healthscore remembers the faults of nodes, so that one which has failed its clients gets new ones only as
// fast as it proves itself. Score is the memory, Monitor applies it to a relay's own evidence, and Assess compares the
// relays of a cluster. The package is pure: callers pass the time.
package healthscore

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// BasePenalty is how long the penalty of level 1 lasts after the fault. Each further level doubles it.
	BasePenalty = 4 * timing.SteadyTime
	// MaxLevel bounds a penalty at 320 s.
	MaxLevel = 6
	// levelDecayTime is the time in which the level falls by 1, once the penalty has ended.
	levelDecayTime = time.Minute
	// Evidence that follows the previous within episodeGap belongs to the same fault.
	episodeGap = 2 * time.Second
	// The factor is 0 for ejectedShare of a penalty. It then doubles slowStartDoublings times, up to 1.
	ejectedShare       = 0.25
	slowStartDoublings = 5
)

// penalty is the state after one fault.
type penalty struct {
	level   float64
	faultAt time.Time // of the fault's latest evidence
}

func (p penalty) getDuration() time.Duration {
	if p.level == 0 {
		return 0
	}
	return time.Duration(float64(BasePenalty) * math.Exp2(p.level-1))
}

// Score is the health of one node. The zero value is a node without a fault.
type Score struct {
	current, previous penalty
	endsAt            time.Time // of current
	disturbedAt       time.Time
}

// RecordDisturbance notes trouble for which the node is not blamed. It only makes the node unsteady.
func (s *Score) RecordDisturbance(at time.Time) {
	if at.After(s.disturbedAt) {
		s.disturbedAt = at
	}
}

// RecordFault notes that the node has failed its clients. It reports whether that is a new fault, which raises the
// level by 1. Further evidence of the same fault only restarts the penalty.
func (s *Score) RecordFault(now time.Time) (isNew bool) {
	s.RecordDisturbance(now)
	if isNew = s.current.level == 0 || now.Sub(s.current.faultAt) > episodeGap; isNew {
		level := min(s.GetLevel(now)+1, MaxLevel)
		s.previous, s.current.level = s.current, level
	}
	s.current.faultAt = now
	s.endsAt = now.Add(s.current.getDuration())
	return isNew
}

// RevokeFault undoes the latest fault if it has evidence after since, and reports whether it did.
func (s *Score) RevokeFault(since time.Time) bool {
	if s.current == s.previous || !s.current.faultAt.After(since) {
		return false
	}
	s.current = s.previous
	s.endsAt = s.current.faultAt.Add(s.current.getDuration())
	return true
}

// GetDisturbanceTime returns the time of the latest fault or disturbance.
func (s *Score) GetDisturbanceTime() time.Time { return s.disturbedAt }

// IsSteady reports whether the latest fault or disturbance is at least timing.SteadyTime old. Until then the node
// proves nothing by being punctual.
func (s *Score) IsSteady(now time.Time) bool {
	return s.disturbedAt.IsZero() || now.Sub(s.disturbedAt) >= timing.SteadyTime
}

// IsPenalized reports whether GetFactor is below 1.
func (s *Score) IsPenalized(now time.Time) bool { return now.Before(s.endsAt) }

// GetLevel returns the number of recent faults, from 0 to MaxLevel.
func (s *Score) GetLevel(now time.Time) float64 {
	return max(s.current.level-max(now.Sub(s.endsAt), 0).Seconds()/levelDecayTime.Seconds(), 0)
}

// GetRemainingShare returns the share of the penalty, from 0 to 1, that has yet to pass.
func (s *Score) GetRemainingShare(now time.Time) float64 {
	if !s.IsPenalized(now) {
		return 0
	}
	return s.endsAt.Sub(now).Seconds() / s.current.getDuration().Seconds()
}

// GetFactor returns the share of its capacity, from 0 to 1, for which the node is trusted.
func (s *Score) GetFactor(now time.Time) float64 {
	remainingShare := s.GetRemainingShare(now)
	if remainingShare > 1-ejectedShare {
		return 0
	}
	return math.Exp2(-slowStartDoublings * remainingShare / (1 - ejectedShare))
}
