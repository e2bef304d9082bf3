// Package edge is a relay's duty to viewers: it answers their requests by the admission decision, and upgrades and hands
// off running sessions. Core decides; Edge connects it to HTTP and to the fan-out's workers.
package edge

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// workerRate is the link rate, in bytes per second, that one worker is given. A core can write several times more.
const workerRate = 250e6

// Edge serves the viewer protocol. Each of its workers owns the partition with the same index.
type Edge struct {
	*Core
	workers []*fanout.Worker
	stopped <-chan struct{}
}

// Start returns an edge that serves until ctx ends.
func Start(ctx context.Context, options Options) (*Edge, error) {
	e := &Edge{Core: NewCore(options, time.Now, rand.Uint64()), stopped: ctx.Done()}
	e.partitions = nil
	for range min(1+int(options.EgressRate/workerRate), runtime.GOMAXPROCS(0)) {
		worker := fanout.NewWorker(options.Table, options.Limiter)
		e.workers, e.partitions = append(e.workers, worker), append(e.partitions, newPartition())
		go worker.Run(ctx)
	}
	e.runOnPartitions = func(call func(*partition)) { e.runOnWorkers(func(index int) { call(e.partitions[index]) }) }
	e.postToPartitions = func(call func(*partition)) {
		for index, worker := range e.workers {
			worker.Post(func() { call(e.partitions[index]) })
		}
	}
	e.postToPartition = func(index int, call func()) { e.workers[index].Post(call) }
	return e, nil
}

// runOnWorkers calls call with each worker's index on its goroutine, one at a time, and waits.
func (e *Edge) runOnWorkers(call func(index int)) {
	var mutex sync.Mutex
	abandoned := false
	done := make(chan struct{}, len(e.workers))
	for index, worker := range e.workers {
		worker.Post(func() {
			mutex.Lock()
			defer mutex.Unlock()
			if !abandoned {
				call(index)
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
func (e *Edge) TakeObservations() (delivery ledger.Delivery, delay time.Duration) {
	e.runOnWorkers(func(index int) {
		workerDelivery, workerDelay, totals := e.workers[index].TakeObservations()
		delivery.Add(workerDelivery)
		delay = max(delay, workerDelay)
		e.metrics.addTotals(totals)
	})
	return delivery, delay
}

// Admit authenticates a native viewer and decides its request. A refusal for lack of capacity needs no other node.
func (e *Edge) Admit(ctx context.Context, request *wire.WatchRequest) Outcome {
	return e.AdmitJoin(ctx, &Join{Request: request})
}

// AdmitJoin is Admit for a viewer of any protocol.
func (e *Edge) AdmitJoin(ctx context.Context, join *Join) Outcome {
	return e.admitWithStatus(ctx, join, e.Table.PeekStatus(join.Request.Stream))
}

// admitWithStatus blocks only if status is pending.
func (e *Edge) admitWithStatus(ctx context.Context, join *Join, status wire.Status) Outcome {
	outcome := e.Decide(join, status)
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
