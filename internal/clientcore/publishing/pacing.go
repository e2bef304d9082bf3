package publishing

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// Bytes in a socket cannot be taken back. On a slow uplink a segment therefore waits in the buffer until the socket is
// about to run empty, and is then sent only if it can still reach its viewers. The gateway requests the others later.
const (
	// socketDuration of media, beyond a round trip, keeps a socket busy until the next status.
	socketDuration = 500 * time.Millisecond
	// maxLiveDelay, from a segment's end until the gateway has it, leaves the relays their part of the delivery
	// deadline.
	maxLiveDelay = 2750 * time.Millisecond
	// The forecast of that delay takes at least minRateFactor times the bitrate, since a stall is usually short.
	minRateFactor = 0.6
	minStartAge   = 200 * time.Millisecond
	// A resend waits until the connection has had no backlog for resendQuietTime.
	resendQuietTime = 3 * time.Second
)

// sendLimit restricts the live segments that a connection starts. The zero value has no limit.
type sendLimit struct {
	isSet bool
	// freeDuration is the media that the socket still takes. A segment starts while that is not negative.
	freeDuration time.Duration
	// maxStartAge, unless 0, is the time after its end at which a segment is skipped instead of started.
	maxStartAge time.Duration
}

// defersResends reports whether to leave the gateway's requests unanswered, which it then repeats. A resend over a slow
// uplink costs a live segment, and is worth that only before the buffer starts to lose segments.
func (m *Machine) defersResends(now time.Duration, c *Connection) bool {
	isBusy := m.uplink.isSlow && now < c.transit.backloggedAt+resendQuietTime && c.transit.backloggedAt > 0
	hasSpace := time.Duration(len(m.buffer.segments))*timing.NominalSegmentDuration < m.buffer.capacity/2
	return isBusy && hasSpace && !m.config.Request.IsBackfill
}

// getSendLimit returns the limit for what c sends now.
func (m *Machine) getSendLimit(c *Connection) sendLimit {
	if !m.uplink.isSlow {
		return sendLimit{}
	}
	limit := sendLimit{isSet: true, freeDuration: c.transit.roundTrip + socketDuration - c.transit.sumQueued()}
	mediaBitrate := m.uplink.offered.sumBitrates(len(m.config.Request.Broadcast.Renditions))
	if delivered, isKnown := c.transit.getBitrate(); isKnown && mediaBitrate > 0 {
		sendTime := float64(socketDuration+timing.NominalSegmentDuration) / max(delivered/mediaBitrate, minRateFactor)
		limit.maxStartAge = max(maxLiveDelay-c.transit.roundTrip/2-time.Duration(sendTime), minStartAge)
	}
	return limit
}
