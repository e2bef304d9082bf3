package network

import (
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxReadTime keeps a burst of input from delaying the due frames.
	maxReadTime = 2 * delayTick
	// firstQueueDescriptor is that of the first of exec.Cmd.ExtraFiles.
	firstQueueDescriptor = 3
)

type delaySetup struct {
	Paths      Paths
	Seed       uint64
	QueueCount int
}

// delayWorker serves a DelayLine's queues. It is a process of its own so that all its threads can have real-time
// priority: Go's scheduler passes a preempted goroutine through another thread, and would wait for that one's turn.
type delayWorker struct {
	start     time.Time
	isStopped atomic.Bool
}

// RunDelayWorker is the whole life of the process that StartDelayLine starts. When input ends, it writes its
// DelayStatistics to output.
func RunDelayWorker(input io.Reader, output io.Writer) error {
	decoder := json.NewDecoder(input)
	var setup delaySetup
	if err := decoder.Decode(&setup); err != nil {
		return fmt.Errorf("read the setup, which only `vokalo simulate` sends: %w", err)
	}
	for index := range setup.QueueCount {
		if err := unix.SetNonblock(firstQueueDescriptor+index, true); err != nil {
			return fmt.Errorf("configure queue %d: %w", index, err)
		}
	}
	selectRealTimePriority()
	w, table := &delayWorker{start: time.Now()}, &pathTable{Paths: setup.Paths}
	queues := make([]*delayQueue, setup.QueueCount)
	var group sync.WaitGroup
	for index := range queues {
		queues[index] = newDelayQueue(table, setup.Seed<<16+uint64(index))
		group.Go(func() { w.serveQueue(firstQueueDescriptor+index, queues[index]) })
	}
	for siteNode := (netip.Addr{}); decoder.Decode(&siteNode) == nil; {
		table.getSiteFlag(siteNode).Store(true)
	}
	w.isStopped.Store(true)
	group.Wait()
	var total DelayStatistics
	for _, queue := range queues {
		total.add(queue.statistics)
	}
	return json.NewEncoder(output).Encode(total)
}

// selectRealTimePriority applies to the process's threads, and to those that they create. A nice value would have no
// effect on nodes in other cgroups. It fails without CAP_SYS_NICE, which DelayStatistics.LateCount may then show.
func selectRealTimePriority() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0)
		}
	}
}

func (w *delayWorker) getNow() time.Duration { return time.Since(w.start) }

// serveQueue reads the device's queue and writes the due frames once per delayTick, so that no packet wakes a thread.
func (w *delayWorker) serveQueue(descriptor int, queue *delayQueue) {
	runtime.LockOSThread() // for getThreadCPUTime
	startCPUTime := getThreadCPUTime()
	buffer := make([]byte, virtioHeaderSize+1<<16)
	writeFrame := func(frame []byte) time.Duration {
		transferFrame(unix.SYS_WRITE, descriptor, frame) // fails only for a malformed frame
		return w.getNow()
	}
	for emptyAt := w.getNow(); !w.isStopped.Load(); {
		isEmpty := false
		for now, limit := w.getNow(), w.getNow()+maxReadTime; !isEmpty && now < limit; now = w.getNow() {
			size := transferFrame(unix.SYS_READ, descriptor, buffer)
			if isEmpty = size == 0; isEmpty {
				emptyAt = now
			} else { // the frame was sent since the queue was last empty
				timeError := (now - emptyAt) / 2
				queue.addFrame(buffer[:size], now-timeError, timeError)
			}
		}
		for now := w.getNow(); queue.getNextTickTime() <= now; {
			queue.releaseTick(writeFrame)
		}
		if delay := queue.getNextTickTime() - w.getNow(); delay > 0 && isEmpty {
			duration := unix.NsecToTimespec(int64(delay))
			unix.Nanosleep(&duration, nil)
		}
	}
	queue.statistics.CPUTime = getThreadCPUTime() - startCPUTime
}

func getThreadCPUTime() time.Duration {
	var value unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value)
	return time.Duration(value.Nano())
}
