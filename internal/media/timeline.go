package media

import "time"

const (
	// maxForwardStep is the longest pause of all tracks together that stays in
	// the timeline. A longer one is a jump or an outage, and is removed.
	maxForwardStep = 1100 * time.Millisecond
	// maxBackwardStep is the largest step back that counts as jitter instead of a jump.
	maxBackwardStep = 200 * time.Millisecond
	// maxFrameDuration is how long a picture may last. After that it is a jump if there is no audio, and else the end of the video.
	maxFrameDuration = 12 * time.Second
	// stallTimeout is how far a track may lag, beyond its usual skew, before packaging continues without it.
	stallTimeout = 2 * time.Second
	// audioStallTimeout replaces it for audio once the skew is known, unless audio comes in long batches. It is below what players buffer.
	audioStallTimeout = 800 * time.Millisecond
	// backlogLead is how far a resumed track may run ahead before its samples count as a backlog.
	backlogLead = 400 * time.Millisecond
	// maxSlideDuration replaces maxFrameDuration for a picture that states its duration.
	maxSlideDuration = time.Minute
	// maxReorderedCount is how many pictures an encoder's decode times run ahead, at most.
	maxReorderedCount = 4
	// maxCompositionOffset is above the reordering delay of a live encoder.
	maxCompositionOffset = 10 * time.Second
	// maxStatedTime bounds a picture's duration and composition offset in an MP4. Pictures are reordered across a still picture.
	maxStatedTime = time.Hour

	minFrameInterval     = 100 * time.Microsecond
	defaultFrameInterval = 33_333 * time.Microsecond
)

// timeline maps the timestamps of an input's tracks to one continuous timeline of whole microseconds.
type timeline struct {
	started bool
	shift   time.Duration // established by the latest jump; the other tracks adopt it to stay in sync
	kinds   [Audio + 1]kindClock
	monitor skewMonitor
	// peakAudioLag is how far audio has lately been behind its usual skew, as it is when it comes in batches.
	peakAudioLag time.Duration

	movieIndex          int // of the latest sample
	restartedMovieIndex int // of the latest movie that began with a jump
}

// kindClock is what the tracks of one Kind share.
type kindClock struct {
	started       bool
	latest        time.Duration // highest decode time
	interval      time.Duration // between its samples
	slideDuration time.Duration // stated by its latest sample, up to maxSlideDuration
	correction    time.Duration // added to every timestamp; see skewMonitor
	movieIndex    int           // of its latest sample
}

// trackClock is one track's position on a timeline.
type trackClock struct {
	sampleCount int
	isAwaited   bool // nothing has been packaged in place of the track
	shift       time.Duration
	stamped     time.Duration // of the latest sample, by its timestamp
	last        time.Duration // decode time of the latest sample; for video it strictly increases
	interval    time.Duration // expected from last to the next sample

	// Of the latest sample.
	input, step, statedDuration, arrivalTime time.Duration
	movieIndex                               int

	// A track that returns far behind the others has either stopped its clock or a backlog to deliver.
	// It is moved to the present by provisionalShift, which is taken back if it runs ahead before provisionalUntil.
	provisionalShift, provisionalUntil time.Duration
	hasBacklog                         bool
}

func (t *timeline) getLatest() time.Duration {
	return max(t.kinds[Video].latest, t.kinds[Audio].latest)
}

// getOppositePosition returns the decode time that a sample of kind has if it is in sync with the other Kind.
func (t *timeline) getOppositePosition(kind Kind) time.Duration {
	if kind == Video {
		return t.kinds[Audio].latest + t.monitor.baseline
	}
	return t.kinds[Video].latest - t.monitor.baseline
}

// isStalled reports whether a track of kind that has reached horizon is too far behind to be waited for.
func (t *timeline) isStalled(kind Kind, horizon time.Duration) bool {
	timeout := stallTimeout
	if kind == Audio && t.monitor.hasBaseline {
		timeout = min(max(audioStallTimeout, t.peakAudioLag*3/2)+2*t.monitor.uncertainty, stallTimeout)
	}
	return max(t.getOppositePosition(kind), t.kinds[kind].latest)-horizon > timeout
}

// retime moves sample onto the timeline, and reports whether its track's offset has changed.
func (t *timeline) retime(clock *trackClock, sample *Sample) (moved bool) {
	kind := sample.Config.Kind
	own := &t.kinds[kind]
	if !t.started {
		t.started, t.shift = true, -sample.DecodeTime
	}
	if clock.sampleCount == 0 {
		clock.shift, clock.interval = t.shift, defaultFrameInterval
	}
	previousShift, input := clock.shift, sample.DecodeTime+own.correction
	t.followMovie(clock, sample, input)
	t.followJump(clock, sample, input)
	t.monitor.trustsTimestamps = sample.IsSynchronized
	if sample.Duration == 0 && !sample.IsSynchronized {
		t.followLag(clock, kind, input)
	}
	stamped := (input + clock.shift).Round(time.Microsecond)
	moved = clock.shift != previousShift
	if sample.Duration == 0 {
		if clock.sampleCount > 0 {
			t.monitor.addStep(kind, sample.DecodeTime-clock.input-clock.interval, moved)
		}
		t.correctSkew(t.monitor.addSample(kind, stamped, sample.ArrivalTime))
	}
	clock.advance(sample, stamped)
	own.started, own.latest, own.interval = true, max(own.latest, sample.DecodeTime), clock.interval
	own.slideDuration = min(clock.statedDuration, maxSlideDuration)
	return moved
}

// correctSkew moves the lagging Kind forward, which discards no frame. If it can, it takes back an earlier
// correction instead, so that an encoder whose delay alternates does not push the timeline ahead of real time.
func (t *timeline) correctSkew(lagging Kind, correction time.Duration) {
	if leading := &t.kinds[lagging.getOpposite()]; correction < maxBackwardStep && (leading.correction-correction).Abs() < skewTolerance/2 {
		leading.correction -= correction
	} else {
		t.kinds[lagging].correction += correction
	}
}

// followJump changes clock.shift if the timestamp input does not continue its track.
func (t *timeline) followJump(clock *trackClock, sample *Sample, input time.Duration) {
	kind := sample.Config.Kind
	position := max(t.getOppositePosition(kind), t.kinds[kind].latest)
	// An MP4 states how its tracks are aligned, so one may start well before another that was read first.
	// Video with B-frames starts a few pictures before its audio.
	reordering := maxReorderedCount * t.kinds[Video].slideDuration
	earliest, latest := position-maxFrameDuration-reordering, position+stallTimeout+reordering
	if clock.isAwaited {
		earliest = min(earliest, -maxFrameDuration)
	}
	if clock.sampleCount > 0 {
		// The order of an MP4's samples is no evidence of time, so its track continues where it ended unless it had stalled.
		expected := clock.stamped + clock.interval
		earliest, latest = clock.stamped-maxBackwardStep, max(position, expected)+maxForwardStep
		if position-expected < skewTolerance || sample.Duration > 0 && position-expected < stallTimeout {
			position = expected
		}
		if kind == Video && t.isLongFrame(clock, sample) {
			// An MP4's tracks share one clock, so a pause that was removed from the audio shortens the picture equally.
			if clock.statedDuration > 0 && t.shift < clock.shift && input+t.shift >= earliest {
				clock.shift = t.shift
			}
			return
		}
	}
	isPlausible := func(shift time.Duration) bool { return input+shift >= earliest && input+shift <= latest }
	ownError, sharedError := (input + clock.shift - position).Abs(), (input + t.shift - position).Abs()
	switch {
	case isPlausible(clock.shift) && (ownError <= maxBackwardStep || ownError <= sharedError+maxBackwardStep):
		return
	case isPlausible(t.shift):
	case isPlausible(clock.shift):
		return
	default:
		t.shift = position - input
	}
	clock.shift, clock.provisionalShift = t.shift, 0
}

// isLongFrame reports whether the time since the last picture of silent or slow video has really passed.
func (t *timeline) isLongFrame(clock *trackClock, sample *Sample) bool {
	step, audio := sample.DecodeTime-clock.input, &t.kinds[Audio]
	// A long picture among the first makes the reordering delay as long, and puts the video's decode times ahead of the audio.
	isReordered := clock.sampleCount <= maxReorderedCount || sample.CompositionOffset < -step/2
	if clock.isNextSlide(sample) || step > maxForwardStep && clock.isStatedStep(step) && isReordered {
		return true
	} else if step <= maxForwardStep || step > maxFrameDuration && !clock.isStatedStep(step) || audio.started && clock.last-audio.latest < maxForwardStep {
		return false
	}
	return clock.sampleCount == 1 || max(clock.statedDuration, sample.ArrivalTime-clock.arrivalTime) > step/2
}

// isNextSlide reports whether sample follows a long picture as stated, and is long itself. The picture after a jump is short.
func (c *trackClock) isNextSlide(sample *Sample) bool {
	step := sample.DecodeTime - c.input
	return min(step, sample.Duration) > maxForwardStep && c.isStatedStep(step)
}

func (c *trackClock) isStatedStep(step time.Duration) bool {
	return step <= maxSlideDuration && (step-c.statedDuration).Abs() < maxBackwardStep
}

// getStatedEnd returns when the latest sample ends by its stated duration, or 0 if it states none.
func (c *trackClock) getStatedEnd() time.Duration {
	if c.statedDuration == 0 {
		return 0
	}
	return c.stamped + c.statedDuration.Round(time.Microsecond)
}

// followLag moves a track that is too far behind to the present, and back again if it then catches up.
func (t *timeline) followLag(clock *trackClock, kind Kind, input time.Duration) {
	opposite := &t.kinds[kind.getOpposite()]
	if !opposite.started {
		return
	}
	lead := input + clock.shift - t.getOppositePosition(kind)
	isStalled := lead < 0 && t.isStalled(kind, input+clock.shift)
	if kind == Audio {
		const decayRatio = 50 // 1 s in 50 s
		t.peakAudioLag = min(max(t.peakAudioLag-clock.interval/decayRatio, -lead, 0), stallTimeout)
	}
	switch {
	case isStalled:
		clock.shift -= lead
		clock.provisionalShift, clock.provisionalUntil, clock.hasBacklog = -lead, opposite.latest+stallTimeout, false
	case clock.provisionalShift == 0 || opposite.latest > clock.provisionalUntil:
	case lead > opposite.interval+backlogLead || clock.hasBacklog && lead > opposite.interval:
		taken := min(lead, clock.provisionalShift)
		clock.shift, clock.provisionalShift, clock.hasBacklog = clock.shift-taken, clock.provisionalShift-taken, true
	}
}

// advance sets the times of sample, whose timestamp is stamped on the timeline.
func (c *trackClock) advance(sample *Sample, stamped time.Duration) {
	step, isSlide := sample.DecodeTime-c.input, c.isNextSlide(sample)
	c.input, c.statedDuration, c.arrivalTime = sample.DecodeTime, min(max(sample.Duration, 0), maxStatedTime), sample.ArrivalTime
	sample.DecodeTime = stamped
	if sample.Config.Kind == Audio {
		c.interval = sample.Config.GetFrameDuration(sample.Data)
	} else {
		offsetLimit := maxCompositionOffset
		if sample.Duration > 0 {
			offsetLimit = maxStatedTime
		}
		sample.CompositionOffset = min(max(sample.CompositionOffset, -offsetLimit), offsetLimit)
		if c.sampleCount > 0 {
			sample.DecodeTime = max(stamped, c.last+minFrameInterval)
		}
		// One long step is a pause; two in a row are the frame rate.
		if c.sampleCount > 0 && step >= minFrameInterval && (step <= maxFrameDuration || isSlide) {
			if c.step == 0 {
				c.step = step
			}
			c.interval, c.step = min(step, c.step).Round(time.Microsecond), step
		}
		// The last frame before a jump states the jump as its duration.
		if sample.Duration = sample.Duration.Round(time.Microsecond); sample.Duration < minFrameInterval || sample.Duration > maxForwardStep {
			sample.Duration = 0
		} else {
			c.interval = sample.Duration
		}
	}
	c.stamped, c.last = stamped, sample.DecodeTime
	c.sampleCount++
}
