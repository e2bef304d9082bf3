package media_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
)

func TestAudioContinuesWhileVideoIsStopped(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		start := time.Duration(rapid.IntRange(4000, 6000).Draw(t, "startMillis")) * time.Millisecond
		end := start + time.Duration(rapid.IntRange(1300, 15_000).Draw(t, "lengthMillis"))*time.Millisecond
		loop, _ := clip.NewLoop()
		var input []media.Sample
		for sample, _ := loop.ReadSample(); sample.DecodeTime < end+3*time.Second; sample, _ = loop.ReadSample() {
			if sample.Duration = 0; sample.Config.Kind == media.Audio || sample.DecodeTime < start || sample.DecodeTime >= end {
				input = append(input, sample)
			}
		}
		var packager media.Packager
		var packagedEnd time.Duration
		for _, sample := range input {
			chunks, err := packager.Add(sample)
			if err != nil {
				t.Fatal(err)
			}
			for _, chunk := range chunks {
				packagedEnd = chunk.StartTime + chunk.Duration
			}
			if delay := sample.DecodeTime - packagedEnd; delay > 1400*time.Millisecond {
				t.Fatalf("the output is %v behind the input at %v", delay, sample.DecodeTime)
			}
		}
		segments := packageSamples(t, input)
		if segments[0].layout != segments[len(segments)-1].layout {
			t.Fatalf("the layout has changed")
		}
		video := readTrack(t, segments, 0, media.Video)
		var lastKeyframe time.Duration
		for index, picture := range video[1:] {
			if step := picture.DecodeTime - video[index].DecodeTime; step <= 0 || step > 400*time.Millisecond || picture.DecodeTime-lastKeyframe > 2400*time.Millisecond {
				t.Fatalf("the picture at %v is %v after the previous, and the last keyframe was at %v", picture.DecodeTime, step, lastKeyframe)
			} else if picture.Keyframe {
				lastKeyframe = picture.DecodeTime
			}
		}
		input = slices.DeleteFunc(input, func(sample media.Sample) bool { return sample.Config.Kind != media.Video })
		returned := input[slices.IndexFunc(input, func(sample media.Sample) bool { return sample.Keyframe && sample.DecodeTime >= end }):]
		for index, picture := range video[len(video)-len(returned):] {
			if expected := returned[index]; !isSameFrame(picture.Data, expected) || (picture.DecodeTime-expected.DecodeTime).Abs() > time.Millisecond {
				t.Fatalf("the picture at %v is not the input's of %v", picture.DecodeTime, expected.DecodeTime)
			}
		}
	})
}

func TestPictureThatIsReorderedAcrossAStopKeepsItsTime(t *testing.T) {
	const start, end = 4500 * time.Millisecond, 9 * time.Second
	loop, _ := clip.NewLoop()
	var input []media.Sample
	var returned media.Sample
	for sample, _ := loop.ReadSample(); sample.DecodeTime < end+2*time.Second; sample, _ = loop.ReadSample() {
		if sample.Duration = 0; sample.Config.Kind == media.Video && sample.DecodeTime >= start && returned.Data == nil {
			if sample.DecodeTime < end || !sample.Keyframe {
				continue
			}
			returned = sample
			sample.DecodeTime, sample.CompositionOffset = start, sample.DecodeTime+sample.CompositionOffset-start
		}
		input = append(input, sample)
	}
	video := readTrack(t, packageSamples(t, input), 0, media.Video)
	picture := video[slices.IndexFunc(video, func(picture media.Sample) bool {
		return picture.DecodeTime > start && isSameFrame(picture.Data, returned)
	})]
	if actual, expected := picture.DecodeTime+picture.CompositionOffset, returned.DecodeTime+returned.CompositionOffset; (actual - expected).Abs() > 30*time.Millisecond {
		t.Errorf("the picture is shown at %v, expected %v", actual, expected)
	}
}
