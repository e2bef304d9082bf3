package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestForwardedLateSegmentCountsTowardTheSkipLimit(t *testing.T) {
	r := receiver{session: new(Session)}
	for index, expected := range []bool{false, true, false, false} {
		chunk := segment.Chunk{Anchor: segment.Anchor{Index: uint32(index + 1)}, Duration: time.Second}
		if isSkipped := r.isBacklogLocked(&chunk, 2*time.Second); isSkipped != expected {
			t.Errorf("segment %d is skipped: %v, expected %v", index+1, isSkipped, expected)
		}
		r.session.backlogLateness = minBacklogLateness
	}
}

func TestAgeIncludesABoundedStallButNoJitter(t *testing.T) {
	start := time.Unix(1000, 0)
	for delay, expected := range map[time.Duration]time.Duration{
		maxInputDelay: 0, time.Second: time.Second, time.Minute: maxBacklogLateness,
	} {
		var meter delayMeter
		meter.addChunk(start, start)
		if meter.addChunk(start, start.Add(-delay)); meter.getTransitDelay() != expected {
			t.Errorf("a delay of %v adds %v, expected %v", delay, meter.getTransitDelay(), expected)
		}
	}
}

func TestMostWatchedStreamCatchesUpAtAnyBitrate(t *testing.T) {
	small, popular := &Session{audience: 2, cost: 1e4}, &Session{audience: 64, cost: 1e6}
	shard := &Shard{sessions: []*Session{small, popular}}
	if shard.limitCatchUp(true); popular.backlogLateness != 0 || small.backlogLateness == 0 {
		t.Errorf("backlogLateness is %v for 64 viewers and %v for 2, expected a limit only for 2", popular.backlogLateness, small.backlogLateness)
	}
}
