package media_test

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
)

// insertStillPicture returns 12 s of the clip as RTMP gives it, in which the last picture before start lasts for length more.
func insertStillPicture(start, length time.Duration) (input, pictures []media.Sample) {
	var audio []media.Sample
	loop, _ := clip.NewLoop()
	for sample, _ := loop.ReadSample(); sample.DecodeTime < 12*time.Second; sample, _ = loop.ReadSample() {
		if sample.Duration = 0; sample.Config.Kind == media.Audio {
			audio = append(audio, sample)
		} else if sample.DecodeTime < start {
			pictures = append(pictures, sample)
		} else if sample.DecodeTime += length; sample.DecodeTime < 12*time.Second {
			pictures = append(pictures, sample)
		}
	}
	return interleaveTracks(pictures, audio), pictures
}

func TestPicturesAfterAStillPictureAreStoredAndDecodable(t *testing.T) {
	for start := 4 * time.Second; start < 5200*time.Millisecond; start += 110 * time.Millisecond {
		for _, length := range []time.Duration{1300 * time.Millisecond, 3200 * time.Millisecond, 5500 * time.Millisecond} {
			input, pictures := insertStillPicture(start, length)
			video := readTrack(t, packageSamples(t, input), 0, media.Video)
			// Each picture must follow all those that precede it in its group, and nothing else.
			firstReturned := slices.IndexFunc(pictures, func(picture media.Sample) bool { return picture.DecodeTime >= start })
			groupStart := firstReturned
			for !pictures[groupStart].Keyframe {
				groupStart--
			}
			for index := groupStart; index < len(pictures); index++ {
				actual, expected := video[len(video)-len(pictures)+index], pictures[index]
				if !isSameFrame(actual.Data, expected) || index >= firstReturned && (actual.DecodeTime-expected.DecodeTime).Abs() > time.Millisecond {
					t.Fatalf("still picture of %v at %v: the picture at %v is not the input's of %v", length, start, actual.DecodeTime, expected.DecodeTime)
				}
			}
		}
	}
}

func TestGroupAboveTheBurstCountIsNotSentAgain(t *testing.T) {
	input, _ := insertStillPicture(4500*time.Millisecond, 3200*time.Millisecond)
	packager := media.Packager{GetBurstSize: func(int) int { return 1 << 20 }}
	for _, sample := range input {
		isInGroup := sample.DecodeTime >= 4*time.Second && sample.DecodeTime < 4500*time.Millisecond
		if sample.Config.Kind == media.Video && isInGroup {
			sample.Data = append(slices.Clip(sample.Data), make([]byte, 150<<10)...)
		}
		if _, err := packager.Add(sample); err != nil {
			t.Fatal(err)
		}
	}
	if packager.CountDroppedFrames()[media.Video] == 0 {
		t.Error("no picture is dropped, expected those up to the next keyframe")
	}
}

func TestGroupIsNotSentAgainForAPictureThatIsOnlyLate(t *testing.T) {
	input, _ := insertStillPicture(4500*time.Millisecond, 3200*time.Millisecond)
	for index := range input {
		if sample := &input[index]; sample.Config.Kind == media.Video && sample.DecodeTime > 7*time.Second {
			sample.DecodeTime -= 3200 * time.Millisecond
		}
	}
	video := readTrack(t, packageSamples(t, input), 0, media.Video)
	if slices.ContainsFunc(video, func(picture media.Sample) bool { return picture.Keyframe && picture.Duration < time.Millisecond }) {
		t.Error("a group of pictures is sent again, expected video to return at its next keyframe")
	}
}

func TestVideoThatStopsInItsFirstGroupIsContinued(t *testing.T) {
	for start := 10 * time.Millisecond; start < 1100*time.Millisecond; start += 33 * time.Millisecond {
		input, _ := insertStillPicture(start, time.Hour)
		video := readTrack(t, packageSamples(t, input), 0, media.Video)
		longest := slices.MaxFunc(video, func(a, b media.Sample) int { return int(a.Duration - b.Duration) })
		if last := video[len(video)-1]; last.DecodeTime < 11*time.Second || longest.Duration > 2500*time.Millisecond {
			t.Errorf("video that stops at %v has pictures until %v, of up to %v; expected 11 s and 2.5 s", start, last.DecodeTime, longest.Duration)
		}
	}
}
