package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	acks, resends               prometheus.Counter
	accepts, refusals, handoffs *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, getCounts func() Counts) metrics {
	factory := promauto.With(registerer)
	describe := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "vokalo", Subsystem: "gateway", Name: name, Help: help}
	}
	addGauge := func(name, help string, getValue func(Counts) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts(describe(name, help)), func() float64 { return float64(getValue(getCounts())) })
	}
	addCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts(describe(name, help)), labels)
	}
	addGauge("broadcasters", "Connected broadcasters.", func(c Counts) int { return c.Broadcasters })
	addGauge("ack_backlog_segments", "Segments that wait for a hall.", func(c Counts) int { return c.AckBacklog })
	addGauge("queued_by_origins", "Estimated broadcasters queued because their origin shard is full.", func(c Counts) int { return c.QueuedByOrigins })
	return metrics{
		acks:     addCounters("acked_segments_total", "Segments that both halls have stored.").WithLabelValues(),
		resends:  addCounters("requested_segments_total", "Segments requested again from broadcasters.").WithLabelValues(),
		accepts:  addCounters("accepts_total", "Accepted connections.", "kind"),
		refusals: addCounters("refusals_total", "Refused requests and stopped broadcasts.", "code"),
		handoffs: addCounters("handoffs_total", "Handoff records sent.", "reason"),
	}
}
