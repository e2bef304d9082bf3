package media_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

func TestOpusFramesOfAnyDurationKeepTheirTimes(t *testing.T) {
	// CELT frames of 2.5, 10 and 20 ms, a SILK frame of 60 ms, and a packet of two frames of 20 ms.
	headers := []byte{0xe0, 0xf0, 0xf8, 0x18, 0xf9}
	var audio []media.Sample
	for decodeTime := time.Duration(0); decodeTime < 5*time.Second; {
		data := []byte{headers[len(audio)%len(headers)], byte(len(audio)), 1}
		audio = append(audio, media.Sample{Config: media.OpusConfig, DecodeTime: decodeTime, Keyframe: true, Data: data})
		decodeTime += media.OpusConfig.GetFrameDuration(data)
	}
	if cycle := audio[len(headers)].DecodeTime; cycle != 132500*time.Microsecond {
		t.Fatalf("the five packets last %v, expected 132.5 ms", cycle)
	}
	stored := readTrack(t, packageSamples(t, audio), 0, media.Audio)
	if checkTrack(t, stored, audio); !stored[0].Config.IsEqual(media.OpusConfig) || stored[0].Config.Codec != "opus" {
		t.Errorf("got the configuration %+v, expected that of Opus", stored[0].Config)
	}
}
