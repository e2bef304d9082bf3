package encoder

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestQueuedInputThatIsConfirmedIsStoredWhole(t *testing.T) {
	for name, run := range map[string]*testRun{
		"live":         {openDelay: 10 * time.Second},
		"upload":       {openDelay: 100 * time.Second, duration: 2 * time.Minute, modify: arriveAtOnce},
		"short upload": {openDelay: 100 * time.Second, modify: arriveAtOnce},
	} {
		run.options.ConfirmsStorage = true
		if start := run.requireContinuity(t, 1); start != 0 || run.epochs[0].lastAge > 50*time.Millisecond && name == "live" {
			t.Errorf("%s: the broadcast starts at %v and ends %v late, expected 0 and on time", name, start, run.epochs[0].lastAge)
		}
	}
}

func TestSlowReopenLosesNothing(t *testing.T) {
	run := testRun{options: Options{Bitrates: []uint64{300_000}}, duration: 40 * time.Second, openDelay: 5 * time.Second, modify: padVideo(15*time.Second, 1_000_000)}
	run.requireContinuity(t, 2)
}

func TestIncompleteRecordingIsAnError(t *testing.T) {
	for expected, run := range map[string]*testRun{
		"of media were dropped": {openDelay: broadcasting.MaxBacklog + 10*time.Second, duration: 2 * broadcasting.MaxBacklog},
		"1 segments were not acknowledged": {settleSegment: func(index int, report func(client.PublisherEvent)) {
			event := client.PublisherEvent{Kind: client.PublisherAcked}
			if index == 3 {
				event.Kind = client.PublisherLost
			}
			report(event)
		}},
		"audio frames were dropped": {modify: func(sample *media.Sample) (time.Duration, error) {
			if sample.Config.Kind == media.Video && sample.DecodeTime > 3*time.Second && sample.DecodeTime < 8200*time.Millisecond {
				sample.Data = nil
			}
			return sample.DecodeTime, nil
		}},
	} {
		run.options.ConfirmsStorage = true
		if err := run.publish(t); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestFileWaitsWhileTheResendBufferIsFull(t *testing.T) {
	const outage = 150 * time.Second
	run, unackedCount := testRun{options: Options{Recorded: true}, duration: outage, modify: arriveAtOnce}, 0
	run.settleSegment = func(_ int, report func(client.PublisherEvent)) {
		delay := time.Until(run.start.Add(outage))
		if delay > 0 {
			unackedCount++
		}
		time.AfterFunc(delay, func() { report(client.PublisherEvent{Kind: client.PublisherAcked}) })
	}
	if run.requireContinuity(t, 1); time.Duration(unackedCount)*time.Second > client.DefaultResendBuffer {
		t.Errorf("%d segments were unacknowledged, above the resend buffer of %v", unackedCount, client.DefaultResendBuffer)
	}
}

func TestDepartedEncoderOpensNoEpoch(t *testing.T) {
	departed := make(chan struct{})
	close(departed)
	for name, options := range map[string]Options{"RTMP": {}, "POST": {ConfirmsStorage: true, senderDone: departed}} {
		run := testRun{options: options, duration: 3 * time.Second, openDelay: 4 * time.Second}
		if err := run.publish(t); err == nil || len(run.epochs) != 0 {
			t.Errorf("%s: got %d epochs and error %v, expected none and an error", name, len(run.epochs), err)
		}
	}
}

func TestEncoderIsReleasedOnlyAfterItsPublisher(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		source := &testRun{start: time.Now(), duration: 3 * time.Second}
		source.loop, _ = clip.NewLoop()
		ended, released := make(chan time.Time, 1), make(chan time.Time, 1)
		adapter := Adapter{
			Logger: slog.New(slog.DiscardHandler),
			Admit:  func(string, string) (func(), error) { return func() { released <- time.Now() }, nil },
			open: func(context.Context, client.PublisherOptions) (showPublisher, error) {
				return closeRecorder{ended: ended}, nil
			},
		}
		err := adapter.HandleRTMP(t.Context(), "shop?token=t", source)
		if lead := (<-ended).Sub(<-released); err != nil || lead > 0 {
			t.Errorf("got error %v, and the release %v before the publisher closed", err, lead)
		}
	})
}

func TestShutdownStoresWhatAnEncoderHasSent(t *testing.T) {
	const shutdownTime = 3500 * time.Millisecond
	var adapter Adapter
	run := testRun{options: Options{isShuttingDown: &adapter.isShuttingDown}, modify: func(sample *media.Sample) (time.Duration, error) {
		if sample.DecodeTime >= shutdownTime {
			adapter.Shutdown(context.Background())
		}
		return sample.DecodeTime, nil
	}}
	err, storedDuration := run.publish(t), time.Duration(0)
	for _, stored := range run.epochs[0].segments {
		storedDuration += stored.Duration
	}
	if err != errShuttingDown || storedDuration < shutdownTime || run.epochs[0].ended {
		t.Errorf("got error %v with %v stored, expected %v, at least %v and no end", err, storedDuration, errShuttingDown, shutdownTime)
	}
}

func TestOnlyOpenConnectionsCountTowardsTheStreamLimit(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const limit = 32
		ended := make(chan time.Time) // blocks each publisher's Close, as a missing acknowledgement does
		adapter := Adapter{
			Logger: slog.New(slog.DiscardHandler),
			Admit:  func(string, string) (func(), error) { return func() {}, nil },
			open: func(context.Context, client.PublisherOptions) (showPublisher, error) {
				return closeRecorder{ended: ended}, nil
			},
		}
		publishClip := func(stream string) error {
			source := &testRun{start: time.Now(), duration: 2 * time.Second}
			source.loop, _ = clip.NewLoop()
			return adapter.HandleRTMP(t.Context(), stream+"?token=t", source)
		}
		for range limit {
			go publishClip("shop")
		}
		synctest.Wait()
		if err := publishClip("shop"); err == nil {
			t.Errorf("connection %d was accepted", limit+1)
			<-ended
		}
		if err := errors.Join(publishClip("other"), publishClip("other"), publishClip("shop")); err != nil {
			t.Fatal(err)
		}
		for range limit + 3 {
			<-ended
		}
	})
}
