package adaptation

// Times are in seconds.
const (
	// usableTimeShare of a part's duration may go to its request.
	usableTimeShare = 0.75
	// maxLoadDeficit is by how much the requests for parts may take longer.
	maxLoadDeficit = 0.4
	// Parts are used again after minFastSegmentCount consecutive segments within the two limits below.
	minFastSegmentCount = 30
	maxFastSegmentTime  = 0.3
	maxFastRoundTrip    = 0.08
)

// PartPolicy decides whether a path suits Low-Latency HLS. Its zero value does.
type PartPolicy struct {
	isGivenUp        bool
	deficit          float64
	fastSegmentCount int
}

// IsSuitable reports whether to request parts.
func (p *PartPolicy) IsSuitable() bool { return !p.isGivenUp }

// GiveUp selects whole segments.
func (p *PartPolicy) GiveUp() { *p = PartPolicy{isGivenUp: true} }

// RecordPart notes that a part of the given duration took loadTime.
func (p *PartPolicy) RecordPart(duration, loadTime float64) {
	// A part that a failover delayed counts like one that is merely slow.
	p.deficit = max(p.deficit+min(loadTime, 2*duration)-usableTimeShare*duration, 0)
	if p.deficit > maxLoadDeficit {
		p.GiveUp()
	}
}

// RecordSegment notes that a whole segment took loadTime.
func (p *PartPolicy) RecordSegment(loadTime, roundTrip float64) {
	if loadTime < maxFastSegmentTime && roundTrip < maxFastRoundTrip {
		p.fastSegmentCount++
	} else {
		p.fastSegmentCount = 0
	}
	p.isGivenUp = p.isGivenUp && p.fastSegmentCount < minFastSegmentCount
}
