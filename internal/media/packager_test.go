package media_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// Sequence parameter sets written by x264.
const (
	sps180p = "6742c00dda05067e7c0440000003004000000f03c50aa8"
	sps360p = "6742c01eda0280bfe5c044000003000400000300f03c58ba80"
)

type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func newVideoConfig(t testingT, spsHex string) *media.Config {
	sps, _ := hex.DecodeString(spsHex)
	record := append([]byte{1, sps[1], sps[2], sps[3], 0xff, 0xe1, 0, byte(len(sps))}, sps...)
	config, err := media.ParseVideoConfig(append(record, 1, 0, 4, 0x68, 0xce, 0x0f, 0xc8), 0)
	if err != nil {
		t.Fatalf("%v", err)
	}
	return config
}

// isSameFrame reports whether data is that of expected, which as a keyframe may have gained parameter sets.
func isSameFrame(data []byte, expected media.Sample) bool {
	const nalTypeSPS = 7
	prefix, found := bytes.CutSuffix(data, expected.Data)
	return found && (len(prefix) == 0 || expected.Keyframe && len(prefix) > 4 && prefix[4]&0x1f == nalTypeSPS)
}

// newFrameData returns one slice NAL unit that holds serial.
func newFrameData(serial int) []byte {
	return binary.BigEndian.AppendUint32([]byte{0, 0, 0, 5, 0x41}, uint32(serial))
}

// generateVideo returns frames whose timestamps are rounded to 1 ms, as in RTMP.
func generateVideo(config *media.Config, track int, fps float64, keyframeInterval int, duration time.Duration) (samples []media.Sample) {
	for index := range int(duration.Seconds() * fps) {
		samples = append(samples, media.Sample{
			Track: track, Config: config, Keyframe: index%keyframeInterval == 0, Data: newFrameData(index),
			DecodeTime:        time.Duration(float64(index) / fps * float64(time.Second)).Round(time.Millisecond),
			CompositionOffset: time.Duration(index%3) * 40 * time.Millisecond,
		})
	}
	return samples
}

func generateAudio(t testingT, duration time.Duration) []media.Sample {
	return generateAudioAtRate(t, 44100, duration)
}

func generateAudioAtRate(t testingT, sampleRate int, duration time.Duration) (samples []media.Sample) {
	config, err := media.NewAudioConfig(sampleRate, 2, 0)
	if err != nil {
		t.Fatalf("%v", err)
	}
	for index := range int(duration.Seconds() * float64(sampleRate) / 1024) {
		decodeTime := (time.Duration(index) * 1024 * time.Second / time.Duration(sampleRate)).Round(time.Millisecond)
		samples = append(samples, media.Sample{Config: config, DecodeTime: decodeTime, Keyframe: true, Data: newFrameData(index)})
	}
	return samples
}

func interleaveTracks(tracks ...[]media.Sample) []media.Sample {
	samples := slices.Concat(tracks...)
	slices.SortStableFunc(samples, func(a, b media.Sample) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	return samples
}

func shiftSamples(samples []media.Sample, shift time.Duration) []media.Sample {
	samples = slices.Clone(samples)
	for index := range samples {
		samples[index].DecodeTime += shift
	}
	return samples
}

type packagedSegment struct {
	layout *media.Layout
	set    segment.Set

	maxChunkDuration time.Duration
}

// packageSamples runs the packager and the core's cutter, and checks the promises of the payload format.
func packageSamples(t testingT, samples []media.Sample) (segments []packagedSegment) {
	t.Helper()
	var packager media.Packager
	var chunks []media.Chunk
	var maxChunkDuration time.Duration
	for _, sample := range samples {
		completed, err := packager.Add(sample)
		if err != nil {
			t.Fatalf("%v", err)
		}
		chunks = append(chunks, completed...)
	}
	var cutter *segment.Cutter
	var layout *media.Layout
	var anchor segment.Anchor
	var offset, expectedStart time.Duration
	for _, chunk := range append(chunks, packager.Flush()...) {
		if chunk.Offset != offset || chunk.Layout != layout && offset != 0 || chunk.Duration%time.Microsecond != 0 {
			t.Fatalf("chunk at %v has offset %v and duration %v, expected offset %v, whole microseconds and the same layout", chunk.StartTime, chunk.Offset, chunk.Duration, offset)
		}
		codecs := chunk.Layout.Renditions[0].Codecs
		hasAudio := strings.Contains(codecs, ",mp4a.") || strings.HasSuffix(codecs, ",opus")
		if !strings.HasPrefix(codecs, "avc1.") || !hasAudio {
			t.Fatalf("chunk at %v has the codecs %q, expected video and audio", chunk.StartTime, codecs)
		}
		if chunk.Layout != layout {
			layout, cutter = chunk.Layout, segment.NewCutter(segment.Broadcast{Renditions: chunk.Layout.Renditions})
		}
		chunk.Anchor, maxChunkDuration = anchor, max(maxChunkDuration, chunk.Duration)
		anchor, offset = chunk.GetNextPosition()
		prefixes, err := cutter.Cut(&chunk.Chunk)
		set := prefixes.GetSet()
		if err != nil {
			t.Fatalf("%v", err)
		}
		for _, s := range set {
			payload, err := media.ParsePayload(s.Payload)
			if err != nil || payload.StartTime != expectedStart || s.Duration > media.MaxSegmentDuration {
				t.Fatalf("segment starts at %v and lasts %v (error %v), expected start %v", payload.StartTime, s.Duration, err, expectedStart)
			}
		}
		if set != nil {
			expectedStart += set[0].Duration
			segments = append(segments, packagedSegment{layout, set, maxChunkDuration})
			maxChunkDuration = 0
		}
	}
	if offset != 0 {
		t.Fatalf("the last segment is incomplete at offset %v", offset)
	}
	return segments
}

func readTrack(t testingT, segments []packagedSegment, renditionIndex int, kind media.Kind) (samples []media.Sample) {
	for _, s := range segments {
		all, err := media.ReadAllSamples(s.set[renditionIndex].Payload)
		if err != nil {
			t.Fatalf("%v", err)
		}
		samples = append(samples, slices.DeleteFunc(all, func(sample media.Sample) bool { return sample.Config.Kind != kind })...)
	}
	return samples
}

// checkTrack requires the frames of expected, in order and with no hole or overlap between them.
func checkTrack(t testingT, actual, expected []media.Sample) {
	t.Helper()
	if len(actual) != len(expected) {
		t.Fatalf("track has %d frames, expected %d", len(actual), len(expected))
	}
	for index, sample := range actual {
		if !isSameFrame(sample.Data, expected[index]) || sample.Keyframe != expected[index].Keyframe || (sample.CompositionOffset-expected[index].CompositionOffset).Abs() > 20*time.Microsecond {
			t.Fatalf("frame %d is %+v, expected %+v", index, sample, expected[index])
		}
		if index+1 < len(actual) && (sample.DecodeTime+sample.Duration-actual[index+1].DecodeTime).Abs() > 30*time.Microsecond {
			t.Fatalf("frame %d ends at %v, but the next starts at %v", index, sample.DecodeTime+sample.Duration, actual[index+1].DecodeTime)
		}
	}
}

// Arbitrary timestamps, track and parameter changes may lose frames, but never break the format.
func TestPackagerSurvivesArbitraryInput(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		configs := []*media.Config{newVideoConfig(t, sps180p), newVideoConfig(t, sps360p), generateAudio(t, time.Second)[0].Config}
		steps := []time.Duration{0, 1, 20e6, 33e6, 33e6, 33e6, 400e6, 1090e6, 3e9, 11e9, -5e6, -3e9, 1 << 62}
		var decodeTime time.Duration
		configs = append(configs, generateAudioAtRate(t, 8000, time.Second)[0].Config)
		samples := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) media.Sample {
			return media.Sample{
				Track: rapid.IntRange(0, 1).Draw(t, "track"), Config: rapid.SampledFrom(configs).Draw(t, "config"),
				DecodeTime: rapid.SampledFrom(steps).Draw(t, "step"), Duration: rapid.SampledFrom(steps).Draw(t, "duration"),
				Keyframe: rapid.Bool().Draw(t, "keyframe"), Data: newFrameData(0),
			}
		}), 20, 200).Draw(t, "samples")
		for index := range samples {
			decodeTime += samples[index].DecodeTime
			samples[index].DecodeTime = decodeTime
		}
		for _, s := range packageSamples(t, samples) {
			for _, rendition := range s.set {
				if _, err := media.ReadAllSamples(rendition.Payload); err != nil {
					t.Fatalf("%v", err)
				}
			}
		}
	})
}

func TestVariableFrameRateKeepsTargetDuration(t *testing.T) {
	video := slices.DeleteFunc(generateVideo(newVideoConfig(t, sps180p), 0, 30, 1000, 12*time.Second), func(sample media.Sample) bool {
		return sample.DecodeTime%(3*time.Second) > 1300*time.Millisecond
	})
	audio := generateAudio(t, 12*time.Second)
	segments := packageSamples(t, interleaveTracks(video, audio))
	checkTrack(t, readTrack(t, segments, 0, media.Video), video)
	checkTrack(t, readTrack(t, segments, 0, media.Audio), audio)
}

func TestResolutionChangeStartsALayoutAtItsKeyframe(t *testing.T) {
	const change = 2300 * time.Millisecond
	small, large := newVideoConfig(t, sps180p), newVideoConfig(t, sps360p)
	for _, inBand := range []bool{false, true} {
		before, after := generateVideo(small, 0, 30, 250, change), shiftSamples(generateVideo(large, 0, 30, 250, 3*time.Second), change)
		if inBand {
			sps, _ := hex.DecodeString(sps360p)
			after = shiftSamples(generateVideo(small, 0, 30, 250, 3*time.Second), change)
			after[0].Data = slices.Concat([]byte{0, 0, 0, byte(len(sps))}, sps, []byte{0, 0, 0, 4, 0x68, 0xce, 0x0f, 0xc8}, after[0].Data)
		}
		segments := packageSamples(t, interleaveTracks(before, after, generateAudio(t, 5*time.Second)))
		var names []string
		for _, s := range segments {
			names = append(names, s.layout.Renditions[0].Name)
		}
		first := slices.Index(names, "360p")
		if expected := []string{"180p", "360p"}; !slices.Equal(slices.Compact(names), expected) || !segments[first].set[0].Independent {
			t.Fatalf("inBand %v: segments have renditions %v, expected %v with a keyframe at the change", inBand, names, expected)
		}
		checkTrack(t, readTrack(t, segments, 0, media.Video), slices.Concat(before, after))
	}
}

func TestInputThatResumesBetweenKeyframesStartsAtTheNext(t *testing.T) {
	video := generateVideo(newVideoConfig(t, sps180p), 0, 30, 250, 12*time.Second)
	segments := packageSamples(t, interleaveTracks(video[1:], generateAudio(t, 12*time.Second)))
	checkTrack(t, readTrack(t, segments, 0, media.Video), video[250:])
	if len(segments) != 4 || segments[0].layout != segments[3].layout {
		t.Errorf("got %d segments, expected 4 in one layout", len(segments))
	}
}

func TestStalledTrackDoesNotHoldBackTheOther(t *testing.T) {
	video, audio := generateVideo(newVideoConfig(t, sps180p), 0, 30, 30, 10*time.Second), generateAudio(t, 10*time.Second)
	for name, samples := range map[string][]media.Sample{"audio": interleaveTracks(video, audio[:50]), "video": interleaveTracks(video[:50], audio)} {
		var packager media.Packager
		var end time.Duration
		for _, sample := range samples {
			if chunks, _ := packager.Add(sample); len(chunks) > 0 {
				end = chunks[len(chunks)-1].StartTime
			}
		}
		if end < 9500*time.Millisecond {
			t.Errorf("with %s stalled, the last chunk starts at %v, expected about 10 s", name, end)
		}
	}
}

func TestFrozenTimestampsAreRefused(t *testing.T) {
	sample := generateVideo(newVideoConfig(t, sps180p), 0, 30, 30, time.Second)[0]
	sample.Data = append(sample.Data, make([]byte, 1<<20)...)
	var packager media.Packager
	for range 200 {
		if _, err := packager.Add(sample); err != nil {
			if _, ok := errors.AsType[*media.InputError](err); !ok {
				t.Fatalf("error is %v, expected an InputError", err)
			}
			return
		}
	}
	t.Fatal("200 MiB with one timestamp were queued")
}

func TestPayloadDecodesWithAnotherLibrary(t *testing.T) {
	video := generateVideo(newVideoConfig(t, sps360p), 0, 30, 30, 2*time.Second)
	file, err := mp4.DecodeFile(bytes.NewReader(packageSamples(t, interleaveTracks(video, generateAudio(t, 2*time.Second)))[1].set[0].Payload))
	if err != nil {
		t.Fatal(err)
	}
	moov := file.Init.Moov
	if entry := moov.Traks[0].Mdia.Minf.Stbl.Stsd.AvcX; entry.Width != 640 || moov.Traks[1].Mdia.Minf.Stbl.Stsd.Mp4a.SampleRate != 44100 {
		t.Errorf("sample descriptions do not say width 640 and 44100 Hz")
	}
	index := 30
	for _, fragment := range file.Segments[0].Fragments {
		samples, err := fragment.GetFullSamples(moov.Mvex.Trexs[0])
		if err != nil {
			t.Fatal(err)
		}
		for _, sample := range samples {
			if expected := video[index]; !isSameFrame(sample.Data, expected) || sample.DecodeTime != 90*uint64(expected.DecodeTime.Milliseconds()) || sample.IsSync() != expected.Keyframe {
				t.Fatalf("frame %d is %+v, expected %+v", index, sample, expected)
			}
			index++
		}
	}
	if fragmentCount := len(file.Segments[0].Fragments); index != 60 || fragmentCount != 5 {
		t.Errorf("the segment has %d fragments and ends at frame %d, expected 5 and 60", fragmentCount, index)
	}
}
