package wire

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Limits that a gateway enforces on one connection.
const (
	// IngestBurst is how much media, at the declared bitrate, a rendition may exceed its declaration by.
	IngestBurst = 2 * time.Second
	// IngestMaxLead is how far media time may run ahead of real time. It covers a resume's resend.
	IngestMaxLead = 6 * time.Second

	bitrateTolerance   = 1.02
	clockRateTolerance = 1.01
	burstAllowanceSize = 1024 // bytes, for headers at very low bitrates
	// Shorter chunks and segments count as this long, which bounds their rate.
	minChargedChunk   = 10 * time.Millisecond
	minChargedSegment = 250 * time.Millisecond
)

// BitrateLimiter is a leaky bucket per rendition that drains with media time. It reads no clock.
type BitrateLimiter struct {
	renditions []segment.Rendition
	excess     [segment.MaxRenditions]float64 // bytes
}

// NewBitrateLimiter returns a limiter for the declared renditions.
func NewBitrateLimiter(renditions []segment.Rendition) BitrateLimiter {
	return BitrateLimiter{renditions: renditions}
}

// Charge accounts for a valid chunk, and returns an error if it exceeds a declared bitrate.
func (l *BitrateLimiter) Charge(chunk *segment.Chunk) error {
	for index, rendition := range l.renditions {
		rate := float64(rendition.Bitrate) / 8
		l.excess[index] = max(l.excess[index]+float64(len(chunk.Parts[index]))-rate*bitrateTolerance*chunk.Duration.Seconds(), 0)
		if limit := rate*IngestBurst.Seconds() + burstAllowanceSize; l.excess[index] > limit {
			return fmt.Errorf("rendition %q is %.0f bytes above its declared bitrate of %d bit/s at segment %d, limit %.0f bytes",
				rendition.Name, l.excess[index], rendition.Bitrate, chunk.Anchor.Index, limit)
		}
	}
	return nil
}

// GetMaxChunkSize bounds the body of a chunk record that Charge could accept.
func (l *BitrateLimiter) GetMaxChunkSize() int {
	size := 0.0
	for _, rendition := range l.renditions {
		size += float64(rendition.Bitrate)/8*(bitrateTolerance*segment.MaxChunkDuration.Seconds()+IngestBurst.Seconds()) + 2*burstAllowanceSize
	}
	return min(int(size), segment.MaxPayloadSize+burstAllowanceSize/2)
}

// MediaClock compares one connection's media time with real time. It reads no clock.
type MediaClock struct {
	updatedAt time.Time
	lead      time.Duration // of all media since the start; negative when behind
	burst     time.Duration // the same, but time spent behind is not saved up
}

// NewMediaClock returns a clock for a connection that starts at now.
func NewMediaClock(now time.Time) MediaClock { return MediaClock{updatedAt: now} }

// Charge accounts for a chunk that arrives at now. It returns an error if media time
// runs ahead of real time. Otherwise isLive is false if the chunk makes up for a
// stall faster than viewers' reservations allow, and must not be forwarded.
func (c *MediaClock) Charge(chunk *segment.Chunk, now time.Time) (isLive bool, err error) {
	elapsed := time.Duration(float64(now.Sub(c.updatedAt)) * clockRateTolerance)
	c.updatedAt, c.lead, c.burst = now, c.lead-elapsed, max(c.burst-elapsed, 0)
	if c.lead > IngestMaxLead {
		return false, fmt.Errorf("media time is %v ahead of real time at segment %d, limit %v; send media at the speed of its capture",
			c.lead.Round(time.Millisecond), chunk.Anchor.Index, IngestMaxLead)
	}
	duration := max(chunk.Duration, minChargedChunk)
	if chunk.Last {
		duration = max(duration, minChargedSegment)
	}
	c.lead += duration
	if c.burst > IngestMaxLead {
		return false, nil
	}
	c.burst += duration
	return true, nil
}
