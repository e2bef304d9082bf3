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

func TestLossyPathRisesOnlyToADeliveredRateOrAfterMinutes(t *testing.T) {
	renditions := []segment.Rendition{{Bitrate: 400_000}, {Bitrate: 1_200_000}, {Bitrate: 2_560_000}}
	for _, test := range []struct {
		bitrate, retransmittedShare float64
		sampleCount, expected       int
	}{
		{1_100_000, 0, 3, 2},
		{1_100_000, 0.02, 60, 0},
		{1_100_000, 0.02, 120, 1},
		{1_600_000, 0.02, 3, 1},
	} {
		limit := pathLimit{maxBitrate: 600_000}
		for range test.sampleCount {
			limit.addSample(delivery.Path{
				MinRoundTrip: minLossyRoundTrip, DeliveryRate: test.bitrate / 8, IsSenderLimited: true,
				RetransmittedShare: test.retransmittedShare,
			})
		}
		if ceiling := limit.findCeiling(renditions, 2, 0); ceiling != test.expected {
			t.Errorf("for %+v, the ceiling is %d", test, ceiling)
		}
	}
}
