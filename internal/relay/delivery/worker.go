package delivery

import (
	"bytes"
	"container/list"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// maxBatchCount and maxBatchSize bound each kind of work between two checks of the clock, the inbox and the
	// sockets.
	maxBatchCount = 64
	maxBatchSize  = 2 << 20
	// maxPieceSize bounds one paced write, and with it what a connection holds after a partial one.
	maxPieceSize = 512 << 10
	// The link, and not the CPU, counts as the bottleneck for linkBoundTime after the limiter has held work back.
	linkBoundTime = 2 * budget.WakeInterval
)

// Worker owns a set of connections. One lock guards it, its connections, their exchanges and their producers' state.
// Step, Do and Close take that lock, Post needs none, and every other method and callback runs under it.
type Worker struct {
	// Wake is called, on any goroutine, when Step is due earlier than it has said. A simulator replaces it at once.
	Wake func()
	// Index is the worker's position in Engine.Workers.
	Index int

	limiter        *budget.Limiter
	clock          func() time.Time
	origin         time.Time
	wake           chan struct{}
	maxIdleCount   atomic.Int64
	evictedCount   atomic.Uint64
	encryptedCount atomic.Int64 // of connections
	sessionCount   *atomic.Int64

	inboxMutex sync.Mutex
	inbox      []func()

	mutex      sync.Mutex
	now        time.Time
	nextAt     time.Time // the latest result of Step
	isClosed   bool
	spareInbox []func()

	connections []*Connection
	// sweepTimes has, for each of connections, from when it needs the sweep. The others stay out of the cache.
	sweepTimes []time.Duration // since origin
	idle       list.List       // of *Connection, oldest first
	poller     poller
	readable   FIFO[*Connection] // may have input
	urgent     FIFO[*Connection] // have output that is too small to wait for the link
	tasks      taskQueue
	timers     taskQueue
	sweeper    Task

	allowance     int // wire bytes, as of the latest chargeLimiter
	pieceSize     int
	unchargedSize int
	limitedAt     time.Time // when the limiter last held work back
	evidence      ledger.Delivery

	// Buffers that all connections share.
	input, plaintext, ciphertext []byte
	path                         bytes.Buffer
	fields                       []Field
	frames                       frameParser
	head                         headParser
	bodies                       frameCache
	mirrors                      mirrorSet
}

// NewWorker returns a worker that paces its writes by limiter, which may be nil. Do reads the time from clock.
func NewWorker(limiter *budget.Limiter, clock func() time.Time) *Worker {
	w := &Worker{limiter: limiter, clock: clock, wake: make(chan struct{}, 1), sessionCount: new(atomic.Int64)}
	w.origin = clock()
	w.now = w.origin
	w.Wake = func() { alarm.Signal(w.wake) }
	w.sweeper.Run = w.sweepConnections
	w.maxIdleCount.Store(math.MaxInt32)
	return w
}

// Now returns the time of the Step or Do in progress.
func (w *Worker) Now() time.Time { return w.now }

// Post runs call in the next Step. It does not block, and may be called under any lock.
func (w *Worker) Post(call func()) {
	w.inboxMutex.Lock()
	w.inbox = append(w.inbox, call)
	isFirst := len(w.inbox) == 1
	w.inboxMutex.Unlock()
	if isFirst {
		w.Wake()
	}
}

// Do runs call under the worker's lock, after all that was posted, and sends the small responses that result. The
// caller must hold no lock that a producer takes.
func (w *Worker) Do(call func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.begin(w.clock())
	call()
	w.serveConnections()
	w.chargeLimiter()
	nextAt := w.findNextStep()
	if !nextAt.IsZero() && (w.nextAt.IsZero() || nextAt.Before(w.nextAt)) {
		w.nextAt = nextAt
		w.Wake()
	}
}

// Step does one batch of what is due. It returns when to call it again unless Wake is called first: now if more is
// due, or the zero time if the worker is idle.
func (w *Worker) Step(now time.Time) (nextAt time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.begin(now)
	for elapsed := w.now.Sub(w.origin); w.timers.Len() > 0 && w.timers.items[0].at <= elapsed; {
		w.timers.runFirst(w.now)
	}
	w.poller.pollSockets(w.now)
	w.serveConnections()
	w.serveTasks()
	w.chargeLimiter()
	if w.nextAt = w.findNextStep(); w.nextAt.Equal(w.now) {
		return now
	}
	return w.nextAt
}

func (w *Worker) begin(now time.Time) {
	if now.After(w.now) { // the caller may have waited for the lock
		w.now = now
	}
	w.allowance, _ = w.limiter.GetAllowance(w.now)
	w.pieceSize = min(w.limiter.GetBatchSize(), maxPieceSize)
	w.inboxMutex.Lock()
	calls := w.inbox
	w.inbox = w.spareInbox
	w.inboxMutex.Unlock()
	for _, call := range calls {
		call()
	}
	clear(calls)
	w.spareInbox = calls[:0]
}

func (w *Worker) hasAllowance() bool { return w.unchargedSize < w.allowance }

// IsLinkBound reports whether the link, and not the CPU, has lately limited the worker.
func (w *Worker) IsLinkBound() bool { return w.now.Sub(w.limitedAt) <= linkBoundTime }

// serveConnections reads requests and sends small responses. While the link has room, a connection's paced output
// shares their write: the order of deadlines then decides nothing, and a write costs more than its bytes.
func (w *Worker) serveConnections() {
	w.poller.handleEvents()
	for count := 0; count < maxBatchCount && !w.readable.IsEmpty(); count++ {
		c := w.readable.Pop()
		prefetchQueue(&w.readable)
		c.isReadable = false
		c.readInput()
	}
	for count := 0; count < maxBatchCount && !w.urgent.IsEmpty(); count++ {
		c := w.urgent.Pop()
		prefetchQueue(&w.urgent)
		if !c.isUrgent {
			continue
		}
		pacedLimit := 0
		if w.hasAllowance() && !w.IsLinkBound() {
			pacedLimit = w.pieceSize
		}
		c.flush(pacedLimit)
	}
}

func (w *Worker) serveTasks() {
	sizeLimit := w.unchargedSize + maxBatchSize
	for count := 0; count < maxBatchCount && w.unchargedSize < sizeLimit && w.tasks.Len() > 0; count++ {
		if !w.hasAllowance() {
			w.limitedAt = w.now
			return
		}
		w.tasks.runFirst(w.now)
	}
}

func (w *Worker) chargeLimiter() {
	if w.unchargedSize > 0 {
		w.limiter.Charge(w.now, w.unchargedSize)
		w.allowance -= w.unchargedSize
		w.unchargedSize = 0
	}
}

func (w *Worker) findNextStep() (nextAt time.Time) {
	mayWrite := w.tasks.Len() > 0 && w.hasAllowance()
	if mayWrite || !w.poller.ready.IsEmpty() || !w.readable.IsEmpty() || !w.urgent.IsEmpty() {
		return w.now
	}
	if w.tasks.Len() > 0 {
		w.limitedAt = w.now
		nextAt = budget.AlignWake(w.now)
	}
	if w.timers.Len() > 0 {
		dueAt := w.origin.Add(w.timers.items[0].at)
		nextAt = selectEarlier(nextAt, budget.AlignWake(dueAt.Add(-1)))
	}
	nextAt = selectEarlier(nextAt, w.poller.pollAt)
	if !nextAt.IsZero() && nextAt.Before(w.now) {
		return w.now
	}
	return nextAt
}

// selectEarlier takes the zero time for never.
func selectEarlier(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}

// RecordWriteLag notes how long media has waited for its turn.
func (w *Worker) RecordWriteLag(lag time.Duration) {
	w.evidence.WriteLag = max(w.evidence.WriteLag, lag)
}

// TakeEvidence returns and resets what the worker has observed of the link.
func (w *Worker) TakeEvidence() ledger.Delivery {
	evidence := w.evidence
	w.evidence = ledger.Delivery{}
	return evidence
}

// Close resets every connection, and any that is added later.
func (w *Worker) Close() {
	w.Do(func() {
		w.isClosed = true
		for len(w.connections) > 0 {
			w.connections[0].close(CloseShutdown, true)
		}
		w.mirrors.closeAll()
		w.poller.close()
	})
}
