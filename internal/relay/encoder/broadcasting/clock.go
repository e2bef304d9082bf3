package broadcasting

import "time"

const (
	// maxLead is how far a live input may run ahead of real time before it is slowed down. With leadGrowth it absorbs
	// a burst at the start and a fast encoder clock, and stays inside what the gateway allows.
	maxLead    = 3 * time.Second
	leadGrowth = 0.009

	// If media is more than maxLag late throughout a window, and does not regain half of that window, then the encoder
	// paused, its clock is slow, or its uplink is too slow to catch up soon. Capture times then move forward.
	maxLag    = time.Second
	lagWindow = 2 * time.Second
	// backlogWindow replaces lagWindow after a silence, since viewers get nothing while a backlog lasts.
	backlogWindow = 600 * time.Millisecond
	// After a silence, media is a backlog once it has regained minRecovery. A segment of a backlog that starts over
	// maxLiveLag late would miss its delivery deadline, and is only stored.
	minRecovery = 500 * time.Millisecond
	maxLiveLag  = 2500 * time.Millisecond

	// Media that has been more than leadTolerance early for leadWindow has a fast clock. leadWindow exceeds the longest
	// fragment, whose end is always early. Capture times then move back by maxSlew a segment, an overlap that HLS permits.
	leadTolerance = 50 * time.Millisecond
	leadWindow    = 16 * time.Second
	maxSlew       = 15 * time.Millisecond

	// An input whose capture times were moved forward may catch up after all. From a lead of skipStartLead down to
	// skipEndLead its segments are only stored, which returns its viewers to the live edge.
	skipStartLead = 2 * time.Second
	skipEndLead   = 500 * time.Millisecond
)

// captureClock estimates when an input's media was captured, and which of it is still live. Stock encoders do not say,
// so it takes media that arrives steadily to have no delay. All times are monotonic.
type captureClock struct {
	origin   time.Time     // capture time of decode time 0
	hasMoved bool          // origin has changed since the last segment started
	advance  time.Duration // by which origin has moved forward, and not back
	lag      time.Duration // of the latest arrival; negative if it was early
	// silenceLag is the lag of the first arrival after a silence. It is 0 once the input has been on time again.
	silenceLag time.Duration

	lateSince  time.Time
	firstLag   time.Duration // at lateSince
	earlySince time.Time

	isSkipping   bool          // see skipStartLead
	segmentStart time.Duration // of the latest segment

	paceOrigin time.Time // the real time of decode time 0 for pacing; zero during the first segment
	paceStart  time.Duration
}

// addChunk follows the arrival of input. A recording is read ahead, and counts as captured when it is due.
func (c *captureClock) addChunk(now time.Time, input *Input, isRecorded bool) {
	end, arrivedAt := input.GetEndTime(), input.PackagedAt
	if isRecorded {
		arrivedAt = now
		if lag := now.Sub(c.paceOrigin) - end; !c.paceOrigin.IsZero() && lag > maxLag {
			c.postponeInput(lag)
		}
	}
	c.addArrival(end, arrivedAt, input.FollowsSilence)
	if c.paceOrigin.IsZero() && input.EndsSegment() {
		c.startPacing(end, now)
	}
}

// addArrival records that media up to end arrived at now. followsSilence: nothing had arrived for longer than usual.
func (c *captureClock) addArrival(end time.Duration, now time.Time, followsSilence bool) {
	isFirstSegment := c.paceOrigin.IsZero()
	if c.origin.IsZero() || isFirstSegment && now.Sub(c.origin) < end {
		c.origin = now.Add(-end)
	}
	c.lag = now.Sub(c.origin) - end
	if c.lag >= -leadTolerance || c.earlySince.IsZero() {
		c.earlySince = now
	}
	if followsSilence {
		c.silenceLag, c.lateSince = c.lag, time.Time{}
	}
	window := lagWindow
	if c.silenceLag > 0 {
		window = backlogWindow
	}
	switch {
	case c.lag <= maxLag:
		c.silenceLag, c.lateSince = 0, time.Time{}
	case c.lateSince.IsZero():
		c.lateSince, c.firstLag = now, c.lag
	case now.Sub(c.lateSince) < window:
	case c.firstLag-c.lag >= window/2:
		c.lateSince, c.firstLag = now, c.lag
	default:
		c.moveOrigin(c.lag)
		c.silenceLag, c.lateSince = 0, time.Time{}
	}
}

func (c *captureClock) moveOrigin(step time.Duration) {
	c.origin = c.origin.Add(step)
	c.lag -= step
	c.advance = max(c.advance+step, 0)
	c.hasMoved = true
}

// startSegment is called before a segment that starts at decode time start is sent. isLive is false if the segment
// should only be stored. hasMoved is true if its capture time does not continue that of the previous one.
func (c *captureClock) startSegment(start time.Duration, now time.Time) (isLive, hasMoved bool) {
	skipLead := skipStartLead
	if c.isSkipping {
		c.moveOrigin(c.segmentStart - start)
		skipLead = skipEndLead
	} else if now.Sub(c.earlySince) >= leadWindow {
		c.moveOrigin(-maxSlew)
	}
	c.isSkipping = -c.lag > skipLead && c.advance > skipEndLead
	c.segmentStart = start
	hasMoved, c.hasMoved = c.hasMoved, false
	isTooLate := c.lag > maxLiveLag && c.silenceLag-c.lag >= minRecovery
	return !c.isSkipping && !isTooLate, hasMoved
}

// startPacing fixes the origin, and makes media after end wait for real time, counted from now.
func (c *captureClock) startPacing(end time.Duration, now time.Time) {
	c.paceOrigin, c.paceStart = now.Add(-end), end
}

// postponeInput continues an input that has waited for delay where it was, instead of letting it catch up.
func (c *captureClock) postponeInput(delay time.Duration) {
	c.paceOrigin = c.paceOrigin.Add(delay)
	c.moveOrigin(delay)
}

// getDelay returns how long to hold media up to end. Recorded input is never early; live input may lead.
func (c *captureClock) getDelay(end time.Duration, now time.Time, recorded bool) time.Duration {
	if c.paceOrigin.IsZero() {
		return 0
	}
	if !recorded {
		end -= maxLead + time.Duration(leadGrowth*float64(end-c.paceStart))
	}
	return max(c.paceOrigin.Add(end).Sub(now), 0)
}

// getCaptureTime returns when the media at decodeTime was captured, on the wall clock as it reads at now.
func (c *captureClock) getCaptureTime(decodeTime time.Duration, now time.Time) time.Time {
	return now.Add(c.origin.Add(decodeTime).Sub(now))
}
