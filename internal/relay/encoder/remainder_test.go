package encoder

import (
	"bytes"
	"encoding/hex"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
)

// newReopeningRun returns an input of 20 s that ends with inputErr during a reopening, which waits until 40 s.
func newReopeningRun(inputErr error) *testRun {
	pad := padVideo(10*time.Second, 1_000_000)
	return &testRun{options: Options{Bitrates: []uint64{300_000}}, reopensAt: 40 * time.Second, modify: func(sample *media.Sample) (time.Duration, error) {
		if sample.DecodeTime >= runDuration-40*time.Millisecond {
			return sample.DecodeTime, inputErr
		}
		return pad(sample)
	}}
}

func TestInputThatEndsDuringAReopeningIsStoredInAContinuation(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		run := newReopeningRun(nil)
		run.options.ConfirmsStorage = isConfirmed
		run.requireContinuity(t, 2)
		if last := run.epochs[1]; last.continuedEpoch != 1 || last.firstWrittenAt.Sub(run.start) < run.reopensAt+continuationDelay {
			t.Errorf("the last epoch continues epoch %d from %v, expected epoch 1 after continuationDelay", last.continuedEpoch, last.firstWrittenAt.Sub(run.start))
		}
	}
}

func TestInputThatIsLostDuringAReopeningIsStoredAndNotEnded(t *testing.T) {
	run := newReopeningRun(io.ErrUnexpectedEOF)
	if err := run.publish(t); err != io.ErrUnexpectedEOF || len(run.epochs) != 2 {
		t.Fatalf("got %d epochs and error %v, expected 2 and that of the input", len(run.epochs), err)
	}
	if last := run.epochs[1]; len(last.segments) < 8 || last.ended || last.continuedEpoch != 1 {
		t.Errorf("the last epoch has %d segments, ended %v and continues %d; expected at least 8, false and 1", len(last.segments), last.ended, last.continuedEpoch)
	}
}

func TestFencedContinuationSendsNothing(t *testing.T) {
	run := newReopeningRun(nil)
	run.options.ConfirmsStorage, run.continuationErr = true, client.ErrSuperseded
	if err := run.publish(t); err != client.ErrSuperseded || len(run.epochs[1].segments) > 0 {
		t.Errorf("got error %v and %d segments, expected ErrSuperseded and none", err, len(run.epochs[1].segments))
	}
}

func TestFencedRemainderIsStoredInThePreviousEpoch(t *testing.T) {
	for _, bitrate := range []int{1_000_000, 2_500_000, 10_000_000} { // the second needs split segments, and the third split chunks
		run := newReopeningRun(nil)
		run.modify, run.continuationErr = padVideo(10*time.Second, bitrate), client.ErrSuperseded
		err, end := run.publish(t), time.Duration(0)
		for _, stored := range run.epochs[0].segments {
			if payload, _ := media.ParsePayload(stored.Payload); payload.StartTime != end {
				t.Fatalf("%d bit/s: a segment starts at %v, expected %v", bitrate, payload.StartTime, end)
			}
			end += stored.Duration
		}
		if err != nil || (end-runDuration).Abs() > 50*time.Millisecond || len(run.epochs[1].segments) > 0 || run.epochs[0].ended {
			t.Errorf("%d bit/s: got error %v with %v in the first epoch, expected none and %v, and no end", bitrate, err, end, runDuration)
		}
	}
}

func TestLargePicturesInAFencedRemainderLoseNoOtherGroup(t *testing.T) {
	const largeTime, frameRate = 12 * time.Second, 30
	for name, test := range map[string]struct{ largeCount, largeSize, expectedLossCount int }{
		"large chunk":    {frameRate, 40_000, 0},
		"large keyframe": {1, 200_000, frameRate},
	} {
		run, counts := newReopeningRun(nil), map[media.Kind]int{}
		pad, largeCount := run.modify, test.largeCount
		run.continuationErr, run.modify = client.ErrSuperseded, func(sample *media.Sample) (time.Duration, error) {
			if sample.Config.Kind == media.Video && sample.DecodeTime >= largeTime-time.Millisecond && largeCount > 0 {
				sample.Data, largeCount = slices.Concat(sample.Data, make([]byte, test.largeSize)), largeCount-1
			}
			counts[sample.Config.Kind]++
			return pad(sample)
		}
		if err := run.publish(t); err != nil {
			t.Fatal(err)
		}
		for _, stored := range run.epochs[0].segments {
			samples, err := media.ReadAllSamples(stored.Payload)
			if err != nil {
				t.Fatal(err)
			}
			for _, sample := range samples {
				counts[sample.Config.Kind]--
			}
		}
		if counts[media.Video] != test.expectedLossCount || counts[media.Audio] != 0 {
			t.Errorf("%s: %d pictures and %d audio frames are not stored, expected %d and 0", name, counts[media.Video], counts[media.Audio], test.expectedLossCount)
		}
	}
}

func TestFencedRemainderOfAnotherResolutionIsStoredInThePreviousEpoch(t *testing.T) {
	const changeTime = 10 * time.Second
	record, _ := hex.DecodeString("0142c00dffe100176742c00dda05067e7c0440000003004000000f03c50aa801000468ce0fc8") // 320x180
	config, err := media.ParseVideoConfig(record, 0)
	if err != nil {
		t.Fatal(err)
	}
	run, pictureCount := newReopeningRun(nil), 0
	run.continuationErr, run.modify = client.ErrSuperseded, func(sample *media.Sample) (time.Duration, error) {
		if sample.Config.Kind == media.Video {
			if pictureCount++; sample.DecodeTime >= changeTime-time.Millisecond {
				sample.Config = config
			}
		}
		return sample.DecodeTime, nil
	}
	if err := run.publish(t); err != nil {
		t.Fatal(err)
	}
	first, _ := media.ParsePayload(run.epochs[0].segments[0].Payload)
	parameterSets := media.InsertParameterSets(config, nil)
	for index, stored := range run.epochs[0].segments {
		payload, _ := media.ParsePayload(stored.Payload)
		expected := media.Numbers{Sequence: first.Numbers.Sequence + uint64(index), Discontinuity: first.Numbers.Discontinuity}
		if !bytes.Equal(payload.Init, first.Init) || payload.Numbers != expected {
			t.Errorf("segment %d has the numbers %+v, expected %+v and the epoch's moov", index, payload.Numbers, expected)
		}
		if isChanged := payload.StartTime >= changeTime-time.Millisecond; stored.Independent && bytes.Contains(payload.Fragments, parameterSets) != isChanged {
			t.Errorf("the keyframe at %v has the wrong parameter sets", payload.StartTime)
		}
		pictureCount -= media.CountVideoFrames(payload.Fragments)
	}
	if pictureCount != 0 {
		t.Errorf("%d pictures are not stored", pictureCount)
	}
}

func TestInputThatHasEndedWaitsNoLongerThanTheAckTimeout(t *testing.T) {
	reopening := newReopeningRun(nil)
	reopening.reopensAt = time.Hour
	for name, run := range map[string]*testRun{"first epoch": {openDelay: time.Hour}, "reopening": reopening} {
		run.options.ConfirmsStorage = true
		if err := run.publish(t); err == nil || !strings.Contains(err.Error(), "are not stored") || run.elapsed > runDuration+client.DefaultAckTimeout+5*time.Second {
			t.Errorf("%s: got error %v after %v, expected a loss after the input and DefaultAckTimeout", name, err, run.elapsed)
		}
	}
}

func TestPanicOfTheSenderFailsOnlyItsBroadcast(t *testing.T) {
	ladders := &Ladders{Pool: new(transcode.Pool), IsDemanded: func(string) bool { panic("malformed chunk") }}
	run := testRun{options: Options{Ladders: ladders}}
	if err := run.publish(t); err == nil || !strings.Contains(err.Error(), "malformed chunk") {
		t.Errorf("error is %v, expected the panic", err)
	}
}
