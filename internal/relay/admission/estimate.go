package admission

import "time"

const (
	// defaultBootTime after its arrival, a client is expected to get a node that has not been announced yet.
	defaultBootTime = 60 * time.Second
	// A client that has waited so far is expected to wait minRemainingShare of that again, since relays that boot may
	// not reach its position.
	minRemainingShare = 0.35
	// maxEstimateChange is the most by which a retry raises or lowers the estimate that the client counts down.
	maxEstimateChange = 1.3
)

// EstimateWait returns Decision.EstimatedWait for a client that the caller queues itself, with the hint retryAfter.
func (c *Controller) EstimateWait(now time.Time, client Client, retryAfter time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.estimateWait(now, client, retryAfter)
}

// estimateWait returns the sooner of the client's turn by departures, and the next boot.
func (c *Controller) estimateWait(now time.Time, client Client, retryAfter time.Duration) time.Duration {
	estimate := defaultBootTime - client.Waited
	if estimate <= 0 {
		estimate = client.Waited
	}
	if untilCapacity := c.cluster.nextCapacityAt.Sub(now); untilCapacity > 0 {
		estimate = untilCapacity + retryAfter
	}
	// The cluster's queue is served in order, and each relay's departures serve about its share of it.
	queuedRate := max(c.cluster.queuedRatePerRelay, c.queue.total.rate/maxQueueImbalance)
	// Departures may go to higher priorities, and what a boot has served does not recur.
	turnoverRate := min(c.forecast.releaseRate, c.queue.servedRate)
	if ahead := queuedRate * c.queue.getOlderShare(client.Waited); ahead < turnoverRate*estimate.Seconds() {
		estimate = time.Duration(ahead/turnoverRate*float64(time.Second)) + retryAfter
	}
	estimate = max(estimate, scaleDuration(client.Waited, minRemainingShare))
	if client.Estimate != 0 {
		estimate = max(estimate, scaleDuration(client.Estimate, 1/maxEstimateChange))
		estimate = min(estimate, scaleDuration(max(client.Estimate, 0), maxEstimateChange)+2*retryAfter)
	}
	return max(estimate, retryAfter)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// getOlderShare returns the share of the recent requests that have waited at least as long.
func (q *queue) getOlderShare(waited time.Duration) float64 {
	older, total := 0.0, 0.0
	for bucket, rate := range q.allStreams.arrivals {
		total += rate
		if bucket >= getWaitBucket(waited) {
			older += rate
		}
	}
	if total == 0 {
		return 1
	}
	return older / total
}
