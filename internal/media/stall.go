package media

import "time"

// The order of an MP4's samples does not show that a track has stopped: a still picture lasts until the next, and a
// muxer may write one track many seconds behind another. Replacing the track would discard the frames that follow.
// The packager therefore reads ahead for as long as the other tracks arrive faster than real time.
const (
	minLookaheadTime  = 250 * time.Millisecond // of Sample.ArrivalTime
	maxLookaheadTime  = 20 * time.Second       // below the time after which an input without chunks is refused
	minLookaheadSpeed = 2                      // times real time
	// The limits on the audio that waits allow about 12 minutes.
	maxLookaheadFrameCount = 1 << 15
	maxLookaheadSize       = 32 << 20
)

// lookahead is the wait for the next sample of an MP4's track that is behind the others.
type lookahead struct {
	isStarted, isExpired    bool
	arrivalTime, decodeTime time.Duration // at the start
	size                    int           // bytes of the other tracks since then
}

// advanceLookaheads follows the addition of sample to the track source.
func (p *Packager) advanceLookaheads(source *track, sample *Sample) {
	latest := p.timeline.getLatest()
	isFull := p.queuedSize > maxQueuedSize/2 || len(p.audio.queue) >= maxLookaheadFrameCount ||
		source.kind == Video && len(source.queue) > maxQueuedSampleCount/2
	for _, t := range p.tracks {
		l := &t.lookahead
		if t == source || !p.isBehind(t) {
			*l = lookahead{}
			continue
		} else if !l.isStarted {
			*l = lookahead{isStarted: true, arrivalTime: sample.ArrivalTime, decodeTime: latest}
		}
		l.size += len(sample.Data)
		isSlow := sample.ArrivalTime-l.arrivalTime > min(minLookaheadTime+(latest-l.decodeTime)/minLookaheadSpeed, maxLookaheadTime)
		l.isExpired = l.isExpired || isSlow || isFull || l.size > maxLookaheadSize
	}
}

func (p *Packager) isBehind(t *track) bool {
	return p.timeline.isStalled(t.kind, t.horizon) || t == p.audio && !p.hasAudio && p.started
}

// allowsLookahead reports whether t is waited for even if it is behind.
func (p *Packager) allowsLookahead(t *track) bool {
	return p.hasDurations && t.hasInput && !t.lookahead.isExpired && t.frozen == nil && (p.black == nil || t.kind == Audio)
}

// isStalled reports whether packaging continues without t.
func (p *Packager) isStalled(t *track) bool {
	return t.hasEnded || p.isBehind(t) && !p.allowsLookahead(t)
}

// isWaitedFor reports whether more samples of t are expected soon.
func (p *Packager) isWaitedFor(t *track) bool { return !p.flushing && !p.isStalled(t) }
