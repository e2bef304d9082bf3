package media_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

func TestFillerContinuesBothTracks(t *testing.T) {
	video := generateVideo(newVideoConfig(t, sps180p), 0, 30, 60, 2*time.Second)
	audio := generateAudioAtRate(t, 44_100, 2*time.Second)
	init := media.AppendInit(nil, []*media.Config{video[0].Config, audio[0].Config})
	for index := range video {
		video[index].Duration = time.Second / 30
	}
	for index := range audio {
		audio[index].Duration = audio[0].Config.GetAudioDuration(1)
	}
	keyframe := media.AppendFragment(slices.Clip(init), 1, [][]media.Sample{video[:30], audio[:43]})
	last := media.AppendFragment(slices.Clip(init), 2, [][]media.Sample{video[30:], audio[43:]})
	whole, offset := slices.Clip(last), time.Duration(0)
	for _, duration := range []time.Duration{time.Second, 100 * time.Millisecond, 1333 * time.Millisecond} {
		filler, err := media.BuildFiller(last, keyframe, offset, duration)
		if err != nil {
			t.Fatal(err)
		}
		whole, offset = append(whole, filler...), offset+duration
	}
	samples, err := media.ReadAllSamples(whole)
	if err != nil {
		t.Fatal(err)
	}
	ends := map[media.Kind]time.Duration{}
	for _, sample := range samples {
		kind := sample.Config.Kind
		if end := ends[kind]; end != 0 && (sample.DecodeTime-end).Abs() > 100*time.Microsecond {
			t.Fatalf("a sample of kind %d starts at %v, expected %v", kind, sample.DecodeTime, end)
		}
		if kind == media.Video && sample.DecodeTime > 1990*time.Millisecond && (!sample.Keyframe || !bytes.Equal(sample.Data, video[0].Data)) {
			t.Errorf("the picture at %v is not the keyframe", sample.DecodeTime)
		}
		ends[kind] = sample.DecodeTime + sample.Duration
	}
	for _, kind := range []media.Kind{media.Video, media.Audio} {
		if (ends[kind] - 2*time.Second - offset).Abs() > 50*time.Millisecond {
			t.Errorf("kind %d ends at %v, expected %v", kind, ends[kind], 2*time.Second+offset)
		}
	}
}
