package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// lateHandoffLabel tells the handoff of one late viewer from that of an overloaded relay. The viewer sees the same reason.
const lateHandoffLabel = "late"

type metrics struct {
	decisions                        map[admission.Action]prometheus.Counter
	refusals, handoffs, closes, gaps *prometheus.CounterVec
	segments, parts, upgrades        prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	decisions := newCounters("vokalo_viewer_requests_total", "Viewer requests by admission decision.", "decision")
	m := metrics{
		decisions: map[admission.Action]prometheus.Counter{
			admission.Admit: decisions.WithLabelValues("admitted"), admission.Redirect: decisions.WithLabelValues("redirected"),
			admission.Queue: decisions.WithLabelValues("queued"), admission.Decline: decisions.WithLabelValues("declined"),
		},
		refusals: newCounters("vokalo_viewer_refusals_total", "Refusals of viewers.", "code"),
		handoffs: newCounters("vokalo_viewer_handoffs_total", "Handoff records sent to viewers.", "reason"),
		closes:   newCounters("vokalo_viewer_closes_total", "Connections of admitted viewers that ended.", "reason"),
		gaps:     newCounters("vokalo_viewer_gaps_total", "Gap records written to viewers.", "reason"),
		segments: newCounter("vokalo_viewer_segments_total", "Segments written to viewers."),
		parts:    newCounter("vokalo_viewer_parts_total", "Parts written to viewers."),
		upgrades: newCounter("vokalo_viewer_upgrades_total", "Viewers raised to their requested rendition."),
	}
	m.addTotals(fanout.Totals{}) // each reason is exported from the start
	return m
}

func (m *metrics) addTotals(totals fanout.Totals) {
	m.segments.Add(float64(totals.SegmentCount))
	m.parts.Add(float64(totals.PartCount))
	for reason := segment.GapSource; int(reason) < len(totals.GapCounts); reason++ {
		m.gaps.WithLabelValues(reason.String()).Add(float64(totals.GapCounts[reason]))
	}
}
