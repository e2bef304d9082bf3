package ledger

import "time"

const (
	// probeFactor times the estimated rate is the pacing rate of a probe. The bytes per second stay the same.
	probeFactor = 2
	// A round has sampleDelay in which the samples are still of the previous round's writes, and then one segment's
	// time.
	probeRoundTime = 1500 * time.Millisecond
	sampleDelay    = 500 * time.Millisecond
	// The link queues if deliveries take queueingTime longer than the baseline, which the pacer's own 40 ms do not
	// reach.
	queueingTime        = 60 * time.Millisecond
	minProbeSampleCount = 4
	// baselineWeight is that of a round in the baseline when delivery is slower than it. Faster rounds weigh half.
	baselineWeight = 1.0 / 64
	// minBaseline, in seconds, is for deliveries that are faster than the kernel's clock.
	minBaseline = 0.001
)

// linkProbe tells whether a link queues, from the bytes that its viewers get anyway. See
// journal/slow-link-detection.md.
type linkProbe struct {
	baseline float64 // mean delivery time of a segment while the rate was not cut, in seconds; 0 until known

	// The first round from calibratesAt on is written no faster than the load requires, and sets the baseline.
	calibratesAt  time.Time
	isCalibrating bool

	startedAt                 time.Time // of the round
	deliveryTime, sampleCount float64   // the round's sums
}

func (p *linkProbe) startRound(now time.Time) {
	*p = linkProbe{baseline: p.baseline, calibratesAt: p.calibratesAt, isCalibrating: !now.Before(p.calibratesAt), startedAt: now}
}

// observe returns, at the end of each round of probes, how much longer than usual its deliveries took. That is 0 if there were
// too few to tell. Unless isCut, it learns the baseline.
func (p *linkProbe) observe(now time.Time, delivery *Delivery, isCut bool) (delay time.Duration, isOver bool) {
	elapsed := now.Sub(p.startedAt)
	if elapsed > sampleDelay+TickInterval/2 {
		p.deliveryTime += delivery.deliveryTime
		p.sampleCount += delivery.deliveryCount
	}
	if elapsed < probeRoundTime-TickInterval/2 {
		return 0, false
	}
	defer p.startRound(now)
	if p.sampleCount < minProbeSampleCount {
		return 0, true
	}
	switch meanTime := p.deliveryTime / p.sampleCount; {
	case isCut && p.isCalibrating:
		p.baseline, p.calibratesAt = max(meanTime, minBaseline), now.Add(maxHoldTime)
		return 0, false
	case isCut:
		delay = time.Duration((meanTime - p.baseline) * float64(time.Second))
	case p.baseline == 0:
		p.baseline = max(meanTime, minBaseline)
	case meanTime < p.baseline:
		p.baseline = max((p.baseline+meanTime)/2, minBaseline)
	default:
		p.baseline += baselineWeight * (min(meanTime, 2*p.baseline+impairedDelay.Seconds()) - p.baseline)
	}
	return delay, true
}
