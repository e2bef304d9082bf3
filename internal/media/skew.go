package media

import (
	"slices"
	"time"
)

const (
	// skewTolerance is the error of a clock above which it is corrected. Viewers notice about 100 ms.
	skewTolerance = 70 * time.Millisecond
	// A window lasts skewWindow of video, and has at least minSkewSampleCount measurements.
	skewWindow         = 800 * time.Millisecond
	minSkewSampleCount = 3
	// evidenceWindowCount windows cover the time from a step in the timestamps until the skew is stable again.
	evidenceWindowCount = 6
)

// skewMonitor keeps audio and video in sync when one track's clock jumps or pauses by too little to be obvious.
//
// The skew is a picture's decode time minus that of the audio frame that arrived just before it. It changes with a
// fault of one clock, but also with the delay of one encoder, as when a phone switches its camera. So a change is
// corrected only if a step in the timestamps explains it, or if audio has lost time: encoders that time audio by its
// sample count hide every gap in its capture.
type skewMonitor struct {
	trustsTimestamps bool // see Sample.IsSynchronized; only the baseline is followed

	baseline    time.Duration // the present skew, once it is stable
	hasBaseline bool
	// audioLoss is the time that audio has lost in gaps too small to correct. It is negative while video's delay is
	// above its least so far, since that may return.
	audioLoss     time.Duration
	correctedLoss time.Duration // is taken back if it turns out to have been a delay of the audio encoder

	// A run is consecutive samples of one Kind. If both have long runs, the order says less about time.
	runKind     Kind
	runStart    time.Duration
	longestRuns [Audio + 1]time.Duration // in the current window
	uncertainty time.Duration            // of the previous window's minimum

	audioTime      time.Duration
	hasRecentAudio bool // since the last picture

	windowStart time.Duration
	sampleCount int
	minimum     time.Duration // in the current window; unlike the mean it does not depend on how audio is batched
	previous    time.Duration // minimum of the last window
	hasPrevious bool
	// audioLag is audio's least arrival time minus decode time in the current window, and baselineLag that of baseline.
	audioLag, baselineLag time.Duration
	steps                 [evidenceWindowCount]timestampSteps // the current window's first
}

// timestampSteps are the discontinuities in one window's timestamps, as the changes of skew that they would cause.
type timestampSteps struct {
	lowest, highest time.Duration
	hasJump         bool // the timeline has moved a track by an estimate
}

func (s timestampSteps) explains(change, tolerance time.Duration) bool {
	return s.hasJump || change < 0 && s.lowest < 0 && (change-s.lowest).Abs() <= tolerance ||
		change > 0 && s.highest > 0 && (change-s.highest).Abs() <= tolerance
}

// addStep takes by how much a sample's timestamp exceeds the expected one, or that its track was moved.
func (m *skewMonitor) addStep(kind Kind, step time.Duration, isMoved bool) {
	if kind == Audio {
		step = -step
	}
	current := &m.steps[0]
	current.hasJump = current.hasJump || isMoved
	if step.Abs() > skewTolerance/2 {
		current.lowest, current.highest = min(current.lowest, step), max(current.highest, step)
	}
}

// addSample takes a sample's timestamp on the timeline. It returns by how much the lagging
// Kind must move forward, or 0.
func (m *skewMonitor) addSample(kind Kind, stamped, arrivalTime time.Duration) (lagging Kind, correction time.Duration) {
	if kind != m.runKind {
		m.runKind, m.runStart = kind, stamped
	}
	m.longestRuns[kind] = max(m.longestRuns[kind], stamped-m.runStart)
	if kind == Audio {
		m.audioTime, m.hasRecentAudio = stamped, true
		return kind, 0
	} else if !m.hasRecentAudio {
		return kind, 0
	}
	skew, lag := stamped-m.audioTime, arrivalTime-m.audioTime
	if m.sampleCount == 0 {
		m.windowStart, m.minimum, m.audioLag = stamped, skew, lag
	}
	m.hasRecentAudio, m.minimum, m.audioLag = false, min(m.minimum, skew), min(m.audioLag, lag)
	if m.sampleCount++; m.sampleCount < minSkewSampleCount || stamped-m.windowStart < skewWindow {
		return kind, 0
	}
	clockError := m.closeWindow()
	if clockError < 0 {
		return Video, -clockError
	}
	return Audio, clockError
}

// closeWindow returns by how much a fault of a clock has raised the skew, or 0.
func (m *skewMonitor) closeWindow() (clockError time.Duration) {
	rise := m.minimum - m.previous
	isStable := m.hasPrevious && rise > -skewTolerance/2 && rise < skewTolerance // frequent gaps raise it steadily
	m.previous, m.hasPrevious, m.sampleCount = m.minimum, true, 0
	uncertainty := min(m.longestRuns[Video], m.longestRuns[Audio])
	tolerance := skewTolerance + 2*min(uncertainty, m.uncertainty)
	m.uncertainty, m.longestRuns = uncertainty, [Audio + 1]time.Duration{}
	if isStable {
		if m.hasBaseline && !m.trustsTimestamps {
			clockError = min(max(m.findClockError(tolerance), -stallTimeout), stallTimeout)
		}
		m.baseline, m.hasBaseline = min(max(m.minimum-clockError, -stallTimeout), stallTimeout), true
		m.baselineLag, m.hasPrevious = m.audioLag-max(clockError, 0), clockError == 0
	}
	copy(m.steps[1:], m.steps[:])
	m.steps[0] = timestampSteps{}
	return clockError
}

// findClockError accounts for the change of skew since the baseline.
func (m *skewMonitor) findClockError(tolerance time.Duration) (clockError time.Duration) {
	change := m.minimum - m.baseline
	isSudden := change.Abs() > tolerance
	// A change that is audio's moves audio's lag by as much, and one that is video's does not.
	lagChange := m.audioLag - m.baselineLag
	isOfAudio, isOfVideo := (lagChange-change).Abs() < change.Abs()/2, lagChange.Abs() < change.Abs()/2
	// A camera that is left discards the pictures that it has delayed, which looks like a step of its clock.
	isDelayReturned := change > 0 && isOfVideo && m.audioLoss+change <= tolerance
	hasStep := slices.ContainsFunc(m.steps[:], func(s timestampSteps) bool { return s.explains(change, tolerance) })
	switch {
	case isSudden && hasStep && !isDelayReturned:
		return change
	case isSudden && isOfAudio:
		clockError = max(change, -m.correctedLoss)
	case isSudden && isOfVideo:
		m.audioLoss = min(m.audioLoss+change, max(m.audioLoss, 0))
	default:
		if m.audioLoss += change; m.audioLoss > tolerance {
			clockError, m.audioLoss = m.audioLoss, 0
		}
	}
	m.correctedLoss += clockError
	return clockError
}
