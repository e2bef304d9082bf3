package overflow

import (
	"maps"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// offerLifetime covers a viewer's first pull, the source's report of it, and the next hint.
const offerLifetime = 5 * time.Second

// offer is a copy that this relay's viewers are about to need, and that the directory's hint does not count yet.
type offer struct {
	rate   int64
	madeAt time.Time
}

// computeCopyRate returns what a source reserves for viewers that may play any of renditions.
func computeCopyRate(renditions []segment.Rendition) (rate float64) {
	for _, rendition := range renditions {
		rate += budget.ComputeHLSViewerCost(rendition.Bitrate, budget.HLSSegments)
	}
	return rate
}

// HasCopy reports whether the CDN's sources copy stream, or have the capacity to copy its renditions.
// If those are not known, it assumes the rate of the latest stream that TryOfferCopy was asked about.
func (t *Table) HasCopy(stream string, renditions []segment.Rendition, now time.Time) bool {
	copies := t.GetCopyHint(now)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rate := t.latestCopyRate
	if len(renditions) > 0 {
		rate = computeCopyRate(renditions)
	}
	return copies == nil || t.hasCopyLocked(copies, topology.HashCDNStream(stream), rate, now)
}

// TryOfferCopy is HasCopy for a viewer that is then sent to the CDN. It counts a new copy as taken.
func (t *Table) TryOfferCopy(stream string, renditions []segment.Rendition, now time.Time) bool {
	copies, hash, rate := t.GetCopyHint(now), topology.HashCDNStream(stream), computeCopyRate(renditions)
	if copies == nil {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latestCopyRate = rate
	if !t.hasCopyLocked(copies, hash, rate, now) {
		return false
	}
	if _, isOffered := t.offers[hash]; !isOffered && !copies.HasStream(hash) {
		t.offers[hash] = offer{int64(rate), now}
	}
	return true
}

// GetCopyHint returns nil if nothing recent is known about the sources.
func (t *Table) GetCopyHint(now time.Time) *topology.CDNCopies {
	if loads := t.options.GetLoads(); loads != nil && now.Sub(loads.ReceivedAt) < maxHintAge {
		return loads.CDN.Copies
	}
	return nil
}

func (t *Table) hasCopyLocked(copies *topology.CDNCopies, hash uint32, rate float64, now time.Time) bool {
	if copies.HasStream(hash) {
		return true
	}
	maps.DeleteFunc(t.offers, func(offered uint32, o offer) bool {
		return now.Sub(o.madeAt) > offerLifetime || copies.HasStream(offered)
	})
	if _, isOffered := t.offers[hash]; isOffered {
		return true
	}
	neededRate := int64(rate)
	for _, o := range t.offers {
		neededRate += o.rate
	}
	// Only a pull identifies a source, so one stream is offered in any case until there has been one.
	return neededRate <= copies.FreeRate || !copies.HasSource && len(t.offers) == 0
}
