package wire

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestMediaClockChargesItsMinimumToTheSegment(t *testing.T) {
	const chunkDuration = 100 * time.Millisecond
	for chunkCount, isAccepted := range map[int]bool{1: false, 2: false, 3: true, 6: true} {
		now := time.Unix(0, 0)
		clock := NewMediaClock(now)
		var err error
		for index := 0; index < 3000 && err == nil; index++ {
			now = now.Add(chunkDuration)
			chunk := segment.Chunk{Offset: time.Duration(index%chunkCount) * chunkDuration, Duration: chunkDuration, Last: index%chunkCount == chunkCount-1}
			_, err = clock.Charge(&chunk, now)
		}
		if (err == nil) != isAccepted {
			t.Errorf("segments of %d chunks in real time: got the error %v", chunkCount, err)
		}
	}
}
