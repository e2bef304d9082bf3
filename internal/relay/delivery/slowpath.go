package delivery

import (
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// A path is too slow for its rendition if a segment has taken slowDeliveryMargin longer than it lasts, in two samples
// in a row. One such sample is a stall, or a player's pause. With parts on a long path, a connection is always busy.
const slowDeliveryMargin = 150 * time.Millisecond

// slowPathMeter follows a connection's samples.
type slowPathMeter struct {
	stream string // of the latest segment
	// duration is the longer of the latest two segments, since a sample can span the end of one.
	duration, latestDuration time.Duration
	slowAt                   time.Time // of the latest sample, if that was slow
}

func (m *slowPathMeter) recordSegment(media *Media) {
	duration := max(media.SegmentDuration, timing.NominalSegmentDuration)
	m.stream, m.duration, m.latestDuration = media.Stream, max(duration, m.latestDuration), duration
}

// getStream returns the stream of a request for its media.
func (r *Request) getStream() string {
	stream, _, _ := strings.Cut(strings.TrimPrefix(r.Target, "/v1/streams/"), "/")
	return stream
}

// recordSlowPath follows ledger.PathMonitor.Observe.
func (c *Connection) recordSlowPath(now time.Time) {
	meter, deliveryTime := &c.probe.slowPath, c.probe.path.GetDeliveryTime()
	if deliveryTime <= meter.duration+slowDeliveryMargin {
		meter.slowAt = time.Time{}
		return
	}
	if !meter.slowAt.IsZero() {
		c.worker.evidence.AddSlowTime(meter.stream, min(now.Sub(meter.slowAt), 2*deliveryTime))
	}
	meter.slowAt = now
}
