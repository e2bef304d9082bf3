// Package edge is a relay's duty to viewers: it answers their requests by the admission decision, and upgrades and hands
// off running sessions. Core decides; Edge connects it to HTTP and to the fan-out's workers.
package edge

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

// Edge serves the viewer protocol. Each of its workers owns the partition with the same index.
type Edge struct {
	*Core
	workers []*fanout.Worker
}

// New returns an edge that serves its viewers on engine's workers. now and seed are as for NewCore.
func New(options Options, engine *delivery.Engine, now func() time.Time, seed uint64) *Edge {
	e := &Edge{Core: NewCore(options, now, seed)}
	e.partitions = nil
	for _, worker := range engine.Workers {
		viewers := fanout.NewWorker(options.Table, worker)
		viewers.GetHeartbeatMode = options.Admission.GetHeartbeatMode
		e.workers = append(e.workers, viewers)
		e.partitions = append(e.partitions, newPartition())
	}
	e.runOnPartitions = func(call func(*partition)) { e.runOnWorkers(func(index int) { call(e.partitions[index]) }) }
	e.postToPartitions = func(call func(*partition)) {
		for index, worker := range e.workers {
			worker.Post(func() { call(e.partitions[index]) })
		}
	}
	e.postToPartition = func(index int, call func()) { e.workers[index].Post(call) }
	return e
}

// runOnWorkers calls call with each worker's index under its lock, one at a time.
func (e *Edge) runOnWorkers(call func(index int)) {
	for index, worker := range e.workers {
		worker.Do(func() { call(index) })
	}
}

// TakeObservations returns what the workers have seen since the last call: the
// state of the link, and the worst delay from the end of capture to a write.
func (e *Edge) TakeObservations() (evidence ledger.Delivery, delay time.Duration) {
	e.runOnWorkers(func(index int) {
		workerDelivery, workerDelay, totals := e.workers[index].TakeObservations()
		evidence.Add(workerDelivery)
		delay = max(delay, workerDelay)
		e.metrics.addTotals(totals)
	})
	return evidence, delay
}
