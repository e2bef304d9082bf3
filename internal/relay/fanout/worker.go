// Package fanout produces the responses of native viewers: which segment or part each is sent next, and in which order
// the viewers of a stream take their turns. A viewer costs a cursor into one shared copy of each segment. One that
// cannot keep up is skipped ahead and delays nobody. Package delivery frames, paces and writes the bytes.
package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// Worker is the viewers of one delivery.Worker, whose lock its own methods need.
type Worker struct {
	*delivery.Worker
	// GetHeartbeatMode is asked before each heartbeat.
	GetHeartbeatMode func(now time.Time) healthscore.HeartbeatMode

	table *live.Table

	viewers []*Viewer
	byID    map[uint64]*Viewer
	feeds   map[string]*feed

	// behind is the viewers that cannot wait for their group's pass: those that have joined, moved or been blocked.
	behind      delivery.FIFO[*Viewer]
	catchUpTask delivery.Task
	// addressed is the viewers that have a control record.
	addressed   delivery.FIFO[*Viewer]
	controlTask delivery.Task
	// silent is the viewers that are due for a heartbeat before the next sweep.
	silent                 []*Viewer
	sweeper, heartbeatTask delivery.Task

	records []byte // a buffer for one write
	delay   time.Duration
	totals  Totals
}

// Totals counts what a worker has sent.
type Totals struct {
	SegmentCount int
	PartCount    int
	GapCounts    [segment.GapUnavailable + 1]int // by segment.GapReason
}

// NewWorker returns a worker that serves table's streams on the connections of base.
func NewWorker(table *live.Table, base *delivery.Worker) *Worker {
	w := &Worker{Worker: base, table: table, byID: map[uint64]*Viewer{}, feeds: map[string]*feed{}}
	w.GetHeartbeatMode = func(time.Time) healthscore.HeartbeatMode { return healthscore.HeartbeatsUsual }
	w.catchUpTask.Run = w.serveBehind
	w.controlTask.Run = w.serveAddressed
	w.sweeper.Run = w.listSilentViewers
	w.heartbeatTask.Run = w.sendHeartbeats
	return w
}

// startPass has every viewer of g served once more.
func (w *Worker) startPass(g *group) {
	g.generation++
	if !g.isInPass {
		g.isInPass = true
		g.deadline, g.oldestTurnCount = w.Now(), 0
		w.scheduleTurn(g)
	}
}

// scheduleTurn continues the pass of g. On a full link, a group with an older backlog goes first.
func (w *Worker) scheduleTurn(g *group) {
	deadline := g.deadline
	if w.IsLinkBound() {
		deadline = w.LimitDeadline(deadline, g.findOldestDue(w.Now()))
	}
	w.Schedule(&g.task, deadline)
}

// advancePass serves the next viewer of g. The deadlines of a pass are spread evenly over the time until the next is
// due, so groups share the link in proportion to their needs, and a small one does not wait for a large one.
func (w *Worker) advancePass(g *group, now time.Time) {
	if v := g.takeNext(); v != nil && w.serve(v, now) {
		g.generation++
	}
	if g.next == nil || g.next.generation == g.generation {
		g.isInPass = false
		return
	}
	passTime := timing.NominalSegmentDuration
	if g.hasParts {
		passTime /= segment.NominalPartRate
	}
	g.deadline = g.deadline.Add(passTime / time.Duration(g.userCount))
	if g.deadline.Before(g.next.servedAt) {
		g.deadline = g.next.servedAt // a pass that is late sends more in each turn, and must not starve other work
	} else if g.deadline.Sub(now) > passTime {
		g.deadline = now.Add(passTime)
	}
	w.scheduleTurn(g)
}

// schedule has v served, turn after turn, until nothing is due to it.
func (w *Worker) schedule(v *Viewer) {
	if !v.isBehind {
		v.isBehind = true
		w.behind.Push(v)
	}
	if !w.catchUpTask.IsWaiting() {
		w.ScheduleAlternately(&w.catchUpTask)
	}
}

// retryViewer follows v.retryTask. A viewer that has waited for a hole takes its turn in the pass that is under way.
// With a turn from each queue, the first viewers would get their second segment before the last get their first.
func (w *Worker) retryViewer(v *Viewer, now time.Time) {
	isPassDue := v.group.isInPass && v.generation != v.group.generation
	if isPassDue && v.retryDelay == 0 && v.cursor.isStarted {
		w.SetTimer(&v.retryTask, now.Add(holePollDelay)) // the pass can end before a viewer that has just changed its group
	} else {
		w.schedule(v)
	}
}

func (w *Worker) serveBehind(now time.Time) {
	v := w.behind.Pop()
	v.isBehind = false
	if v.isOpen() && w.serve(v, now) {
		w.schedule(v)
	}
	if w.catchUpTask.Cancel(); !w.behind.IsEmpty() {
		w.ScheduleAlternately(&w.catchUpTask)
	}
}

func (w *Worker) serveAddressed(now time.Time) {
	if v := w.addressed.Pop(); v.isOpen() {
		w.writeRecords(v, now)
	}
	if !w.addressed.IsEmpty() {
		w.Schedule(&w.controlTask, time.Time{})
	}
}

// TakeObservations returns and resets what the worker has seen: the state of the link, from all of its connections,
// the worst delay from the end of capture to a write, and its totals.
func (w *Worker) TakeObservations() (evidence ledger.Delivery, delay time.Duration, totals Totals) {
	delay, totals = w.delay, w.totals
	w.delay, w.totals = 0, Totals{}
	return w.TakeEvidence(), delay, totals
}
