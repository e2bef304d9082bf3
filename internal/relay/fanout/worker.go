// Package fanout writes segments and parts to viewers' sockets, paced to the link. One
// Worker goroutine serves any number of viewers, from one shared copy of each
// segment. A viewer that cannot keep up is skipped ahead and delays nobody.
package fanout

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
	"github.com/vokalo-live/vokalo/internal/platform/sharedpipe"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// maxBatchViewers bounds the writes between two checks of the clock and the inbox.
	maxBatchViewers = 64
	// A segment is overdue from overdueAge after the end of its capture, which is more than the longest pass of a full link.
	overdueAge = 1500 * time.Millisecond
	// A group of part viewers serves 1/partTurnCount of them per turn, so that the passes of large groups end together.
	partTurnCount = 32
	// maxRunTime is how long a worker runs before it parks. On one processor, only that lets the runtime poll the network.
	maxRunTime = 4 * time.Millisecond
)

// Worker owns a set of viewers. Only Post is safe to call from other goroutines.
type Worker struct {
	// Wake is called, on any goroutine, when Step has a message to handle. A caller of Step replaces it before the first Post.
	Wake func()

	table   *live.Table
	limiter *budget.Limiter
	watcher *readiness.Set // nil until the first Socket is attached
	pipes   sharedpipe.Pool

	inboxMutex sync.Mutex
	inbox      []message
	wake       chan struct{}
	spareInbox []message

	viewers      []*Viewer
	byID         map[uint64]*Viewer
	byDescriptor map[int]*Viewer
	feeds        map[string]*feed

	passes     fifo[*group]  // groups with a pass in progress, served in turn so that small streams do not wait for large ones
	turnLength int           // viewers served in the turn of the first of passes
	ready      fifo[*Viewer] // joins, control records and retries
	deferred   []*Viewer     // waiting for retryAt
	retryAt    time.Time     // the earliest among deferred
	silent     []*Viewer     // due for a heartbeat before the next sweep
	sweepAt    time.Time

	meanPartAge           time.Duration // from the end of capture, of the parts written lately
	limitedAt             time.Time     // when the limiter last held work back
	unchargedBytes        int
	ciphertext, plaintext []byte
	delivery              ledger.Delivery
	delay                 time.Duration
	totals                Totals
}

// message is a call to make, or else an entry for a feed.
type message struct {
	call     func()
	feed     *feed
	entry    *live.Entry
	hasParts bool
}

// Totals counts what a worker has sent.
type Totals struct {
	SegmentCount int
	PartCount    int
	GapCounts    [segment.GapUnavailable + 1]int // by segment.GapReason
}

// NewWorker returns a worker that serves table's streams.
func NewWorker(table *live.Table, limiter *budget.Limiter) *Worker {
	w := &Worker{
		table: table, limiter: limiter, wake: make(chan struct{}, 1),
		byID: map[uint64]*Viewer{}, byDescriptor: map[int]*Viewer{}, feeds: map[string]*feed{},
	}
	w.Wake = func() { alarm.Signal(w.wake) }
	return w
}

// Post runs call on the worker's goroutine. It never blocks.
func (w *Worker) Post(call func()) { w.post(message{call: call}) }

func (w *Worker) post(m message) {
	w.inboxMutex.Lock()
	w.inbox = append(w.inbox, m)
	first := len(w.inbox) == 1
	w.inboxMutex.Unlock()
	if first {
		w.Wake()
	}
}

// Run serves viewers until ctx ends, and then closes them.
func (w *Worker) Run(ctx context.Context) {
	timer := alarm.NewTimer(w.Wake)
	defer timer.Stop()
	for wokeAt := time.Now(); ctx.Err() == nil; {
		now := time.Now()
		nextAt := w.Step(now)
		if nextAt.Equal(now) && now.Sub(wokeAt) < maxRunTime {
			continue
		}
		if !nextAt.IsZero() {
			timer.Reset(nextAt)
		}
		select {
		case <-ctx.Done():
		case <-w.wake:
		}
		wokeAt = time.Now()
	}
	w.Close()
}

// Step handles the posted messages and serves one batch of viewers. It returns when to call it again unless Wake
// is called first: now if more is due, or the zero time if the worker is idle.
func (w *Worker) Step(now time.Time) (nextAt time.Time) {
	w.handleInbox()
	if !now.Before(w.sweepAt) {
		w.sweep(now)
		w.sweepAt = alarm.Align(now, sweepInterval)
	}
	w.scheduleDeferred(now)
	dueAt := w.sendHeartbeats(now)
	isLimited := w.serveBatch(now)
	if isLimited {
		w.limitedAt = now
	}
	if len(w.deferred) > 0 && (dueAt.IsZero() || w.retryAt.Before(dueAt)) {
		dueAt = w.retryAt
	}
	switch {
	case isLimited:
		return budget.AlignWake(now)
	case w.hasWork():
		return now
	case !dueAt.IsZero() && dueAt.Before(w.sweepAt):
		return budget.AlignWake(dueAt)
	case len(w.viewers) > 0 || !w.pipes.IsEmpty():
		return w.sweepAt
	}
	return time.Time{}
}

// Close handles the posted messages, and closes every viewer.
func (w *Worker) Close() {
	w.handleInbox()
	for len(w.viewers) > 0 {
		w.closeViewer(w.viewers[0], CloseShutdown, true)
	}
	w.pipes.CloseAll()
	if w.watcher != nil {
		w.watcher.Close()
	}
}

func (w *Worker) handleInbox() {
	w.inboxMutex.Lock()
	messages := w.inbox
	w.inbox = w.spareInbox
	w.inboxMutex.Unlock()
	for _, m := range messages {
		if m.call != nil {
			m.call()
		} else {
			m.feed.applyEntry(m.entry, m.hasParts)
		}
	}
	clear(messages)
	w.spareInbox = messages[:0]
}

// serveBatch serves viewers as far as the limiter allows, and reports whether the limiter holds work back.
func (w *Worker) serveBatch(now time.Time) (limited bool) {
	allowance, _ := w.limiter.GetAllowance(now)
	count, overdue := 0, w.findOverdueGroup(now)
	for ; w.hasWork() && w.unchargedBytes < allowance && count < maxBatchViewers; count++ {
		if !w.ready.isEmpty() {
			v := w.ready.pop()
			v.scheduled = false
			if v.index >= 0 {
				w.serve(v, now)
			}
		}
		if overdue != nil && overdue.getDueAge(now) > overdueAge {
			w.serve(overdue.takeNext(), now)
		} else if !w.passes.isEmpty() {
			w.advancePass(now)
		}
	}
	if w.unchargedBytes > 0 {
		w.limiter.Charge(now, w.unchargedBytes)
		w.unchargedBytes = 0
	}
	return w.hasWork() && count < maxBatchViewers
}

// findOverdueGroup returns the group whose next segment is the oldest, if that is overdue. With turns alone, the smaller
// groups would keep their pace and all of a backlog would fall on the largest.
func (w *Worker) findOverdueGroup(now time.Time) (overdue *group) {
	maxAge := overdueAge
	for _, g := range w.passes.items[w.passes.head:] {
		if age := g.getDueAge(now); age > maxAge {
			overdue, maxAge = g, age
		}
	}
	return overdue
}

// advancePass serves the next viewer of the group whose turn it is.
func (w *Worker) advancePass(now time.Time) {
	g := w.passes.peek()
	v := g.takeNext()
	if v == nil {
		w.passes.pop()
		g.scheduled, w.turnLength = false, 0
		return
	}
	turnLength := 1
	if g.hasParts {
		turnLength = min(1+g.userCount/partTurnCount, maxBatchViewers)
	}
	if w.turnLength++; w.turnLength >= turnLength {
		w.passes.push(w.passes.pop())
		w.turnLength = 0
	}
	w.serve(v, now)
}

// startPass has every viewer of g served once more.
func (w *Worker) startPass(g *group) {
	g.generation++
	if !g.scheduled {
		g.scheduled = true
		w.passes.push(g)
	}
}

func (w *Worker) hasWork() bool {
	return !w.ready.isEmpty() || !w.passes.isEmpty()
}

func (w *Worker) schedule(v *Viewer) {
	if !v.scheduled {
		v.scheduled = true
		w.ready.push(v)
	}
}

func (w *Worker) deferViewer(v *Viewer, retryAt time.Time) {
	v.retryAt = retryAt
	if len(w.deferred) == 0 || retryAt.Before(w.retryAt) {
		w.retryAt = retryAt
	}
	if !v.deferred {
		v.deferred = true
		w.deferred = append(w.deferred, v)
	}
}

func (w *Worker) scheduleDeferred(now time.Time) {
	if len(w.deferred) == 0 || now.Before(w.retryAt) {
		return
	}
	w.retryAt = now.Add(maxRetryDelay)
	w.deferred = slices.DeleteFunc(w.deferred, func(v *Viewer) bool {
		if v.deferred = v.retryAt.After(now); !v.deferred {
			w.schedule(v)
		} else if v.retryAt.Before(w.retryAt) {
			w.retryAt = v.retryAt
		}
		return !v.deferred
	})
	// Retries are batched, so that many blocked viewers do not cost a scan each.
	if earliest := now.Add(minRetryDelay); w.retryAt.Before(earliest) {
		w.retryAt = earliest
	}
}

// TakeObservations returns and resets what the worker has seen: the state of
// the link, the worst delay from the end of capture to a write, and its totals.
func (w *Worker) TakeObservations() (delivery ledger.Delivery, delay time.Duration, totals Totals) {
	delivery, delay, totals = w.delivery, w.delay, w.totals
	w.delivery, w.delay, w.totals = ledger.Delivery{}, 0, Totals{}
	return delivery, delay, totals
}
