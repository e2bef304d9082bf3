package httpserver

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// closeReason says why a connection was closed without an answer. It is a label in the metrics.
type closeReason string

const (
	closeQueueFull       closeReason = "queue_full"
	closeExpired         closeReason = "expired"   // it waited for intake.MaxWait
	closeAbandoned       closeReason = "abandoned" // the client closed it while it waited
	closeEvicted         closeReason = "evicted"   // it was the oldest of too many handshakes or idle connections
	closeHandshakeFailed closeReason = "handshake_failed"
	closeNoDescriptor    closeReason = "no_descriptor"
)

type publicMetrics struct {
	closes                       map[closeReason]*atomic.Uint64
	refusals, handshakes         *prometheus.CounterVec
	acceptFailures, acceptDelays prometheus.Counter
}

func newPublicMetrics(registerer prometheus.Registerer, s *PublicServer) publicMetrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := publicMetrics{
		closes:         map[closeReason]*atomic.Uint64{},
		refusals:       newCounters("vokalo_public_refusals_total", "Redirects and error responses to clients, by the refusal's code.", "reason"),
		handshakes:     newCounters("vokalo_public_handshakes_total", "Completed TLS handshakes with clients.", "port", "kind"),
		acceptDelays:   newCounters("vokalo_public_accept_delays_total", "Pauses in accepting because connections exceed the link budget, or joins the CPU budget.").WithLabelValues(),
		acceptFailures: newCounters("vokalo_public_accept_failures_total", "Failed accept calls, as when no descriptor is free.").WithLabelValues(),
	}
	for _, reason := range []closeReason{
		closeQueueFull, closeExpired, closeAbandoned, closeEvicted, closeHandshakeFailed, closeNoDescriptor,
	} {
		m.closes[reason] = new(atomic.Uint64)
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "vokalo_public_unanswered_total", Help: "Clients' connections that were closed without an answer.",
			ConstLabels: prometheus.Labels{"reason": string(reason)},
		}, func() float64 { return float64(s.countCloses(reason)) })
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

func (s *PublicServer) countCloses(reason closeReason) uint64 {
	count := s.metrics.closes[reason].Load()
	if reason == closeEvicted {
		count += s.options.Engine.CountEvictions()
	}
	return count
}

func (m *publicMetrics) countClose(reason closeReason) { m.closes[reason].Add(1) }
func (m *publicMetrics) countRefusal(reason string)    { m.refusals.WithLabelValues(reason).Inc() }

func (m *publicMetrics) countHandshake(port Port, isResumed bool) {
	kind := "full"
	if isResumed {
		kind = "resumed"
	}
	m.handshakes.WithLabelValues(string(port), kind).Inc()
}
