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

// A second copy of the group would be charged to the encoder's burst allowance, wire.IngestBurst.
func TestGroupIsNotSentAgainAfterAStillPicture(t *testing.T) {
	for start := 4 * time.Second; start < 5200*time.Millisecond; start += 110 * time.Millisecond {
		for _, length := range []time.Duration{1300 * time.Millisecond, 3200 * time.Millisecond, 5500 * time.Millisecond} {
			input, pictures := insertStillPicture(start, length)
			video := readTrack(t, packageSamples(t, input), 0, media.Video)
			for _, picture := range video {
				if !picture.Keyframe && picture.DecodeTime > start && picture.Duration < time.Millisecond {
					t.Fatalf("still picture of %v at %v: the picture at %v lasts %v, expected no repeated group", length, start, picture.DecodeTime, picture.Duration)
				}
			}
			if !isSameFrame(video[len(video)-1].Data, pictures[len(pictures)-1]) {
				t.Fatalf("still picture of %v at %v: the last picture is not the input's", length, start)
			}
		}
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
