package verify

import "time"

// An estimated wait is accurate within estimateTolerance, or within estimateToleranceShare of the remaining wait.
const (
	estimateTolerance      = 5 * time.Second
	estimateToleranceShare = 0.25
	// estimateUnit is the weight of one wait in Counters.AccurateEstimateWeight.
	estimateUnit = 1000
)

// waitEstimate is a refusal's estimated wait, told at the time at.
type waitEstimate struct{ at, wait time.Duration }

// RecordEstimate records the estimated wait of a refusal of a viewer that has not been admitted yet.
func (v *Viewer) RecordEstimate(now, estimatedWait time.Duration) {
	if v.lockIfRunning() {
		defer v.unlock()
		v.estimates = append(v.estimates, waitEstimate{now, estimatedWait})
	}
}

// judgeEstimates counts the share of the viewer's estimates that its admission at now has proved accurate.
func (v *Viewer) judgeEstimates(now time.Duration) {
	if len(v.estimates) == 0 {
		return
	}
	accurateCount := 0
	for _, estimate := range v.estimates {
		remaining := now - estimate.at
		tolerance := max(estimateTolerance, time.Duration(estimateToleranceShare*float64(remaining)))
		if (estimate.wait - remaining).Abs() <= tolerance {
			accurateCount++
		}
	}
	counters := &v.shard.tally.Counters
	counters.EstimatedWaits++
	counters.AccurateEstimateWeight += int64(estimateUnit * accurateCount / len(v.estimates))
	v.estimates = nil
}

func (c *Counters) computeAccurateEstimateShare() float64 {
	return computeRatio(float64(c.AccurateEstimateWeight), float64(estimateUnit*c.EstimatedWaits))
}
