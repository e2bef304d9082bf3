package httpserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// closeReason says why a connection was closed without an answer. It is a label in the metrics.
type closeReason string

const (
	closeQueueFull       closeReason = "queue_full"
	closeExpired         closeReason = "expired"   // it waited for intake.MaxWait
	closeAbandoned       closeReason = "abandoned" // the client closed it while it waited
	closeEvicted         closeReason = "evicted"   // it was the oldest of a full waitingSet
	closeHandshakeFailed closeReason = "handshake_failed"
	closeNoDescriptor    closeReason = "no_descriptor"
)

type publicMetrics struct {
	closes                       map[closeReason]prometheus.Counter
	refusals, handshakes         *prometheus.CounterVec
	acceptFailures, acceptDelays prometheus.Counter
}

func newPublicMetrics(registerer prometheus.Registerer, s *PublicServer) publicMetrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := publicMetrics{
		closes:         map[closeReason]prometheus.Counter{},
		refusals:       newCounters("vokalo_public_refusals_total", "Redirects and error responses to clients, by the refusal's code.", "reason"),
		handshakes:     newCounters("vokalo_public_handshakes_total", "Completed TLS handshakes with clients.", "port", "kind"),
		acceptDelays:   newCounters("vokalo_public_accept_delays_total", "Pauses in accepting because connections alone exceed the link budget.").WithLabelValues(),
		acceptFailures: newCounters("vokalo_public_accept_failures_total", "Failed accept calls, as when no descriptor is free.").WithLabelValues(),
	}
	closes := newCounters("vokalo_public_unanswered_total", "Clients' connections that were closed without an answer.", "reason")
	for _, reason := range []closeReason{closeQueueFull, closeExpired, closeAbandoned, closeEvicted, closeHandshakeFailed, closeNoDescriptor} {
		m.closes[reason] = closes.WithLabelValues(string(reason))
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "vokalo_public_busy_seconds_total", Help: "CPU time of accepting, handshakes and refusals."},
		func() float64 { return s.GetBusyTime().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vokalo_public_pending_connections", Help: "Connections that wait for CPU time or link rate."},
		func() float64 {
			s.dispatcher.mutex.Lock()
			defer s.dispatcher.mutex.Unlock()
			return float64(s.dispatcher.queue.CountTasks())
		})
	return m
}

func (m *publicMetrics) countClose(reason closeReason) { m.closes[reason].Inc() }
func (m *publicMetrics) countRefusal(reason string)    { m.refusals.WithLabelValues(reason).Inc() }

func (m *publicMetrics) countHandshake(port Port, isResumed bool) {
	kind := "full"
	if isResumed {
		kind = "resumed"
	}
	m.handshakes.WithLabelValues(string(port), kind).Inc()
}
