package transcode

import (
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

// silenceSource gives Opus frames until isDone.
type silenceSource struct {
	frameCount int64
	isDone     chan struct{}
}

func (s *silenceSource) ReadSample() (media.Sample, error) {
	select {
	case <-s.isDone:
		return media.Sample{}, io.EOF
	case <-time.After(time.Millisecond):
	}
	s.frameCount++
	config := media.OpusConfig
	frame := media.EncodeSilentFrame(config)
	return media.Sample{Config: config, DecodeTime: config.GetAudioDuration(s.frameCount), Data: frame}, nil
}

func TestOpusPassesUnchangedIfItCannotBeConverted(t *testing.T) {
	for name, test := range map[string]struct {
		program        string
		reservationErr error
	}{
		"refused":         {"false", errors.New("no cores")},
		"missing program": {"/nonexistent/ffmpeg", nil},
		"program fails":   {"false", nil},
	} {
		t.Run(name, func(t *testing.T) {
			reservedCount := 0
			pool := &Pool{ffmpeg: test.program, ReserveCores: func(_, _ float64) (func(), error) {
				if test.reservationErr == nil {
					reservedCount++
				}
				return func() { reservedCount-- }, test.reservationErr
			}}
			input := &silenceSource{isDone: make(chan struct{})}
			source := pool.ConvertAudio(t.Context(), input, slog.New(slog.DiscardHandler))
			sample, err := source.ReadSample()
			if err != nil || !sample.Config.IsOpus() {
				t.Fatalf("got %+v and %v, expected an Opus frame", sample, err)
			}
			for close(input.isDone); err == nil; {
				_, err = source.ReadSample()
			}
			if err != io.EOF || reservedCount != 0 {
				t.Errorf("got %v with %d reservations, expected io.EOF and none", err, reservedCount)
			}
		})
	}
}

func TestConvertedFramesKeepTheGapsOfTheInput(t *testing.T) {
	const step = 20 * time.Millisecond
	e := &audioEncoder{anchors: []anchor{{0, time.Second}, {step, time.Second + step}, {2 * step, 2 * time.Second}}}
	for _, test := range [][2]time.Duration{
		{0, time.Second}, {30 * time.Millisecond, 1030 * time.Millisecond}, {50 * time.Millisecond, 2010 * time.Millisecond},
	} {
		if decodeTime := e.findDecodeTime(test[0]); decodeTime != test[1] {
			t.Errorf("got %v for position %v, expected %v", decodeTime, test[0], test[1])
		}
	}
}
