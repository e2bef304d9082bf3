package agent

import "time"

// clockSample is the latest protocol.HeartbeatReply.WallTime.
type clockSample struct {
	wallTime   int64
	receivedAt time.Time // has a monotonic reading, which a step of the wall clock does not change
}

// GetClockLead returns how far the wall clock of now is ahead of the cluster's, or 0. isKnown is false before the first reply.
func (s *Session) GetClockLead(now time.Time) (lead time.Duration, isKnown bool) {
	sample := s.clusterClock.Load()
	if sample == nil || sample.wallTime == 0 {
		return 0, sample != nil
	}
	clusterTime := time.UnixMilli(sample.wallTime).Add(now.Sub(sample.receivedAt))
	return max(now.Sub(clusterTime), 0), true
}

// GetAnswerTime returns the cluster's clock as of the latest reply, or the zero time. It is safe for concurrent use.
func (s *Session) GetAnswerTime() time.Time {
	if sample := s.clusterClock.Load(); sample != nil && sample.wallTime != 0 {
		return time.UnixMilli(sample.wallTime)
	}
	return time.Time{}
}
