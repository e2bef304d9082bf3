package hls

import (
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
	"github.com/vokalo-live/vokalo/internal/platform/sharedpipe"
)

const (
	// pollInterval is the worker's only wake-up. It adds half its length to a request, and is
	// short enough to keep the limiter's queue from running empty.
	pollInterval = 20 * time.Millisecond
	// connectionTimeout closes a connection that is idle, or whose peer does not read.
	connectionTimeout = 3 * steeringTTL
	// maxBatchCount bounds the queued writes between two looks at the sockets and the clock.
	maxBatchCount = 64
	maxEventCount = 256

	connectionInterest = readiness.Read | readiness.Write | readiness.OnChange
)

// worker serves any number of connections from one goroutine, which runs only while it has some.
// That takes about 15% less CPU time than a goroutine for each connection; see journal/hls.md.
type worker struct {
	server *Server

	mutex     sync.Mutex
	inbox     []func() // at most one for each connection
	isRunning bool

	poller      *readiness.Set
	connections map[int]*connection // by descriptor
	blocked     map[*feed]*blockedSet
	// queue waits for the link, in order of arrival. Blocking reload releases all the viewers
	// of a stream at once, so unpaced, their segments would overflow the link's queue.
	queue         []*connection
	unchargedSize int // wire bytes
	scratch       []byte
	pipes         sharedpipe.Pool
	mirrors       map[*response]*mirror // emptied at each sweep
	now, sweptAt  instant
}

// blockedSet is the requests that wait for one feed to change.
type blockedSet struct {
	connections []*connection
	checked     *snapshot // satisfies none of them
	deadline    instant   // the earliest
}

// post runs call on the worker's goroutine within pollInterval.
func (w *worker) post(call func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inbox = append(w.inbox, call)
	if !w.isRunning {
		w.isRunning = true
		go w.run()
	}
}

// takeInbox returns false, and gives up the worker, if there is nothing left to do.
func (w *worker) takeInbox() (calls []func(), isRunning bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	calls, w.inbox = w.inbox, nil
	if w.isRunning = len(calls) > 0 || len(w.connections) > 0; !w.isRunning {
		if w.poller != nil {
			w.poller.Close()
		}
		w.pipes.CloseAll()
		w.poller, w.blocked, w.mirrors, w.queue, w.scratch = nil, nil, nil, nil, nil
	}
	return calls, w.isRunning
}

func (w *worker) run() {
	ticker := alarm.NewTicker(pollInterval)
	defer ticker.Stop()
	for calls, isRunning := w.takeInbox(); isRunning; calls, isRunning = w.takeInbox() {
		w.now = getInstant()
		for _, call := range calls {
			call()
		}
		hasEvents := w.poller != nil && w.handleEvents()
		w.releaseBlocked()
		mayWriteMore := w.serveQueue()
		w.sweepState()
		if !hasEvents && !mayWriteMore {
			<-ticker.C
		}
	}
}

func (w *worker) addConnection(c *connection) {
	var err error
	if w.poller == nil {
		w.connections, w.blocked, w.mirrors = map[int]*connection{}, map[*feed]*blockedSet{}, map[*response]*mirror{}
		w.poller, err = readiness.NewSet(maxEventCount)
	}
	if err == nil {
		err = w.poller.SetInterest(c.GetDescriptor(), 0, connectionInterest)
	}
	if err != nil {
		w.server.Logger.Warn("HLS connection could not be watched", "error", err)
		w.closeConnection(c)
		return
	}
	w.connections[c.GetDescriptor()] = c
	request, err := parseTarget(c.head.target)
	w.handleRequest(c, request, err)
	w.readRequests(c)
}

func (w *worker) closeConnection(c *connection) {
	w.forgetConnection(c)
	c.Close(false)
}

// forgetConnection leaves c in any list, whose reader skips it.
func (w *worker) forgetConnection(c *connection) {
	c.phase = phaseClosed
	delete(w.connections, c.GetDescriptor())
	w.server.connectionCount.Add(-1)
}

// handleEvents reports whether more events may be pending.
func (w *worker) handleEvents() (hasMore bool) {
	events, hasMore := w.poller.Poll()
	for _, event := range events {
		w.handleEvent(event)
	}
	return hasMore
}

func (w *worker) handleEvent(event readiness.Event) {
	c := w.connections[event.Descriptor]
	if c == nil {
		return
	}
	c.HandleEvent(event)
	if c.phase == phaseFull {
		w.enqueueConnection(c)
	}
	w.readRequests(c)
}

func (w *worker) blockConnection(c *connection) {
	e := &c.exchange
	set := w.blocked[e.session.feed]
	if set == nil {
		set = &blockedSet{checked: e.waitsFor, deadline: e.deadline}
		w.blocked[e.session.feed] = set
	}
	c.phase, set.connections, set.deadline = phaseBlocked, append(set.connections, c), min(set.deadline, e.deadline)
}

func (w *worker) releaseBlocked() {
	for f, set := range w.blocked {
		if f.current.Load() == set.checked && w.now < set.deadline {
			continue
		}
		delete(w.blocked, f)
		for _, c := range set.connections {
			if c.phase != phaseClosed {
				w.continueExchange(c, w.server.answer(&c.exchange, w.now))
				w.readRequests(c)
			}
		}
	}
}

func (w *worker) enqueueConnection(c *connection) {
	c.phase, c.queuedAt, w.queue = phaseQueued, w.now, append(w.queue, c)
}

func (w *worker) chargeWrite(size int) { w.unchargedSize += budget.GetWireSize(size) }

// serveQueue writes as far as the limiter allows, and reports whether it stopped short of that.
func (w *worker) serveQueue() (mayWriteMore bool) {
	limiter, now := w.server.Limiter, time.Now()
	allowance, _ := limiter.GetAllowance(now)
	pieceSize, count := limiter.GetBatchSize(), 0
	for ; len(w.queue) > 0 && w.unchargedSize < allowance && count < maxBatchCount; count++ {
		c := w.queue[0]
		w.queue[0], w.queue = nil, w.queue[1:]
		if c.phase == phaseClosed {
			continue
		}
		w.server.recordWriteLag(w.now - c.queuedAt)
		w.writePiece(c, pieceSize)
		w.readRequests(c)
	}
	if w.unchargedSize > 0 {
		limiter.Charge(now, w.unchargedSize)
		w.unchargedSize = 0
	}
	return count == maxBatchCount
}

func (w *worker) sweepState() {
	const interval = connectionTimeout / 6
	isClosed := w.server.isClosed.Load()
	if w.now-w.sweptAt < interval && !isClosed {
		return
	}
	w.sweptAt = w.now
	clear(w.mirrors)
	w.pipes.CloseExpired(time.Now())
	for _, c := range w.connections {
		if isClosed || w.now-c.activeAt > connectionTimeout {
			w.closeConnection(c)
		}
	}
}
