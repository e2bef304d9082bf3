package broadcasting

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// The burst allowance of the highest bitrate admits a segment that no gateway would take.
func TestEpochEndsBeforeASegmentOutgrowsItsPayload(t *testing.T) {
	const chunkDuration, chunkSize = 200 * time.Millisecond, segment.MaxPayloadSize/5 + 1
	declared := declaration{renditions: []segment.Rendition{{Bitrate: segment.MaxBitrate}}, limit: segment.MaxBitrate}
	e := newEpoch(nil, declared)
	for index := range 5 {
		var chunk media.Chunk
		chunk.Offset, chunk.Duration = time.Duration(index)*chunkDuration, chunkDuration
		chunk.Parts = [][]byte{make([]byte, chunkSize)}
		if isTaken := e.chargeChunk(&chunk); isTaken != (index < 4) {
			t.Fatalf("chargeChunk returned %v for chunk %d, expected false only for chunk 4", isTaken, index)
		}
	}
	if e.state != epochBurstExhausted {
		t.Errorf("got state %q, expected %q", e.state, epochBurstExhausted)
	}
}
