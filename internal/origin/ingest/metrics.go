package ingest

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Reasons for the end of an attachment, besides the labels of outcomes.
const (
	closeFinished  = "finished"  // the broadcaster ended the broadcast
	closeRequested = "requested" // by the gateway, with the broadcast not ended
	closeLinkLost  = "link_lost"
)

var outcomeLabels = map[wire.OpenOutcome]string{
	wire.OpenAccepted: "accepted", wire.OpenFull: "full", wire.OpenSuperseded: "superseded", wire.OpenInvalid: "invalid",
	wire.OpenTerminated: "terminated",
}

type metrics struct {
	opens, closes, segments          *prometheus.CounterVec
	throttledSegments, upgradeOffers prometheus.Counter
	storeSeconds                     prometheus.Histogram
}

// newMetrics accepts a nil registerer.
func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	addCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Namespace: "vokalo", Subsystem: "origin", Name: name, Help: help}, labels)
	}
	m := metrics{
		opens:             addCounters("opens_total", "Requests to attach a broadcast; limit names the resource that a full origin lacks.", "outcome", "limit"),
		closes:            addCounters("closes_total", "Attachments that have ended.", "reason"),
		segments:          addCounters("segments_total", "Segments cut, by the result of the write.", "result"),
		throttledSegments: addCounters("throttled_segments_total", "Segments stored but not shown, because their stream exceeds real time or its bitrates.").WithLabelValues(),
		upgradeOffers:     addCounters("upgrade_offers_total", "Offers of their whole ladder to broadcasters that send only the lowest rendition.").WithLabelValues(),
		storeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "vokalo_origin_store_seconds", Help: "Time from the cut of a segment until it is durable.", Buckets: prometheus.ExponentialBuckets(0.002, 2, 12),
		}),
	}
	for _, result := range []string{"stored", "conflict", "disk_full", "disk_saturated", "failed"} {
		m.segments.WithLabelValues(result) // a series that starts above 0 shows no increase
	}
	return m
}

func (m *metrics) countOpen(result wire.OpenResult) {
	limit := ""
	if result.Outcome == wire.OpenFull {
		limit = result.Limit.String()
	}
	m.opens.WithLabelValues(outcomeLabels[result.Outcome], limit).Inc()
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
