package origin

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/wire"
)

type metrics struct {
	opens             *prometheus.CounterVec
	segments          *prometheus.CounterVec
	throttledSegments prometheus.Counter
	storeSeconds      prometheus.Histogram
	repairRate        prometheus.Gauge
}

// newMetrics accepts a nil registerer.
func newMetrics(o *Origin, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	describe := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "vokalo", Subsystem: "origin", Name: name, Help: help}
	}
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts(describe(name, help)), getValue)
	}
	addGauge("broadcasts", "Broadcasts that are live or interrupted.", func() float64 { return float64(o.GetReport(false).Broadcasters) })
	addGauge("reserved_ingest_bytes_per_second", "Ingress reserved for broadcasts.", func() float64 { return o.GetReport(false).GatewayRate })
	addGauge("write_queue_bytes", "Bytes that wait for the disk.", func() float64 { return float64(o.store.GetQueuedBytes()) })
	addGauge("log_bytes", "Size of the log files.", func() float64 { return float64(o.store.GetLogBytes()) })
	addGauge("disk_free_bytes", "Free space on the data directory's disk.", func() float64 { return float64(o.store.GetFreeBytes()) })
	addGauge("max_reads_per_segment", "Most sends of one rendition of one segment to relays.", func() float64 { return float64(o.liveServer.GetMaxSendCount()) })
	addGauge("in_sync", "1 while the hall reaches its peer and lacks nothing that the peer has.", func() float64 {
		if o.repairer.IsInSync() {
			return 1
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts(describe("repaired_records_total", "Records copied from the peer hall.")),
		func() float64 { return float64(o.repairer.GetRepairedCount()) })
	return &metrics{
		opens:             factory.NewCounterVec(prometheus.CounterOpts(describe("opens_total", "Requests to attach a broadcast.")), []string{"outcome"}),
		segments:          factory.NewCounterVec(prometheus.CounterOpts(describe("segments_total", "Segments cut, by the result of the write.")), []string{"result"}),
		throttledSegments: factory.NewCounter(prometheus.CounterOpts(describe("throttled_segments_total", "Segments stored but not shown, because their stream exceeds real time or its bitrates."))),
		repairRate:        factory.NewGauge(prometheus.GaugeOpts(describe("spare_ingress_bytes_per_second", "Ingress that is left for repair."))),
		storeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "vokalo_origin_store_seconds", Help: "Time from the cut of a segment until it is durable.", Buckets: prometheus.ExponentialBuckets(0.002, 2, 12),
		}),
	}
}

var outcomeLabels = map[wire.OpenOutcome]string{
	wire.OpenAccepted: "accepted", wire.OpenFull: "full", wire.OpenSuperseded: "superseded", wire.OpenInvalid: "invalid",
	wire.OpenTerminated: "terminated",
}

func (m *metrics) countOpen(outcome wire.OpenOutcome) {
	m.opens.WithLabelValues(outcomeLabels[outcome]).Inc()
}

func (m *metrics) countSegment(err error, elapsed time.Duration) {
	result := "failed"
	switch {
	case err == nil:
		result = "stored"
		m.storeSeconds.Observe(elapsed.Seconds())
	case errors.Is(err, store.ErrConflict):
		result = "conflict"
	case errors.Is(err, store.ErrFull):
		result = "disk_full"
	case errors.Is(err, store.ErrBusy):
		result = "disk_saturated"
	}
	m.segments.WithLabelValues(result).Inc()
}
