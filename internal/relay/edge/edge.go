// Package edge is a relay's duty to viewers: it answers their requests by the
// admission decision, hands admitted connections to the fan-out, and upgrades
// and hands off running sessions.
package edge

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// workerRate is the link rate, in bytes per second, that one worker is given. A core can write several times more.
const workerRate = 250e6

// Upstream is the edge's view of where its streams come from.
type Upstream interface {
	// IsIsolated reports whether no stream can be had.
	IsIsolated() bool
	// IsLost reports whether stream, although cached, has no source.
	IsLost(stream string) bool
}

// Options configures an Edge.
type Options struct {
	Keys        *auth.Keys
	Table       *live.Table
	Upstream    Upstream
	Admission   *admission.Controller
	Limiter     *budget.Limiter
	EgressRate  float64
	GetPlayback func() topology.Playback // returns "" while the policy is not known
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Edge serves the viewer protocol.
type Edge struct {
	Options
	workers []*fanout.Worker
	stopped <-chan struct{}
	metrics metrics
}

// Start returns an edge that serves until ctx ends.
func Start(ctx context.Context, options Options) (*Edge, error) {
	e := &Edge{Options: options, stopped: ctx.Done(), metrics: newMetrics(options.Registerer)}
	for range min(1+int(options.EgressRate/workerRate), runtime.GOMAXPROCS(0)) {
		worker, err := fanout.NewWorker(options.Table, options.Limiter)
		if err != nil {
			return nil, fmt.Errorf("start fan-out: %w", err)
		}
		e.workers = append(e.workers, worker)
		go worker.Run(ctx)
	}
	return e, nil
}

// runOnWorkers calls call on each worker's goroutine, one at a time, and waits.
func (e *Edge) runOnWorkers(call func(*fanout.Worker)) {
	var mutex sync.Mutex
	abandoned := false
	done := make(chan struct{}, len(e.workers))
	for _, worker := range e.workers {
		worker.Post(func() {
			mutex.Lock()
			defer mutex.Unlock()
			if !abandoned {
				call(worker)
			}
			done <- struct{}{}
		})
	}
	for range e.workers {
		select {
		case <-done:
		case <-e.stopped:
		}
	}
	mutex.Lock()
	abandoned = true
	mutex.Unlock()
}

// TakeObservations returns what the fan-out has seen since the last call: the
// state of the link, and the worst delay from the end of capture to a write.
func (e *Edge) TakeObservations() (delivery admission.Delivery, delay time.Duration) {
	e.runOnWorkers(func(worker *fanout.Worker) {
		workerDelivery, workerDelay, totals := worker.TakeObservations()
		delivery.Add(workerDelivery)
		delay = max(delay, workerDelay)
		e.metrics.segments.Add(float64(totals.SegmentCount))
		for _, count := range totals.GapCounts {
			e.metrics.gaps.Add(float64(count))
		}
	})
	return delivery, delay
}

// CountViewers returns each stream's number of viewers.
func (e *Edge) CountViewers() map[string]int {
	counts := map[string]int{}
	e.runOnWorkers(func(worker *fanout.Worker) { worker.AddViewerCounts(counts) })
	return counts
}
