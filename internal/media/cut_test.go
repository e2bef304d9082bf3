package media_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
)

// getSerial returns the value that newFrameData put in data, or -1 for a frame that the packager generated.
func getSerial(data []byte) int {
	if len(data) < 9 || string(data[len(data)-9:len(data)-4]) != "\x00\x00\x00\x05\x41" {
		return -1
	}
	return int(binary.BigEndian.Uint32(data[len(data)-4:]))
}

func removeGenerated(samples []media.Sample) []media.Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(sample media.Sample) bool { return getSerial(sample.Data) < 0 })
}

// checkContiguous requires samples to cover the segments, apart from tolerance at either end.
func checkContiguous(t testingT, samples []media.Sample, segments []packagedSegment, tolerance time.Duration) {
	t.Helper()
	var end, total time.Duration
	for index, sample := range samples {
		if gap := (sample.DecodeTime - end).Abs(); index == 0 && gap > tolerance || index > 0 && gap > 200*time.Microsecond {
			t.Fatalf("frame %d starts at %v, expected %v", index, sample.DecodeTime, end)
		}
		end = sample.DecodeTime + sample.Duration
	}
	for _, s := range segments {
		total += s.set[0].Duration
	}
	if end < total-tolerance {
		t.Fatalf("the track ends at %v, and the segments at %v", end, total)
	}
}

// markKeyframes sets a keyframe every interval frames and at each of sceneCuts, from which x264 counts anew if resets is set.
func markKeyframes(video []media.Sample, interval int, sceneCuts []int, resets bool) {
	phase := 0
	for index := range video {
		isSceneCut := slices.Contains(sceneCuts, index)
		if isSceneCut && resets {
			phase = index
		}
		video[index].Keyframe, video[index].CompositionOffset = isSceneCut || (index-phase)%interval == 0, 0
	}
}

func TestEveryFrameComesOutOnceInSyncAndSegmentsStartOnKeyframes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const duration = 30 * time.Second
		fps := rapid.SampledFrom([]float64{0.5, 1, 5, 15, 23.976, 25, 29.97, 30, 50, 59.94, 60, 120}).Draw(t, "fps")
		sampleRate := rapid.SampledFrom([]int{8000, 16000, 22050, 32000, 44100, 48000, 96000}).Draw(t, "sampleRate")
		interval := rapid.OneOf(rapid.IntRange(1, 250), rapid.Just(int(fps+0.5)), rapid.Just(int(2*fps+0.5))).Draw(t, "keyframeInterval")
		sceneCuts := rapid.SliceOfN(rapid.IntRange(1, int(30*fps)), 0, 3).Draw(t, "sceneCuts")
		resets := rapid.Bool().Draw(t, "sceneCutResetsInterval")
		offset := time.Duration(rapid.IntRange(-1800, 800).Draw(t, "videoDelayMillis")) * time.Millisecond
		videos := [][]media.Sample{generateVideo(newVideoConfig(t, sps180p), 1, fps, 1, duration), generateVideo(newVideoConfig(t, sps360p), 0, fps, 1, duration)}
		videos = videos[:rapid.IntRange(1, 2).Draw(t, "videoCount")]
		for index := range videos {
			markKeyframes(videos[index], interval, sceneCuts, resets)
			videos[index] = shiftSamples(videos[index], offset)
		}
		audio := generateAudioAtRate(t, sampleRate, duration+offset)
		input := shiftSamples(interleaveTracks(append(slices.Clone(videos), audio)...), time.Duration(rapid.Int64Range(-1e9, 1e15).Draw(t, "start")))
		segments := packageSamples(t, append([]media.Sample{{Config: audio[0].Config}}, input...))

		for index, video := range videos {
			actualVideo, allAudio := readTrack(t, segments, index, media.Video), readTrack(t, segments, index, media.Audio)
			actualAudio := removeGenerated(allAudio)
			checkTrack(t, actualVideo, video)
			checkTrack(t, actualAudio, audio)
			checkContiguous(t, allAudio, segments, 300*time.Millisecond)
			shift := actualVideo[0].DecodeTime - video[0].DecodeTime
			actual, expected := slices.Concat(actualVideo, actualAudio), slices.Concat(video, audio)
			for position := range actual {
				if drift := actual[position].DecodeTime - expected[position].DecodeTime - shift; drift.Abs() > 2*time.Millisecond {
					t.Fatalf("frame %d of %d pictures and then audio is off by %v", position, len(video), drift)
				}
			}
		}
		var start time.Duration
		keyframeCount := 0 // since the start or the last scene cut
		for index, s := range segments {
			if s.layout != segments[0].layout || index < len(segments)-1 && s.set[0].Duration < 300*time.Millisecond {
				t.Fatalf("segment %d has a new layout or lasts %v", index, s.set[0].Duration)
			}
			if s.maxChunkDuration > 510*time.Millisecond || fps > 20 && index > 0 && s.maxChunkDuration > 260*time.Millisecond {
				t.Fatalf("segment %d has a chunk of %v", index, s.maxChunkDuration)
			}
			if index > 0 && start < time.Duration(index)*time.Second/2 {
				t.Fatalf("segment %d starts at %v, so its sequence number is ahead of the clock", index, start)
			}
			frames := readTrack(t, segments[index:index+1], 0, media.Video)
			startsWithKeyframe := len(frames) > 0 && frames[0].Keyframe && (index == 0 || frames[0].DecodeTime-start < 250*time.Millisecond)
			if s.set[0].Independent && !startsWithKeyframe || startsWithKeyframe && frames[0].DecodeTime-start < time.Millisecond && !s.set[0].Independent {
				t.Fatalf("segment %d has Independent %v", index, s.set[0].Independent)
			}
			for _, frame := range frames {
				if !frame.Keyframe {
					continue
				} else if keyframeCount++; slices.Contains(sceneCuts, getSerial(frame.Data)) {
					keyframeCount = 0
				}
				// Only a keyframe that cannot be predicted, or is too near the one before, may lie within a segment.
				isPredictable := keyframeCount > 2 && float64(interval)/fps >= 0.51
				if inside := frame.DecodeTime - start; getSerial(frame.Data) > 0 && (inside > 501*time.Millisecond || isPredictable && inside > time.Millisecond) {
					t.Fatalf("keyframe %d is %v after the start of segment %d", getSerial(frame.Data), inside, index)
				}
			}
			start += s.set[0].Duration
		}
	})
}

// With a keyframe every second, a disturbance costs at most one segment without a keyframe.
func TestOrdinarySettingsGiveIndependentSegments(t *testing.T) {
	for name, test := range map[string]struct {
		fps                                  float64
		sampleRate, sceneCut, dependentCount int
		videoDelay                           time.Duration
	}{
		"44.1 kHz":           {fps: 30, sampleRate: 44100, videoDelay: 23 * time.Millisecond},
		"60 frames/s":        {fps: 60, sampleRate: 48000, videoDelay: 21 * time.Millisecond},
		"early audio":        {fps: 30, sampleRate: 48000, videoDelay: 100 * time.Millisecond},
		"scene cut at 0.1 s": {fps: 30, sampleRate: 48000, sceneCut: 153},
		"scene cut at 0.2 s": {fps: 30, sampleRate: 48000, sceneCut: 156, dependentCount: 1},
		"scene cut at 0.4 s": {fps: 30, sampleRate: 48000, sceneCut: 162},
	} {
		video := generateVideo(newVideoConfig(t, sps180p), 0, test.fps, 1, 17*time.Second)
		markKeyframes(video, int(test.fps), []int{test.sceneCut}, true)
		segments := packageSamples(t, interleaveTracks(shiftSamples(video, test.videoDelay), generateAudioAtRate(t, test.sampleRate, 17*time.Second)))
		if dependent := slices.DeleteFunc(segments, func(s packagedSegment) bool { return s.set[0].Independent }); len(dependent) != test.dependentCount {
			t.Errorf("%s: %d segments do not start with a keyframe, expected %d", name, len(dependent), test.dependentCount)
		}
	}
}
