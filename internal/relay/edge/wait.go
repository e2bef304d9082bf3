package edge

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// AdmitJoin authenticates a viewer, decides its request and passes the outcome to answer, under the lock of x's worker.
// That is at once unless it needs the stream's status or a reservation, and never if x closes meanwhile. A refusal for
// lack of this relay's capacity needs no other node.
func (e *Edge) AdmitJoin(x *delivery.Exchange, join *Join, answer func(Outcome)) {
	e.continueJoin(x, join, e.Table.PeekStatus(join.Request.Stream), answer)
}

func (e *Edge) continueJoin(x *delivery.Exchange, join *Join, status wire.Status, answer func(Outcome)) {
	if outcome := e.Decide(join, status); outcome != (Outcome{}) {
		answer(outcome)
		return
	}
	if !join.verdictDeadline.IsZero() {
		e.pollVerdict(x, join, answer)
		return
	}
	stream, reservation := join.Request.Stream, join.reservation
	wait := &upstreamWait{exchange: x, worker: x.GetWorker(), renditions: reservation.Renditions}
	wait.done = func() { e.continueJoin(x, join, e.Table.PeekStatus(stream), answer) }
	wait.timer.Run = func(time.Time) { wait.finish() }
	wait.worker.SetTimer(&wait.timer, wait.worker.Now().Add(timing.StatusTimeout))
	wait.subscription = e.Table.Subscribe(stream, live.Lease{MayUseReserve: join.IsResume()}, wait)
	if reservation.Renditions == 0 {
		return
	}
	if isGranted, isRefused := e.Upstream.Reserve(stream, reservation); isGranted || isRefused {
		wait.finish()
	}
}

// upstreamWait is a live.ReservationSink that joins the stream's one upstream subscription for one request. Its
// worker's lock guards it.
type upstreamWait struct {
	exchange *delivery.Exchange
	worker   *delivery.Worker
	// renditions are those whose reservation it waits for. Without any, it waits for a definite status.
	renditions segment.RenditionSet
	// done is called then or after timing.StatusTimeout, unless the exchange has closed.
	done         func()
	timer        delivery.Task
	subscription *live.Subscription // nil once finished
}

func (w *upstreamWait) HandleSegment(*live.Entry) {}

func (w *upstreamWait) HandleStatus(status wire.Status) {
	if w.renditions == 0 && status.State != wire.StatePending {
		w.worker.Post(w.finish)
	}
}

func (w *upstreamWait) HandleReservation(renditions segment.RenditionSet, _ bool) {
	if w.renditions&renditions != 0 {
		w.worker.Post(w.finish)
	}
}

func (w *upstreamWait) finish() {
	if w.subscription == nil {
		return
	}
	w.timer.Cancel()
	if !w.exchange.IsClosed() {
		w.done()
	}
	w.subscription.Close()
	w.subscription = nil
}
