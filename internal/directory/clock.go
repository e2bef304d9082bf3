package directory

import (
	"context"
	"slices"
	"time"
)

// maxUncorrectedLag is above the error of a health.ClockEstimator.
const maxUncorrectedLag = 2 * time.Second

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
		offsets := s.listClockOffsets() // it has its own
		slices.Sort(offsets)
		lag := time.Duration(offsets[(len(offsets)-1)/2] * float64(time.Second))
		s.medianClockOffset.Store(int64(lag))
		if lag <= maxUncorrectedLag {
			lag = 0
		}
		s.keys.SetClockLag(lag)
	}
}

// listClockOffsets returns how many seconds each replica, and at the leader each live node, is ahead of this replica.
func (s *server) listClockOffsets() (offsets []float64) {
	addOffset := func(offset *float64) {
		if offset != nil {
			offsets = append(offsets, *offset)
		}
	}
	for _, replica := range s.listReplicas() {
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
	return offsets
}
