package media

import "time"

const (
	// maxForwardStep is the longest pause of all tracks together that stays in
	// the timeline. A longer one is a jump or an outage, and is removed.
	maxForwardStep = 1100 * time.Millisecond
	// maxBackwardStep is the largest step back that counts as jitter instead of a jump.
	maxBackwardStep = 200 * time.Millisecond
	// maxTrackSkew is how far a track may lag the others and still share their clock.
	maxTrackSkew = 10 * time.Second
	// audioTolerance is how far audio timestamps may deviate from the count of
	// PCM samples before the count yields. RTMP rounds timestamps to 1 ms.
	audioTolerance = 50 * time.Millisecond
	// maxCompositionOffset is above any real reordering delay.
	maxCompositionOffset = 10 * time.Second

	minFrameInterval     = 100 * time.Microsecond
	defaultFrameInterval = time.Second / 30
)

// timeline maps the timestamps of an input's tracks to one continuous timeline
// of whole microseconds, on which each track's decode times strictly increase.
type timeline struct {
	started bool
	shift   time.Duration // established by the latest jump; the other tracks adopt it to stay in sync
	latest  time.Duration // highest decode time of any track
}

// trackClock is one track's position on a timeline.
type trackClock struct {
	started  bool
	shift    time.Duration
	last     time.Duration // decode time of the latest sample
	interval time.Duration // expected from last to the next sample

	// Audio frames are contiguous from runStart.
	runStart      time.Duration
	runFrameCount int64
}

// retime moves sample onto the timeline. It returns false for an audio frame that overlaps earlier ones.
func (t *timeline) retime(clock *trackClock, sample *Sample) bool {
	input := sample.DecodeTime
	if !t.started {
		t.started, t.shift = true, -input
	}
	earliest, expected := t.latest-maxTrackSkew, t.latest
	if clock.started {
		earliest, expected = clock.last-maxBackwardStep, max(clock.last+clock.interval, t.latest-maxForwardStep)
	} else {
		clock.shift = t.shift
	}
	isPlausible := func(shift time.Duration) bool {
		return input+shift >= earliest && input+shift <= t.latest+maxForwardStep
	}
	if !isPlausible(clock.shift) {
		if !isPlausible(t.shift) {
			t.shift = expected - input
		}
		clock.shift = t.shift
	}
	sample.DecodeTime = (input + clock.shift).Round(time.Microsecond)
	if sample.Config.Kind == Video {
		clock.advanceVideo(sample)
	} else if !clock.advanceAudio(sample) {
		return false
	}
	clock.started, clock.last = true, sample.DecodeTime
	t.latest = max(t.latest, sample.DecodeTime)
	return true
}

func (c *trackClock) advanceVideo(sample *Sample) {
	sample.CompositionOffset = min(max(sample.CompositionOffset, -maxCompositionOffset), maxCompositionOffset)
	// The last frame before a jump states the jump as its duration.
	if sample.Duration = sample.Duration.Round(time.Microsecond); sample.Duration < minFrameInterval || sample.Duration > maxForwardStep {
		sample.Duration = 0
	}
	c.interval = defaultFrameInterval
	if c.started {
		sample.DecodeTime = max(sample.DecodeTime, c.last+minFrameInterval)
		c.interval = min(sample.DecodeTime-c.last, maxForwardStep)
	}
	if sample.Duration > 0 {
		c.interval = sample.Duration
	}
}

func (c *trackClock) advanceAudio(sample *Sample) bool {
	getRunEnd := func() time.Duration {
		ticks := c.runFrameCount * int64(sample.Config.FrameLength)
		return c.runStart + convertFromTicks(ticks, sample.Config.getTimescale()).Round(time.Microsecond)
	}
	next := c.last + c.interval
	switch deviation := sample.DecodeTime - next; {
	case !c.started || deviation > audioTolerance:
		c.runStart, c.runFrameCount = sample.DecodeTime, 0
	case deviation < -audioTolerance:
		return false
	case getRunEnd() != next: // the sample rate has changed
		c.runStart, c.runFrameCount = next, 0
	}
	sample.DecodeTime = getRunEnd()
	c.runFrameCount++
	c.interval = getRunEnd() - sample.DecodeTime
	sample.Duration, sample.CompositionOffset, sample.Keyframe = c.interval, 0, true
	return true
}
