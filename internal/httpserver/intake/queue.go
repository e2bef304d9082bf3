package intake

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// MaxWait is the longest wait of a task. A later answer could come after its client's timeout.
	MaxWait = timing.IntakeTimeout
	// maxOrderedWait is the wait of a class's oldest task up to which that class runs in order of arrival. Beyond it the
	// newest runs first: it is the most likely to have a client, which has not yet started a hedged attempt.
	maxOrderedWait = 100 * time.Millisecond
)

// Queue holds waiting tasks by class. The zero value is empty.
type Queue[Task any] struct {
	entries [classCount][]entry[Task] // oldest first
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
	return q.popOldest(last), true
}

// PopExpired removes and returns a task that has waited for MaxWait, if there is one.
func (q *Queue[Task]) PopExpired(now time.Duration) (task Task, isFound bool) {
	for class, entries := range q.entries {
		if len(entries) > 0 && now-entries[0].queuedAt >= MaxWait {
			return q.popOldest(Class(class)), true
		}
	}
	return task, false
}

// PopRunnable removes and returns the next task that budget allows. Otherwise delay is the time until a task may be
// runnable or expired, or 0 if none waits.
func (q *Queue[Task]) PopRunnable(now time.Duration, budget *Budget) (task Task, isFound bool, delay time.Duration) {
	for index, entries := range q.entries {
		if len(entries) == 0 {
			continue
		}
		class, waited := Class(index), now-entries[0].queuedAt
		switch classDelay := budget.GetDelay(class); {
		case classDelay > 0:
			if classDelay = max(min(classDelay, MaxWait-waited), 1); delay == 0 || classDelay < delay {
				delay = classDelay
			}
		case waited <= maxOrderedWait:
			return q.popOldest(class), true, 0
		default:
			last := len(entries) - 1
			task, entries[last], q.entries[class] = entries[last].task, entry[Task]{}, entries[:last]
			return task, true, 0
		}
	}
	return task, false, delay
}

func (q *Queue[Task]) popOldest(class Class) (task Task) {
	entries := q.entries[class]
	task, entries[0], q.entries[class] = entries[0].task, entry[Task]{}, entries[1:]
	return task
}
