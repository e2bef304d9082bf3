package intake

import (
	"slices"
	"sort"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// MaxWait is the longest wait of a task. A later answer could come after its client's timeout.
	MaxWait = timing.IntakeTimeout
	// maxOverdueRatio is the ratio of a class's overdue tasks to its other tasks above which the newest runs first. It is
	// about the share of arrivals that the relay cannot serve.
	maxOverdueRatio = 0.25
	// overloadHoldTime without a dropped join, and without a full queue of joins, ends an overload.
	overloadHoldTime = time.Second
)

// maxOrderedWaits is the wait after which a task of each class is overdue. Until then tasks run in order of arrival, so the
// queue absorbs a shortage of that much work and drops nothing. A resume's client starts a hedged attempt much sooner.
var maxOrderedWaits = [classCount]time.Duration{
	Resume: 100 * time.Millisecond, Retry: 100 * time.Millisecond, Join: time.Second, Invalid: 100 * time.Millisecond,
}

// Queue holds waiting tasks by class. The zero value is empty.
type Queue[Task any] struct {
	entries [classCount][]entry[Task] // oldest first
	// overloadedUntil follows the drop of a join; see HasExcessJoins.
	overloadedUntil time.Duration
}

type entry[Task any] struct {
	task     Task
	queuedAt time.Duration
}

// CountTasks returns the number of waiting tasks.
func (q *Queue[Task]) CountTasks() (count int) {
	for _, entries := range q.entries {
		count += len(entries)
	}
	return count
}

// Push adds task. If more than maxCount then wait, it removes and returns the oldest task of the last class that has any.
func (q *Queue[Task]) Push(now time.Duration, class Class, task Task, maxCount int) (evicted Task, hasEvicted bool) {
	q.entries[class] = append(q.entries[class], entry[Task]{task, now})
	if q.CountTasks() <= maxCount {
		return evicted, false
	}
	last := classCount - 1
	for len(q.entries[last]) == 0 {
		last--
	}
	return q.popUnserved(now, last), true
}

// PopExpired removes and returns a task that has waited for MaxWait, if there is one.
func (q *Queue[Task]) PopExpired(now time.Duration) (task Task, isFound bool) {
	for class, entries := range q.entries {
		if len(entries) > 0 && now-entries[0].queuedAt >= MaxWait {
			return q.popUnserved(now, Class(class)), true
		}
	}
	return task, false
}

// HasExcessJoins reports whether joins arrive faster than they are served, and maxCount of them wait. A further one would
// only expire, and accepting and closing it takes the CPU time that serves the others. A true result extends the overload.
func (q *Queue[Task]) HasExcessJoins(now time.Duration, maxCount int) bool {
	if now >= q.overloadedUntil || len(q.entries[Join]) < maxCount {
		return false
	}
	q.overloadedUntil = now + overloadHoldTime
	return true
}

// PopRunnable removes and returns the next task that budget allows. Otherwise delay is the time until a task may be
// runnable or expired, or 0 if none waits.
func (q *Queue[Task]) PopRunnable(now time.Duration, budget *Budget) (task Task, isFound bool, delay time.Duration) {
	for index, entries := range q.entries {
		if len(entries) == 0 {
			continue
		}
		class, waited := Class(index), now-entries[0].queuedAt
		classDelay := budget.GetDelay(class)
		if classDelay == 0 {
			return q.popNext(now, class), true, 0
		}
		if classDelay = max(min(classDelay, MaxWait-waited), 1); delay == 0 || classDelay < delay {
			delay = classDelay
		}
	}
	return task, false, delay
}

// popNext removes and returns the oldest task of class that is not overdue. Above maxOverdueRatio it takes the newest,
// which is the most likely to have a client: order of arrival would then delay every answer and prevent no drop.
func (q *Queue[Task]) popNext(now time.Duration, class Class) Task {
	entries := q.entries[class]
	index := sort.Search(len(entries), func(index int) bool { return now-entries[index].queuedAt <= maxOrderedWaits[class] })
	if index == 0 {
		return q.popOldest(class)
	}
	if float64(index) > maxOverdueRatio*float64(len(entries)-index) {
		index = len(entries) - 1
	}
	task := entries[index].task
	q.entries[class] = slices.Delete(entries, index, index+1)
	return task
}

// popUnserved is popOldest for a task that will be dropped.
func (q *Queue[Task]) popUnserved(now time.Duration, class Class) Task {
	if class == Join {
		q.overloadedUntil = now + overloadHoldTime
	}
	return q.popOldest(class)
}

func (q *Queue[Task]) popOldest(class Class) (task Task) {
	entries := q.entries[class]
	task, entries[0], q.entries[class] = entries[0].task, entry[Task]{}, entries[1:]
	return task
}
