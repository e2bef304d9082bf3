package admission

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// defaultBootTime after its arrival, a client is expected to get a node that has not been announced yet.
	defaultBootTime = 60 * time.Second
	// A queue that has stood for bootAnnouncementTime without an announced node is expected to get none.
	bootAnnouncementTime = 20 * time.Second
	// The next boot may not serve a client without a position, so it waits minRemainingShare of its wait so far again.
	minRemainingShare = 0.35
	// A queue whose departures would need over maxTurnTime to reach a client does not count as moving.
	maxTurnTime = 30 * time.Minute
	// fillTime after its boot, a relay has admitted about half of its viewers.
	fillTime = 2 * time.Second
	// maxEstimateChange is the most by which a retry raises or lowers the estimate that the client counts down.
	maxEstimateChange = 1.3
)

// EstimateWait returns Decision.EstimatedWait for a client that the caller queues itself, with the hint retryAfter.
func (c *Controller) EstimateWait(now time.Time, client Client, retryAfter time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.estimateWait(now, client, retryAfter)
}

// estimateWait is for a client without a position in the cluster's queue. It counts down to the next boot.
func (c *Controller) estimateWait(now time.Time, client Client, retryAfter time.Duration) time.Duration {
	estimate := guessWait(client.Waited)
	if k := &c.cluster; len(k.queue.Boots) > 0 {
		estimate = k.loadsAt.Add(k.queue.Boots[0].ReadyIn + fillTime).Sub(now)
		estimate = max(estimate, scaleDuration(client.Waited, minRemainingShare))
	}
	return limitEstimateChange(estimate, client, retryAfter)
}

// guessWait returns the estimate for a queue that neither departures nor announced boots serve.
func guessWait(waited time.Duration) time.Duration {
	if waited < defaultBootTime {
		return defaultBootTime - waited
	}
	return waited
}

// estimateTicketWait returns the time until departures and boots have served client and the cluster's older tickets.
func (c *Controller) estimateTicketWait(now time.Time, client Client, retryAfter time.Duration) time.Duration {
	hint, estimate := &c.cluster.queue, guessWait(client.Waited)
	mayGetBoot := len(hint.Boots) == 0 && hint.Waits.FindServedWait(0) < bootAnnouncementTime
	if turn, isMoving := c.estimateTurn(now, client.Waited); isMoving && (!mayGetBoot || turn < estimate) {
		estimate = turn
	}
	return limitEstimateChange(estimate, client, retryAfter)
}

// estimatePassingWait is for a viewer that waits only for this relay's departures, behind the other viewers
// of small streams.
func (c *Controller) estimatePassingWait(n *newcomer, retryAfter time.Duration) time.Duration {
	olderRate := sumRates(c.queue.smallStreams.arrivals[topology.GetWaitBucket(n.Waited):]) * retryAfter.Seconds()
	neededRate := olderRate + n.cost.Rate - c.getFree(ledger.PriorityNewcomer)
	share := neededRate / max(c.ledger.GetViewerTotal().Rate, neededRate, 1)
	estimate := min(scaleDuration(c.audiences.sessionDuration, share), max(defaultBootTime, n.Waited))
	return limitEstimateChange(estimate, n.Client, retryAfter)
}

func limitEstimateChange(estimate time.Duration, client Client, retryAfter time.Duration) time.Duration {
	if client.Estimate != 0 {
		estimate = max(estimate, scaleDuration(client.Estimate, 1/maxEstimateChange))
		estimate = min(estimate, scaleDuration(max(client.Estimate, 0), maxEstimateChange)+2*retryAfter)
	}
	return max(estimate, retryAfter)
}

// sumRateAhead returns the rate that the cluster must still free for a ticket that has waited for waited, as of the
// reports in the latest hint, which are hintAge old.
func (c *Controller) sumRateAhead(waited, hintAge time.Duration) float64 {
	k := &c.cluster
	unreportedRate := c.getGrowth() * float64(len(k.peers)+1) * max(hintAge-waited, 0).Seconds()
	olderRate := k.queue.Waits.SumOlder(waited-hintAge) + unreportedRate + c.ledger.GetTypicalRate()/2
	return olderRate*c.getStartShare() + k.reserveUsed - k.usableFree
}

// estimateTurn returns the time in which the tickets that are older than waited are served. Their bearers also leave,
// as often as admitted viewers do.
func (c *Controller) estimateTurn(now time.Time, waited time.Duration) (turn time.Duration, isMoving bool) {
	k, share := &c.cluster, c.queue.turnover.predictShare()
	hintAge := now.Sub(k.loadsAt) + reportAge
	// The sum of aheadRate and viewerRate decays by share in each second, and each boot lowers it.
	aheadRate, viewerRate, seconds := c.sumRateAhead(waited, hintAge), max(float64(k.queue.ViewerRate), 1), 0.0
	getTurn := func() float64 {
		if aheadRate <= 0 {
			return seconds
		}
		return seconds + math.Log1p(aheadRate/viewerRate)/share
	}
	for _, boot := range k.queue.Boots {
		bootSeconds := (reportAge + boot.ReadyIn + fillTime).Seconds()
		if getTurn() <= bootSeconds {
			break
		}
		aheadRate = (aheadRate+viewerRate)*math.Exp(share*(seconds-bootSeconds)) - viewerRate - float64(boot.Rate)
		seconds = bootSeconds
	}
	if getTurn() > maxTurnTime.Seconds() {
		return 0, false
	}
	return scaleDuration(time.Second, getTurn()) - hintAge, true
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
