package ledger

import "time"

const (
	// probeFactor times the estimated rate is the pacing rate of a probe. The bytes per second stay the same.
	probeFactor = 2
	// A round has sampleDelay in which the samples are still of the previous round's writes, and then one segment's time.
	probeRoundTime = 1500 * time.Millisecond
	sampleDelay    = 500 * time.Millisecond
	// A burst shorter than minBurstTime is taken to have queued for delayResolution at least, since the baseline may hide that much.
	minBurstTime    = 150 * time.Millisecond
	delayResolution = 15 * time.Millisecond
	// Writes are smooth unless minBurstShare of a second's bytes are in one burst. They show only whether the link queues.
	minBurstShare = 0.3
	// The link queues if deliveries take queueingTime longer than the baseline, which the pacer's own 40 ms do not reach.
	queueingTime        = 60 * time.Millisecond
	minProbeSampleCount = 4
	// probeDelayWeight is how many times the measured queueing delay counts, which keeps a result below the real rate.
	probeDelayWeight = 2
	// baselineWeight is that of a round in the baseline when delivery is slower than it. Faster rounds weigh half.
	baselineWeight = 1.0 / 64
)

// linkProbe measures a link with the bytes that its viewers get anyway. A burst that is written at rate R for time T,
// and whose last byte then queues for d, has passed a link of rate R·T/(T+d). See journal/slow-link-detection.md.
type linkProbe struct {
	baseline float64 // mean delivery time of a segment while the rate was not cut, in seconds; 0 until known

	startedAt                 time.Time // of the round
	burstSize, pacingRate     float64   // the round's largest and lowest
	deliveryTime, sampleCount float64   // the round's sums
}

// probeResult is that of one round.
type probeResult struct {
	// The link carries rate at least, and likelyRate without a margin. Both are 0 if the writes were smooth.
	rate, likelyRate float64
	isQueueing       bool
	isIdle           bool // the writes queued for under half of queueingTime, or there were too few to tell
}

func (p *linkProbe) startRound(now time.Time) { *p = linkProbe{baseline: p.baseline, startedAt: now} }

// observe returns a result at the end of each round. Unless isCut, it only learns the baseline.
func (p *linkProbe) observe(
	now time.Time, evidence *linkEvidence, pacingRate float64, isCut bool,
) (result probeResult, isOver bool) {
	p.burstSize = max(p.burstSize, evidence.burstSize)
	if p.pacingRate == 0 || pacingRate < p.pacingRate {
		p.pacingRate = pacingRate
	}
	elapsed := now.Sub(p.startedAt)
	if elapsed > sampleDelay+TickInterval/2 {
		p.deliveryTime, p.sampleCount = p.deliveryTime+evidence.deliveryTime, p.sampleCount+evidence.deliveryCount
	}
	if elapsed < probeRoundTime-TickInterval/2 {
		return result, false
	}
	defer p.startRound(now)
	if p.sampleCount < minProbeSampleCount || p.pacingRate == 0 {
		return probeResult{isIdle: true}, true
	}
	meanTime, burstTime := p.deliveryTime/p.sampleCount, p.burstSize/p.pacingRate
	excess := max(meanTime-p.baseline, 0)
	result.isQueueing = isCut && excess > queueingTime.Seconds()
	result.isIdle = excess < queueingTime.Seconds()/2
	switch {
	case isCut && p.burstSize <= minBurstShare*evidence.reserved:
	case isCut:
		// The delay grows from 0 to d over the burst, and meanTime is also over the viewers outside it.
		delay := 2 * excess * max(evidence.reserved/p.burstSize, 1)
		if burstTime < minBurstTime.Seconds() {
			delay = max(delay, delayResolution.Seconds())
		}
		result.rate = p.burstSize / (burstTime + probeDelayWeight*delay) / PaceShare
		result.likelyRate = p.burstSize / (burstTime + delay)
	case p.baseline == 0:
		p.baseline = meanTime
	case meanTime < p.baseline:
		p.baseline = (p.baseline + meanTime) / 2
	default:
		p.baseline += baselineWeight * (min(meanTime, 2*p.baseline+impairedDelay.Seconds()) - p.baseline)
	}
	return result, true
}
