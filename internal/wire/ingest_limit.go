package wire

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Limits that a gateway enforces on one connection; see StreamLimiter for those of a stream.
const (
	// IngestBurst is how much media, at the declared bitrate, a rendition may exceed its declaration by.
	IngestBurst = 2 * time.Second
	// IngestMaxLead is how far media time may run ahead of real time. It covers a resume's resend.
	IngestMaxLead = 6 * time.Second
	// ClockRateTolerance is the rate, relative to real time, at which media time may run for good.
	ClockRateTolerance = 1.01

	bitrateTolerance   = 1.02
	burstAllowanceSize = 1024 // bytes, for headers at very low bitrates
	// Shorter chunks and segments count as this long, which bounds their rate.
	minChargedChunk   = 10 * time.Millisecond
	minChargedSegment = 250 * time.Millisecond
)

// BitrateLimiter is a leaky bucket per rendition that drains with media time. It reads no clock.
type BitrateLimiter struct {
	renditions   []segment.Rendition
	excess       [segment.MaxRenditions]float64 // bytes
	cueAllowance float64                        // bytes
}

// NewBitrateLimiter returns a limiter for the declared renditions.
func NewBitrateLimiter(renditions []segment.Rendition) BitrateLimiter {
	return BitrateLimiter{renditions: renditions}
}

// Charge accounts for a valid chunk in every rendition, and returns an error if it exceeds a declared bitrate.
func (l *BitrateLimiter) Charge(chunk *segment.Chunk) (err error) {
	for index, rendition := range l.renditions {
		rate := float64(rendition.Bitrate) / 8
		l.excess[index] = max(l.excess[index]+float64(len(chunk.Parts[index]))-rate*bitrateTolerance*chunk.Duration.Seconds(), 0)
		if limit := rate*IngestBurst.Seconds() + burstAllowanceSize + l.cueAllowance; l.excess[index] > limit && err == nil {
			err = fmt.Errorf("rendition %q is %.0f bytes above its declared bitrate of %d bit/s at segment %d, limit %.0f bytes",
				rendition.Name, l.excess[index], rendition.Bitrate, chunk.Anchor.Index, limit)
		}
	}
	return err
}

// GetMaxChunkSize bounds the body of a chunk record that Charge could accept.
func (l *BitrateLimiter) GetMaxChunkSize() int {
	size := 0.0
	for _, rendition := range l.renditions {
		size += float64(rendition.Bitrate)/8*(bitrateTolerance*segment.MaxChunkDuration.Seconds()+IngestBurst.Seconds()) + 2*burstAllowanceSize
		size += l.cueAllowance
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
	elapsed := time.Duration(float64(now.Sub(c.updatedAt)) * ClockRateTolerance)
	c.updatedAt, c.lead, c.burst = now, c.lead-elapsed, max(c.burst-elapsed, 0)
	if c.lead > IngestMaxLead {
		return false, fmt.Errorf("media time is %v ahead of real time at segment %d, limit %v; send media at the speed of its capture",
			c.lead.Round(time.Millisecond), chunk.Anchor.Index, IngestMaxLead)
	}
	duration := GetChargedDuration(chunk)
	c.lead += duration
	if c.burst > IngestMaxLead {
		return false, nil
	}
	c.burst += duration
	return true, nil
}

// GetChargedDuration returns the media time that a MediaClock counts for chunk.
func GetChargedDuration(chunk *segment.Chunk) time.Duration {
	duration := max(chunk.Duration, minChargedChunk)
	if chunk.Last {
		return max(duration, minChargedSegment-chunk.Offset)
	}
	return duration
}

// StreamLimiter bounds the rate at which a stream's segments are shown, over all its connections and
// epochs. Its allowances exceed a gateway's, so that a single connection never reaches them. It reads no clock.
type StreamLimiter struct {
	updatedAt time.Time
	// levels are leaky buckets, in seconds: one for each rendition's bytes at its declared bitrate, and the last for media time.
	levels [segment.MaxRenditions + 1]float64
}

const (
	maxStreamLead = IngestMaxLead + IngestBurst + 2*time.Second
	// After a segment that is not shown, the next is shown only if hiddenShare of its duration has passed.
	// Relays merge both halls, so each must hide a stream that is too fast entirely, and not every other segment.
	hiddenShare = 0.9
)

// Charge accounts for the parts of prefixes after shown, which arrive at now for the first time, and reports
// whether they may be shown.
func (l *StreamLimiter) Charge(prefixes segment.PrefixSet, shown *segment.Extent, renditions []segment.Rendition, now time.Time) (isShown bool) {
	elapsed := now.Sub(l.updatedAt).Seconds() * ClockRateTolerance
	l.updatedAt = now
	// The first part pays for the shortest segment, which bounds the rate of segments that are started and abandoned.
	duration, penaltyShare := max(prefixes[0].Duration, minChargedSegment), 0.0
	if shown.Duration > 0 {
		duration -= max(shown.Duration, minChargedSegment)
	}
	if prefixes[0].IsComplete {
		penaltyShare = hiddenShare
	}
	var costs, limits [len(l.levels)]float64
	costs[segment.MaxRenditions] = duration.Seconds()
	for index, rendition := range renditions {
		rate := float64(rendition.Bitrate) / 8 * bitrateTolerance
		costs[index], limits[index] = float64(len(prefixes[index].Payload)-int(shown.Sizes[index]))/rate, burstAllowanceSize/rate
	}
	isShown = true
	for index := range l.levels {
		limits[index] += maxStreamLead.Seconds()
		l.levels[index] = max(l.levels[index]-elapsed, 0)
		if costs[index] > 0 && l.levels[index] > limits[index] {
			isShown, l.levels[index] = false, max(l.levels[index], limits[index]+penaltyShare*costs[index])
		}
	}
	for index := 0; isShown && index < len(costs); index++ {
		l.levels[index] += costs[index]
	}
	return isShown
}
