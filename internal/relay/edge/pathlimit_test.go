package edge

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// On an unlimited path of 100 ms, parts of 10 kB show only one part in each round trip.
func TestSenderLimitedPathRisesAcrossAWideStep(t *testing.T) {
	renditions := []segment.Rendition{{Bitrate: 400_000}, {Bitrate: 4_000_000}}
	limit := pathLimit{maxBitrate: 1_200_000}
	for range 60 {
		limit.addSample(delivery.Path{DeliveryRate: 10_000 / 0.1, IsSenderLimited: true})
	}
	if limit.findCeiling(renditions, 1, 0) == 0 {
		t.Errorf("the limit is %.0f bit/s after a minute without a backlog", limit.maxBitrate)
	}
}
