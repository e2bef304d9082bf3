package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	minRetryAfter = time.Second
	maxRetryAfter = 15 * time.Second

	wheelSize = 128 // ticks; spans the longest jittered hint

	// A relay sends clients to wait elsewhere once its hints exceed affordableHint, and its queue is
	// maxQueueImbalance times the cluster's mean.
	affordableHint    = 3 * time.Second
	maxQueueImbalance = 1.25
)

type queueSize struct {
	rate                          float64
	viewerCount, broadcasterCount int
	// The part of rate and viewerCount that had been admitted, and has lost its relay.
	displacedRate  float64
	displacedCount int
}

func (s *queueSize) add(other queueSize, sign int) {
	s.rate += float64(sign) * other.rate
	s.viewerCount += sign * other.viewerCount
	s.displacedRate += float64(sign) * other.displacedRate
	s.displacedCount += sign * other.displacedCount
	s.broadcasterCount += sign * other.broadcasterCount
}

type waitingTicket struct {
	arrivedAt      int64 // Unix nanoseconds
	rate           int64 // requested
	isFirstAttempt bool
}

// queue holds no clients. It estimates their number from the hints that have
// not yet run out, and serves the oldest first by a minimum waiting time.
type queue struct {
	wheel     [wheelSize]queueSize // by the time of the hinted retry
	position  int
	steppedAt time.Time
	total     queueSize
	// tickets has those of the wheel's viewers that have a position in the cluster's queue.
	tickets [wheelSize][]waitingTicket

	// allStreams orders the viewers of dominant streams, behind any older ticket. smallStreams orders the others among themselves.
	allStreams, smallStreams waitOrder
	sellers                  sellerQueue
	// reportedRates holds total.rate as of the latest hints, oldest first. That one is as old as the reports in the latest.
	reportedRates [3]float64
	// recentFreeRates has what was free for newcomers at the latest ticks, newest first.
	recentFreeRates [orderHoldTicks]float64
	turnover        turnoverMeter // of the cluster

	// The measured cost of one refusal, as in SetRefusalCost; 0 until then.
	refusalTime, refusalSize float64
}

// waitOrder serves the oldest requests first, by a minimum waiting time.
type waitOrder struct {
	// arrivals is the smoothed cost per second of punctual requests, by how long they have waited.
	arrivals [topology.WaitBucketCount]float64
	// overtakingBucket replaces minimumBucket for a ticket that is overtaking older ones at other relays.
	minimumBucket, overtakingBucket int
}

func (q *waitOrder) recordArrival(waited time.Duration, cost float64) {
	q.arrivals[topology.GetWaitBucket(waited)] += cost / rateSmoothing.Seconds()
}

func (q *waitOrder) hasWaitedEnough(waited time.Duration, isOvertaking bool) bool {
	bucket := topology.GetWaitBucket(waited)
	return bucket >= q.minimumBucket && (!isOvertaking || bucket >= q.overtakingBucket)
}

func (q *waitOrder) setMinimumWait(supply, overtakingSupply float64) {
	q.minimumBucket, q.overtakingBucket = q.findBucket(supply), q.findBucket(overtakingSupply)
}

// findBucket returns the longest wait at which the older requests alone would use supply, a rate per second.
func (q *waitOrder) findBucket(supply float64) (bucket int) {
	for bucket = topology.WaitBucketCount - 1; bucket > 0; bucket-- {
		if supply -= q.arrivals[bucket]; supply < 0 {
			break
		}
	}
	return bucket
}

// getSupply returns the rate per second that the relay expects to admit at priority, or to spill.
func (c *Controller) getSupply(priority ledger.Priority) float64 {
	return max(c.getFree(priority)+c.getRevocableRate(), 0) + (c.forecast.releaseRate + c.cluster.spillRate)
}

func (q *queue) advance(now time.Time, elapsed time.Duration) {
	kept := 1 - ledger.GetSmoothingWeight(elapsed, rateSmoothing)
	for index := range topology.WaitBucketCount {
		q.allStreams.arrivals[index] *= kept
		q.smallStreams.arrivals[index] *= kept
	}
	if now.Sub(q.steppedAt) > wheelSize*TickInterval {
		q.steppedAt = now.Add(-wheelSize * TickInterval)
	}
	for ; now.Sub(q.steppedAt) >= TickInterval; q.steppedAt = q.steppedAt.Add(TickInterval) {
		q.position = (q.position + 1) % wheelSize
		q.total.add(q.wheel[q.position], -1)
		q.wheel[q.position], q.tickets[q.position] = queueSize{}, nil
	}
	if q.total.viewerCount+q.total.broadcasterCount == 0 {
		q.total.rate = 0 // discard rounding errors
	}
	if q.total.displacedCount == 0 {
		q.total.displacedRate = 0
	}
}

// getRetryIndex returns the index in the wheel of a client that has just been given hint.
func (q *queue) getRetryIndex(hint time.Duration) int {
	return (q.position + int((hint+TickInterval/2)/TickInterval)) % wheelSize
}

// computeWaits returns topology.Report.Waits.
func (q *queue) computeWaits() (waits topology.WaitHistogram) {
	now := q.steppedAt.UnixNano()
	for _, tickets := range q.tickets {
		for _, ticket := range tickets {
			waited := time.Duration(now - ticket.arrivedAt)
			if ticket.isFirstAttempt {
				waited = min(waited, maxUnprovenWait)
			}
			waits = waits.Add(topology.GetWaitBucket(waited), ticket.rate)
		}
	}
	return waits
}

// drawQueueTarget returns another relay for a client to wait at, or nil. A relay keeps the clients whose retries it can
// afford, or else its share of the cluster's queue.
func (c *Controller) drawQueueTarget() *peer {
	isAffordable := float64(c.queue.total.viewerCount) < c.getRefusalRate()*affordableHint.Seconds()
	// In a surge every queue is longer than the cluster's mean was a hint ago, so this compares the two at one age.
	if isAffordable || c.queue.reportedRates[0] <= maxQueueImbalance*c.cluster.queuedRatePerRelay {
		return nil
	}
	return c.cluster.fallbacks.draw(c.random)
}

// enqueue refuses a client, and counts it until its hinted retry.
func (c *Controller) enqueue(now time.Time, size queueSize, client Client) Decision {
	hint := c.addToQueue(size, c.queue.total.viewerCount+c.queue.total.broadcasterCount)
	return Decision{Action: Queue, RetryAfter: hint, EstimatedWait: c.estimateWait(now, client, hint)}
}

// enqueueNewcomer is enqueue for a viewer that has not been admitted yet.
func (c *Controller) enqueueNewcomer(now time.Time, n *newcomer) Decision {
	q := &c.queue
	decision := c.enqueue(now, queueSize{rate: n.requestedRate, viewerCount: 1}, n.Client)
	switch {
	case n.isUnavailable(), n.Pinned: // capacity at other relays would not serve it
	case n.isPassing:
		decision.EstimatedWait = c.estimatePassingWait(n, decision.RetryAfter)
	default:
		index := q.getRetryIndex(decision.RetryAfter)
		ticket := waitingTicket{arrivedAt: now.Add(-n.Waited).UnixNano(), rate: int64(n.requestedRate)}
		ticket.isFirstAttempt = n.Waited == 0
		q.tickets[index] = append(q.tickets[index], ticket)
		decision.EstimatedWait = c.estimateTicketWait(now, n.Client, decision.RetryAfter)
	}
	return decision
}

// getMeanHint returns the interval at which the relay can afford the retries of waitingCount clients.
func (c *Controller) getMeanHint(waitingCount int) time.Duration {
	return min(minRetryAfter+scaleDuration(time.Second, float64(waitingCount)/c.getRefusalRate()), maxRetryAfter)
}

// addToQueue counts size until its retry, and returns getMeanHint with jitter.
func (c *Controller) addToQueue(size queueSize, waitingCount int) (hint time.Duration) {
	q := &c.queue
	hint = c.getMeanHint(waitingCount)
	hint = time.Duration(float64(hint) * (0.75 + 0.5*c.random.Float64())).Round(time.Millisecond)

	q.wheel[q.getRetryIndex(hint)].add(size, 1)
	q.total.add(size, 1)
	c.renewDemandHold()
	return hint
}

// repeatRefusal answers a retry that came before its hint. The client is already counted in some relay's queue.
func (c *Controller) repeatRefusal(now time.Time, client Client) Decision {
	decision := Decision{Action: Queue, RetryAfter: min(client.Early, maxRetryAfter)}
	decision.EstimatedWait = max(client.Estimate, decision.RetryAfter)
	if client.Estimate == 0 {
		decision.EstimatedWait = c.estimateWait(now, client, decision.RetryAfter)
	}
	return decision
}
