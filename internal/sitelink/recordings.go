package sitelink

import (
	"math"
	"time"
)

// Recordings reserve nothing, and a download takes any rate that it is given. On an undeclared link they therefore get
// only what the load has proved, and not the rate that displaced viewers may count on.

// maxRecordingGrowth bounds the factor by which recordings raise the link's load before that load has been judged.
const maxRecordingGrowth = 2

// recordingStep says how the recordings' rate may differ from that which the latest QueueShare describes.
type recordingStep struct {
	isLimited bool
	factor    float64 // for that rate
	addedRate float64 // of the whole site; negative while the link queues too often
	minRate   float64 // of the whole site
}

func (e *Estimator) planRecordingStep(past pastUse) recordingStep {
	maxShare := maxQueueShares[PurposeKeep]
	factor := maxShare / max(e.peakQueueShare, maxShare/maxRecordingGrowth)
	step := recordingStep{isLimited: true, factor: factor, addedRate: (factor - 1) * past.sentRate}
	if e.peakQueueShare < quietQueueShare {
		step.minRate = minBurstShare * e.RelayRate
	}
	return step
}

// recordingSample is Evidence.RecordingSize at one Observe.
type recordingSample struct {
	at   time.Time
	size float64
}

// recordingMeter has the samples of the latest maxEvidenceAge, oldest first.
type recordingMeter []recordingSample

func (m *recordingMeter) addSample(now time.Time, size float64) {
	*m = append(*m, recordingSample{now, size})
	for now.Sub((*m)[0].at) > maxEvidenceAge {
		*m = (*m)[1:]
	}
}

// getRate returns the mean from the oldest sample to the newest that has at least minAge.
func (m recordingMeter) getRate(minAge time.Duration) float64 {
	for index := len(m) - 1; index > 0; index-- {
		if m[len(m)-1].at.Sub(m[index].at) >= minAge {
			return (m[index].size - m[0].size) / max(m[index].at.Sub(m[0].at), minRateWindow).Seconds()
		}
	}
	return 0
}

// GetRecordingLimit returns the rate at which this relay may let recordings cross the link, within what its viewers
// leave. It may be +Inf. One relay can have all readers of a clip, so the relays share the step, and not the total.
func (s *Share) GetRecordingLimit() float64 {
	step := s.budget.recordingStep
	if !step.isLimited {
		return math.Inf(1)
	}
	return max(step.factor*s.recordings.getRate(minEvidenceAge)+s.Weight*step.addedRate, s.Weight*step.minRate)
}
