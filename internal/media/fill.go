package media

import (
	"slices"
	"time"
)

// fillAudio extends the audio track with silence until end.
func (p *Packager) fillAudio(end time.Duration) {
	p.audio.queue, p.grid.filledUntil = p.grid.appendSilence(p.audio.queue, end), end
}

// isAudioDeferred reports whether the input's first audio has another format than the silence that was sent in its place.
func (p *Packager) isAudioDeferred() bool {
	return p.started && !p.hasAudio && p.audio.inputConfig != nil && !p.audio.inputConfig.IsEqual(p.grid.config)
}

// startDeferredAudio changes to the input's audio format if the next segment starts with a keyframe. Anywhere
// else, the new initialization segment would make browsers drop the pictures until the next one, and stall.
func (p *Packager) startDeferredAudio() {
	if !p.isAudioDeferred() || p.planner.offset > 0 || p.layout == nil || !p.isKeyframeAt(p.planner.start) && !p.isStalled(p.findLeadTrack()) {
		return
	}
	p.grid.startRun(p.audio.inputConfig, p.grid.getEnd())
	p.fillAudio(p.grid.getEnd() + 1)
	for index := range p.deferredAudio {
		p.queueAudio(&p.deferredAudio[index])
	}
	p.deferredAudio = nil
}

// fillVideo extends the first video track with black frames as far as there is audio, until a keyframe arrives.
// It starts to when no picture has arrived for maxFrameDuration, and freezeVideo could not repeat one.
func (p *Packager) fillVideo() {
	isActive := func(t *track) bool {
		return len(t.queue) > 0 || p.planner.start <= max(t.clock.last+maxFrameDuration, t.clock.getStatedEnd()+freezeIntervalCount*t.clock.interval)
	}
	if p.black == nil && p.planner.offset == 0 && !p.flushing && !slices.ContainsFunc(p.videos, isActive) {
		p.black = &blackSource{next: p.planner.start}
		for _, t := range p.videos {
			t.frameConfig, t.acceptsSlices = nil, false
		}
	}
	if p.black != nil {
		first := p.videos[0]
		first.queue = p.black.appendFrames(first.queue, p.grid.getEnd())
		first.horizon = p.black.next
	}
}

// stopBlack ends the black frames before decodeTime.
func (p *Packager) stopBlack(decodeTime time.Duration) {
	p.black = nil
	for _, t := range p.videos {
		if len(t.queue) > 0 && t.queue[0].Config == blackConfig {
			t.queue = slices.DeleteFunc(t.queue, func(sample Sample) bool {
				return sample.Config == blackConfig && sample.DecodeTime > decodeTime-minFrameInterval
			})
		}
	}
}
