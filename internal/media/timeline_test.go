package media_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
)

// capture is an input whose DecodeTime is the true time of each frame.
type capture struct{ video, audio []media.Sample }

func newCapture(t testingT, fps float64, sampleRate int, duration time.Duration) capture {
	c := capture{generateVideo(newVideoConfig(t, sps180p), 0, fps, 1, duration), generateAudioAtRate(t, sampleRate, duration)}
	markKeyframes(c.video, max(int(fps), 1), nil, false)
	return c
}

// send returns the frames in order of arrival. disturb may change a frame's DecodeTime, and its ArrivalTime, which is negative for a lost frame.
func (c capture) send(disturb func(*media.Sample)) []media.Sample {
	samples := interleaveTracks(c.video, c.audio)
	for index := range samples {
		samples[index].ArrivalTime = samples[index].DecodeTime
		disturb(&samples[index])
	}
	samples = slices.DeleteFunc(samples, func(sample media.Sample) bool { return sample.ArrivalTime < 0 })
	slices.SortStableFunc(samples, func(a, b media.Sample) int { return int(a.ArrivalTime - b.ArrivalTime) })
	return samples
}

// checkSync requires the last frames of both tracks, in sync within tolerance, and audio without holes. It returns the frames that were not generated.
func (c capture) checkSync(t testingT, segments []packagedSegment, tolerance time.Duration) (video, audio []media.Sample) {
	t.Helper()
	allAudio := readTrack(t, segments, 0, media.Audio)
	checkContiguous(t, allAudio, segments, 300*time.Millisecond)
	video, audio = removeGenerated(readTrack(t, segments, 0, media.Video)), removeGenerated(allAudio)
	getDelay := func(actual, captured []media.Sample) time.Duration {
		last := actual[len(actual)-1]
		if serial := getSerial(last.Data); serial != len(captured)-1 {
			t.Fatalf("the last frame is number %d, expected %d", serial, len(captured)-1)
		}
		return last.DecodeTime - captured[len(captured)-1].DecodeTime
	}
	if delay := getDelay(audio, c.audio) - getDelay(video, c.video); delay.Abs() > tolerance {
		t.Fatalf("audio plays %v after its video, limit %v", delay, tolerance)
	}
	return video, audio
}

func TestTracksAreInSyncAfterAnyFaultOfAClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCapture(t, rapid.SampledFrom([]float64{15, 25, 30, 60}).Draw(t, "fps"), rapid.SampledFrom([]int{22050, 44100, 48000}).Draw(t, "sampleRate"), 24*time.Second)
		kinds := rapid.SampledFrom([][]media.Kind{{media.Audio}, {media.Video}, {media.Audio, media.Video}}).Draw(t, "kinds")
		fault := rapid.SampledFrom([]string{"jump forward", "jump back", "reset", "pause", "pause of the clock", "backlog"}).Draw(t, "fault")
		start := time.Duration(rapid.IntRange(4000, 7000).Draw(t, "startMillis")) * time.Millisecond
		length := time.Duration(rapid.OneOf(rapid.IntRange(1, 1500), rapid.IntRange(1500, 8000)).Draw(t, "lengthMillis")) * time.Millisecond
		videoLatency := time.Duration(rapid.SampledFrom([]int{0, 150, 700, -200}).Draw(t, "videoLatencyMillis")) * time.Millisecond
		// Video's clock pausing for less than a stall gives the same input as TestChangeOfCameraKeepsTimestamps.
		if fault == "pause of the clock" && slices.Equal(kinds, []media.Kind{media.Video}) && length < 2200*time.Millisecond {
			length += 2200 * time.Millisecond
		}
		input := c.send(func(sample *media.Sample) {
			if slices.Contains(kinds, sample.Config.Kind) && sample.DecodeTime >= start {
				switch isDuring := sample.DecodeTime < start+length; {
				case fault == "jump forward":
					sample.DecodeTime += length
				case fault == "reset":
					sample.DecodeTime -= start
				case fault == "backlog":
					sample.ArrivalTime = max(sample.ArrivalTime, start+length)
				case isDuring && fault != "jump back":
					sample.ArrivalTime = -time.Hour
				case fault != "pause":
					sample.DecodeTime -= length
				}
			}
			if sample.ArrivalTime += time.Second; sample.Config.Kind == media.Video {
				sample.ArrivalTime += videoLatency
			}
		})
		video, _ := c.checkSync(t, packageSamples(t, input), 110*time.Millisecond)
		if sentCount := len(slices.DeleteFunc(input, func(sample media.Sample) bool { return sample.Config.Kind != media.Video })); len(video) != sentCount {
			t.Fatalf("got %d pictures, expected %d", len(video), sentCount)
		}
	})
}

func TestChangeOfCameraKeepsTimestamps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCapture(t, rapid.SampledFrom([]float64{15, 30, 60}).Draw(t, "fps"), 44100, 30*time.Second)
		delays := rapid.SliceOfN(rapid.SampledFrom([]time.Duration{0, 130e6, 300e6, 700e6}), 4, 4).Draw(t, "delays")
		const cameraTime = 7500 * time.Millisecond
		var arrivalTime time.Duration // of the latest picture
		input := c.send(func(sample *media.Sample) {
			if sample.Config.Kind == media.Video {
				arrivalTime = max(arrivalTime, sample.ArrivalTime+delays[sample.DecodeTime/cameraTime])
				sample.ArrivalTime = arrivalTime
			}
		})
		c.checkSync(t, packageSamples(t, input), 2*time.Millisecond)
	})
}

// The input equals that of a camera whose delay rises by pause, so this limit follows from the test above.
// It is in docs/known-issues.md.
func TestShortPauseOfTheVideoClockIsNotCorrected(t *testing.T) {
	const start, pause = 6 * time.Second, 700 * time.Millisecond
	c := newCapture(t, 30, 44100, 24*time.Second)
	segments := packageSamples(t, c.send(func(sample *media.Sample) {
		if sample.Config.Kind != media.Video || sample.DecodeTime < start {
			return
		} else if sample.DecodeTime < start+pause {
			sample.ArrivalTime = -1
		}
		sample.DecodeTime -= pause
	}))
	video, _ := c.checkSync(t, segments, pause+40*time.Millisecond)
	if lead := c.video[len(c.video)-1].DecodeTime - video[len(video)-1].DecodeTime; lead > 110*time.Millisecond {
		t.Skipf("XFAIL: pictures are shown %v early", lead)
	}
}

func TestCameraThatDiscardsItsDelayedPicturesKeepsTimestamps(t *testing.T) {
	const start, end, delay = 6 * time.Second, 14 * time.Second, 700 * time.Millisecond
	c := newCapture(t, 30, 44100, 24*time.Second)
	c.checkSync(t, packageSamples(t, c.send(func(sample *media.Sample) {
		if sample.Config.Kind == media.Video && sample.DecodeTime >= start && sample.DecodeTime < end {
			if sample.ArrivalTime += delay; sample.ArrivalTime >= end {
				sample.ArrivalTime = -1
			}
		}
	})), 2*time.Millisecond)
}

func TestSmallAudioGapsDoNotAddUp(t *testing.T) {
	for _, isTimedByCount := range []bool{false, true} {
		for _, period := range []int{50, 140, 470} { // frames, of which the first two are lost
			c := newCapture(t, 30, 48000, 90*time.Second)
			c.checkSync(t, packageSamples(t, c.send(func(sample *media.Sample) {
				serial := min(getSerial(sample.Data), len(c.audio)-period/2)
				if sample.Config.Kind != media.Audio || serial < period {
					return
				} else if serial%period < 2 && serial == getSerial(sample.Data) {
					sample.ArrivalTime = -1
				} else if isTimedByCount {
					sample.DecodeTime -= sample.Config.GetAudioDuration(int64(2 * (serial / period)))
				}
			})), 200*time.Millisecond)
		}
	}
}

func TestAlternatingEncoderDelayDoesNotAdvanceTheTimeline(t *testing.T) {
	c := newCapture(t, 30, 48000, 126*time.Second)
	video, _ := c.checkSync(t, packageSamples(t, c.send(func(sample *media.Sample) {
		if sample.Config.Kind == media.Video && sample.DecodeTime/(6*time.Second)%2 == 1 {
			sample.ArrivalTime += 130 * time.Millisecond
		}
	})), 70*time.Millisecond)
	if lead := video[len(video)-1].DecodeTime - c.video[len(video)-1].DecodeTime; lead.Abs() > 150*time.Millisecond {
		t.Errorf("the timeline has moved by %v", lead)
	}
}

func TestJumpOfBothTracksIsRemoved(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, 3 * time.Second, -2 * time.Second, -(1 << 32) * time.Millisecond} {
		c := newCapture(t, 30, 44100, 8*time.Second)
		video, audio := c.checkSync(t, packageSamples(t, c.send(func(sample *media.Sample) {
			if sample.DecodeTime > 4*time.Second {
				sample.DecodeTime += jump
			}
		})), 2*time.Millisecond)
		checkTrack(t, video, c.video)
		checkTrack(t, audio, c.audio)
		if drift := video[len(video)-1].DecodeTime - c.video[len(video)-1].DecodeTime; drift.Abs() > 5*time.Millisecond {
			t.Errorf("after a jump of %v, video has moved by %v", jump, drift)
		}
	}
}

func TestAudioStampedAtReadTimeLosesNothing(t *testing.T) {
	for _, batchSize := range []int{2, 4, 8, 16} {
		c := newCapture(t, 30, 32000, 16384*time.Millisecond)
		segments := packageSamples(t, c.send(func(sample *media.Sample) {
			if serial := getSerial(sample.Data); sample.Config.Kind == media.Audio {
				sample.ArrivalTime = c.audio[serial/batchSize*batchSize+batchSize-1].DecodeTime
				sample.DecodeTime = sample.ArrivalTime + time.Duration(serial%batchSize)*time.Millisecond
			}
		}))
		checkTrack(t, removeGenerated(readTrack(t, segments, 0, media.Audio)), c.audio)
	}
}

func TestUnevenInterleavingChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCapture(t, 30, 44100, 20*time.Second)
		var periods [media.Audio + 1]time.Duration
		for _, kind := range []media.Kind{media.Video, media.Audio} {
			periods[kind] = time.Duration(rapid.IntRange(1, 1000).Draw(t, "batchMillis")) * time.Millisecond
		}
		input := c.send(func(sample *media.Sample) {
			period := periods[sample.Config.Kind]
			sample.ArrivalTime = sample.ArrivalTime.Truncate(period) + period
		})
		video, audio := c.checkSync(t, packageSamples(t, slices.Insert(input, 0, media.Sample{Config: c.audio[0].Config})), 2*time.Millisecond)
		checkTrack(t, video, c.video)
		checkTrack(t, audio, c.audio)
	})
}

func TestAudioFollowsItsTimestampsWhenItsSampleClockDrifts(t *testing.T) {
	for _, ratio := range []float64{0.997, 1.003} {
		c := newCapture(t, 30, 48000, 120*time.Second)
		for index := range c.audio {
			c.audio[index].DecodeTime = time.Duration(float64(c.audio[index].DecodeTime) * ratio)
		}
		c.video = c.video[:len(c.video)-15]
		c.checkSync(t, packageSamples(t, c.send(func(*media.Sample) {})), 75*time.Millisecond)
	}
}

func TestSilentVideoKeepsItsDuration(t *testing.T) {
	config := newVideoConfig(t, sps180p)
	paused := slices.DeleteFunc(generateVideo(config, 0, 30, 1000, 14*time.Second), func(sample media.Sample) bool {
		return sample.DecodeTime > 3*time.Second && sample.DecodeTime < 8*time.Second
	})
	for index := range paused {
		paused[index].ArrivalTime = paused[index].DecodeTime
	}
	for name, video := range map[string][]media.Sample{"0.5 frames/s": generateVideo(config, 0, 0.5, 3, 14*time.Second), "still picture": paused} {
		segments := packageSamples(t, video)
		actual := readTrack(t, segments, 0, media.Video)
		checkTrack(t, actual, video)
		checkContiguous(t, readTrack(t, segments, 0, media.Audio), segments, 0)
		if last := actual[len(actual)-1]; (last.DecodeTime + last.Duration - 14*time.Second).Abs() > 2*time.Millisecond {
			t.Errorf("%s: the video ends at %v, expected 14 s", name, last.DecodeTime+last.Duration)
		}
	}
}

func TestMissingTrackIsFilled(t *testing.T) {
	const end = 24 * time.Second
	for _, test := range []struct {
		kind        media.Kind
		from, until time.Duration
		layouts     []string
	}{
		{media.Audio, 0, 5 * time.Second, []string{"180p"}},
		{media.Audio, 3 * time.Second, 9 * time.Second, []string{"180p"}},
		{media.Audio, 3 * time.Second, end, []string{"180p"}},
		{media.Audio, 0, end, []string{"180p"}},
		{media.Video, 0, time.Second, []string{"audio", "180p"}},
		{media.Video, 0, 5 * time.Second, []string{"audio", "180p"}},
		{media.Video, 0, end, []string{"audio"}},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newCapture(t, 30, 48000, end)
			input := c.send(func(sample *media.Sample) {
				if sample.Config.Kind == test.kind && sample.DecodeTime >= test.from && sample.DecodeTime < test.until {
					sample.ArrivalTime = -1
				}
			})
			segments := packageSamples(t, input)
			video, audio := readTrack(t, segments, 0, media.Video), readTrack(t, segments, 0, media.Audio)
			checkContiguous(t, video, segments, 50*time.Millisecond)
			checkContiguous(t, audio, segments, 50*time.Millisecond)
			if count := len(removeGenerated(slices.Concat(video, audio))); count != len(input) {
				t.Errorf("got %d frames of the input, expected %d", count, len(input))
			}
			var layouts []string
			for _, s := range slices.CompactFunc(slices.Clone(segments), func(a, b packagedSegment) bool { return a.layout == b.layout }) {
				layouts = append(layouts, s.layout.Renditions[0].Name)
			}
			if !slices.Equal(layouts, test.layouts) {
				t.Errorf("got the layouts %v, expected %v", layouts, test.layouts)
			}
			if test.until < end {
				c.checkSync(t, segments, 12*time.Millisecond)
			}
		})
	}
}

func TestLateAudioInAnotherFormatStartsAtAKeyframe(t *testing.T) {
	c := newCapture(t, 30, 44100, 12*time.Second)
	segments := packageSamples(t, c.send(func(sample *media.Sample) {
		if sample.Config.Kind == media.Audio && sample.DecodeTime < 5400*time.Millisecond {
			sample.ArrivalTime = -1
		}
	}))
	video, audio := c.checkSync(t, segments, 30*time.Millisecond)
	checkTrack(t, video, c.video)
	if slices.ContainsFunc(segments, func(s packagedSegment) bool { return !s.set[0].Independent }) || audio[0].DecodeTime > 6100*time.Millisecond {
		t.Errorf("audio starts at %v, expected 6 s and a keyframe at the start of every segment", audio[0].DecodeTime)
	}
}

func TestVideoThatStopsTurnsBlackUntilItsNextKeyframe(t *testing.T) {
	c := newCapture(t, 30, 44100, 30*time.Second)
	segments := packageSamples(t, c.send(func(sample *media.Sample) {
		if sample.Config.Kind == media.Video && sample.DecodeTime >= 4*time.Second && sample.DecodeTime < 24500*time.Millisecond {
			sample.ArrivalTime = -1
		}
	}))
	video, audio := c.checkSync(t, segments, 2*time.Millisecond)
	checkTrack(t, audio, c.audio)
	if blackCount := len(readTrack(t, segments, 0, media.Video)) - len(video); len(video) != 9*30 || blackCount < 80 || blackCount > 90 {
		t.Errorf("got %d pictures and %d black frames, expected %d and those from about 16 to 25 s", len(video), blackCount, 9*30)
	}
}

func TestOpenGroupOfPicturesStartsWithoutItsLeadingPictures(t *testing.T) {
	video := generateVideo(newVideoConfig(t, sps180p), 0, 25, 25, 2*time.Second)
	for index := range video {
		// In display order, the two pictures after each keyframe precede it.
		if video[index].CompositionOffset = 40 * time.Millisecond; index%25 == 0 {
			video[index].CompositionOffset = 120 * time.Millisecond
		} else if index%25 <= 2 {
			video[index].CompositionOffset = 0
		}
	}
	checkTrack(t, readTrack(t, packageSamples(t, video), 0, media.Video), slices.Delete(slices.Clone(video), 1, 3))
}

func TestPauseOfBothTracksOfAnMP4KeepsThemInSync(t *testing.T) {
	for name, test := range map[string]struct {
		fps        float64
		start, end time.Duration
	}{
		"after the second picture": {30, 50 * time.Millisecond, 3040 * time.Millisecond},
		"across slides":            {0.5, 5 * time.Second, 11 * time.Second},
		"within a slide":           {0.2, 6 * time.Second, 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			complete := newCapture(t, test.fps, 48000, 20*time.Second)
			c := capture{slices.Clone(complete.video), slices.Clone(complete.audio)}
			for _, track := range []*[]media.Sample{&c.video, &c.audio} {
				interval := (*track)[1].DecodeTime
				*track = slices.DeleteFunc(*track, func(sample media.Sample) bool { return sample.DecodeTime > test.start && sample.DecodeTime < test.end })
				end := (*track)[len(*track)-1].DecodeTime + interval
				for index, sample := range slices.Backward(*track) {
					(*track)[index].Duration, end = end-sample.DecodeTime, sample.DecodeTime
				}
			}
			input := slices.Insert(interleaveTracks(c.video, c.audio), 0, media.Sample{Config: c.audio[0].Config})
			if video, audio := complete.checkSync(t, packageSamples(t, input), 30*time.Millisecond); len(video) != len(c.video) || len(audio) != len(c.audio) {
				t.Errorf("got %d pictures and %d audio frames, expected %d and %d", len(video), len(audio), len(c.video), len(c.audio))
			}
		})
	}
}
