package media

import (
	"slices"
	"time"
)

// While audio continues without video, the last keyframe is repeated, since browsers do not play audio without video.
const (
	// freezeTimeout is how far video may fall behind its usual skew before that. It is below what players buffer.
	freezeTimeout = time.Second
	// freezeIntervalCount is the same limit in frame intervals, for slow video.
	freezeIntervalCount = 3
	// freezeMargin keeps the repeats behind the timestamp of a picture that returns.
	freezeMargin        = 200 * time.Millisecond
	frozenFrameDuration = 100 * time.Millisecond
	frozenFrameCount    = 20 // in one group of pictures, which lets viewers join; more if the bitrate is too low
	// maxBufferedCount is how many pictures an H.264 decoder holds, at most.
	maxBufferedCount = 16
)

// frozenSource repeats a track's last keyframe.
type frozenSource struct {
	encoder    *skipEncoder
	next       time.Duration // decode time
	frameIndex uint32
	// isHolding means that the pictures continue the one with heldFrameNumber, and no keyframe has been repeated.
	isHolding       bool
	heldFrameNumber uint32
}

// hasStopped reports whether t has had no picture for too long while audio arrived.
func (p *Packager) hasStopped(t *track) bool {
	timeout := stallTimeout
	if monitor := &p.timeline.monitor; monitor.hasBaseline {
		timeout = min(freezeTimeout+2*monitor.uncertainty, stallTimeout)
	}
	return t.frozen == nil && !p.allowsLookahead(t) &&
		p.timeline.getOppositePosition(Video)-max(t.horizon, t.clock.getStatedEnd(), t.pauseEnd) > max(timeout, freezeIntervalCount*t.clock.interval)
}

// freezeVideo extends the video tracks with repeats once all of them have stopped, each until it returns.
// The repeats replace the decoder's references; see restoreReferences.
func (p *Packager) freezeVideo() {
	if p.flushing || p.black != nil || !p.hasAudio {
		return
	}
	if !slices.ContainsFunc(p.videos, func(t *track) bool { return t.layoutConfig != nil && !p.hasStopped(t) }) {
		start := p.planner.start
		for _, t := range p.videos {
			start = max(start, t.horizon, t.clock.last+t.clock.interval, t.pauseEnd+freezeMargin)
		}
		// Until the bitrate allows the keyframes, the last picture lasts longer, and one that returns keeps its references.
		allowedAt := start
		for _, t := range p.videos {
			allowedAt = max(allowedAt, p.findKeyframeTime(t))
		}
		for _, t := range p.videos {
			if len(p.videos) == 1 && p.needsHold(t) && t.startHold(start) {
				break
			} else if allowedAt <= max(start, p.timeline.getOppositePosition(Video)-freezeMargin) {
				t.startFreeze(allowedAt)
			}
		}
	}
	for _, t := range p.videos {
		for t.frozen != nil && t.frozen.next < p.timeline.getOppositePosition(Video)-freezeMargin {
			if p.isKeyframeRepeatDue(t) {
				t.frozen.frameIndex, t.frozen.isHolding, t.frozen.heldFrameNumber = 0, false, 0
			}
			p.queuePicture(t, t.buildFrozenFrame())
		}
	}
}

func (p *Packager) isKeyframeRepeatDue(t *track) bool {
	source := t.frozen
	if source.isHolding && source.frameIndex < maxHeldFrameCount && p.needsHold(t) {
		return false
	}
	return source.frameIndex >= frozenFrameCount && p.findKeyframeTime(t) <= max(source.next, p.planner.start)
}

// startFreeze does nothing if the last keyframe cannot be continued; fillVideo then supplies black frames.
func (t *track) startFreeze(start time.Duration) {
	keyframe := t.keyframe
	if keyframe.Data == nil || t.layoutConfig == nil {
		return
	}
	t.keyframe.Data = nil // it is examined only once
	if encoder := newSkipEncoder(&keyframe); encoder != nil && encoder.encodePicture(1) != nil {
		t.keyframe, t.frozen, t.frameConfig, t.acceptsSlices = keyframe, &frozenSource{encoder: encoder, next: start}, nil, false
	}
}

// shortenReordering moves a picture's decode time towards its presentation time, if the pause lies between
// them. An encoder with B-frames gives its first pictures after a pause the decode times of the last ones before it.
func (t *track) shortenReordering(sample *Sample) {
	if t.isReturning = (t.frozen != nil || t.isReturning) && sample.CompositionOffset > freezeTimeout; t.isReturning {
		sample.DecodeTime, sample.CompositionOffset = sample.DecodeTime+sample.CompositionOffset-freezeMargin, freezeMargin
	}
}

// removePause takes a pause that the timeline has removed out of the queued pictures that were reordered across it.
func (t *track) removePause(pause time.Duration) {
	for index := max(len(t.queue)-maxBufferedCount, 0); index < len(t.queue) && pause > freezeTimeout; index++ {
		// An offset may be negative without the pause.
		if picture := &t.queue[index]; picture.CompositionOffset > pause-maxBackwardStep {
			picture.CompositionOffset -= pause
			t.pauseEnd = 0
		} else if picture.CompositionOffset == maxCompositionOffset { // its order among the pictures after the pause is lost
			t.latestPresentation = max(t.latestPresentation, picture.DecodeTime) + t.clock.interval
			picture.CompositionOffset, t.pauseEnd = t.latestPresentation-picture.DecodeTime, 0
		}
	}
}

// awaitsPause reports whether a picture before end is shown only after a pause, which the decode times have yet to
// reach. It must stay queued for removePause.
func (t *track) awaitsPause(end time.Duration) bool {
	const maxReorderingTime = 500 * time.Millisecond
	for index := 0; index < len(t.queue) && t.queue[index].DecodeTime < end; index++ {
		if picture := &t.queue[index]; picture.CompositionOffset > max(freezeTimeout, maxBufferedCount*t.clock.interval) &&
			t.clock.last-picture.DecodeTime < maxReorderingTime {
			return true
		}
	}
	return false
}

func (t *track) buildFrozenFrame() *Sample {
	frame, source := t.keyframe, t.frozen
	if source.frameIndex > 0 {
		frame.Keyframe, frame.Data = false, source.encoder.encodePicture(source.heldFrameNumber+source.frameIndex)
	}
	frame.DecodeTime, frame.Duration, frame.isRepeated = source.next, 0, frame.Keyframe
	if frame.CompositionOffset > freezeTimeout { // it was reordered across a pause
		frame.CompositionOffset = 0
	}
	frame.CompositionOffset = max(frame.CompositionOffset, t.latestPresentation+time.Millisecond-frame.DecodeTime)
	t.horizon, t.clock.last = frame.DecodeTime, max(t.clock.last, frame.DecodeTime)
	source.next, source.frameIndex = source.next+frozenFrameDuration, source.frameIndex+1
	return &frame
}
