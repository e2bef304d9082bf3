package delivery

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestTasksRunByDeadlineAndThenByArrival(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue taskQueue
		var tasks [20]Task
		ranIndex := 0
		for index := range tasks {
			tasks[index].Run = func(time.Time) { ranIndex = index }
		}
		waiting := map[int]taskItem{}
		compareTasks := func(a, b int) int {
			return cmp.Or(cmp.Compare(waiting[a].at, waiting[b].at), cmp.Compare(waiting[a].order, waiting[b].order))
		}
		for step := range uint64(200) {
			index := rapid.IntRange(0, len(tasks)-1).Draw(t, "task")
			switch action := rapid.IntRange(0, 4).Draw(t, "action"); {
			case action == 4:
				tasks[index].Cancel()
				delete(waiting, index)
			case action == 3 && len(waiting) > 0:
				expected := slices.MinFunc(slices.Collect(maps.Keys(waiting)), compareTasks)
				if queue.runFirst(time.Time{}); ranIndex != expected {
					t.Fatalf("task %d has run, expected %d of %v", ranIndex, expected, waiting)
				}
				delete(waiting, expected)
			default:
				at := time.Duration(rapid.IntRange(0, 9).Draw(t, "deadline"))
				queue.add(&tasks[index], at)
				if earlier, isWaiting := waiting[index]; !isWaiting || at < earlier.at {
					waiting[index] = taskItem{at: at, order: step}
				}
			}
			if _, isWaiting := waiting[index]; tasks[index].IsWaiting() != isWaiting || queue.Len() != len(waiting) {
				t.Fatalf("the queue has %d tasks, expected %v", queue.Len(), waiting)
			}
		}
	})
}
