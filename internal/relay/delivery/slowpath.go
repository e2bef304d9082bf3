package delivery

import (
	"strings"
	"time"
)

// A path is too slow for its rendition if a segment has taken over slowDeliveryTime in two samples in a row. One such
// sample is a stall, or a player's pause. A connection that is always busy, as with parts on a long path, takes 1 s.
const slowDeliveryTime = 1150 * time.Millisecond

// slowPathMeter follows a connection's samples.
type slowPathMeter struct {
	stream string    // of the latest segment
	slowAt time.Time // of the latest sample, if that was slow
}

// getStream returns the stream of a request for its media.
func (r *Request) getStream() string {
	stream, _, _ := strings.Cut(strings.TrimPrefix(r.Target, "/v1/streams/"), "/")
	return stream
}

// recordSlowPath follows ledger.PathMonitor.Observe.
func (c *Connection) recordSlowPath(now time.Time) {
	meter, deliveryTime := &c.probe.slowPath, c.probe.path.GetDeliveryTime()
	if deliveryTime <= slowDeliveryTime {
		meter.slowAt = time.Time{}
		return
	}
	if !meter.slowAt.IsZero() {
		c.worker.evidence.AddSlowTime(meter.stream, min(now.Sub(meter.slowAt), 2*deliveryTime))
	}
	meter.slowAt = now
}
