package admission

import (
	"math"
	"time"
)

const (
	minRetryAfter = time.Second
	maxRetryAfter = 15 * time.Second

	wheelStep = 250 * time.Millisecond
	wheelSize = 128 // spans the longest jittered hint

	waitBucketCount  = 96
	arrivalSmoothing = 2 * time.Second
	// defaultBootTime is the wait estimated when nothing better is known.
	defaultBootTime = 60 * time.Second
)

type queueSize struct {
	rate                          float64
	viewerCount, broadcasterCount int
}

func (s *queueSize) add(other queueSize, sign int) {
	s.rate += float64(sign) * other.rate
	s.viewerCount += sign * other.viewerCount
	s.broadcasterCount += sign * other.broadcasterCount
}

// queue holds no clients. It estimates their number from the hints that have
// not yet run out, and serves the oldest first by a minimum waiting time.
type queue struct {
	wheel     [wheelSize]queueSize // by the time of the hinted retry
	position  int
	steppedAt time.Time
	total     queueSize

	// arrivals is the smoothed cost per second of punctual requests, by how long they have waited.
	arrivals      [waitBucketCount]float64
	minimumBucket int

	// The measured cost of one refusal, as in SetRefusalCost; 0 until then.
	refusalTime, refusalSize float64
}

// Buckets widen with the wait: 0 is a first attempt, 4 is 1 s, 20 is 25 s.
func getWaitBucket(waited time.Duration) int {
	return min(int(math.Ceil(4*math.Sqrt(max(waited.Seconds(), 0)))), waitBucketCount-1)
}

func (q *queue) getMinimumWait() time.Duration {
	return time.Duration(math.Pow(float64(q.minimumBucket)/4, 2) * float64(time.Second))
}

func (q *queue) recordArrival(waited time.Duration, cost float64) {
	q.arrivals[getWaitBucket(waited)] += cost / arrivalSmoothing.Seconds()
}

func (q *queue) hasWaitedEnough(waited time.Duration) bool {
	return getWaitBucket(waited) >= q.minimumBucket
}

// setMinimumWait picks the longest wait at which the older requests alone would use supply, a rate per second.
func (q *queue) setMinimumWait(supply float64) {
	for q.minimumBucket = waitBucketCount - 1; q.minimumBucket > 0; q.minimumBucket-- {
		if supply -= q.arrivals[q.minimumBucket]; supply < 0 {
			return
		}
	}
}

func (q *queue) advance(now time.Time, elapsed time.Duration) {
	kept := 1 - getSmoothingWeight(elapsed, arrivalSmoothing)
	for index := range q.arrivals {
		q.arrivals[index] *= kept
	}
	if now.Sub(q.steppedAt) > wheelSize*wheelStep {
		q.steppedAt = now.Add(-wheelSize * wheelStep)
	}
	for ; now.Sub(q.steppedAt) >= wheelStep; q.steppedAt = q.steppedAt.Add(wheelStep) {
		q.position = (q.position + 1) % wheelSize
		q.total.add(q.wheel[q.position], -1)
		q.wheel[q.position] = queueSize{}
	}
	if q.total.viewerCount+q.total.broadcasterCount == 0 {
		q.total.rate = 0 // discard rounding errors
	}
}

// enqueue refuses a client that has waited so far, and counts it until its hinted retry.
func (c *Controller) enqueue(now time.Time, entry queueSize, waited time.Duration) Decision {
	q := &c.queue
	hint := minRetryAfter + time.Duration(float64(q.total.viewerCount+q.total.broadcasterCount)/c.getRefusalRate()*float64(time.Second))
	hint = min(hint, maxRetryAfter)
	if untilCapacity := c.cluster.nextCapacityAt.Sub(now); untilCapacity > 0 {
		// Return soon after the next node boots, but at most double the refusals for it.
		hint = min(hint, max(untilCapacity+minRetryAfter, hint/2))
	}
	hint = time.Duration(float64(hint) * (0.75 + 0.5*c.random.Float64())).Round(time.Millisecond)

	q.wheel[(q.position+int((hint+wheelStep/2)/wheelStep))%wheelSize].add(entry, 1)
	q.total.add(entry, 1)
	return Decision{Action: Queue, RetryAfter: hint, EstimatedWait: c.estimateWait(now, waited, hint)}
}

// estimateWait is the sooner of the client's turn by churn and the next boot. If none is announced, one is assumed
// defaultBootTime after the client's arrival. Once that has passed, the client is expected to wait as long again.
func (c *Controller) estimateWait(now time.Time, waited, retryAfter time.Duration) time.Duration {
	estimate := defaultBootTime - waited
	if estimate <= 0 {
		estimate = waited
	}
	if untilCapacity := c.cluster.nextCapacityAt.Sub(now); untilCapacity > 0 {
		estimate = untilCapacity
	}
	if supply := c.releaseRate + c.cluster.spillRate; supply > 0 {
		ahead := 1 - min(waited.Seconds()/max(c.queue.getMinimumWait().Seconds(), 1), 1)
		estimate = time.Duration(min(ahead*c.queue.total.rate/supply, estimate.Seconds()) * float64(time.Second))
	}
	return max(estimate, retryAfter)
}
