package edge

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// The measurements behind these values are in journal/phone-paths.md.
const (
	// usablePathShare of a rate that the path has limited may be sent. The rest is for keyframes and retransmissions.
	usablePathShare = 0.8
	// senderLimitedGain applies to a rate that the media itself has limited. A viewer could otherwise never rise, since
	// no path delivers more than it is sent.
	senderLimitedGain = 2.5
	// pathSampleCount consecutive samples must show a rate, since acknowledgments that arrive together inflate one.
	pathSampleCount = 3
	// No sample can show a rendition that is far above the present one. So after trialSampleCount samples without a late
	// write, the next one is tried. The viewer steps down if its path does not carry that.
	trialSampleCount = 12
	// On a lossy path, a rendition that fails costs several segments before its viewer has stepped down. Such a path gets
	// no senderLimitedGain, and lossyTrialFactor times fewer trials.
	minLossyRoundTrip = 120 * time.Millisecond
	minLossyShare     = 0.01
	lossyTrialFactor  = 10
)

// pathLimit is the highest bitrate that a viewer's path has been shown to carry. It never falls: only the viewer may
// lower its rendition. The zero value limits nothing.
type pathLimit struct {
	maxBitrate float64
	// samples holds the usable bitrates of the latest measurements, oldest first.
	samples [pathSampleCount]float32
	// spareCount is that of the samples since the ceiling last rose or a write was late.
	spareCount int
	isLossy    bool // at the latest sample
}

// newPathLimit returns the limit of a new connection, which delivers its first segment in slow start.
func (j *Join) newPathLimit() pathLimit {
	if !j.Request.AcceptLower {
		return pathLimit{}
	}
	return pathLimit{maxBitrate: 8 * j.Path.GetInitialRate()}
}

func (l *pathLimit) addSample(path delivery.Path) {
	l.isLossy = path.MinRoundTrip >= minLossyRoundTrip && path.RetransmittedShare >= minLossyShare
	gain := usablePathShare
	if path.IsSenderLimited && !l.isLossy {
		gain = senderLimitedGain
	}
	l.spareCount++
	copy(l.samples[:], l.samples[1:])
	l.samples[pathSampleCount-1] = float32(8 * path.DeliveryRate * gain)
	l.maxBitrate = max(l.maxBitrate, float64(slices.Min(l.samples[:])))
}

// findCeiling returns the highest rendition up to preferred that the path carries, that is at most current, or whose
// trial is due.
func (l *pathLimit) findCeiling(renditions []segment.Rendition, preferred, current int) int {
	if l.spareCount >= lossyTrialFactor*trialSampleCount || l.spareCount >= trialSampleCount && !l.isLossy {
		current++
	}
	ceiling := preferred
	for l.maxBitrate > 0 && ceiling > current && float64(renditions[ceiling].Bitrate) > l.maxBitrate {
		ceiling--
	}
	return ceiling
}

// limitToPath lowers the requested rendition of a native viewer that accepts that.
func (j *Join) limitToPath() {
	query, current := &j.query, 0
	if query.Resume {
		current = query.Current
	}
	limit := j.newPathLimit()
	query.Requested = limit.findCeiling(j.broadcast.Renditions, query.Requested, current)
}

// reviewPath raises the requested rendition of a session that its path has limited. Its upgrade then waits for
// capacity like any other.
func (s *Session) reviewPath(now time.Time) {
	s.isPathFull.Store(s.connection.IsPathFull())
	renditions := s.broadcast.Renditions
	if s.requested >= s.preferred {
		return
	}
	s.pathLimit.addSample(s.connection.MeasurePath())
	if now.Sub(s.lateAt) < lateWriteInterval {
		s.pathLimit.spareCount = 0
	}
	ceiling := s.pathLimit.findCeiling(renditions, s.preferred, s.requested)
	if ceiling == s.requested {
		return
	}
	cost := s.entry.Reprice(computeRates(renditions, s.hasParts), s.rendition, ceiling)
	if s.core.Admission.TryChange(now, s.entry, cost, ledger.PriorityLastResort) {
		s.requested, s.pathLimit.spareCount = ceiling, 0
	}
}
