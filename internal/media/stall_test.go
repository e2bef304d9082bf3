package media_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
)

func TestSlideshowWithReorderedPicturesIsPackagedWhole(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, 20 * time.Second} {
		// An edit list moves the decode times back. In CMAF they start at 0, and the video is written ahead of its audio.
		for _, hasEditList := range []bool{true, false} {
			t.Run(fmt.Sprint(interval, hasEditList), func(t *testing.T) {
				c := capture{generateVideo(newVideoConfig(t, sps180p), 0, 1/interval.Seconds(), 100, 7*interval), generateAudio(t, 7*interval)}
				input := c.send(func(sample *media.Sample) {
					if sample.Config.Kind == media.Audio {
						sample.Duration, sample.ArrivalTime = sample.Config.GetAudioDuration(1), sample.ArrivalTime+2*interval-time.Millisecond
					} else if sample.Duration, sample.CompositionOffset = interval, 0; hasEditList {
						sample.DecodeTime, sample.CompositionOffset = sample.DecodeTime-2*interval, 2*interval
					}
				})
				for index := range input {
					input[index].ArrivalTime = 0
				}
				segments := packageSamples(t, slices.Insert(input, 0, media.Sample{Config: c.audio[0].Config}))
				video, audio := readTrack(t, segments, 0, media.Video), removeGenerated(readTrack(t, segments, 0, media.Audio))
				checkTrack(t, audio, c.audio)
				if len(video) != len(c.video) {
					t.Fatalf("got %d pictures, expected %d", len(video), len(c.video))
				}
				for index, picture := range video {
					if actual := picture.DecodeTime + picture.CompositionOffset - audio[0].DecodeTime; (actual - c.video[index].DecodeTime).Abs() > 30*time.Millisecond {
						t.Errorf("picture %d is shown at %v of the audio, expected %v", index, actual, c.video[index].DecodeTime)
					}
				}
			})
		}
	}
}

// readClipWithStillPicture returns the clip without its pictures from 3.2 s until end, and the number that remain.
func readClipWithStillPicture(end time.Duration) (input []media.Sample, pictureCount int) {
	loop, _ := clip.NewLoop()
	for sample, _ := loop.ReadSample(); sample.DecodeTime < end+3*time.Second; sample, _ = loop.ReadSample() {
		if sample.Config.Kind == media.Audio {
			input = append(input, sample)
		} else if len(sample.Data) > 0 && (sample.DecodeTime < 3200*time.Millisecond || sample.DecodeTime >= end) {
			input, pictureCount = append(input, sample), pictureCount+1
		}
	}
	return input, pictureCount
}

func TestStillPictureInAFileLosesNoPicture(t *testing.T) {
	for _, end := range []time.Duration{6200 * time.Millisecond, 200200 * time.Millisecond} {
		input, expected := readClipWithStillPicture(end)
		if actual := len(readTrack(t, packageSamples(t, input), 0, media.Video)); actual != expected {
			t.Errorf("still picture until %v: got %d pictures, expected %d", end, actual, expected)
		}
	}
}

func TestPicturesThatFollowAFreezeAreCountedAsDropped(t *testing.T) {
	const end = 8200 * time.Millisecond
	input, _ := readClipWithStillPicture(end)
	var packager media.Packager
	var expected media.FrameCounts
	hasKeyframe := false
	for _, sample := range input {
		if sample.ArrivalTime = sample.DecodeTime; sample.Config.Kind == media.Video && sample.DecodeTime >= end {
			if hasKeyframe = hasKeyframe || sample.Keyframe; !hasKeyframe {
				expected[media.Video]++
			}
		}
		if _, err := packager.Add(sample); err != nil {
			t.Fatal(err)
		}
	}
	if actual := packager.CountDroppedFrames(); actual != expected || expected[media.Video] == 0 {
		t.Errorf("the dropped frames are %v, expected %v and some pictures", actual, expected)
	}
}

func TestPauseThatAReorderedPictureAnnouncesLosesNoPicture(t *testing.T) {
	const end = 6200 * time.Millisecond
	input, expected := readClipWithStillPicture(end)
	var lastBeforePause *media.Sample
	for index := range input {
		if input[index].Duration = 0; input[index].Config.Kind == media.Video && input[index].DecodeTime < end {
			lastBeforePause = &input[index]
		}
	}
	lastBeforePause.CompositionOffset = end - lastBeforePause.DecodeTime
	if actual := len(readTrack(t, packageSamples(t, input), 0, media.Video)); actual != expected {
		t.Errorf("got %d pictures, expected %d", actual, expected)
	}
}

func TestSilentScreenRecordingKeepsALongStillPicture(t *testing.T) {
	const stillDuration = 20 * time.Second
	video := generateVideo(newVideoConfig(t, sps180p), 0, 25, 1000, 4*time.Second)
	for index := range video {
		if video[index].Duration = 40 * time.Millisecond; index > 50 {
			video[index].DecodeTime += stillDuration
		}
	}
	video[50].Duration += stillDuration
	if actual := readTrack(t, packageSamples(t, video), 0, media.Video)[51].DecodeTime; actual != video[51].DecodeTime {
		t.Errorf("the next picture starts at %v, expected %v", actual, video[51].DecodeTime)
	}
}

func TestVideoThatIsWrittenFarBehindItsAudioStaysInSync(t *testing.T) {
	c := newCapture(t, 25, 48000, time.Minute)
	input := slices.Concat([]media.Sample{{Config: c.video[0].Config}}, c.audio, c.video)
	for index := range input[1:] {
		input[1+index].Duration = 40 * time.Millisecond
	}
	c.checkSync(t, packageSamples(t, input), time.Millisecond)
}

func TestPictureThatIsShownBeforeAnIDRPictureIsKept(t *testing.T) {
	video := generateVideo(newVideoConfig(t, sps180p), 0, 25, 25, time.Second)
	video[0].Data[4], video[0].CompositionOffset = 0x65, 200*time.Millisecond
	checkTrack(t, readTrack(t, packageSamples(t, video), 0, media.Video), video)
}
