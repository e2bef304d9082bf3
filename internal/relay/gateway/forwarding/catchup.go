package forwarding

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// After a fault that all broadcasters share, their backlogs arrive together, and would fill the halls' links
// for many times the length of the fault. Only the most watched streams then catch up. The others' late
// segments are stored later.
const (
	// A chunk is backlog from the lateness that the spare ingress clears in catchUpTime, within these bounds.
	minBacklogLateness = 750 * time.Millisecond
	maxBacklogLateness = 1500 * time.Millisecond
	catchUpTime        = 3 * time.Second
	// Only the maxSkipCount segments that follow a punctual one are skipped. One that is forwarded late counts among
	// them, since a link of the tree may drop it.
	maxSkipCount = 2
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
		rank live.Rank
	}
	var ranked []rankedSession
	for _, session := range s.appendSessions(nil) {
		session.mutex.Lock()
		ranked = append(ranked, rankedSession{session, live.Rank{Audience: session.audience, Rate: session.cost}})
		session.mutex.Unlock()
	}
	slices.SortStableFunc(ranked, func(a, b rankedSession) int { return live.CompareRanks(a.rank, b.rank) })
	allowance, backlogLateness := s.getCatchUpLimits()
	for _, session := range ranked {
		session.mutex.Lock()
		session.backlogLateness = 0
		if isShared && allowance <= 0 {
			session.backlogLateness = backlogLateness
		}
		session.mutex.Unlock()
		allowance -= session.cost
	}
}

// getCatchUpLimits returns the cost of the sessions that may catch up, and the lateness at which the others skip.
// It goes by the spare ingress from before the fault.
func (s *Shard) getCatchUpLimits() (allowance float64, backlogLateness time.Duration) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	backlogLateness = time.Duration(s.spareRatio * float64(catchUpTime))
	return max(catchUpSpareShare*s.spareRatio*s.cost, 1),
		min(max(backlogLateness, minBacklogLateness), maxBacklogLateness)
}

// isBacklogLocked reports whether the session skips chunk, which is lateness behind.
// It skips to the end of the segment.
func (r *receiver) isBacklogLocked(chunk *segment.Chunk, lateness time.Duration) bool {
	s := r.session
	maySkip := s.backlogLateness > 0 && chunk.Anchor.Index <= s.liveIndex+maxSkipCount
	r.isSkipping = r.isSkipping && chunk.Offset > 0 || maySkip && lateness > s.backlogLateness
	if !r.isSkipping && lateness <= minBacklogLateness && chunk.EndsSegment() {
		s.liveIndex = chunk.Anchor.Index
	}
	return r.isSkipping
}
