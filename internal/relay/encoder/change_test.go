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

func TestInputThatEndsDuringAReopeningIsStoredWhole(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		for _, switchesAt := range []time.Duration{0, 30 * time.Second} {
			run := newReopeningRun(nil)
			run.options.ConfirmsStorage, run.switchesAt = isConfirmed, switchesAt
			run.requireContinuity(t, 2)
		}
	}
}

func TestInputThatIsLostDuringAReopeningIsStoredAndNotEnded(t *testing.T) {
	run := newReopeningRun(io.ErrUnexpectedEOF)
	run.switchesAt = 30 * time.Second
	if err := run.publish(t); err != io.ErrUnexpectedEOF || len(run.epochs) != 2 {
		t.Fatalf("got %d epochs and error %v, expected 2 and that of the input", len(run.epochs), err)
	}
	if last := run.epochs[1]; len(last.segments) < 8 || last.ended {
		t.Errorf("the last epoch has %d segments and ended %v; expected at least 8 and false",
			len(last.segments), last.ended)
	}
}

// countUnstoredFrames publishes the run, and returns how many frames of its input are in no segment.
func (r *testRun) countUnstoredFrames(t *testing.T) (count int) {
	modify := r.modify
	r.modify = func(sample *media.Sample) (time.Duration, error) {
		count++
		return modify(sample)
	}
	if err := r.publish(t); err != nil && err != client.ErrSuperseded {
		t.Fatal(err)
	}
	for _, epoch := range r.epochs {
		for _, stored := range epoch.segments {
			samples, err := media.ReadAllSamples(stored.Payload)
			if err != nil {
				t.Fatal(err)
			}
			count -= len(samples)
		}
	}
	return count
}

func TestBacklogThatASuccessorFindsWaitingIsStoredWhole(t *testing.T) {
	for name, test := range map[string]struct{ largeCount, largeSize int }{
		"raise": {}, "large chunks": {30, 40_000}, "large keyframe": {1, 200_000},
	} {
		run := newReopeningRun(nil)
		pad, largeCount := run.modify, test.largeCount
		run.supersededAt, run.modify = runDuration+5*time.Second, func(sample *media.Sample) (time.Duration, error) {
			if sample.Config.Kind == media.Video && sample.DecodeTime >= 11999*time.Millisecond && largeCount > 0 {
				sample.Data, largeCount = slices.Concat(sample.Data, make([]byte, test.largeSize)), largeCount-1
			}
			return pad(sample)
		}
		if count := run.countUnstoredFrames(t); count != 0 {
			t.Errorf("%s: %d frames are not stored", name, count)
		}
	}
}

func TestChangeOfResolutionDelaysNoChunk(t *testing.T) {
	record, _ := hex.DecodeString("0142c00dffe100176742c00dda05067e7c0440000003004000000f03c50aa801000468ce0fc8") // 320x180
	config, err := media.ParseVideoConfig(record, 0)
	if err != nil {
		t.Fatal(err)
	}
	const changeTime = 10 * time.Second
	run := &testRun{}
	run.modify = func(sample *media.Sample) (time.Duration, error) {
		if sample.Config.Kind == media.Video && sample.DecodeTime >= changeTime-time.Millisecond {
			sample.Config = config
		}
		return sample.DecodeTime, nil
	}
	run.requireContinuity(t, 2)
	before, _ := media.ParsePayload(run.epochs[0].segments[0].Payload)
	after, _ := media.ParsePayload(run.epochs[1].segments[0].Payload)
	if bytes.Equal(before.Init, after.Init) || after.Numbers.Discontinuity != before.Numbers.Discontinuity+1 {
		t.Errorf("the numbers go from %+v to %+v, expected another moov and one discontinuity",
			before.Numbers, after.Numbers)
	}
	const firstChunkEnd = changeTime + 300*time.Millisecond
	if requestedAt := run.epochs[1].admittedAt.Sub(run.start); requestedAt > firstChunkEnd {
		t.Errorf("the epoch was requested at %v, expected it with its first chunk", requestedAt)
	}
}

func TestInputThatHasEndedWaitsNoLongerThanTheAckTimeout(t *testing.T) {
	reopening := newReopeningRun(nil)
	reopening.switchesAt = time.Hour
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
