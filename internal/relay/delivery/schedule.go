package delivery

import (
	"container/heap"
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

	queue *taskQueue    // nil unless the task is waiting
	at    time.Duration // since Worker.origin
	order uint64        // breaks ties in the order of arrival
	index int           // in queue
}

// IsWaiting reports whether the task has been scheduled and has not run since.
func (t *Task) IsWaiting() bool { return t.queue != nil }

// Cancel keeps a waiting task from running.
func (t *Task) Cancel() {
	if t.queue != nil {
		heap.Remove(t.queue, t.index)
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

// taskQueue implements heap.Interface, earliest first.
type taskQueue struct {
	items     []*Task
	lastOrder uint64
}

func (q *taskQueue) add(task *Task, at time.Duration) {
	if task.queue == q && task.at <= at {
		return
	}
	task.Cancel()
	q.lastOrder++
	task.at = at
	task.order = q.lastOrder
	heap.Push(q, task)
}

func (q *taskQueue) runFirst(now time.Time) { heap.Pop(q).(*Task).Run(now) }

func (q *taskQueue) Len() int { return len(q.items) }

func (q *taskQueue) Less(a, b int) bool {
	first, second := q.items[a], q.items[b]
	if first.at != second.at {
		return first.at < second.at
	}
	return first.order < second.order
}

func (q *taskQueue) Swap(a, b int) {
	q.items[a], q.items[b] = q.items[b], q.items[a]
	q.items[a].index = a
	q.items[b].index = b
}

func (q *taskQueue) Push(item any) {
	task := item.(*Task)
	task.queue = q
	task.index = len(q.items)
	q.items = append(q.items, task)
}

func (q *taskQueue) Pop() any {
	last := len(q.items) - 1
	task := q.items[last]
	task.queue = nil
	q.items[last] = nil
	q.items = q.items[:last]
	return task
}
