package encoder

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
)

// newStillPictureRun returns an RTMP input with a still picture late in a group. The pictures of that group, and the
// first after the still picture, have groupSize and returningSize more bytes in all.
func newStillPictureRun(bitrate uint64, groupSize, returningSize int) *testRun {
	const groupStart, stillStart, stillLength = 4 * time.Second, 4900 * time.Millisecond, 2700 * time.Millisecond
	run := &testRun{options: Options{Bitrates: []uint64{bitrate}, ConfirmsStorage: true}, duration: 12 * time.Second}
	loop, _ := clip.NewLoop()
	for sample, _ := loop.ReadSample(); sample.DecodeTime < run.duration+time.Second; sample, _ = loop.ReadSample() {
		if sample.Duration = 0; sample.Config.Kind == media.Video && sample.DecodeTime >= stillStart {
			sample.DecodeTime, sample.Data, returningSize = sample.DecodeTime+stillLength, slices.Concat(sample.Data, make([]byte, returningSize)), 0
		} else if sample.Config.Kind == media.Video && sample.DecodeTime >= groupStart {
			sample.Data = slices.Concat(sample.Data, make([]byte, groupSize/27))
		}
		run.samples = append(run.samples, sample)
	}
	slices.SortStableFunc(run.samples, func(a, b media.Sample) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	return run
}

func TestRepeatedPicturesNeitherRaiseTheDeclarationNorAreLost(t *testing.T) {
	const bitrate, burstSize = 2_000_000, 500_000
	for name, test := range map[string]struct{ groupSize, returningSize, expectedEpochCount int }{
		"small group":                     {0, 0, 1},
		"the encoder then uses its burst": {burstSize * 7 / 10, burstSize * 9 / 10, 2},
		"group above the burst":           {burstSize * 12 / 10, 0, 2},
		"both":                            {burstSize * 13 / 10, burstSize, 3},
	} {
		t.Run(name, func(t *testing.T) {
			run := newStillPictureRun(bitrate, test.groupSize, test.returningSize)
			run.requireContinuity(t, test.expectedEpochCount) // a dropped picture is an error
			for index, epoch := range run.epochs {
				if actual := epoch.renditions[0].Bitrate; actual != bitrate {
					t.Errorf("epoch %d declares %d bit/s, expected %d", index, actual, bitrate)
				}
			}
		})
	}
}

func TestRepeatedStillPicturesStayWithinTheBitrate(t *testing.T) {
	const bitrate, duration = 800_000, 40 * time.Second
	for _, keyframeSize := range []int{125_000, 170_000} { // of a burst of 200,000 bytes
		run := &testRun{options: Options{Bitrates: []uint64{bitrate}}, duration: duration}
		loop, _ := clip.NewLoop()
		for sample, _ := loop.ReadSample(); sample.DecodeTime < 10*duration; sample, _ = loop.ReadSample() {
			if sample.Duration = 0; sample.Config.Kind == media.Video {
				if sample.Keyframe {
					sample.Data = slices.Concat(sample.Data, make([]byte, keyframeSize))
				}
				sample.DecodeTime += (sample.DecodeTime + time.Millisecond) / (200 * time.Millisecond) * 1700 * time.Millisecond
			}
			run.samples = append(run.samples, sample)
		}
		slices.SortStableFunc(run.samples, func(a, b media.Sample) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
		err, size := run.publish(t), 0
		for _, epoch := range run.epochs {
			if actual := epoch.renditions[0].Bitrate; actual != bitrate {
				t.Fatalf("keyframes of %d bytes: an epoch declares %d bit/s, expected %d", keyframeSize, actual, bitrate)
			}
			for _, stored := range epoch.segments {
				size += len(stored.Payload)
			}
		}
		if limit := bitrate / 8 * int((duration+4*time.Second)/time.Second); err != nil || size > limit {
			t.Errorf("keyframes of %d bytes: got error %v and %d bytes, expected none and at most %d", keyframeSize, err, size, limit)
		}
	}
}

// newLongGroupRun returns an RTMP input near its bitrate, whose still picture comes 7 s after its keyframe.
// Its video is the clip at an eighth of its speed.
func newLongGroupRun(bitrate uint64) *testRun {
	const slowdown, stillStart, stillLength = 8, 15 * time.Second, 1400 * time.Millisecond
	run := &testRun{options: Options{Bitrates: []uint64{bitrate}, ConfirmsStorage: true}, duration: 40 * time.Second}
	loop, _ := clip.NewLoop()
	for sample, _ := loop.ReadSample(); sample.DecodeTime < run.duration+time.Second; sample, _ = loop.ReadSample() {
		if sample.Duration = 0; sample.Config.Kind == media.Video {
			sample.Data = slices.Concat(sample.Data, make([]byte, bitrate*8/10/8*slowdown/30))
			if sample.DecodeTime *= slowdown; sample.DecodeTime >= stillStart {
				sample.DecodeTime += stillLength
			}
		}
		run.samples = append(run.samples, sample)
	}
	slices.SortStableFunc(run.samples, func(a, b media.Sample) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	return run
}

func TestLongGroupBorrowsAHigherBitrateAndReturnsIt(t *testing.T) {
	const bitrate = 2_000_000
	run := newLongGroupRun(bitrate)
	run.openDelay = 50 * time.Millisecond
	err := run.publish(t) // a dropped picture is an error
	bitrates := run.listBitrates()
	highest, last := slices.Max(bitrates), bitrates[len(bitrates)-1]
	if err != nil || highest == bitrate || highest > 5*bitrate/2 || last != bitrate {
		t.Errorf("declared %v bit/s with error %v, expected a raise to at most 2.5 times %d, and a return",
			bitrates, err, bitrate)
	}
}

func TestLongGroupStaysOnAirIfNoHigherBitrateIsAdmitted(t *testing.T) {
	const bitrate = 2_000_000
	full, capped := newLongGroupRun(bitrate), newLongGroupRun(bitrate)
	full.isFull, capped.options.Publisher.Token = true, formatToken(bitrate)
	for _, run := range []*testRun{full, capped} {
		run.options.ConfirmsStorage = false
		if err := run.publish(t); err != nil || len(run.epochs) != 1 || run.sumStoredDuration() < run.duration {
			t.Errorf("got error %v and %v in %d epochs, expected %v in one",
				err, run.sumStoredDuration(), len(run.epochs), run.duration)
		}
	}
}

func TestKeyframeAboveOneBurstDoesNotEndACappedBroadcast(t *testing.T) {
	const bitrate, burstSize = 2_000_000, 500_000
	run := newStillPictureRun(bitrate, 0, 0)
	run.options.Publisher.Token = formatToken(bitrate)
	for index := range run.samples {
		sample := &run.samples[index]
		if sample.Config.Kind == media.Video && sample.DecodeTime.Round(time.Millisecond) == 4*time.Second {
			sample.Data = slices.Concat(sample.Data, make([]byte, burstSize*103/100-len(sample.Data)))
		}
	}
	run.requireContinuity(t, 1) // a dropped picture is an error
}

func TestCappedEncoderMayUseASecondBurstAndNoThird(t *testing.T) {
	const bitrate, burstSize = 2_000_000, 500_000
	for largeCount, isAccepted := range map[int]bool{2: true, 3: false} {
		remainingCount, nextTime := largeCount, 5*time.Second
		run := testRun{modify: func(sample *media.Sample) (time.Duration, error) {
			if sample.Config.Kind == media.Video && sample.DecodeTime >= nextTime && remainingCount > 0 {
				sample.Data = slices.Concat(sample.Data, make([]byte, burstSize*9/10))
				remainingCount, nextTime = remainingCount-1, nextTime+250*time.Millisecond
			}
			return sample.DecodeTime, nil
		}}
		run.options.Publisher.Token = formatToken(bitrate)
		if err := run.publish(t); (err == nil) != isAccepted {
			t.Errorf("%d pictures of 1.8 s each gave the error %v", largeCount, err)
		}
	}
}
