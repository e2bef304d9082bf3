package ingest

import (
	"slices"
	"time"
)

// The directory sends stream.ended only once no hall awaits a backfill of the show.
const (
	// backfillConnectTimeout is how long a hall awaits a backfill that is not connected.
	backfillConnectTimeout = 3 * time.Second
	// backfillProgressTimeout is how long it awaits the next segment of one that has a segment which the hall lacks.
	backfillProgressTimeout = 30 * time.Second
)

// awaitBackfill notes that the broadcaster has closed an attachment with unacked segments, or has lost a backfill's link.
func (s *streamState) awaitBackfill(now time.Time) {
	s.backfillConnectDeadline = now.Add(backfillConnectTimeout)
}

// recordQueryAnswer ends the wait for a backfill's connection. The wait for its segments begins with the first that is missing.
func (a *attachment) recordQueryAnswer(hasMissing bool, now time.Time) {
	if !a.isBackfill {
		return
	}
	a.stream.backfillConnectDeadline = time.Time{}
	if hasMissing && a.progressDeadline.IsZero() {
		a.recordProgress(now)
	}
}

func (a *attachment) recordProgress(now time.Time) {
	a.progressDeadline = now.Add(backfillProgressTimeout)
}

// isAwaitingBackfill reports whether the stream has ended, and its recording is expected to grow.
func (s *streamState) isAwaitingBackfill(now time.Time) bool {
	if s.endedEpoch == 0 || s.State.IsOnAir() {
		return false
	}
	isProgressing := func(backfill *attachment) bool { return now.Before(backfill.progressDeadline) }
	return now.Before(s.backfillConnectDeadline) || slices.ContainsFunc(s.backfills, isProgressing)
}
