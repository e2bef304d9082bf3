package encoder

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/media"
)

// longKeyframeInterval leaves some slack above an interval of 4 s. A new viewer waits up to one interval for a picture.
const longKeyframeInterval = 4100 * time.Millisecond

// Metrics are shared by the encoders of one relay.
type Metrics struct{ longKeyframeIntervals prometheus.Gauge }

// NewMetrics registers the metrics with registerer.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	return &Metrics{longKeyframeIntervals: promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
		Name: "vokalo_encoder_long_keyframe_intervals", Help: "Connected encoders that have sent over 4 s of video without a keyframe.",
	})}
}

// keyframeMonitor warns once about an input's long keyframe interval.
type keyframeMonitor struct {
	logger  *slog.Logger
	metrics *Metrics // may be nil

	tracks    map[int]keyframeDistance
	hasWarned bool
}

type keyframeDistance struct{ decodeTime, sinceKeyframe time.Duration }

func (m *keyframeMonitor) addSample(sample media.Sample) {
	if m.hasWarned || sample.Config.Kind != media.Video {
		return
	}
	if m.tracks == nil {
		m.tracks = map[int]keyframeDistance{}
	}
	next := keyframeDistance{decodeTime: sample.DecodeTime}
	if previous, found := m.tracks[sample.Track]; found && !sample.Keyframe {
		// A jump of the encoder's clock counts as at most a second.
		next.sinceKeyframe = previous.sinceKeyframe + min(max(sample.DecodeTime-previous.decodeTime, 0), time.Second)
	}
	m.tracks[sample.Track] = next
	if next.sinceKeyframe > longKeyframeInterval {
		m.hasWarned = true
		m.logger.Warn("the encoder's keyframe interval is over 4 s, and new viewers wait that long for a picture: set it to 1 or 2 s (OBS: Settings, Output, Keyframe Interval; ffmpeg: -g)")
		if m.metrics != nil {
			m.metrics.longKeyframeIntervals.Inc()
		}
	}
}

func (m *keyframeMonitor) close() {
	if m.hasWarned && m.metrics != nil {
		m.metrics.longKeyframeIntervals.Dec()
	}
}
