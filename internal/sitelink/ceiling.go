package sitelink

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// The link is saturated once its QueueShare has been saturatedQueueShare for saturationTime.
	saturatedQueueShare = 0.95
	saturationTime      = 500 * time.Millisecond
	// One that delivers less than failingShare of its load gains a second of backlog in 4 s.
	failingShare = 0.75
	// One that delivers less than cutShare may be cut. The connections return within slowTime after that.
	cutShare = 0.1
	slowTime = timing.SteadyTime
	// The QueueShare stays that high for up to settleTime after the load has fallen. Until then, a lower sent rate
	// shows a slower link only if it is below deliveredShare of the load.
	settleTime     = 4 * time.Second
	deliveredShare = 0.93
	// The streams send less than they reserve. That share is averaged over sentShareTime, and at least minSentShare.
	sentShareTime = 10 * time.Second
	minSentShare  = 0.25

	// The ceiling rises with the square of the time without a queue: by 5% in 4 s, and by 100% in doublingTime. For
	// viewers that time doubles, up to maxRelapseCount times, whenever the link is saturated again within relapseFactor
	// of the same rate. The ceiling is forgotten after maxDoublingCount of them.
	doublingTime     = 18 * time.Second
	maxRelapseCount  = 3
	relapseFactor    = 1.3
	maxDoublingCount = 3
)

// ceiling remembers the load at which the link was saturated.
type ceiling struct {
	queuedAt  time.Time // since when the QueueShare has been saturatedQueueShare, or zero
	slowSince time.Time // see updateSlowness
	// rate is the reserved rate that the link delivered at measuredAt, or 0. quietTime has passed without a queue since.
	rate         float64
	measuredAt   time.Time
	quietTime    time.Duration
	relapseCount int
	unsentShare  float64 // of the reserved rate, while the link has capacity
}

// update reports whether the link is saturated, and then takes the rate that it delivers for its own. queueShare
// describes the load past.
func (c *ceiling) update(latest, past pastUse, elapsed time.Duration, queueShare float64) (isSaturated bool) {
	if queueShare < saturatedQueueShare {
		c.queuedAt = time.Time{}
	} else if c.queuedAt.IsZero() {
		c.queuedAt = latest.at
	}
	isSaturated = c.hasQueuedFor(saturationTime, latest)
	switch {
	case isSaturated:
		c.recordSaturation(latest)
	case queueShare < quietQueueShare && c.convertSentRate(past) > c.rate: // the link has become faster
		c.rate = 0
	case queueShare < maxQueueShares[PurposeLastResort]:
		if c.quietTime += elapsed; c.countDoublingTimes(c.relapseCount) >= maxDoublingCount {
			c.rate = 0
		}
	}
	if queueShare < maxQueueShares[PurposeLastResort] && past.rate > 0 {
		unsentShare := 1 - min(max(past.sentRate/past.rate, minSentShare), 1)
		c.unsentShare += (unsentShare - c.unsentShare) * elapsed.Seconds() / sentShareTime.Seconds()
	}
	return isSaturated
}

// hasQueuedFor reports whether the link has queued for duration, or queues and clearly fails to deliver the load.
func (c *ceiling) hasQueuedFor(duration time.Duration, latest pastUse) bool {
	return !c.queuedAt.IsZero() && (c.isFailing(latest) || latest.at.Sub(c.queuedAt) >= duration)
}

func (c *ceiling) isFailing(use pastUse) bool { return c.convertSentRate(use) < failingShare*use.rate }

// updateSlowness reports whether the link has delivered a part of the load for slowTime. One that is far too slow drops
// so many packets that its subscribers fall silent as in a cut. A cut delivers nothing, and after it more than the load.
func (c *ceiling) updateSlowness(latest pastUse) (isSlow bool) {
	if !c.isFailing(latest) || latest.sentRate < cutShare*latest.rate || c.slowSince.IsZero() {
		c.slowSince = latest.at
	}
	return latest.at.Sub(c.slowSince) >= slowTime
}

// convertSentRate returns the reserved rate of the streams that would send use.sentRate.
func (c *ceiling) convertSentRate(use pastUse) float64 { return use.sentRate / (1 - c.unsentShare) }

func (c *ceiling) recordSaturation(latest pastUse) {
	rate := c.convertSentRate(latest) + latest.recordingRate
	isSettling := latest.at.Sub(c.measuredAt) < settleTime && rate >= deliveredShare*latest.rate
	switch isSameRate := max(rate, c.rate) < relapseFactor*min(rate, c.rate); {
	case c.rate > 0 && c.quietTime == 0: // the same saturation
		if isSettling && rate < c.rate {
			return
		}
	case isSameRate:
		c.relapseCount = min(c.relapseCount+1, maxRelapseCount)
	default:
		c.relapseCount = 0
	}
	c.rate, c.measuredAt, c.quietTime = rate, latest.at, 0
}

func (c *ceiling) countDoublingTimes(relapseCount int) float64 {
	return c.quietTime.Seconds() / (doublingTime << relapseCount).Seconds()
}

func (c *ceiling) getRaisedRate(relapseCount int) float64 {
	count := c.countDoublingTimes(relapseCount)
	return c.rate * (1 + count*count)
}

func (c *ceiling) getViewerRate() float64 { return c.getRaisedRate(c.relapseCount) }

func (c *ceiling) getCopyRate() float64 { return c.getRaisedRate(0) }
