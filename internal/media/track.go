package media

import (
	"slices"
	"time"
)

// track is the packager's state for one output track.
type track struct {
	kind      Kind
	id        int
	hasInput  bool // id is that of an input track
	clock     trackClock
	lookahead lookahead

	// horizon is the time before which no further sample will start. It also
	// advances with frames that are dropped because their keyframe is missing.
	horizon time.Duration
	queue   []Sample // retimed and not yet packaged
	run     []Sample // the samples of the chunk being built

	inputConfig  *Config // of the latest sample, as the source gave it
	layoutConfig *Config // in the current layout; nil if the track is not part of it

	// The other fields are for video.
	hasEnded bool // see Sample.EndsTrack
	endTime  time.Duration

	assembler   assembler
	pictureSets pictureSetCache
	decodeLead  time.Duration // by which its pictures are decoded earlier; see alignRenditions
	frameConfig *Config       // of the latest keyframe, with in-band parameter sets applied; nil until there is one
	// inBandConfig is the latest that a packaged keyframe carried. ffmpeg ignores every
	// initialization segment of an HLS stream but the first, so it needs a change in band.
	inBandConfig *Config
	// entryTime is the presentation time of the keyframe at which decoding began, until a later picture follows it.
	// The pictures of an open group that are shown before it refer to the previous group.
	entryTime     time.Duration
	isEntering    bool
	hasDropped    bool // a picture, before the first keyframe
	acceptsSlices bool // the last picture was queued
	isSliced      bool // some picture was spread over several samples

	keyframe           Sample        // the latest that was queued
	group              pictureGroup  // from that keyframe on
	excessSize         float64       // bytes by which its rendition's chunks are ahead of their bitrate
	latestPresentation time.Duration // of the queued pictures, except any that is shown only after a pause
	pauseEnd           time.Duration // presentation time of the latest such picture, if its source states no durations
	isReturning        bool          // the pictures after a freeze still have decode times from before it
	frozen             *frozenSource // non-nil while it supplies the pictures
}

// applyConfig sets the Config of a picture to the one that decodes it. It
// returns false for a picture that cannot be decoded because a reference is missing.
func (t *track) applyConfig(sample *Sample) (decodable bool, err error) {
	if !sample.Config.IsEqual(t.inputConfig) {
		t.inputConfig, t.frameConfig = sample.Config, nil
	}
	switch presentationTime := sample.DecodeTime + sample.CompositionOffset; {
	case sample.Keyframe:
		if t.isEntering = t.frameConfig == nil; t.isEntering {
			t.frameConfig, t.entryTime, t.isEntering = sample.Config, presentationTime, !IsIDR(sample)
		}
		if t.frameConfig, err = applyParameterSets(t.frameConfig, sample.Data); err != nil {
			return false, err
		}
	case t.isEntering && presentationTime < t.entryTime:
		return false, nil
	default:
		t.isEntering = false
	}
	if sample.Config = t.frameConfig; t.frameConfig != nil {
		t.pictureSets.completePicture(sample)
	}
	return t.frameConfig != nil, nil
}

// findConfigChange returns the index of the first queued sample up to decode time limit that does not fit the layout, or -1.
func (t *track) findConfigChange(limit time.Duration) int {
	for index := 0; index < len(t.queue) && t.queue[index].DecodeTime <= limit; index++ {
		if !t.queue[index].Config.IsEqual(t.layoutConfig) {
			return index
		}
	}
	return -1
}

// findLayoutChange returns the decode time from which t does not fit the layout, or noTime. It looks at the queued
// samples up to decode time limit.
func (t *track) findLayoutChange(limit time.Duration) time.Duration {
	if index := t.findConfigChange(limit); index >= 0 {
		return t.queue[index].DecodeTime
	} else if t.hasEnded && t.layoutConfig != nil {
		return t.endTime
	}
	return noTime
}

// end applies Sample.EndsTrack. Repeats of the last keyframe may already have passed decodeTime.
func (t *track) end(decodeTime time.Duration) {
	t.hasEnded, t.endTime = true, max(decodeTime, t.clock.last+minFrameInterval)
	t.frozen, t.keyframe.Data = nil, nil
}

// isOverAt reports whether t has ended by decodeTime, and all of it is packaged.
func (t *track) isOverAt(decodeTime time.Duration) bool {
	return t.hasEnded && len(t.queue) == 0 && t.endTime <= decodeTime
}

// takeRun moves the samples that start before end from queue to run, and sets their final durations.
func (t *track) takeRun(end time.Duration, stalled bool) {
	count := 0
	for ; count < len(t.queue) && t.queue[count].DecodeTime < end && t.queue[count].Config.IsEqual(t.layoutConfig); count++ {
		switch sample := &t.queue[count]; {
		case count+1 < len(t.queue):
			sample.Duration = t.queue[count+1].DecodeTime - sample.DecodeTime
		case t.hasEnded:
			sample.Duration = max(t.endTime-sample.DecodeTime, minFrameInterval)
		case sample.Duration > 0:
		case stalled:
			sample.Duration = max(stallTimeout, t.clock.getStatedEnd()-sample.DecodeTime) // the picture stays for at least this long
		default:
			sample.Duration = t.clock.interval
		}
	}
	clear(t.run)
	t.run = append(t.run[:0], t.queue[:count]...)
	t.queue = slices.Delete(t.queue, 0, count)
}
