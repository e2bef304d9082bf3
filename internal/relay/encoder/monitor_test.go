package encoder

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/media/rtmp"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/wire"
)

type sourceFunc func() (media.Sample, error)

func (f sourceFunc) ReadSample() (media.Sample, error) { return f() }

func TestSilenceDetachesThePublisherUntilMediaReturns(t *testing.T) {
	const lastFrameAt, outage = 24 * time.Second, 12 * time.Second
	for _, test := range []struct{ frameInterval, burstInterval time.Duration }{
		{40 * time.Millisecond, 40 * time.Millisecond}, {3 * time.Second, 3 * time.Second}, {40 * time.Millisecond, 8 * time.Second},
	} {
		testutil.RunInBubble(t, func(t *testing.T) {
			start, decodeTime := time.Now(), time.Duration(0)
			gate := newDialGate(func(context.Context, string, string) (net.Conn, error) {
				socket, _ := net.Pipe()
				return socket, nil
			})
			source := watchedSource{gate: gate, keyframes: &keyframeMonitor{}, logger: slog.New(slog.DiscardHandler), source: sourceFunc(func() (media.Sample, error) {
				decodeTime += test.frameInterval
				arrival := (decodeTime + test.burstInterval - 1).Truncate(test.burstInterval)
				if decodeTime > lastFrameAt {
					arrival = lastFrameAt + outage
				}
				time.Sleep(time.Until(start.Add(arrival)))
				return media.Sample{Config: &media.Config{Kind: media.Audio}, DecodeTime: decodeTime, Data: []byte{0}}, nil
			})}
			go func() {
				for decodeTime <= lastFrameAt {
					source.ReadSample()
				}
			}()
			time.Sleep(10 * time.Second)
			socket, _ := gate.dial(t.Context(), "tcp", "gateway")
			io.ReadAll(socket)
			if delay := time.Since(start) - lastFrameAt; delay != test.burstInterval+silenceTimeout {
				t.Errorf("%+v: detached %v after the last frame", test, delay)
			}
			if _, err := gate.dial(t.Context(), "tcp", "gateway"); err != nil || time.Since(start) != lastFrameAt+outage {
				t.Errorf("%+v: the next dial returned %v after %v", test, err, time.Since(start))
			}
		})
	}
}

func TestViewersLearnOfASilenceWithinThreeSeconds(t *testing.T) {
	if delay := silenceTimeout + wire.HeartbeatInterval; delay >= 3*time.Second {
		t.Errorf("the timeout and a heartbeat interval sum to %v", delay)
	}
}

func TestLongKeyframeIntervalIsReportedOnceAndWhileConnected(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int{4 * time.Second: 0, 8 * time.Second: 1} {
		var log bytes.Buffer
		registry, highestCount := prometheus.NewRegistry(), 0
		getCount := func() int {
			families, _ := registry.Gather()
			return int(families[0].Metric[0].Gauge.GetValue())
		}
		run := testRun{options: Options{Logger: slog.New(slog.NewTextHandler(&log, nil)), Metrics: NewMetrics(registry)}}
		run.modify = func(sample *media.Sample) (time.Duration, error) {
			sample.Keyframe = sample.Keyframe && (sample.Config.Kind == media.Audio || sample.DecodeTime.Round(time.Second)%interval == 0)
			highestCount = max(highestCount, getCount())
			return sample.DecodeTime, nil
		}
		run.requireContinuity(t, 1)
		if count := strings.Count(log.String(), "keyframe interval is over"); count != expectedCount || highestCount != expectedCount || getCount() != 0 {
			t.Errorf("interval %v: %d warnings, and the gauge went to %d and then %d", interval, count, highestCount, getCount())
		}
	}
}

func TestOnlyAnUnauthorizedEncoderGetsAKeyError(t *testing.T) {
	for code, expected := range map[string]bool{wire.CodeUnauthorized: true, wire.CodeUnavailable: false} {
		adapter := Adapter{Logger: slog.New(slog.DiscardHandler), Admit: func(string, string) (func(), error) { return nil, &wire.Refusal{Code: code} }}
		err := adapter.HandleRTMP(t.Context(), "shop?token=t", nil)
		if _, actual := errors.AsType[rtmp.KeyError](err); err == nil || actual != expected {
			t.Errorf("refusal %s gave %#v", code, err)
		}
	}
}

type deferralRecorder struct {
	media.Source
	delay time.Duration
}

func (r *deferralRecorder) DeferInput(delay time.Duration) { r.delay = delay }

func TestInputIsDeferredOnlyWhileTheNextChunkIsIncomplete(t *testing.T) {
	const chunkDuration = 200 * time.Millisecond
	for name, test := range map[string]struct {
		size                    int
		burstDuration, expected time.Duration
	}{
		"steady":       {10_000, chunkDuration, chunkDuration - deferralMargin},
		"high bitrate": {4*maxDeferredSize - 1, chunkDuration, chunkDuration / 4},
		"catching up":  {10_000, time.Second, 0},
	} {
		recorder, chunk := &deferralRecorder{delay: -1}, media.Chunk{}
		chunk.Duration, chunk.Parts = chunkDuration, [][]byte{make([]byte, test.size)}
		(&watchedSource{source: recorder, decodeTime: test.burstDuration}).deferInput(&chunk)
		if recorder.delay != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, recorder.delay, test.expected)
		}
	}
}

// multitrackSource repeats each video sample on a second track.
type multitrackSource struct {
	source   media.Source
	repeated *media.Sample
}

func (s *multitrackSource) ReadSample() (sample media.Sample, err error) {
	if s.repeated != nil {
		sample, s.repeated = *s.repeated, nil
		sample.Track += 10
	} else if sample, err = s.source.ReadSample(); err == nil && sample.Config.Kind == media.Video {
		s.repeated = new(sample)
	}
	return sample, err
}

func TestLowerParameterReachesTheGateway(t *testing.T) {
	for streamKey, expected := range map[string]string{"shop?token=t&lower=1": "1", "shop?token=t": ""} {
		values := make(chan string, 1)
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			select {
			case values <- request.URL.Query().Get("lower"):
			default:
			}
			(&wire.Refusal{Code: wire.CodeUnauthorized}).WriteResponse(w)
		}))
		defer gateway.Close()
		source, err := clip.NewLoop()
		if err != nil {
			t.Fatal(err)
		}
		adapter := Adapter{
			Publisher: client.PublisherOptions{Entries: []string{gateway.URL}}, Logger: slog.New(slog.DiscardHandler),
			Admit: func(string, string) (func(), error) { return func() {}, nil },
		}
		if err := adapter.HandleRTMP(t.Context(), streamKey, &multitrackSource{source: source}); len(values) == 0 {
			t.Fatalf("%s: the gateway got no request; error %v", streamKey, err)
		} else if actual := <-values; actual != expected {
			t.Errorf("%s: lower is %q, expected %q", streamKey, actual, expected)
		}
	}
}
