package budget

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestCostsCountFramesRecordsAndPackets(t *testing.T) {
	broadcast := &segment.Broadcast{Renditions: []segment.Rendition{{Bitrate: 32_000}, {Bitrate: 64_000}}}
	const ingestCost = 4 * (3000 + 42 + 22 + 3*66)
	for name, test := range map[string]struct{ actual, expected float64 }{
		"viewer":          {ComputeViewerCost(160_000, false), 20_000 + 31 + 2*22 + 14*66},
		"viewer of parts": {ComputeViewerCost(160_000, true), 10 * (2000 + 32 + 22 + 2*66)},
		"HLS viewer":      {ComputeHLSViewerCost(160_000, HLSSegments), 20_000 + 1100 + 2*22 + 15*66},
		"HLS parts":       {ComputeHLSViewerCost(48_000, HLSParts), 6 * (1000 + 2400 + 22 + 3*66)},
		"HLS parts, gzip": {ComputeHLSViewerCost(48_000, HLSPartsWithGzip), 6 * (1000 + 1200 + 22 + 2*66)},
		"subscription":    {ComputeSubscriptionCost(8000, false), 1000 + 56 + 22 + 66},
		"ingest":          {ComputeIngestCost(broadcast), ingestCost},
		"gateway":         {ComputeGatewayCost(broadcast), 2*(ingestCost+66) + ingestCost/2896.0*66 + 3*82},
	} {
		if difference := test.actual - test.expected; difference > 1e-6 || difference < -1e-6 {
			t.Errorf("cost of %s = %g, expected %g", name, test.actual, test.expected)
		}
	}
}
