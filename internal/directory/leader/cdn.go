package leader

import (
	"math"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// computeCDNHint takes the usable relays. Their spare rates count only in whole viewers, so that nobody is asked
// to return to a cluster that is full but for fragments.
func computeCDNHint(relays []*Session) (hint topology.CDNHint) {
	var total topology.CDNReport
	spareRate, queuedCount := 0.0, 0
	for _, session := range relays {
		total.ReturningViewers += session.Report.GetCDN().ReturningViewers
		total.Rate += session.Report.GetCDN().Rate
		queuedCount += session.Report.QueuedViewers
	}
	for _, session := range relays {
		if spare := session.Report.Spare; spare*total.ReturningViewers >= total.Rate {
			spareRate += spare
		}
	}
	// A returning viewer has no position in the queue, and an HLS player that is refused waits for minutes.
	if queuedCount == 0 && spareRate > 0 {
		hint.ReturnShare = min(spareRate/total.Rate, 1) // also with no estimate, which misses viewers who stay long
	}
	hint.HasSharedTimeline = len(relays) > 0
	hint.Copies = combineCDNCopies(relays)
	return hint
}

// combineCDNCopies takes the free rate of the source that has the most, since the CDN tries another source after a refusal.
// Until a source is known, any owned relay may be one, so it takes the least.
func combineCDNCopies(relays []*Session) *topology.CDNCopies {
	var combined topology.CDNCopies
	lowestRate := int64(math.MaxInt64)
	for _, session := range relays {
		switch copies := session.Report.GetCDN().Copies; {
		case copies == nil && session.node.Tier == topology.TierCloud:
		case copies == nil:
			return nil
		case copies.HasSource:
			combined.HasSource, combined.FreeRate = true, max(combined.FreeRate, copies.FreeRate)
			combined.LargestRate = max(combined.LargestRate, copies.LargestRate)
			combined.Streams = append(combined.Streams, copies.Streams...)
		default:
			lowestRate = min(lowestRate, copies.FreeRate)
		}
	}
	if !combined.HasSource {
		if lowestRate == math.MaxInt64 {
			return nil
		}
		combined.FreeRate = lowestRate
	}
	slices.Sort(combined.Streams)
	combined.Streams = slices.Compact(combined.Streams)
	return &combined
}
