package rtpinput

import (
	"time"

	"github.com/pion/rtcp"
)

const (
	// slewRatio bounds a correction of a track that is on air to a tenth of the time between its frames.
	slewRatio = 10
	// maxReportError is how far a sender report may move a track from its arrival times. One that says more is wrong.
	maxReportError = 3 * time.Second
)

// trackClock maps the RTP timestamps of one stream, which start at random, to the receiver's clock. The arrival of the
// first frame gives an estimate, and sender reports then align the streams with each other.
type trackClock struct {
	rate int64 // ticks per second

	isStarted     bool
	lastTimestamp uint32
	ticks         int64         // of lastTimestamp, since the first frame
	offset        time.Duration // the decode time of the first frame's timestamp

	hasReport       bool
	reportTimestamp uint32
	reportTime      time.Duration // on the sender's wall clock
}

func (c *trackClock) convertTicks(ticks int64) time.Duration {
	return time.Duration(ticks/c.rate)*time.Second + time.Duration(ticks%c.rate*int64(time.Second)/c.rate)
}

// advance moves to a frame's timestamp, and returns the time since the previous frame's.
func (c *trackClock) advance(timestamp uint32, arrivalTime time.Duration) time.Duration {
	if !c.isStarted {
		c.isStarted, c.lastTimestamp = true, timestamp
		c.offset = arrivalTime
	}
	step := int64(int32(timestamp - c.lastTimestamp))
	c.lastTimestamp = timestamp
	c.ticks += step
	return c.convertTicks(step)
}

func (c *trackClock) setReport(report *rtcp.SenderReport) {
	c.hasReport = true
	c.reportTimestamp, c.reportTime = report.RTPTime, convertNTPTime(report.NTPTime)
}

// getDecodeTime returns that of the latest frame.
func (c *trackClock) getDecodeTime() time.Duration { return c.offset + c.convertTicks(c.ticks) }

// getSenderOffset returns the decode time minus the sender's wall clock, if a sender report has told it.
func (c *trackClock) getSenderOffset() (offset time.Duration, isKnown bool) {
	if !c.isStarted || !c.hasReport {
		return 0, false
	}
	reportTicks := c.ticks + int64(int32(c.reportTimestamp-c.lastTimestamp))
	return c.offset + c.convertTicks(reportTicks) - c.reportTime, true
}

// alignWith moves c towards the clock of reference, by at most limit.
func (c *trackClock) alignWith(reference *trackClock, limit time.Duration) {
	own, isKnown := c.getSenderOffset()
	expected, isExpectedKnown := reference.getSenderOffset()
	if isKnown && isExpectedKnown && (expected-own).Abs() <= maxReportError {
		c.offset += min(max(expected-own, -limit), limit)
	}
}

// convertNTPTime returns an NTP timestamp as the time since 1900.
func convertNTPTime(value uint64) time.Duration {
	return time.Duration(value>>32)*time.Second + time.Duration(uint64(uint32(value))*uint64(time.Second)>>32)
}
