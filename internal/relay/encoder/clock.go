package encoder

import "time"

const (
	// maxLead is how far a live input may run ahead of real time before it is slowed
	// down. With leadGrowth it absorbs a burst at the start and a fast encoder
	// clock, and stays inside what the gateway allows.
	maxLead    = 3 * time.Second
	leadGrowth = 0.005

	// Media that has been more than maxLag late for lagWindow is not in a backlog:
	// the encoder paused or its clock is slow, so capture times must move forward.
	maxLag    = time.Second
	lagWindow = 2 * time.Second
)

// captureClock estimates when an input's media was captured. Stock encoders do
// not say, so it takes the fastest chunk to have arrived with no delay. All
// times are monotonic.
type captureClock struct {
	origin      time.Time // capture time of decode time 0
	paceOrigin  time.Time // the real time of decode time 0 for pacing; zero during the first segment
	paceStart   time.Duration
	lateSince   time.Time
	smallestLag time.Duration // since lateSince
}

// addArrival records that media up to end had arrived at now, and reports whether the origin has moved forward.
func (c *captureClock) addArrival(end time.Duration, now time.Time) (moved bool) {
	lag := now.Sub(c.origin) - end
	switch {
	case c.origin.IsZero() || c.paceOrigin.IsZero() && lag < 0:
		c.origin = now.Add(-end)
	case lag <= maxLag:
		c.lateSince = time.Time{}
	case c.lateSince.IsZero():
		c.lateSince, c.smallestLag = now, lag
	default:
		c.smallestLag = min(c.smallestLag, lag)
		if now.Sub(c.lateSince) >= lagWindow {
			c.origin, c.lateSince = c.origin.Add(c.smallestLag), time.Time{}
			return true
		}
	}
	return false
}

// startPacing fixes the origin, and makes media after end wait for real time, counted from now.
func (c *captureClock) startPacing(end time.Duration, now time.Time) {
	c.paceOrigin, c.paceStart = now.Add(-end), end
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
