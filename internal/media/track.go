package media

import (
	"slices"
	"time"
)

// track is the packager's state for one input track.
type track struct {
	id    int
	kind  Kind
	clock trackClock

	// horizon is the time before which no further sample will start. It also
	// advances with frames that are dropped because their keyframe is missing.
	horizon time.Duration
	queue   []Sample // retimed and not yet packaged
	run     []Sample // the samples of the chunk being built

	inputConfig  *Config // of the latest sample, as the source gave it
	frameConfig  *Config // of the latest keyframe, with in-band parameter sets applied; nil until there is one
	layoutConfig *Config // in the current layout; nil if the track is not part of it
	// inBandConfig is the latest that a packaged keyframe carried. ffmpeg ignores every
	// initialization segment of an HLS stream but the first, so it needs a change in band.
	inBandConfig *Config
}

// applyConfig sets sample.Config to the configuration that decodes it. It
// returns false for a frame that cannot be decoded because no keyframe precedes it.
func (t *track) applyConfig(sample *Sample) (decodable bool, err error) {
	if !sample.Config.IsEqual(t.inputConfig) {
		t.inputConfig, t.frameConfig = sample.Config, nil
	}
	if sample.Keyframe && t.frameConfig == nil {
		t.frameConfig = sample.Config
	}
	if sample.Keyframe && t.kind == Video {
		if t.frameConfig, err = applyParameterSets(t.frameConfig, sample.Data); err != nil {
			return false, err
		}
	}
	sample.Config = t.frameConfig
	return t.frameConfig != nil, nil
}

// findConfigChange returns the index of the first queued sample that does not fit the layout, or -1.
func (t *track) findConfigChange() int {
	return slices.IndexFunc(t.queue, func(sample Sample) bool { return !sample.Config.IsEqual(t.layoutConfig) })
}

// takeRun moves the samples that start before end from queue to run, and sets their final durations.
func (t *track) takeRun(end time.Duration, stalled bool) {
	count := 0
	for ; count < len(t.queue) && t.queue[count].DecodeTime < end && t.queue[count].Config.IsEqual(t.layoutConfig); count++ {
		switch sample := &t.queue[count]; {
		case count+1 < len(t.queue):
			sample.Duration = t.queue[count+1].DecodeTime - sample.DecodeTime
		case sample.Duration > 0:
		case stalled:
			sample.Duration = stallTimeout // the picture stays for at least this long
		default:
			sample.Duration = t.clock.interval
		}
	}
	clear(t.run)
	t.run = append(t.run[:0], t.queue[:count]...)
	t.queue = slices.Delete(t.queue, 0, count)
}

// dropBefore discards the queued samples that start before limit, and returns their size.
func (t *track) dropBefore(limit time.Duration) (size int) {
	count := 0
	for ; count < len(t.queue) && t.queue[count].DecodeTime < limit; count++ {
		size += len(t.queue[count].Data)
	}
	t.queue = slices.Delete(t.queue, 0, count)
	return size
}
