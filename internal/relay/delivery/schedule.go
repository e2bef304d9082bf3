package delivery

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// overdueAge after the end of its capture, a segment is due however late it has arrived or was requested.
// A full link writes a punctual segment before that age.
const overdueAge = 1750 * time.Millisecond

// Task is work that a worker runs under its lock: in the order of deadlines after Schedule, or at a time after
// SetTimer. It runs once for each such call that was not superseded.
type Task struct {
	Run func(now time.Time)

	queue *taskQueue // nil unless the task is waiting
	index int        // in queue
	// connection is nil unless the task writes to only that one.
	connection *Connection
}

// IsWaiting reports whether the task has been scheduled and has not run since.
func (t *Task) IsWaiting() bool { return t.queue != nil }

// Cancel keeps a waiting task from running.
func (t *Task) Cancel() {
	if t.queue != nil {
		t.queue.removeItem(t.index)
	}
}

// Schedule runs task, which writes to the link, when the limiter allows it and no task has an earlier deadline.
// The zero time goes first. A task that is waiting keeps the earlier of its deadlines.
func (w *Worker) Schedule(task *Task, deadline time.Time) { w.tasks.add(task, deadline.Sub(w.origin)) }

// ScheduleAlternately runs task before the work that is early, and in turns with the work that is late. Work without
// a deadline of its own thus uses the slack of the rest, and cannot be starved by it.
func (w *Worker) ScheduleAlternately(task *Task) {
	deadline := w.now.Sub(w.origin)
	if w.tasks.Len() > 0 {
		deadline = min(deadline, w.tasks.items[0].at)
	}
	w.tasks.add(task, deadline)
}

// LimitDeadline returns deadline, or an earlier one if the media whose capture ended at endedAt would be overdue then.
// A backlog is thus sent oldest first across streams, renditions and protocols. endedAt is zero for no media.
func (w *Worker) LimitDeadline(deadline, endedAt time.Time) time.Time {
	if endedAt.IsZero() {
		return deadline
	}
	age := min(w.now.Sub(endedAt), timing.MaxSegmentAge) // bounds the wait of other work
	return selectEarlier(deadline, w.now.Add(overdueAge-age))
}

// SetTimer runs task at the first wake-up from at on. A task that is waiting keeps the earlier of its times.
func (w *Worker) SetTimer(task *Task, at time.Time) { w.timers.add(task, at.Sub(w.origin)) }

// taskQueue is a binary heap, earliest first. Comparing its items reads no Task, which would miss the cache.
type taskQueue struct {
	items     []taskItem
	lastOrder uint64
}

type taskItem struct {
	at         time.Duration // since Worker.origin
	order      uint64        // breaks ties in the order of arrival
	task       *Task
	connection *Connection // of task
}

func (i *taskItem) isBefore(other *taskItem) bool {
	return i.at < other.at || i.at == other.at && i.order < other.order
}

func (q *taskQueue) Len() int { return len(q.items) }

func (q *taskQueue) add(task *Task, at time.Duration) {
	if task.queue == q && q.items[task.index].at <= at {
		return
	}
	task.Cancel()
	task.queue = q
	q.lastOrder++
	q.items = append(q.items, taskItem{})
	q.insertItem(len(q.items)-1, taskItem{at, q.lastOrder, task, task.connection})
}

func (q *taskQueue) runFirst(now time.Time) {
	task := q.items[0].task
	q.removeItem(0)
	q.prefetchTasks()
	task.Run(now)
}

func (q *taskQueue) removeItem(index int) {
	q.items[index].task.queue = nil
	lastIndex := len(q.items) - 1
	last := q.items[lastIndex]
	q.items[lastIndex] = taskItem{}
	q.items = q.items[:lastIndex]
	if index < lastIndex {
		q.insertItem(index, last)
	}
}

// insertItem fills the vacancy at index, which it first moves up or down to where item belongs.
func (q *taskQueue) insertItem(index int, item taskItem) {
	for parent := (index - 1) / 2; index > 0 && item.isBefore(&q.items[parent]); parent = (index - 1) / 2 {
		q.setItem(index, q.items[parent])
		index = parent
	}
	for child := 2*index + 1; child < len(q.items); child = 2*index + 1 {
		if child+1 < len(q.items) && q.items[child+1].isBefore(&q.items[child]) {
			child++
		}
		if item.isBefore(&q.items[child]) {
			break
		}
		q.setItem(index, q.items[child])
		index = child
	}
	q.setItem(index, item)
}

func (q *taskQueue) setItem(index int, item taskItem) {
	q.items[index] = item
	item.task.index = index
}
