package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

type metrics struct {
	decisions                map[admission.Action]prometheus.Counter
	handoffs                 *prometheus.CounterVec
	segments, gaps, upgrades prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	decisions := factory.NewCounterVec(prometheus.CounterOpts{Name: "vokalo_viewer_requests_total", Help: "Viewer requests by admission decision."}, []string{"decision"})
	return metrics{
		decisions: map[admission.Action]prometheus.Counter{
			admission.Admit: decisions.WithLabelValues("admitted"), admission.Redirect: decisions.WithLabelValues("redirected"),
			admission.Queue: decisions.WithLabelValues("queued"), admission.Decline: decisions.WithLabelValues("declined"),
		},
		handoffs: factory.NewCounterVec(prometheus.CounterOpts{Name: "vokalo_viewer_handoffs_total", Help: "Handoff records sent to viewers."}, []string{"reason"}),
		segments: newCounter("vokalo_viewer_segments_total", "Segments written to viewers."),
		gaps:     newCounter("vokalo_viewer_gaps_total", "Gap records written to viewers."),
		upgrades: newCounter("vokalo_viewer_upgrades_total", "Viewers raised to their requested rendition."),
	}
}
