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
