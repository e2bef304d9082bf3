// Package edge is a relay's duty to viewers: it answers their requests by the admission decision, and upgrades and hands
// off running sessions. Core decides; Edge connects it to HTTP and to the fan-out's workers.
package edge

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Edge serves the viewer protocol. Each of its workers owns the partition with the same index.
type Edge struct {
	*Core
	workers []*fanout.Worker
}

// New returns an edge that serves its viewers on engine's workers.
func New(options Options, engine *delivery.Engine) *Edge {
	e := &Edge{Core: NewCore(options, time.Now, rand.Uint64())}
	e.partitions = nil
	for _, worker := range engine.Workers {
		e.workers = append(e.workers, fanout.NewWorker(options.Table, worker))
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

// AdmitJoin authenticates a viewer and decides its request. It blocks only while the stream's status is pending, and a
// refusal for lack of capacity needs no other node.
func (e *Edge) AdmitJoin(ctx context.Context, join *Join) Outcome {
	outcome := e.Decide(join, e.Table.PeekStatus(join.Request.Stream))
	if outcome == (Outcome{}) {
		outcome = e.Decide(join, e.awaitStatus(ctx, join.Request.Stream, join.IsResume()))
	}
	return outcome
}

// statusSink passes on a stream's first definite status.
type statusSink chan wire.Status

func (s statusSink) HandleSegment(*live.Entry) {}

func (s statusSink) HandleStatus(status wire.Status) {
	if status.State != wire.StatePending {
		select {
		case s <- status:
		default:
		}
	}
}

// awaitStatus joins the stream's one upstream subscription and is woken by its answer.
func (e *Edge) awaitStatus(ctx context.Context, stream string, isResume bool) wire.Status {
	sink := make(statusSink, 1)
	defer e.Table.Subscribe(stream, live.Lease{MayUseReserve: isResume}, sink).Close()
	select {
	case status := <-sink:
		return status
	case <-ctx.Done():
	case <-time.After(timing.StatusTimeout):
	}
	return wire.Status{}
}
