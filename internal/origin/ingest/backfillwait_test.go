package ingest

import (
	"testing"
	"time"
)

func TestWaitForABackfillIsBounded(t *testing.T) {
	now, stream := time.Unix(0, 0), &streamState{endedEpoch: 1}
	backfill := &attachment{stream: stream, isBackfill: true}
	requireWait := func(step string, expected time.Duration) {
		t.Helper()
		if stream.isAwaitingBackfill(now.Add(expected)) || expected > 0 && !stream.isAwaitingBackfill(now.Add(expected-1)) {
			t.Errorf("after %s, the wait does not end in %v", step, expected)
		}
	}
	requireWait("an end without unacked segments", 0)
	stream.awaitBackfill(now)
	requireWait("an end with unacked segments", backfillConnectTimeout)
	stream.backfills = []*attachment{backfill}
	backfill.recordQueryAnswer(false, now)
	requireWait("a query of segments that only the other hall lacks", 0)
	backfill.recordQueryAnswer(true, now)
	backfill.recordQueryAnswer(true, now.Add(time.Second))
	requireWait("repeated queries of missing segments", backfillProgressTimeout)
	backfill.recordProgress(now.Add(time.Second))
	requireWait("a stored segment", time.Second+backfillProgressTimeout)
}
