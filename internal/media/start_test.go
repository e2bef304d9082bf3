package media_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

func TestFirstSegmentHasAudioBeforeItsKeyframe(t *testing.T) {
	for _, audioDelay := range []time.Duration{time.Millisecond, 46 * time.Millisecond, 300 * time.Millisecond} {
		video := generateVideo(newVideoConfig(t, sps180p), 1, 30, 30, 2*time.Second)
		segments := packageSamples(t, interleaveTracks(video, shiftSamples(generateAudio(t, 2*time.Second), audioDelay)))
		audio, pictures := readTrack(t, segments, 0, media.Audio), readTrack(t, segments, 0, media.Video)
		if lead := pictures[0].DecodeTime - audio[0].DecodeTime; lead < 0 || lead > audio[0].Duration {
			t.Errorf("audioDelay %v: audio starts %v before the keyframe, expected 0 to %v", audioDelay, lead, audio[0].Duration)
		}
	}
}
