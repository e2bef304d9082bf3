package media

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxAudioLead is how long audio may precede the first keyframe within the first segment. Black video covers
	// a longer lead. It is also how long video waits for an audio track that was not announced.
	maxAudioLead = 850 * time.Millisecond
	// audioPreroll is how much audio is kept from before the first keyframe, if the pictures of that time were dropped.
	audioPreroll = 100 * time.Millisecond
)

// defaultAudioConfig is that of the silence in a broadcast whose encoder has named no audio track.
var defaultAudioConfig, _ = NewAudioConfig(48_000, 2, 0)

// tryStart fixes the origin once every track has a decodable frame or is not worth waiting for.
func (p *Packager) tryStart() bool {
	latest := p.timeline.getLatest()
	if latest < chunkDuration && !p.flushing {
		return false // a track that was not announced may yet appear
	}
	videoStart, isVideoComplete, awaitsKeyframe := noTime, true, false
	for _, t := range p.videos {
		if len(t.queue) > 0 {
			videoStart = min(videoStart, t.queue[0].DecodeTime)
		} else if p.isWaitedFor(t) {
			isVideoComplete, awaitsKeyframe = false, awaitsKeyframe || t.hasDropped
		}
	}
	if awaitsKeyframe || videoStart != noTime && p.videos[0].hasDropped {
		p.dropAudioBefore(min(videoStart, latest-stallTimeout) - audioPreroll)
	}
	switch hasAudio := len(p.audio.queue) > 0; {
	case videoStart == noTime && !hasAudio:
		return false
	case p.flushing:
	case videoStart == noTime && (awaitsKeyframe || p.allowsLookahead(p.videos[0]) || latest-p.audio.queue[0].DecodeTime <= stallTimeout):
		return false
	case videoStart == noTime:
	case latest-videoStart < renditionTolerance, !isVideoComplete && latest-videoStart <= stallTimeout:
		return false // after that, a rendition without a keyframe joins later, in a new layout
	case !hasAudio && (p.audio.hasInput && p.isWaitedFor(p.audio) || latest-videoStart < maxAudioLead):
		return false
	}
	p.alignRenditions(videoStart)
	p.setOrigin(videoStart)
	return true
}

// setOrigin starts the output at the earliest queued frame, and fills the track that starts later.
func (p *Packager) setOrigin(videoStart time.Duration) {
	audio := p.audio
	if videoStart != noTime && p.videos[0].hasDropped {
		p.dropAudioBefore(videoStart - audioPreroll)
	}
	p.started, p.origin = true, videoStart
	switch {
	case len(audio.queue) == 0:
		p.grid.startRun(cmp.Or(audio.inputConfig, defaultAudioConfig), p.origin)
		p.fillAudio(p.origin + minFrameInterval)
	case audio.queue[0].DecodeTime > videoStart:
		// After a discontinuity, Chromium drops the first group of pictures if it detects the jump at later audio.
		audio.queue = append(buildLeadingSilence(videoStart, &audio.queue[0]), audio.queue...)
		p.origin = audio.queue[0].DecodeTime
	default:
		p.origin = min(videoStart, audio.queue[0].DecodeTime)
	}
	p.planner.start, p.reportedUntil = p.origin, p.origin
	if black := (&blackSource{next: p.origin}); videoStart == noTime {
		p.black = black
	} else if videoStart-p.origin > maxAudioLead {
		first := p.videos[slices.IndexFunc(p.videos, func(t *track) bool { return len(t.queue) > 0 && t.queue[0].DecodeTime == videoStart })]
		first.queue = append(black.appendFrames(nil, videoStart-minFrameInterval), first.queue...)
	}
}

// dropAudioBefore discards the queued audio frames that start before limit.
func (p *Packager) dropAudioBefore(limit time.Duration) {
	count := len(p.audio.queue)
	p.audio.queue = slices.DeleteFunc(p.audio.queue, func(sample Sample) bool { return sample.DecodeTime < limit })
	p.droppedCounts[Audio] += count - len(p.audio.queue)
}
