package encoder

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// testRun publishes the clip in simulated time.
type testRun struct {
	options       Options
	openDelay     time.Duration
	reopensAt     time.Duration // from the start; no epoch after the first is admitted earlier
	switchesAt    time.Duration // from the start; until then, no epoch can be changed
	supersededAt  time.Duration // from the start; 0 means never
	duration      time.Duration // 0 means runDuration
	isFull        bool          // every epoch after the first is queued
	firstNumber   uint64        // that every epoch is told
	settleSegment settleFunc
	samples       []media.Sample // replace the clip, unless they are nil
	// modify may change each sample, and returns when it arrives, counted from the start.
	modify func(*media.Sample) (arrival time.Duration, err error)

	loop         *clip.Loop
	start        time.Time
	elapsed      time.Duration
	epochs       []*fakeEpoch
	requestCount int // of later epochs
}

const runDuration = 20 * time.Second

func (r *testRun) ReadSample() (media.Sample, error) {
	sample, _ := r.loop.ReadSample()
	if r.samples != nil {
		sample, r.samples = r.samples[0], r.samples[1:]
	}
	if sample.DecodeTime >= r.duration {
		return sample, io.EOF
	}
	arrival, err := sample.DecodeTime, error(nil)
	if r.modify != nil {
		arrival, err = r.modify(&sample)
	}
	time.Sleep(time.Until(r.start.Add(arrival)))
	return sample, err
}

func (r *testRun) publish(t *testing.T) (err error) {
	testutil.RunInBubble(t, func(t *testing.T) {
		r.loop, _ = clip.NewLoop()
		r.start, r.duration, r.options.Logger = time.Now(), cmp.Or(r.duration, runDuration), cmp.Or(r.options.Logger, slog.New(slog.DiscardHandler))
		err = publishThrough(t.Context(), r, r.options, func(ctx context.Context, options client.PublisherOptions) (showPublisher, error) {
			if err := sleep(ctx, r.openDelay); err != nil {
				return nil, err
			}
			options.OnEvent(client.PublisherEvent{Kind: client.PublisherConnected})
			r.epochs = append(r.epochs, newFakeEpoch(options.Renditions, time.Now()))
			broadcast := segment.Broadcast{Format: options.Format, Renditions: options.Renditions}
			return &fakePublisher{run: r, onEvent: options.OnEvent, current: r.epochs[0]}, broadcast.Validate()
		})
		r.elapsed = time.Since(r.start)
	})
	return err
}

// requireContinuity returns the decode time at which the stored segments start. They must reach the input's end.
func (r *testRun) requireContinuity(t *testing.T, expectedEpochCount int) (start time.Duration) {
	t.Helper()
	if err := r.publish(t); err != nil || len(r.epochs) != expectedEpochCount {
		t.Fatalf("got %d epochs and error %v, expected %d and none", len(r.epochs), err, expectedEpochCount)
	}
	var end time.Duration
	var number uint64
	for index, epoch := range r.epochs {
		if epoch.next.Offset != 0 {
			t.Errorf("epoch %d abandons a segment after %v", index, epoch.next.Offset)
		}
		if epoch.ended != (index == len(r.epochs)-1) {
			t.Errorf("epoch %d of %d has ended %v", index, len(r.epochs), epoch.ended)
		}
		for _, s := range epoch.segments {
			payload, _ := media.ParsePayload(s.Payload)
			if end == 0 {
				start = payload.StartTime
			} else if payload.StartTime != end || payload.Numbers.Sequence != number+1 {
				t.Fatalf("segment %d starts at %v, expected %d at %v", payload.Numbers.Sequence, payload.StartTime, number+1, end)
			}
			end, number = payload.StartTime+s.Duration, payload.Numbers.Sequence
		}
	}
	if (end - r.duration).Abs() > 50*time.Millisecond {
		t.Fatalf("the segments end at %v, expected %v", end, r.duration)
	}
	return start
}

// padVideo makes the video from decode time start reach bitrate.
func padVideo(start time.Duration, bitrate int) func(*media.Sample) (time.Duration, error) {
	padding := make([]byte, bitrate/8/30)
	return func(sample *media.Sample) (time.Duration, error) {
		if sample.Config.Kind == media.Video && sample.DecodeTime >= start {
			sample.Data = slices.Concat(sample.Data, padding)
		}
		return sample.DecodeTime, nil
	}
}

func arriveAtOnce(*media.Sample) (time.Duration, error) { return 0, nil }

func TestLiveInputIsNotDelayed(t *testing.T) {
	run := testRun{}
	if start := run.requireContinuity(t, 1); start != 0 || run.epochs[0].worstAge > 50*time.Millisecond {
		t.Errorf("the broadcast starts at %v and segments waited up to %v", start, run.epochs[0].worstAge)
	}
}

func TestOutgrownDeclarationIsRaisedWithNothingLost(t *testing.T) {
	run := testRun{options: Options{Bitrates: []uint64{200_000}}, modify: padVideo(5500*time.Millisecond, 2_000_000), openDelay: 100 * time.Millisecond}
	// The first raise measures a segment that is only half at the new bitrate.
	run.requireContinuity(t, 3)
	if first, last := run.epochs[0].renditions[0].Bitrate, run.epochs[2].renditions[0].Bitrate; first > 200_000 || last < 2_000_000 {
		t.Errorf("the epochs declared from %d to %d bit/s", first, last)
	}
}

func TestInputContinuesTheNumbersOfThePreviousOne(t *testing.T) {
	run := testRun{options: Options{Bitrates: []uint64{200_000}}, modify: padVideo(5500*time.Millisecond, 2_000_000), firstNumber: 77}
	run.requireContinuity(t, 3)
	if payload, _ := media.ParsePayload(run.epochs[0].segments[0].Payload); payload.Numbers.Sequence != run.firstNumber {
		t.Errorf("the first segment has number %d, expected %d", payload.Numbers.Sequence, run.firstNumber)
	} else if expected := 2 * run.firstNumber; payload.Numbers.Discontinuity != expected {
		t.Errorf("the first segment has discontinuity number %d, expected %d", payload.Numbers.Discontinuity, expected)
	}
}

func TestFirstNumberGoesToTheFirstSegmentThatIsShown(t *testing.T) {
	for _, openDelay := range []time.Duration{0, 1500 * time.Millisecond, 7 * time.Second, 10300 * time.Millisecond} {
		run := testRun{options: Options{ConfirmsStorage: true}, openDelay: openDelay, firstNumber: 77}
		run.requireContinuity(t, 1)
		first := run.epochs[0]
		if payload, _ := media.ParsePayload(first.segments[first.storedOnlyCount].Payload); payload.Numbers.Sequence != run.firstNumber {
			t.Errorf("after a wait of %v, the first shown segment has number %d, expected %d", openDelay, payload.Numbers.Sequence, run.firstNumber)
		}
	}
}

func TestBitrateOverTheLimitIsRefused(t *testing.T) {
	run := testRun{modify: padVideo(0, 40_000_000)}
	if err := run.publish(t); err == nil || !strings.Contains(err.Error(), "lower the encoder's bitrate") {
		t.Errorf("error is %v, expected advice on the bitrate", err)
	}
}

func TestLostInputNeitherEndsNorOpensABroadcast(t *testing.T) {
	for lostAt, expectedEpochCount := range map[time.Duration]int{500 * time.Millisecond: 0, 3 * time.Second: 1} {
		run := testRun{modify: func(sample *media.Sample) (time.Duration, error) {
			if sample.DecodeTime > lostAt {
				return 15 * time.Second, io.ErrUnexpectedEOF
			}
			return sample.DecodeTime, nil
		}}
		if err := run.publish(t); err != io.ErrUnexpectedEOF || len(run.epochs) != expectedEpochCount || expectedEpochCount > 0 && run.epochs[0].ended {
			t.Errorf("lost at %v: got %d epochs and error %v, expected %d that did not end", lostAt, len(run.epochs), err, expectedEpochCount)
		}
	}
}

func TestQueuedLiveInputStartsAtThePresent(t *testing.T) {
	run := testRun{openDelay: 10 * time.Second}
	if start := run.requireContinuity(t, 1); start < 9*time.Second || run.epochs[0].lastAge > 50*time.Millisecond {
		t.Errorf("the broadcast starts at %v and ends %v late, expected about 10 s and on time", start, run.epochs[0].lastAge)
	}
}

func TestQueuedRecordingLosesNothingAndPlaysInRealTime(t *testing.T) {
	run := testRun{openDelay: time.Minute, options: Options{Recorded: true}, modify: arriveAtOnce}
	expected := time.Minute + runDuration - time.Second
	if start := run.requireContinuity(t, 1); start != 0 || (run.elapsed-expected).Abs() > 50*time.Millisecond || run.epochs[0].worstAge > time.Millisecond {
		t.Errorf("the broadcast starts at %v and took %v, expected 0 and %v", start, run.elapsed, expected)
	}
}

func TestFastInputIsSlowedToWhatAGatewayAllows(t *testing.T) {
	run := testRun{modify: arriveAtOnce}
	if start := run.requireContinuity(t, 1); start != 0 {
		t.Errorf("the broadcast starts at %v, expected 0", start)
	}
}

func TestCaptureTimeFollowsAnOutageButNotABacklog(t *testing.T) {
	const start, length = 5 * time.Second, 6 * time.Second
	for name, modify := range map[string]func(*media.Sample) (time.Duration, error){
		"outage": func(sample *media.Sample) (time.Duration, error) {
			if sample.DecodeTime >= start {
				sample.DecodeTime += length
			}
			return sample.DecodeTime, nil
		},
		"backlog": func(sample *media.Sample) (time.Duration, error) {
			if sample.DecodeTime >= start {
				return max(sample.DecodeTime, start+length), nil
			}
			return sample.DecodeTime, nil
		},
	} {
		run := testRun{modify: modify}
		if run.requireContinuity(t, 1); run.epochs[0].lastAge.Abs() > 100*time.Millisecond {
			t.Errorf("%s: the last segment's capture time is off by %v", name, run.epochs[0].lastAge)
		}
	}
}

func TestParseBitrates(t *testing.T) {
	if actual, err := ParseBitrates("700k,1.5M,3000000"); err != nil || !slices.Equal(actual, []uint64{700_000, 1_500_000, 3_000_000}) {
		t.Errorf("got %v and error %v", actual, err)
	}
	for _, text := range []string{"3000", "33M", "NaN", "1M,", "-1M", strings.Repeat("1M,", 8) + "1M"} {
		if _, err := ParseBitrates(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestCleanStopEndsBroadcastOnlyAfterStopWindow(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const window = 10 * time.Second
		r := &testRun{start: time.Now(), duration: 3 * time.Second}
		r.loop, _ = clip.NewLoop()
		ended := make(chan time.Time, 1)
		err := publishThrough(t.Context(), r, Options{StopWindow: window, Logger: slog.New(slog.DiscardHandler)}, func(_ context.Context, options client.PublisherOptions) (showPublisher, error) {
			options.OnEvent(client.PublisherEvent{Kind: client.PublisherConnected})
			return closeRecorder{ended: ended}, nil
		})
		stoppedAt := time.Now()
		if delay := (<-ended).Sub(stoppedAt); err != nil || delay != window+restartAllowance {
			t.Errorf("got error %v, and the end %v after the stop; expected %v", err, delay, window+restartAllowance)
		}
	})
}
