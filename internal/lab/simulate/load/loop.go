package load

import (
	"container/heap"
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/hlsplayer"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

const (
	// pollInterval batches wake-ups. A loop never blocks in the poller: on one
	// machine the relay would pay for waking it, which no remote viewer causes.
	pollInterval = 10 * time.Millisecond
	// maxArrivalsPerPoll keeps a burst of joins from delaying reads.
	maxArrivalsPerPoll = 64
	// Closing a socket costs half as much as a join, and can wait. Beyond
	// minClosesPerPoll it uses only the time left until the next poll.
	minClosesPerPoll = 16
	// maxClosingSockets is the backlog above which closes keep up with arrivals.
	maxClosingSockets = 2000
	readBufferSize    = 256 << 10
	// maxTLSRecordSize is the plaintext that earlier reads can add to one read.
	maxTLSRecordSize = 16 << 10
	// abandonedLifetime is how long a vanished viewer's socket stays silent.
	abandonedLifetime = 20 * time.Second
	// maxDelayedCloses bounds the abandoned and the lingering sockets of one worker; the oldest is then closed early.
	maxDelayedCloses = 5000
)

// loop runs a worker's viewers on one goroutine. Other goroutines reach
// its state only through call.
type loop struct {
	*worker
	poller *readiness.Set
	ticker *ticker
	// arrivals lists the viewers yet to arrive, by Arrival.
	arrivals []demand.Viewer
	// timers holds every viewer that has arrived and not left.
	timers timerHeap
	// sockets is indexed by descriptor.
	sockets []*socket
	// deferredCalls holds the events that arose in a call from a player, which must not be reentered.
	deferredCalls []deferredCall
	// These hold the sockets of viewers that have left: to be closed at once, after lingering, and after
	// abandonedLifetime. An abandoned one drops its input, and closing it would tell the relay.
	closing, lingering, abandoned closeQueue
	readBuffer, plaintextBuffer   []byte
	playlistDecoder               hlsplayer.Decoder
	calls                         chan func()
	stopped                       chan struct{}
}

type deferredCall struct {
	viewer *viewer
	call   func(now time.Duration)
}

// closeQueue lists sockets by closeAt.
type closeQueue []delayedClose

type delayedClose struct {
	descriptor int
	closeAt    time.Duration
}

func (q *closeQueue) add(descriptor int, closeAt time.Duration) {
	*q = append(*q, delayedClose{descriptor, closeAt})
}

func (q closeQueue) isOverfull() bool { return len(q) > maxDelayedCloses }

// closeFirst closes the first socket, if it is due by deadline or the queue is overfull, and reports whether it did.
func (q *closeQueue) closeFirst(deadline time.Duration, isReset bool) bool {
	isDue := len(*q) > 0 && (*q)[0].closeAt <= deadline
	if !isDue && !q.isOverfull() {
		return false
	}
	closeSocket((*q)[0].descriptor, isReset)
	*q = (*q)[1:]
	return true
}

func newLoop(w *worker, p *readiness.Set, t *ticker) *loop {
	return &loop{
		worker: w, poller: p, ticker: t, arrivals: w.plan.Viewers,
		readBuffer: make([]byte, readBufferSize), plaintextBuffer: make([]byte, readBufferSize+maxTLSRecordSize),
		calls: make(chan func()), stopped: make(chan struct{}),
	}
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
	for previousPollAt := time.Duration(0); ctx.Err() == nil; {
		// Timers run up to the instant before the poll, so that a viewer times out
		// only after it has read whatever had arrived by then.
		pollAt := l.getNow()
		if pollAt >= l.scenario.Duration() {
			l.recordDelay(previousPollAt, pollAt)
			if len(l.arrivals) > 0 {
				l.recordDelay(l.arrivals[0].Arrival, pollAt)
			}
			return
		}
		events, _ := l.poller.Poll()
		for _, event := range events {
			if socket := l.sockets[event.Descriptor]; socket != nil {
				socket.viewer.handleReady(socket)
			}
		}
		for len(l.timers) > 0 && l.timers[0].at <= pollAt {
			l.timers[0].viewer.handleTimer(pollAt)
		}
		// Input that just missed the previous poll may have waited until now.
		l.recordDelay(previousPollAt, l.getNow())
		previousPollAt = max(0, pollAt)

		nextPollAt := l.findNextPoll(pollAt)
		arrivalCount := l.startArrivals(pollAt)
		if arrivalCount == maxArrivalsPerPoll {
			nextPollAt = pollAt
		}
		l.runDeferredCalls()
		select {
		case function := <-l.calls:
			function()
		default:
		}
		l.closeDeparted(arrivalCount, nextPollAt)
		l.recordError(l.ticker.waitUntil(l.start.Add(nextPollAt)))
	}
}

// findNextPoll returns the first poll after instant. A host's workers take turns.
func (l *loop) findNextPoll(instant time.Duration) time.Duration {
	phase := pollInterval * time.Duration(l.localIndex) / time.Duration(l.localCount)
	return instant + pollInterval - ((instant-phase)%pollInterval+pollInterval)%pollInterval
}

// startArrivals starts a batch of the viewers that are due.
func (l *loop) startArrivals(now time.Duration) (count int) {
	for ; count < maxArrivalsPerPoll && len(l.arrivals) > 0 && l.arrivals[0].Arrival <= now; count++ {
		arrived := &viewer{loop: l, planned: &l.arrivals[0]}
		l.arrivals = l.arrivals[1:]
		l.recordDelay(arrived.planned.Arrival, l.getNow())
		heap.Push(&l.timers, arrived)
		arrived.handleTimer(now)
	}
	return count
}

// Defer implements useragent.Environment.
func (v *viewer) Defer(call func(now time.Duration)) {
	v.loop.deferredCalls = append(v.loop.deferredCalls, deferredCall{v, call})
}

func (l *loop) runDeferredCalls() {
	// A failure may open the next candidate, whose own failure is appended.
	for index := 0; index < len(l.deferredCalls); index++ {
		deferred := l.deferredCalls[index]
		if v := deferred.viewer; v.player != nil {
			v.now = l.getNow()
			deferred.call(v.now)
			v.finishEvent(v.now)
		}
	}
	clear(l.deferredCalls)
	l.deferredCalls = l.deferredCalls[:0]
}

// closeDeparted closes a batch of the sockets of viewers that have left, and more until deadline.
func (l *loop) closeDeparted(arrivalCount int, deadline time.Duration) {
	minCount := minClosesPerPoll
	if len(l.closing) > maxClosingSockets {
		minCount += arrivalCount
	}
	for count := 0; count < minCount || l.getNow() < deadline || l.abandoned.isOverfull(); count++ {
		hasClosed := l.abandoned.closeFirst(deadline, true) || l.closing.closeFirst(deadline, false) ||
			l.lingering.closeFirst(deadline, false)
		if !hasClosed {
			return
		}
	}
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
