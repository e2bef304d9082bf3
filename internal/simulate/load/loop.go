package load

import (
	"container/heap"
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/scenario/demand"
)

const (
	// pollInterval batches wake-ups. A loop never blocks in the poller: on one
	// machine the relay would pay for waking it, which no remote viewer causes.
	pollInterval = 10 * time.Millisecond
	// maxArrivalsPerPoll keeps a burst of joins from delaying reads.
	maxArrivalsPerPoll = 128
	readBufferSize     = 256 << 10
	// abandonedLifetime is how long a vanished viewer's socket stays silent.
	abandonedLifetime = 20 * time.Second
	// maxAbandonedSockets bounds those sockets in one worker; the oldest is then reset early.
	maxAbandonedSockets = 5000
)

// loop runs a share of a worker's viewers on one goroutine. Other goroutines reach
// its state only through call.
type loop struct {
	*worker
	poller poller
	// arrivals lists the viewers yet to arrive, by Arrival.
	arrivals []*demand.Viewer
	// timers holds every viewer that has arrived and not left.
	timers timerHeap
	// sockets is indexed by descriptor.
	sockets []*socket
	// failures holds the errors of Open, which must not call the machine.
	failures []socketFailure
	// abandoned lists silent sockets by closeAt.
	abandoned  []abandonedSocket
	readBuffer []byte
	calls      chan func()
	stopped    chan struct{}
}

type socketFailure struct {
	socket *socket
	err    error
}

type abandonedSocket struct {
	descriptor int
	closeAt    time.Duration
}

func newLoop(w *worker, p poller) *loop {
	return &loop{worker: w, poller: p, readBuffer: make([]byte, readBufferSize), calls: make(chan func()), stopped: make(chan struct{})}
}

// call runs function on the loop's goroutine and waits for it. It does nothing if
// the loop has stopped.
func (l *loop) call(function func()) {
	done := make(chan struct{})
	select {
	case l.calls <- func() { function(); close(done) }:
		<-done
	case <-l.stopped:
	}
}

// run serves the viewers until the scenario or ctx ends.
func (l *loop) run(ctx context.Context) {
	defer close(l.stopped)
	defer l.closeAll()
	var ready []int
	previousPollAt := max(0, l.getNow())
	for ctx.Err() == nil && previousPollAt < l.scenario.Duration() {
		// Timers run up to the instant before the poll, so that a viewer times out
		// only after it has read whatever had arrived by then.
		pollAt := l.getNow()
		var err error
		if ready, err = l.poller.appendReady(ready[:0]); l.recordError(err) != nil {
			return
		}
		for _, descriptor := range ready {
			if socket := l.sockets[descriptor]; socket != nil {
				socket.viewer.handleReady(socket)
			}
		}
		for len(l.timers) > 0 && l.timers[0].at <= pollAt {
			l.timers[0].viewer.handleTimer(pollAt)
		}
		isBehind := l.startArrivals(pollAt)
		l.reportFailures()
		l.closeAbandoned(pollAt)
		select {
		case function := <-l.calls:
			function()
		default:
		}
		// Input that just missed the previous poll may have waited until now.
		now := l.getNow()
		l.recordDelay(max(0, previousPollAt), now)
		if previousPollAt = pollAt; !isBehind {
			time.Sleep(l.findNextPoll(pollAt) - now)
		}
	}
}

// findNextPoll returns the first poll after instant. A worker's loops poll together,
// which shares the wake-up, and a host's workers take turns.
func (l *loop) findNextPoll(instant time.Duration) time.Duration {
	phase := pollInterval * time.Duration(l.localIndex) / time.Duration(l.localCount)
	return instant + pollInterval - ((instant-phase)%pollInterval+pollInterval)%pollInterval
}

// startArrivals starts viewers that are due, and reports whether more are.
func (l *loop) startArrivals(now time.Duration) (isBehind bool) {
	for count := 0; len(l.arrivals) > 0 && l.arrivals[0].Arrival <= now; count++ {
		planned := l.arrivals[0]
		if count == maxArrivalsPerPoll {
			return true
		} else if count == 0 {
			l.recordDelay(planned.Arrival, l.getNow())
		}
		l.arrivals = l.arrivals[1:]
		arrived := &viewer{loop: l, planned: planned}
		heap.Push(&l.timers, arrived)
		arrived.handleTimer(now)
	}
	return false
}

func (l *loop) reportFailures() {
	// A failure may open the next candidate, whose own failure is appended.
	for index := 0; index < len(l.failures); index++ {
		failure := l.failures[index]
		if failed := failure.socket.viewer; failed.machine != nil {
			now := l.getNow()
			failed.observer.now = now
			failed.machine.HandleFailure(now, failure.socket.connection, failure.err)
			failed.finishEvent(now)
		}
	}
	clear(l.failures)
	l.failures = l.failures[:0]
}

// abandonSocket keeps a dropping socket open, since closing it would tell the relay.
func (l *loop) abandonSocket(descriptor int) {
	l.abandoned = append(l.abandoned, abandonedSocket{descriptor, l.getNow() + abandonedLifetime})
}

func (l *loop) closeAbandoned(now time.Duration) {
	for len(l.abandoned) > 0 && (l.abandoned[0].closeAt <= now || len(l.abandoned)*len(l.loops) > maxAbandonedSockets) {
		closeSocket(l.abandoned[0].descriptor, true)
		l.abandoned = l.abandoned[1:]
	}
}

func (l *loop) closeAll() {
	for _, entry := range l.timers {
		entry.viewer.endSession(min(l.getNow(), l.scenario.Duration()), false)
	}
	for _, entry := range l.abandoned {
		closeSocket(entry.descriptor, true)
	}
	l.poller.close()
}

// timerHeap orders viewers by their next timer. A timer may be early, never late,
// so that receiving a segment does not have to move it.
type timerHeap []timer

type timer struct {
	at     time.Duration
	viewer *viewer
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].viewer.timerIndex, h[j].viewer.timerIndex = i, j
}

func (h *timerHeap) Push(element any) {
	added := element.(*viewer)
	added.timerIndex = len(*h)
	*h = append(*h, timer{viewer: added})
}

func (h *timerHeap) Pop() any {
	last := &(*h)[len(*h)-1]
	removed := last.viewer
	*last, removed.timerIndex = timer{}, -1
	*h = (*h)[:len(*h)-1]
	return removed
}
