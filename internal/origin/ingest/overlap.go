package ingest

import (
	"fmt"
	"slices"
	"time"
)

// maxOverlap is how far the live chunks of a broadcast's connections may together be ahead of real time. A handoff or
// a resume repeats a few seconds.
const maxOverlap = 30 * time.Second

// chargeOverlap counts a live chunk of duration. Each gateway limits only its own connection, so it returns an error if
// a, which is not the newest, keeps the stream above its reservation.
func (a *attachment) chargeOverlap(duration time.Duration, now time.Time) error {
	stream := a.stream
	position := slices.Index(stream.attachments, a)
	if len(stream.attachments) < 2 || position < 0 {
		return nil
	}
	overlap := min(max(stream.overlapEnd.Sub(now), 0)+duration, 2*maxOverlap)
	stream.overlapEnd = now.Add(overlap)
	if overlap <= maxOverlap || position == len(stream.attachments)-1 {
		return nil
	}
	return fmt.Errorf("%d connections of stream %q together send media over %v ahead of real time; send over the newest only",
		len(stream.attachments), stream.name, maxOverlap)
}
