package directory

import (
	"context"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/leader"
)

// maxUncorrectedLag is above the error of a health.ClockEstimator.
const maxUncorrectedLag = 2 * time.Second

const tiePollInterval = 100 * time.Millisecond

// getTokenTime returns the present as the issuers of tokens have it, also if this replica's clock is slow.
func (s *server) getTokenTime() time.Time { return s.keys.GetTokenTime(time.Now()) }

// getMedianWallTime returns the present by the median of the wall clocks that this replica knows.
func (s *server) getMedianWallTime() time.Time {
	return time.Now().Add(time.Duration(s.medianClockOffset.Load()))
}

// followClusterClock gives the keys this replica's lag behind the median of the wall clocks that it knows, until ctx ends.
func (s *server) followClusterClock(ctx context.Context) {
	ticker := time.NewTicker(peerPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		s.updateClockLag()
	}
}

// updateClockLag reports whether the clocks are split evenly, so that the median may be that of the wrong half.
func (s *server) updateClockLag() (isTie bool) {
	offsets, leaderOffset := s.listClockOffsets() // it has its own
	median, isTie := findMedianOffset(offsets)
	if isTie && leaderOffset != nil { // the leader also knows the nodes' clocks
		median = max(median, convertSeconds(*leaderOffset))
	}
	s.medianClockOffset.Store(int64(median))
	if median <= maxUncorrectedLag {
		median = 0
	}
	s.keys.SetClockLag(median)
	return isTie
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// findMedianOffset sorts offsets, and returns their lower median. isTie is true if the upper one is much later.
func findMedianOffset(offsets []float64) (median time.Duration, isTie bool) {
	slices.Sort(offsets)
	median = convertSeconds(offsets[(len(offsets)-1)/2])
	return median, convertSeconds(offsets[len(offsets)/2])-median > maxUncorrectedLag
}

// readRevocationTime returns getTokenTime. A new leader first lets the nodes' clocks break a tie of the replicas'.
func (t *term) readRevocationTime(ctx context.Context) (time.Time, error) {
	for t.updateClockLag() && t.getElapsed() < leader.FirstLeaseDuration {
		select {
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		case <-time.After(tiePollInterval):
		}
	}
	return t.getTokenTime(), nil
}

// listClockOffsets returns how many seconds each replica, and at the leader each live node, is ahead of this replica.
// leaderOffset is nil unless another replica is known to lead.
func (s *server) listClockOffsets() (offsets []float64, leaderOffset *float64) {
	addOffset := func(offset *float64) {
		if offset != nil {
			offsets = append(offsets, *offset)
		}
	}
	leaderAddress := s.findOtherLeader()
	for _, replica := range s.listReplicas() {
		if replica.Address == leaderAddress {
			leaderOffset = replica.ClockOffsetSeconds
		}
		addOffset(replica.ClockOffsetSeconds)
	}
	if current := s.term.Load(); current != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		now, elapsed := time.Now(), current.getElapsed()
		for _, node := range s.state.Nodes {
			if session := current.tracker.GetSession(node); session.IsLive(elapsed) {
				addOffset(session.Clock.GetOffsetSeconds(now, elapsed))
			}
		}
	}
	return offsets, leaderOffset
}
