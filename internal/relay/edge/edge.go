// Package edge is a relay's duty to viewers: it answers their requests by the admission decision, and upgrades and hands
// off running sessions. Core decides; Edge connects it to HTTP and to the fan-out's workers.
package edge

import (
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

// New returns an edge that serves its viewers on engine's workers. now and seed are as for NewCore.
func New(options Options, engine *delivery.Engine, now func() time.Time, seed uint64) *Edge {
	e := &Edge{Core: NewCore(options, now, seed)}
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

// AdmitJoin authenticates a viewer, decides its request and passes the outcome to answer, under the lock of x's worker.
// That is at once unless the stream's status is pending, and never if x closes meanwhile. A refusal for lack of
// capacity needs no other node.
func (e *Edge) AdmitJoin(x *delivery.Exchange, join *Join, answer func(Outcome)) {
	if outcome := e.Decide(join, e.Table.PeekStatus(join.Request.Stream)); outcome != (Outcome{}) {
		answer(outcome)
		return
	}
	AwaitStatus(e.Table, x, join.Request.Stream, join.IsResume(), func(status wire.Status) {
		answer(e.Decide(join, status))
	})
}

// AwaitStatus joins the stream's one upstream subscription. It calls done under the lock of x's worker with the
// first definite status, or with a pending one after timing.StatusTimeout, unless x has closed by then.
func AwaitStatus(table *live.Table, x *delivery.Exchange, stream string, isResume bool, done func(wire.Status)) {
	wait := &statusWait{exchange: x, worker: x.GetWorker(), done: done}
	wait.timer.Run = func(time.Time) { wait.finish(wire.Status{}) }
	wait.worker.SetTimer(&wait.timer, wait.worker.Now().Add(timing.StatusTimeout))
	wait.subscription = table.Subscribe(stream, live.Lease{MayUseReserve: isResume}, wait)
}

// statusWait is a live.Sink for one request. Its worker's lock guards it.
type statusWait struct {
	exchange     *delivery.Exchange
	worker       *delivery.Worker
	done         func(wire.Status)
	timer        delivery.Task
	subscription *live.Subscription // nil once finished
}

func (w *statusWait) HandleSegment(*live.Entry) {}

func (w *statusWait) HandleStatus(status wire.Status) {
	if status.State != wire.StatePending {
		w.worker.Post(func() { w.finish(status) })
	}
}

func (w *statusWait) finish(status wire.Status) {
	if w.subscription == nil {
		return
	}
	w.timer.Cancel()
	if !w.exchange.IsClosed() {
		w.done(status)
	}
	w.subscription.Close()
	w.subscription = nil
}
