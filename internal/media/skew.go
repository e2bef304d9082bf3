package media

import "time"

const (
	// skewTolerance is the change of skew above which it is corrected. Viewers notice about 100 ms.
	skewTolerance = 70 * time.Millisecond
	// A window lasts skewWindow of video, and has at least minSkewSampleCount measurements.
	skewWindow         = 800 * time.Millisecond
	minSkewSampleCount = 3
)

// skewMonitor keeps audio and video in sync when one track's clock jumps or pauses by too little to be obvious.
//
// The skew is a picture's decode time minus that of the audio frame that arrived just before it. An encoder's delays
// keep it constant, whereas a fault in one clock changes it for good. Lost frames and delayed packets do not.
type skewMonitor struct {
	baseline    time.Duration // the skew when in sync; it follows gradual change
	hasBaseline bool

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
}

// addSample takes a sample's timestamp on the timeline. It returns by how much the lagging
// Kind must move forward, or 0.
func (m *skewMonitor) addSample(kind Kind, stamped time.Duration) (lagging Kind, correction time.Duration) {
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
	skew := stamped - m.audioTime
	if m.sampleCount == 0 {
		m.windowStart, m.minimum = stamped, skew
	}
	m.hasRecentAudio, m.minimum, m.sampleCount = false, min(m.minimum, skew), m.sampleCount+1
	if m.sampleCount < minSkewSampleCount || stamped-m.windowStart < skewWindow {
		return kind, 0
	}
	isStable := m.hasPrevious && (m.minimum-m.previous).Abs() < skewTolerance/2
	m.previous, m.hasPrevious, m.sampleCount = m.minimum, true, 0
	uncertainty := min(m.longestRuns[Video], m.longestRuns[Audio])
	tolerance := skewTolerance + 2*min(uncertainty, m.uncertainty)
	m.uncertainty, m.longestRuns = uncertainty, [Audio + 1]time.Duration{}
	switch change := m.minimum - m.baseline; {
	case !isStable:
	case !m.hasBaseline || change.Abs() <= tolerance:
		m.baseline, m.hasBaseline = min(max(m.minimum, -stallTimeout), stallTimeout), true
	case change > 0:
		m.hasPrevious = false
		return Audio, min(change, stallTimeout)
	default:
		m.hasPrevious = false
		return Video, min(-change, stallTimeout)
	}
	return kind, 0
}
