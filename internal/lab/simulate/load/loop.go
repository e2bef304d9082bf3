package load

import (
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/h2client"
	"github.com/vokalo-live/vokalo/internal/lab/hlsplayer"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

const (
	// The poll interval batches wake-ups. A loop never blocks in the poller: on one
	// machine the relay would pay for waking it, which no remote viewer causes.
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 20 * time.Millisecond
	// maxArrivalsPerPoll keeps a burst of joins from delaying reads.
	maxArrivalsPerPoll = 64
	// maxTimerTime does the same for a burst of timeouts.
	maxTimerTime = 20 * time.Millisecond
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
	ticker ticker
	// arrivals lists the viewers yet to arrive, by Arrival.
	arrivals []demand.Viewer
	// viewers holds every viewer that has arrived and not left. Each has one timer.
	viewers []*viewer
	timers  timerWheel
	due     dueTimers
	// sockets and objectLists, which has what each socket's next input needs, are indexed by descriptor.
	sockets     []*socket
	objectLists []prefetch.List
	// deferredCalls holds the events that arose in a call from a player, which must not be reentered.
	deferredCalls []deferredCall
	// These hold the sockets of viewers that have left: to be closed at once, after lingering, and after
	// abandonedLifetime. An abandoned one drops its input, and closing it would tell the relay.
	closing, lingering, abandoned closeQueue
	readBuffer, plaintextBuffer   []byte
	playlistDecoder               hlsplayer.Decoder
	headCache                     h2client.HeadCache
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

func newLoop(w *worker, p *readiness.Set, t ticker) *loop {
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
	for ctx.Err() == nil {
		pollAt := l.getNow()
		if pollAt >= l.scenario.Duration() {
			l.recordDelay(l.due.waitingSince, pollAt)
			if len(l.arrivals) > 0 {
				l.recordDelay(l.arrivals[0].Arrival, pollAt)
			}
			return
		}
		l.serveSockets()
		l.runTimers(pollAt)

		nextPollAt := l.findNextPoll(pollAt)
		arrivalCount := l.startArrivals(pollAt)
		if arrivalCount == maxArrivalsPerPoll || len(l.due.viewers) > 0 {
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

// dueTimers are the timers of one poll that have yet to run.
type dueTimers struct {
	viewers []*viewer
	// They are due by pollAt, the instant before that poll, so a viewer times out only after it has read whatever had
	// arrived by then. Input and timers that just missed the poll before have waited since waitingSince.
	pollAt, waitingSince time.Duration
}

// runTimers leaves the timers beyond maxTimerTime to the next polls. Otherwise a worker that is short of CPU would
// open connections for so long that those of its previous poll time out unread, and would never recover.
func (l *loop) runTimers(pollAt time.Duration) {
	due := &l.due
	if len(due.viewers) == 0 {
		*due = dueTimers{viewers: l.timers.takeDue(pollAt), pollAt: pollAt, waitingSince: max(0, due.pollAt)}
	}
	for deadline := l.getNow() + maxTimerTime; len(due.viewers) > 0; {
		v := due.viewers[0]
		due.viewers, v.timerSlot = due.viewers[1:], noSlot
		if v.handleTimer(due.pollAt); v.now > deadline {
			break
		}
	}
	l.recordDelay(due.waitingSince, l.getNow())
	if len(due.viewers) == 0 {
		due.waitingSince = max(0, due.pollAt)
	}
}

// serveSockets handles every socket that is ready, and meanwhile loads the objects of the next ones.
func (l *loop) serveSockets() {
	events, _ := l.poller.Poll()
	for index, event := range events {
		if index+2 < len(events) {
			prefetch.LoadObject(&l.sockets[events[index+2].Descriptor])
			prefetch.LoadObject(&l.objectLists[events[index+2].Descriptor])
		}
		if index+1 < len(events) {
			l.objectLists[events[index+1].Descriptor].Load()
		}
		if socket := l.sockets[event.Descriptor]; socket != nil {
			socket.viewer.handleReady(socket, event.IsHungUp)
			socket.listObjects(&l.objectLists[event.Descriptor])
		}
	}
}

// findNextPoll returns the first poll after instant. A host's workers take turns.
func (l *loop) findNextPoll(instant time.Duration) time.Duration {
	pollInterval := l.config.getPollInterval()
	phase := pollInterval * time.Duration(l.localIndex) / time.Duration(l.localCount)
	return instant + pollInterval - ((instant-phase)%pollInterval+pollInterval)%pollInterval
}

// startArrivals starts a batch of the viewers that are due.
func (l *loop) startArrivals(now time.Duration) (count int) {
	for ; count < maxArrivalsPerPoll && len(l.arrivals) > 0 && l.arrivals[0].Arrival <= now; count++ {
		arrived := &viewer{loop: l, planned: &l.arrivals[0], index: len(l.viewers)}
		l.arrivals = l.arrivals[1:]
		l.recordDelay(arrived.planned.Arrival, l.getNow())
		l.viewers = append(l.viewers, arrived)
		arrived.handleTimer(now)
	}
	return count
}

// removeViewer forgets a viewer whose timer has just been taken.
func (l *loop) removeViewer(v *viewer) {
	lastIndex := len(l.viewers) - 1
	last := l.viewers[lastIndex]
	last.index = v.index
	l.viewers[v.index] = last
	l.viewers[lastIndex] = nil
	l.viewers = l.viewers[:lastIndex]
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
