package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestChunkLogRefusesOnlyOtherBytes(t *testing.T) {
	log := chunkLog{isEnabled: true}
	checkChunk := func(index uint32, offset time.Duration, payload string) error {
		chunk := segment.Chunk{Anchor: segment.Anchor{Index: index}, Offset: offset, Duration: 100 * time.Millisecond, Parts: [][]byte{[]byte(payload)}}
		return log.checkChunk(&chunk, wire.EncodeChunk(&chunk))
	}
	for _, err := range []error{checkChunk(0, 0, "a"), checkChunk(0, time.Millisecond, "b"), checkChunk(1, 0, "c"), checkChunk(0, 0, "a")} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if checkChunk(0, 0, "other") == nil {
		t.Error("a resend with other bytes was accepted")
	}
	if log.removeSegment(0); len(log.chunks) != 1 {
		t.Errorf("%d chunks are left after the ack, expected 1", len(log.chunks))
	}
	for index := range uint32(2 * maxLoggedChunks) {
		checkChunk(index+2, 0, "")
	}
	if len(log.chunks) != maxLoggedChunks {
		t.Errorf("the log has %d chunks, expected %d", len(log.chunks), maxLoggedChunks)
	}
}
