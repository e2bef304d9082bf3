package ingest

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestDiscontinuityNumberContinuesAcrossAJumpOfEpochs(t *testing.T) {
	now := time.Now()
	last := &numberedSegment{epoch: 3, header: media.Payload{Numbers: media.Numbers{Sequence: 500, Discontinuity: 3}}, endedAt: now}
	stream := &streamState{live: live.NewOriginTable().Acquire("shop"), lastBeforeStart: last}
	for epoch, expected := range map[uint32]uint64{5: 0, 101_001: 4} {
		opened := &attachment{stream: stream, broadcast: segment.Broadcast{Epoch: epoch}}
		if _, actual := opened.findFirstNumber(now); actual != expected {
			t.Errorf("epoch %d is told %d, expected %d", epoch, actual, expected)
		}
	}
}
