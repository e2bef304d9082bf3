package origin

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/origin/history"
)

// registerMetrics accepts a nil registerer.
func registerMetrics(o *Origin, registerer prometheus.Registerer) {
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
	addGauge("replay_limit_bytes_per_second", "Rate to which reads for replay are paced.", func() float64 { return o.pacer.GetRate(time.Now(), history.ClassReplay) })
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
	if o.archive != nil {
		addGauge("archive_lag_seconds", "Age of the oldest sealed log file that the archive has not confirmed.",
			func() float64 { return o.archive.GetLag().Seconds() })
		factory.NewCounterFunc(
			prometheus.CounterOpts(describe("archive_uploaded_bytes_total", "Bytes that this hall has uploaded.")),
			func() float64 { return float64(o.archive.GetUploadedBytes()) })
	}
	addGauge("spare_ingress_bytes_per_second", "Ingress that is left for repair.", func() float64 { return o.budget.GetSpareRate(time.Now()) })
}
