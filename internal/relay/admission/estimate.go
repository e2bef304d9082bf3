package admission

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// defaultBootTime after its arrival, a client is expected to get a node that has not been announced yet.
	defaultBootTime = 60 * time.Second
	// A queue that has stood for bootAnnouncementTime without an announced node is expected to get none.
	bootAnnouncementTime = 20 * time.Second
	// A client that waits for a boot is expected to wait minRemainingShare of its wait so far again, since the next
	// relay may not reach its position.
	minRemainingShare = 0.35
	// A queue whose departures would need over maxTurnTime to reach a client does not count as moving.
	maxTurnTime = 30 * time.Minute
	// serviceSmoothing is long, since a count of departures is noisy and an estimate looks a minute ahead.
	serviceSmoothing = 30 * time.Second
	// maxEstimateChange is the most by which a retry raises or lowers the estimate that the client counts down.
	maxEstimateChange = 1.3
)

// serviceMeter has decaying sums over the time in which a queue has stood, so a new queue's rates are not diluted.
type serviceMeter struct {
	newlyServed float64 // since the latest tick
	// served is the requested rates of the admitted tickets, and released the reserved rates of the departures.
	served, released, seconds float64
}

// observeService must precede the reset of forecast.released.
func (c *Controller) observeService(elapsed time.Duration) {
	m, kept := &c.queue.service, 1-ledger.GetSmoothingWeight(elapsed, serviceSmoothing)
	m.served, m.released, m.seconds = kept*m.served, kept*m.released, kept*m.seconds
	if c.queue.total.viewerCount > 0 {
		m.served += m.newlyServed
		m.released += c.forecast.released
		m.seconds += elapsed.Seconds()
	}
	m.newlyServed = 0
}

// EstimateWait returns Decision.EstimatedWait for a client that the caller queues itself, with the hint retryAfter.
func (c *Controller) EstimateWait(now time.Time, client Client, retryAfter time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.estimateWait(now, client, retryAfter)
}

// estimateWait returns the sooner of the client's turn by departures, and the next boot if one is expected.
func (c *Controller) estimateWait(now time.Time, client Client, retryAfter time.Duration) time.Duration {
	estimate, isAnnounced := c.estimateBootWait(now, client, retryAfter)
	if turn, isMoving := c.estimateTurn(client.Waited); isMoving {
		hasStood := getMaxWait(c.queue.allStreams.minimumBucket) > bootAnnouncementTime
		if turn < estimate || hasStood && !isAnnounced {
			estimate = turn
		}
	}
	if client.Estimate != 0 {
		estimate = max(estimate, scaleDuration(client.Estimate, 1/maxEstimateChange))
		estimate = min(estimate, scaleDuration(max(client.Estimate, 0), maxEstimateChange)+2*retryAfter)
	}
	return max(estimate, retryAfter)
}

// estimateBootWait returns the time until a new relay serves client, and whether the directory has announced one.
func (c *Controller) estimateBootWait(
	now time.Time, client Client, retryAfter time.Duration,
) (wait time.Duration, isAnnounced bool) {
	untilCapacity := c.cluster.nextCapacityAt.Sub(now)
	switch isAnnounced = untilCapacity > 0; {
	case isAnnounced:
		wait = untilCapacity + retryAfter
	case client.Waited < defaultBootTime:
		wait = defaultBootTime - client.Waited
	default:
		wait = client.Waited
	}
	return max(wait, scaleDuration(client.Waited, minRemainingShare)), isAnnounced
}

// estimateTurn returns the time in which departures remove the tickets that are older than waited. Their bearers also
// leave, at least as often as admitted viewers do.
func (c *Controller) estimateTurn(waited time.Duration) (turn time.Duration, isMoving bool) {
	viewers, m := c.ledger.GetViewerTotal(), &c.queue.service
	if viewers.Rate <= 0 || m.seconds == 0 {
		return 0, false
	}
	// The queue counts requested rates. Departures may go to higher priorities, and what a boot has served does not recur.
	watchingRate := viewers.Rate + viewers.Deficit
	serviceRate := min(m.released*watchingRate/viewers.Rate, m.served) / m.seconds
	aheadRate := c.queue.total.rate*c.queue.getOlderShare(waited) + c.ledger.GetTypicalRate()
	seconds := watchingRate * math.Log1p(aheadRate/watchingRate) / serviceRate
	if serviceRate <= 0 || seconds > maxTurnTime.Seconds() {
		return 0, false
	}
	return scaleDuration(time.Second, seconds), true
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// getOlderShare returns the share of the recent requests that have waited longer.
func (q *queue) getOlderShare(waited time.Duration) float64 {
	arrivals, bucket := q.allStreams.arrivals[:], getWaitBucket(waited)
	older := sumRates(arrivals[bucket+1:])
	total := older + sumRates(arrivals[:bucket+1])
	older += arrivals[bucket] / 2
	if total == 0 {
		return 1
	}
	return older / total
}
