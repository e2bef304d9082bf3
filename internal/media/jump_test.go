package media_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

func TestJumpIsRemovedFromThePicturesThatAreReorderedAcrossIt(t *testing.T) {
	const jump, frameInterval = 30 * time.Second, 40 * time.Millisecond
	for _, hasDurations := range []bool{true, false} {
		for jumpTime := 4 * time.Second; jumpTime < 5*time.Second; jumpTime += frameInterval {
			input := newCapture(t, 25, 48000, 8*time.Second).send(func(sample *media.Sample) {
				// As with B-frames, the presentation times jump two pictures before the decode times.
				if sample.CompositionOffset = 0; sample.Config.Kind == media.Video {
					sample.CompositionOffset = 2 * frameInterval
				}
				if sample.DecodeTime >= jumpTime {
					sample.DecodeTime += jump
				} else if sample.DecodeTime+sample.CompositionOffset >= jumpTime {
					sample.CompositionOffset += jump
				}
				if hasDurations && sample.Config.Kind == media.Video { // CMAF has no initial delay
					sample.Duration, sample.CompositionOffset = frameInterval, sample.CompositionOffset-2*frameInterval
				} else if hasDurations {
					sample.Duration = sample.Config.GetAudioDuration(1)
				}
			})
			for _, picture := range readTrack(t, packageSamples(t, input), 0, media.Video) {
				if picture.CompositionOffset > 4*frameInterval {
					t.Fatalf("durations %v, jump at %v: the picture at %v has the offset %v", hasDurations, jumpTime, picture.DecodeTime, picture.CompositionOffset)
				}
			}
		}
	}
}
