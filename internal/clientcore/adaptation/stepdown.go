// Package adaptation holds the decisions of the Go client and of simulated viewers about a slow path. It follows
// web/player/stepdown.js and web/player/hlsparts.js, whose constants a test compares with these.
package adaptation

import "math"

// Times are in seconds.
const (
	firstHoldSeconds = 30
	maxHoldSeconds   = 480
	// startHoldSeconds of media are measured before a ceiling from LimitStart can rise.
	startHoldSeconds = 4
	// MaxDeficitSeconds is by how much reads may take longer than the media that they bring.
	// MaxPartDeficitSeconds replaces it for the parts of Low-Latency HLS.
	MaxDeficitSeconds     = 0.4
	MaxPartDeficitSeconds = 0.21
	// maxWaitSeconds bounds the weight of one wait, which may be a brief loss of signal.
	maxWaitSeconds = 0.2
	// maxLoadExcessSeconds bounds the weight of one load, which a failover may have delayed.
	maxLoadExcessSeconds = 0.3
	// deficitDecay is the deficit that each second of media removes.
	deficitDecay = 0.05
	// usableRateShare of the measured rate may be requested.
	usableRateShare = 0.8
	// A segment that is requested costs requestRoundTripCount round trips, for its playlist and for itself. They count
	// for at most maxRequestShare of its duration.
	requestRoundTripCount = 2
	maxRequestShare       = 0.5
	// The measured bitrate has the time constant bitrateWindowSeconds, and starts as declaredWeightSeconds of media
	// at the declared one.
	bitrateWindowSeconds  = 4
	declaredWeightSeconds = 0.5
)

// transfer is a number of bytes and the time that they took or last.
type transfer struct{ size, seconds float64 }

// StepDownPolicy decides when a viewer's own path needs a lower rendition.
type StepDownPolicy struct {
	// maxBitrate is the highest declared bitrate to request.
	maxBitrate                 float64
	holdSeconds, remainingHold float64
	declaredBitrate            float64
	// requestShare is that of the media's duration in which its requests leave the path idle.
	requestShare float64
	// media holds decaying sums over recent media.
	media   transfer
	deficit float64
	// drift is by how much the requests for recent segments have taken longer than those play.
	drift float64
	// shortage sums the reads since deficit was 0, and reads those since the hold began.
	shortage, reads transfer
}

// NewStepDownPolicy returns a policy that excludes no rendition.
func NewStepDownPolicy() *StepDownPolicy {
	return &StepDownPolicy{maxBitrate: math.Inf(1), holdSeconds: firstHoldSeconds / 2}
}

// LimitStart excludes the renditions above maxBitrate until the path has been measured. It has no effect after a read.
func (p *StepDownPolicy) LimitStart(maxBitrate float64) {
	if p.declaredBitrate == 0 {
		p.maxBitrate, p.remainingHold = maxBitrate, startHoldSeconds
	}
}

// ChooseIndex returns the index of the highest of the ascending bitrates that the path carries, or 0.
func (p *StepDownPolicy) ChooseIndex(bitrates []float64) int {
	index := len(bitrates) - 1
	for index > 0 && bitrates[index] > p.maxBitrate {
		index--
	}
	return index
}

// RecordRead notes one read of size bytes within a media body, and reports whether the path is too slow for the
// rendition with declaredBitrate.
func (p *StepDownPolicy) RecordRead(size int, waitSeconds, declaredBitrate, maxDeficit float64) (isSlow bool) {
	if declaredBitrate != p.declaredBitrate {
		p.declaredBitrate = declaredBitrate
		p.media = transfer{declaredBitrate / 8 * declaredWeightSeconds, declaredWeightSeconds}
		p.clearShortage()
	}
	p.reads = transfer{p.reads.size + float64(size), p.reads.seconds + waitSeconds}
	p.shortage = transfer{p.shortage.size + float64(size), p.shortage.seconds + waitSeconds}
	mediaSeconds := float64(size) * p.media.seconds / p.media.size
	p.deficit += min(waitSeconds, maxWaitSeconds) - (1-p.requestShare)*mediaSeconds
	if isSlow = p.deficit > maxDeficit; isSlow {
		p.LowerCeiling(p.getUsableBitrate(p.shortage))
	}
	if isSlow || p.deficit <= 0 {
		p.clearShortage()
	}
	return isSlow
}

// LowerCeiling excludes the current rendition, and any above maxBitrate.
func (p *StepDownPolicy) LowerCeiling(maxBitrate float64) {
	if p.declaredBitrate <= p.maxBitrate {
		p.holdSeconds = min(2*p.holdSeconds, maxHoldSeconds)
	}
	p.maxBitrate, p.drift = min(maxBitrate, p.declaredBitrate-1), 0
	p.startHold()
}

// RecordMedia notes a complete part or segment. After the hold, the ceiling follows the rate that the path delivered.
func (p *StepDownPolicy) RecordMedia(size int, durationSeconds float64) {
	decay := math.Exp(-durationSeconds / bitrateWindowSeconds)
	p.media = transfer{p.media.size*decay + float64(size), p.media.seconds*decay + durationSeconds}
	if p.deficit -= deficitDecay * durationSeconds; p.deficit <= 0 {
		p.clearShortage()
	}
	p.remainingHold -= durationSeconds
	if math.IsInf(p.maxBitrate, 1) || p.remainingHold > 0 {
		return
	}
	if p.reads.seconds == 0 {
		p.maxBitrate = math.Inf(1)
	} else {
		p.maxBitrate = max(p.maxBitrate, p.getUsableBitrate(p.reads))
	}
	p.startHold()
}

// RecordLoad notes the time from the request of a whole segment to its last byte, and reports whether the player is
// falling behind. Reads alone miss the waits for a first TLS record and for slow start.
func (p *StepDownPolicy) RecordLoad(loadSeconds, durationSeconds float64) (isSlow bool) {
	playlistSeconds := p.requestShare / requestRoundTripCount
	p.drift = max(p.drift+min(playlistSeconds+loadSeconds-durationSeconds, maxLoadExcessSeconds), 0)
	if isSlow = p.drift > MaxDeficitSeconds && p.declaredBitrate > 0; isSlow {
		p.LowerCeiling(math.Inf(1))
	}
	return isSlow
}

// SetRoundTrip is for a player that requests each segment, of about a second.
func (p *StepDownPolicy) SetRoundTrip(seconds float64) {
	p.requestShare = min(requestRoundTripCount*seconds, maxRequestShare)
}

func (p *StepDownPolicy) getUsableBitrate(t transfer) float64 {
	return usableRateShare * (1 - p.requestShare) * 8 * t.size / t.seconds
}

func (p *StepDownPolicy) clearShortage() { p.deficit, p.shortage = 0, transfer{} }

func (p *StepDownPolicy) startHold() { p.remainingHold, p.reads = p.holdSeconds, transfer{} }
