package directory

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/directory/replica"
)

type metrics struct {
	heartbeats, opens, slotMoves prometheus.Counter
	commitSeconds                prometheus.Histogram
}

// newMetrics registers the replica's metrics. registerer may be nil.
func newMetrics(s *server, registerer prometheus.Registerer) *metrics {
	const prefix = "vokalo_directory_"
	factory := promauto.With(registerer)
	addFlag := func(name, help string, isSet func(replica.Status) bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			if isSet(s.node.Status()) {
				return 1
			}
			return 0
		})
	}
	addFlag("leading", "1 on the leader.", func(status replica.Status) bool { return status.Leading })
	addFlag("has_leader", "1 while this replica knows a leader.", func(status replica.Status) bool { return status.Leader != 0 })
	addFlag("caught_up", "1 once this replica has passed the restart gate.", func(status replica.Status) bool {
		return status.Phase == replica.PhaseCaughtUp
	})
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	s.mutex.holdSeconds = factory.NewHistogram(prometheus.HistogramOpts{
		Name: prefix + "mutex_hold_seconds", Help: "Time for which one step kept heartbeats and commits waiting.",
		Buckets: []float64{0.0001, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1},
	})
	return &metrics{
		heartbeats: addCounter("heartbeats_total", "Heartbeats received as the leader."),
		opens:      addCounter("opens_total", "Epochs granted as the leader."),
		slotMoves:  addCounter("slot_moves_total", "Slot moves committed as the leader."),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "commit_seconds", Help: "Time from a proposal to its result.", Buckets: prometheus.DefBuckets,
		}),
	}
}
