package timeline

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// Every relay lists filler by these rules while a stream is silent, and a Writer leaves numbers and time for it.
const (
	// FillerTimeout without a segment starts filler. Until timing.DeliveryDeadline, the next one may still be on time.
	FillerTimeout = timing.DeliveryDeadline + 500*time.Millisecond
	// ShortFillerDuration is that of filler which only takes up a number. hls.js skips a segment of under 250 ms.
	ShortFillerDuration = 300 * time.Millisecond
	// Tolerance is the largest step in decode time that needs neither filler nor a discontinuity.
	Tolerance = 100 * time.Millisecond
	// fillerTolerance covers the segments of 1.001 s at NTSC frame rates, whose filler has the same names as in
	// release 547cd82.
	fillerTolerance = 2 * time.Millisecond
)

// GetFillerDuration returns the duration of each filler after a segment of segmentDuration. It is no shorter, so that
// filler does not overtake the numbers of such segments.
func GetFillerDuration(segmentDuration time.Duration) time.Duration {
	if segmentDuration > timing.NominalSegmentDuration+fillerTolerance {
		return segmentDuration
	}
	return timing.NominalSegmentDuration
}
