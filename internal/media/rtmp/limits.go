package rtmp

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// maxSetupSize bounds what a peer sends until its first publish command is accepted.
	maxSetupSize = 64 << 10
	// A peer may send maxRequestBurst commands and pings, which need an answer, and one more in each requestInterval.
	maxRequestBurst = 32
	requestInterval = 50 * time.Millisecond
	// maxPublisherRequestBurst applies to an accepted encoder, whose input may stay unread for many seconds.
	maxPublisherRequestBurst = 1024
	// mediaTimeout ends an encoder that sends other messages but no frame.
	mediaTimeout = 30 * time.Second
	// maxPacketCount bounds the frames and configurations in one message.
	maxPacketCount = 4096
)

// inputLimits is what a connection has used of its limits.
type inputLimits struct {
	wasAccepted   bool
	requestsEndAt time.Time // when the requests so far would end at one for each requestInterval
	mediaDeadline time.Time // zero unless a frame is awaited
}

// checkRead precedes a read from a peer that has sent receivedSize bytes.
func (l *inputLimits) checkRead(receivedSize uint32) error {
	switch {
	case !l.wasAccepted && receivedSize > maxSetupSize:
		return media.NewInputError("%d bytes arrived without a publish command, limit %d", receivedSize, maxSetupSize)
	case !l.mediaDeadline.IsZero() && time.Now().After(l.mediaDeadline):
		return media.NewInputError("no audio or video frame arrived in %v", mediaTimeout)
	}
	return nil
}

func (l *inputLimits) chargeRequest(now time.Time) error {
	burst := maxRequestBurst
	if l.wasAccepted {
		burst = maxPublisherRequestBurst
	}
	debt := max(l.requestsEndAt.Sub(now), 0) + requestInterval
	if l.requestsEndAt = now.Add(debt); debt > time.Duration(burst)*requestInterval {
		return media.NewInputError("RTMP commands and pings exceed the limit of %d a second after %d", time.Second/requestInterval, burst)
	}
	return nil
}
