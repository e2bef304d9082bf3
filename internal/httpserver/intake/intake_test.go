package intake

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var testHeadroom = Headroom{CoreCount: 1, LinkRate: 1e9, ConnectionCount: 1000}

// simulateFlood runs tasks of class whenever the budget allows, for 20 s, beside admitted work that uses admittedShare
// of the CPU capacity. It returns the tasks' share of that capacity, and their bytes per second.
func simulateFlood(headroom Headroom, class Class, admittedShare float64, taskTime time.Duration, taskSize int) (cpuShare, linkRate float64) {
	const duration = 20 * time.Second
	budget := NewBudget(0, 0, headroom)
	var now time.Duration
	taskCount := 0
	for ; now < duration; now += 20 * time.Microsecond {
		budget.Observe(now, time.Duration(admittedShare*headroom.CoreCount*float64(now))+time.Duration(taskCount)*taskTime)
		if budget.GetDelay(class) == 0 {
			taskCount++
			budget.RecordTask(now, class, taskTime)
			budget.ChargeTask(taskSize)
		}
	}
	return float64(taskCount) * taskTime.Seconds() / duration.Seconds() / headroom.CoreCount, float64(taskCount*taskSize) / duration.Seconds()
}

func TestTasksGetTheCPUThatAdmittedWorkLeaves(t *testing.T) {
	for _, coreCount := range []float64{0.04, 0.5, 1, 8} {
		for _, test := range []struct {
			class                   Class
			admittedShare, expected float64
		}{{Join, 0, 0.95}, {Join, 0.6, 0.35}, {Join, 1, 0.02}, {Resume, 0.6, 0.35}, {Resume, 1, 0.1}} {
			headroom := testHeadroom
			headroom.CoreCount = coreCount
			if share, _ := simulateFlood(headroom, test.class, test.admittedShare, 2*time.Millisecond, 0); math.Abs(share-test.expected) > 0.01 {
				t.Errorf("with %v cores and %+v, tasks get a share of %.3f", coreCount, test, share)
			}
		}
	}
}

func TestTasksGetTheLinkRateThatReservationsLeave(t *testing.T) {
	headroom := testHeadroom
	headroom.LinkRate = 100_000
	if _, rate := simulateFlood(headroom, Join, 0, 20*time.Microsecond, 600); rate < 100_000 || rate > 111_000 {
		t.Errorf("refusals take %.0f bytes per second, expected 100,000 and a burst of 2 s", rate)
	}
}

func TestIdleTimeEarnsOnlyAShortBurst(t *testing.T) {
	budget := NewBudget(0, 0, testHeadroom)
	budget.Observe(time.Hour, 0)
	budget.RecordTask(time.Hour, Join, 12*time.Millisecond)
	if budget.Observe(time.Hour, 12*time.Millisecond); budget.GetDelay(Join) == 0 {
		t.Error("a task may start after 12 ms of CPU time in no time")
	}
}

func TestConnectionsLeaveLinkCreditForResumes(t *testing.T) {
	budget := NewBudget(0, 0, testHeadroom)
	for range 100 {
		budget.ChargeConnection(1e9)
	}
	if join, resume := budget.GetDelay(Join), budget.GetDelay(Resume); join != linkBurst/2 || resume != 0 {
		t.Errorf("a join waits %v and a resume %v, expected %v and 0", join, resume, linkBurst/2)
	}
}

func TestQueueOrder(t *testing.T) {
	for waited, expected := range map[time.Duration][]string{
		maxOrderedWaits[Resume]:     {"resume 1", "resume 2", "retry", "join 1", "join 2"},
		maxOrderedWaits[Resume] + 1: {"resume 2", "resume 1", "retry", "join 1", "join 2"},
		maxOrderedWaits[Join] + 1:   {"resume 2", "resume 1", "retry", "join 2", "join 1"},
	} {
		var queue Queue[string]
		queue.Push(0, Join, "join 1", 10)
		queue.Push(0, Resume, "resume 1", 10)
		queue.Push(0, Join, "join 2", 10)
		queue.Push(0, Retry, "retry", 10)
		queue.Push(0, Resume, "resume 2", 10)
		var order []string
		for queue.CountTasks() > 0 {
			task, _, _ := queue.PopRunnable(waited, NewBudget(0, 0, testHeadroom))
			order = append(order, task)
		}
		if !slices.Equal(order, expected) {
			t.Errorf("after %v the order is %q, expected %q", waited, order, expected)
		}
	}
}

// simulateJoins offers arrivalRate joins per second for duration to a queue that runs 250 per second. It returns the
// waits of those that ran, in the order of running, and the number that expired.
func simulateJoins(arrivalRate int, duration time.Duration) (waits []time.Duration, expiredCount int) {
	var queue Queue[time.Duration]
	budget, arrivalAt := NewBudget(0, 0, testHeadroom), time.Duration(0)
	for now := time.Duration(0); now < duration+MaxWait; now += time.Second / 250 {
		for ; arrivalAt <= min(now, duration); arrivalAt += time.Second / time.Duration(arrivalRate) {
			queue.Push(arrivalAt, Join, arrivalAt, math.MaxInt)
		}
		for _, isFound := queue.PopExpired(now); isFound; _, isFound = queue.PopExpired(now) {
			expiredCount++
		}
		if queuedAt, isFound, _ := queue.PopRunnable(now, budget); isFound {
			waits = append(waits, now-queuedAt)
		}
	}
	return waits, expiredCount
}

func TestQueueAbsorbsABriefShortage(t *testing.T) {
	// The excess is 200 joins, or 0.8 s of work.
	if waits, expiredCount := simulateJoins(270, 10*time.Second); expiredCount > 0 || slices.Max(waits) > time.Second {
		t.Errorf("%d joins expired and the longest wait is %v, expected 0 and at most 1 s", expiredCount, slices.Max(waits))
	}
}

func TestOnlyTheExcessOfALongShortageIsLate(t *testing.T) {
	// The excess is 600 joins, of which the queue holds 250. The last 0.3 s of the backlog run newest first.
	waits, expiredCount := simulateJoins(270, 30*time.Second)
	lateCount := len(slices.DeleteFunc(waits, func(wait time.Duration) bool { return wait <= time.Second }))
	if lateCount+expiredCount > 400 {
		t.Errorf("%d joins waited over 1 s and %d expired, expected at most 400 in all", lateCount, expiredCount)
	}
}

func TestFloodDoesNotDelayTheJoinsThatRun(t *testing.T) {
	for _, arrivalRate := range []int{400, 1000, 7000} {
		waits, _ := simulateJoins(arrivalRate, 10*time.Second)
		if longest := slices.Max(waits[5*250 : 10*250]); longest > 10*time.Millisecond {
			t.Errorf("at %d joins per second, one that ran between 5 and 10 s waited %v, expected at most 10 ms", arrivalRate, longest)
		}
	}
}

func TestQueueIsBoundedAndLosesNoTask(t *testing.T) {
	type item struct {
		index    int
		class    Class
		queuedAt time.Duration
	}
	const maxCount = 20
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var queue Queue[item]
		var now, cpuTime time.Duration
		budget, waiting := NewBudget(0, 0, testHeadroom), map[item]bool{}
		remove := func(task item) {
			if !waiting[task] {
				t.Fatalf("seed %d: %+v left the queue twice", seed, task)
			}
			delete(waiting, task)
		}
		for index := range 500 {
			now += time.Duration(random.IntN(100)) * time.Millisecond
			cpuTime += time.Duration(random.IntN(120)) * time.Millisecond
			budget.Observe(now, cpuTime)
			added := item{index, Class(random.IntN(int(classCount))), now}
			waiting[added] = true
			if evicted, hasEvicted := queue.Push(now, added.class, added, maxCount); hasEvicted {
				remove(evicted)
				for other := range waiting {
					if other.class > evicted.class || other.class == evicted.class && other.index < evicted.index {
						t.Fatalf("seed %d: %+v was evicted before %+v", seed, evicted, other)
					}
				}
			}
			for expired, isFound := queue.PopExpired(now); isFound; expired, isFound = queue.PopExpired(now) {
				remove(expired)
			}
			if task, isFound, delay := queue.PopRunnable(now, budget); isFound {
				if remove(task); now-task.queuedAt >= MaxWait {
					t.Fatalf("seed %d: %+v runs at %v", seed, task, now)
				}
				budget.RecordTask(now, task.class, 10*time.Millisecond)
			} else if (delay > 0) != (len(waiting) > 0) || delay > MaxWait {
				t.Fatalf("seed %d: the delay is %v with %d tasks", seed, delay, len(waiting))
			}
			if count := queue.CountTasks(); count != len(waiting) || count > maxCount {
				t.Fatalf("seed %d: the queue holds %d tasks, expected %d", seed, count, len(waiting))
			}
		}
	}
}

func TestUnansweredConnectionsStayWithinTheLinkBudget(t *testing.T) {
	headroom := testHeadroom
	headroom.LinkRate = 100_000
	budget, total := NewBudget(0, 0, headroom), 0
	for now := time.Duration(0); now < 100*time.Second; now += 50 * time.Microsecond {
		if budget.Observe(now, 0); budget.GetAcceptDelay() == 0 {
			budget.ChargeConnection(250)
			total += 250
		}
	}
	if total < 10_000_000 || total > 10_300_000 || budget.GetDelay(Resume) > 0 {
		t.Errorf("connections took %d bytes in 100 s, and a resume waits %v; expected 10,000,000 with the burst, and 0", total, budget.GetDelay(Resume))
	}
}

func TestJoinsAreInExcessFromADropUntilTheQueueStaysShort(t *testing.T) {
	const maxCount = 2
	var queue Queue[int]
	for task := range 3 {
		queue.Push(time.Duration(task)*time.Second, Join, task, 10)
	}
	if queue.HasExcessJoins(MaxWait, maxCount) {
		t.Error("joins are in excess before any was dropped")
	}
	queue.PopExpired(MaxWait)
	now := MaxWait
	for range 4 {
		if now += overloadHoldTime / 2; !queue.HasExcessJoins(now, maxCount) || queue.HasExcessJoins(now, maxCount+1) {
			t.Errorf("at %v, expected an excess at a limit of %d joins, and none at a higher one", now, maxCount)
		}
	}
	if now += overloadHoldTime; queue.HasExcessJoins(now, maxCount) {
		t.Error("the overload has outlasted overloadHoldTime")
	}
	if queue.Push(now, Join, 3, maxCount); !queue.HasExcessJoins(now, maxCount) {
		t.Error("an eviction has started no overload")
	}
}
