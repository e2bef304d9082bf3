package ingest

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestWithdrawalNeedsNoHeadroomUnlessItRaisesABitrate(t *testing.T) {
	for bitrate, expected := range map[uint64]wire.OpenOutcome{900: wire.OpenAccepted, 901: wire.OpenFull} {
		broadcasts, _ := newObservedTable(1)
		now := time.Unix(0, 0)
		onAir, next := broadcasts.makeRequest("shop", 1, 1, now), broadcasts.makeRequest("shop", 2, 1, now)
		onAir.broadcast.Renditions = []segment.Rendition{{Name: "low", Bitrate: 100}, {Name: "high", Bitrate: 900}}
		next.broadcast.Renditions = []segment.Rendition{{Name: "high", Bitrate: bitrate}}
		next.headroom.ViewerBitrate, next.ladder = 1, wire.LadderTerms{Continues: 1, IsWithdrawal: true}
		broadcasts.open(onAir, now)
		if result := broadcasts.open(next, now); result.Outcome != expected {
			t.Errorf("at %d bit/s the result is %+v, expected outcome %d", bitrate, result, expected)
		}
	}
}
