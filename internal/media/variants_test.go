package media_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

func TestRenditionsWithAndWithoutReorderingShareTheirKeyframeSegments(t *testing.T) {
	for reordered := range 2 {
		tracks := [][]media.Sample{generateVideo(newVideoConfig(t, sps180p), 0, 29.97, 30, 20*time.Second), generateVideo(newVideoConfig(t, sps360p), 1, 29.97, 30, 20*time.Second)}
		for index := range tracks[0] {
			tracks[1-reordered][index].CompositionOffset = 0
			picture, decodeTime := &tracks[reordered][index], time.Duration(float64(index-2)/29.97*float64(time.Second)).Round(time.Millisecond)
			picture.DecodeTime, picture.CompositionOffset = decodeTime, picture.DecodeTime-decodeTime
		}
		announcement := media.Sample{Config: tracks[0][0].Config}
		for index, s := range packageSamples(t, slices.Insert(interleaveTracks(tracks...), 0, announcement)) {
			if !s.set[0].Independent {
				t.Fatalf("with track %d reordered, segment %d has no keyframe flag", reordered, index)
			}
		}
	}
}

func TestChangedPictureParameterSetIsRepeatedInLaterKeyframes(t *testing.T) {
	changed := []byte{0, 0, 0, 4, 0x68, 0xce, 0x3c, 0x80}
	video := generateVideo(newVideoConfig(t, sps180p), 0, 30, 30, 4*time.Second)
	video[30].Data = slices.Concat(changed, video[30].Data)
	for index, picture := range readTrack(t, packageSamples(t, video), 0, media.Video) {
		if actual, expected := bytes.Count(picture.Data, changed) == 1, picture.Keyframe && index >= 30; actual != expected {
			t.Errorf("picture %d has the changed set once: %v, expected %v", index, actual, expected)
		}
	}
}

func TestEmptyUnitsAreRemoved(t *testing.T) {
	video := generateVideo(newVideoConfig(t, sps180p), 0, 30, 30, 2*time.Second)
	input := slices.Clone(video)
	for index := range input {
		input[index].Data = slices.Concat(make([]byte, 4), input[index].Data)
	}
	checkTrack(t, readTrack(t, packageSamples(t, input), 0, media.Video), video)
}

func TestMP4WithParameterSetsOnlyInBand(t *testing.T) {
	expected := newVideoConfig(t, sps180p)
	empty := *expected
	empty.Record, _ = hex.DecodeString("0142c00dffe000")
	keyframe := media.Sample{Config: &empty, Duration: time.Second, Keyframe: true, Data: media.InsertParameterSets(expected, newFrameData(0))}
	samples, err := readFile(media.AppendFragment(media.AppendInit(nil, []*media.Config{&empty}), 1, [][]media.Sample{{keyframe}}))
	if err != nil || len(samples) != 1 || !samples[0].Config.IsEqual(expected) {
		t.Errorf("got %+v and error %v, expected one sample with %+v", samples, err, expected)
	}
}

func TestHiddenPicturesStayWithinTheBitrateLimit(t *testing.T) {
	file := buildFile(true, testTrack{config: newVideoConfig(t, sps180p), edits: []any{2000, 1900, 1 << 16}, sampleCount: 50})
	reader := media.NewFileReader(bytes.NewReader(file), int64(len(file)))
	reader.MaxBitrate = 432 // the 9 hidden pictures have 1.5 s of that
	reader.ReadSample()     // the announcement
	if first, err := reader.ReadSample(); err != nil || first.DecodeTime > -500*time.Millisecond || first.DecodeTime < -900*time.Millisecond {
		t.Errorf("the hidden pictures start at %v with error %v, expected -900ms to -500ms", first.DecodeTime, err)
	}
}

func TestEditThatPlaysFasterIsRefused(t *testing.T) {
	samples, err := readFile(buildFile(true, testTrack{config: newVideoConfig(t, sps180p), edits: []any{2500, 0, 2 << 16}, sampleCount: 50}))
	if err == nil {
		t.Errorf("got %d of 50 samples and no error", len(samples))
	}
}
