package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// runUplink sends a minute of live chunks and the requested part of a backlog through one queue, in which each chunk
// takes transmitTime. It returns the longest delay of a live chunk, and when the last resend was requested.
func runUplink(t *testing.T, transmitTime time.Duration) (maxDelay, lastRequestTime time.Duration) {
	const backlogCount, chunksPerSegment = 8, int(time.Second / testChunkDuration)
	s := newAdmittedShard(1).sessions[0]
	backlogged := newResendFixture(1, backlogCount, 0).sessions[0]
	s.tracker = backlogged.tracker
	var queue []int // chunk numbers
	var freeAt time.Duration
	requestCount := 0
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 10 * time.Millisecond {
		now := testStart.Add(elapsed)
		if len(queue) == 0 {
			freeAt = elapsed
		} else if elapsed >= freeAt+transmitTime {
			liveNumber, chunk := queue[0]-backlogCount*chunksPerSegment, newTestChunk(queue[0], "x")
			s.receiveRecord(t, now, wire.IngestChunkPrefix{Requested: liveNumber < 0}.AppendChunk(nil, wire.EncodeChunk(chunk)))
			if queue, freeAt = queue[1:], elapsed; liveNumber >= 0 {
				maxDelay = max(maxDelay, elapsed-time.Duration(liveNumber)*testChunkDuration)
			}
		}
		if elapsed%testChunkDuration == 0 {
			queue = append(queue, backlogCount*chunksPerSegment+int(elapsed/testChunkDuration))
		}
		s.halls = backlogged.halls // an idleLink is reachable, but takes no chunk
		s.requestResend(now)
		s.halls = [hallCount]hallState{}
		for index := range s.tracker.takeReports().Resend.All {
			requestCount, lastRequestTime = requestCount+1, elapsed
			for offset := range chunksPerSegment {
				queue = append(queue, int(index)*chunksPerSegment+offset)
			}
		}
	}
	if requestCount != backlogCount {
		t.Errorf("%d segments were requested, expected %d", requestCount, backlogCount)
	}
	return maxDelay, lastRequestTime
}

func TestResendsDelayANarrowUplinkByOneSegmentAtMost(t *testing.T) {
	if maxDelay, _ := runUplink(t, 170*time.Millisecond); maxDelay > 1300*time.Millisecond {
		t.Errorf("a live chunk was delayed by %v, expected at most 1.3s", maxDelay)
	}
}

func TestWideUplinkResendsAtTheFullRate(t *testing.T) {
	if _, lastRequestTime := runUplink(t, 10*time.Millisecond); lastRequestTime > 7*minResendInterval {
		t.Errorf("the last request came after %v, expected at most %v", lastRequestTime, 7*minResendInterval)
	}
}
