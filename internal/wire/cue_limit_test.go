package wire

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestExcessOverAnotherLimiterIsRoundedUp(t *testing.T) {
	renditions := []segment.Rendition{{Name: "high", Bitrate: 1_000_000}}
	withCues, withoutCues := NewBitrateLimiter(renditions), NewBitrateLimiter(renditions)
	withCues.excess[0] = 100.25
	if actual := withCues.ComputeExcessOver(&withoutCues); actual != 101 {
		t.Errorf("got %d bytes, expected 101: a further cue must not pass the gateway's limit", actual)
	}
}

func TestChunkAboveOneLimitIsChargedToEveryRendition(t *testing.T) {
	renditions := []segment.Rendition{{Name: "low", Bitrate: 8_000}, {Name: "high", Bitrate: 1_000_000}}
	limiter := NewBitrateLimiter(renditions)
	if limiter.Charge(&segment.Chunk{Parts: [][]byte{make([]byte, 5_000), make([]byte, 7_000)}}) == nil {
		t.Fatal("5,000 bytes at 8 kbit/s were accepted")
	}
	if limiter.excess[1] != 7_000 {
		t.Errorf("the second rendition was charged %v bytes, expected 7000", limiter.excess[1])
	}
}
