package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// After a fault that all broadcasters share, their backlogs arrive together, and would fill the halls' links for many times
// the length of the fault. Only the most watched streams then catch up. The others' late segments are stored later.
const (
	// maxCatchUpAge is the lateness from which a chunk is backlog.
	maxCatchUpAge = 750 * time.Millisecond
	// The streams that catch up cost at most catchUpSpareShare of the halls' spare ingress, which so clears 3 s in 1 s.
	catchUpSpareShare = 1.0 / 3
	// A hall is idle during the fault, so Shard.spareRatio rises by only spareRatioRise in a tick.
	spareRatioRise = 0.02
	maxSpareRatio  = 1 / catchUpSpareShare
)

// limitCatchUp decides for each session whether its backlog is forwarded live. Unless isShared, it always is.
func (s *Shard) limitCatchUp(isShared bool) {
	type rankedSession struct {
		*Session
		priority float64
	}
	var ranked []rankedSession
	for _, session := range s.appendSessions(nil) {
		session.mutex.Lock()
		ranked = append(ranked, rankedSession{session, live.ComputePriority(session.audience, session.cost)})
		session.mutex.Unlock()
	}
	slices.SortStableFunc(ranked, func(a, b rankedSession) int { return cmp.Compare(b.priority, a.priority) })
	allowance := s.getCatchUpAllowance()
	for _, session := range ranked {
		session.mutex.Lock()
		session.skipsBacklog = isShared && allowance <= 0
		session.mutex.Unlock()
		allowance -= session.cost
	}
}

// getCatchUpAllowance returns the cost of the sessions that may catch up. It goes by the spare ingress from before the fault.
func (s *Shard) getCatchUpAllowance() float64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return max(catchUpSpareShare*s.spareRatio*s.cost, 1)
}

// isBacklogLocked reports whether the session skips chunk, which is lateness behind. It skips to the end of the segment.
func (r *receiver) isBacklogLocked(chunk *segment.Chunk, lateness time.Duration) bool {
	r.isSkipping = r.isSkipping && chunk.Offset > 0 || r.session.skipsBacklog && lateness > maxCatchUpAge
	return r.isSkipping
}
