package media

import "time"

const (
	// audioGapTolerance is how far a timestamp may be ahead of the count of PCM samples before silence fills the gap at once.
	// A source that states durations has exact timestamps, and gets audioDriftTolerance instead.
	audioGapTolerance = 100 * time.Millisecond
	// audioDriftTolerance is how far all timestamps of audioDriftWindow may deviate to one side before the count yields.
	// A single timestamp says little: some encoders stamp a batch of frames with the time at which it was read.
	audioDriftTolerance = 30 * time.Millisecond
	audioDriftWindow    = 1500 * time.Millisecond
)

// audioGrid makes an audio track contiguous. It times frames by their count, fills gaps with silence,
// and discards frames only if the count stays ahead of the timestamps.
type audioGrid struct {
	config   *Config // of the current run; nil before the first frame
	silence  []byte  // a frame of config
	runStart time.Duration
	pcmCount int64 // PCM samples since runStart

	// mustAlign makes the next frame follow its timestamp as closely as whole frames can.
	mustAlign                  bool
	windowEnd                  time.Duration
	minDeviation, maxDeviation time.Duration // of timestamps from the count, in the current window
	excess                     time.Duration // still to be discarded

	filledUntil time.Duration // end of the silence that replaced a stalled track
	lateCount   int           // frames that were discarded because that silence has their time
}

// getEnd returns the decode time of the next frame.
func (g *audioGrid) getEnd() time.Duration {
	return g.runStart + g.config.convertAudioLength(g.pcmCount)
}

func (g *audioGrid) startRun(config *Config, start time.Duration) {
	g.config, g.silence, g.runStart, g.pcmCount = config, EncodeSilentFrame(config), start, 0
	g.startWindow()
}

func (g *audioGrid) startWindow() {
	g.windowEnd, g.minDeviation, g.maxDeviation = g.getEnd()+audioDriftWindow, noTime, -noTime
}

func (g *audioGrid) appendData(queue []Sample, data []byte) []Sample {
	start := g.getEnd()
	g.pcmCount += g.config.getAudioCodec().getFrameLength(g.config, data)
	return append(queue, Sample{Config: g.config, DecodeTime: start, Duration: g.getEnd() - start, Keyframe: true, Data: data})
}

// appendSilence appends the silent frames that start before end.
func (g *audioGrid) appendSilence(queue []Sample, end time.Duration) []Sample {
	for g.getEnd() < end {
		queue, g.mustAlign = g.appendData(queue, g.silence), true
	}
	return queue
}

// appendFrame appends sample after any silence that its timestamp calls for, unless it overlaps earlier frames.
func (g *audioGrid) appendFrame(queue []Sample, sample *Sample) []Sample {
	if g.config == nil {
		g.startRun(sample.Config, sample.DecodeTime)
	}
	frameDuration, deviation := g.config.GetAudioDuration(1), sample.DecodeTime-g.getEnd()
	g.mustAlign = g.mustAlign || sample.IsSynchronized
	switch {
	case g.mustAlign && deviation < -max(frameDuration, audioDriftTolerance), deviation < -stallTimeout:
		if sample.DecodeTime < g.filledUntil {
			g.lateCount++
		}
		return queue
	case g.mustAlign || deviation > audioGapTolerance || sample.Duration > 0 && deviation > audioDriftTolerance:
		queue, g.excess = g.appendSilence(queue, sample.DecodeTime-frameDuration/2), 0
		g.startWindow()
	case g.excess > frameDuration/2:
		g.excess -= frameDuration
		return queue
	default:
		g.minDeviation, g.maxDeviation = min(g.minDeviation, deviation), max(g.maxDeviation, deviation)
		if g.getEnd() < g.windowEnd {
			break
		}
		if g.minDeviation > audioDriftTolerance {
			queue = g.appendSilence(queue, g.getEnd()+g.minDeviation-frameDuration/2)
		} else if g.maxDeviation < -2*audioDriftTolerance {
			g.excess = -g.maxDeviation
		}
		g.startWindow()
	}
	g.mustAlign = false
	if !sample.Config.IsEqual(g.config) {
		g.startRun(sample.Config, g.getEnd())
	}
	return g.appendData(queue, sample.Data)
}

// buildLeadingSilence returns the fewest silent frames before the frame first that begin no later than start.
func buildLeadingSilence(start time.Duration, first *Sample) []Sample {
	var grid audioGrid
	frameCount := int64((first.DecodeTime - start) / (first.Config.GetAudioDuration(1) + time.Microsecond))
	for first.DecodeTime-first.Config.GetAudioDuration(frameCount) > start {
		frameCount++
	}
	grid.startRun(first.Config, first.DecodeTime-first.Config.GetAudioDuration(frameCount))
	return grid.appendSilence(nil, first.DecodeTime)
}
