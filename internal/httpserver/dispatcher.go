package httpserver

import (
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

const (
	// maxRunTime is how long a goroutine of the server runs before it parks. On one processor, only that lets the
	// runtime poll the network.
	maxRunTime = 500 * time.Microsecond
	// observeInterval is the least time between two reads of the process's CPU time.
	observeInterval = 250 * time.Microsecond
	// maxTaskTime bounds what one task counts for. A longer one was preempted or throttled.
	maxTaskTime = 20 * time.Millisecond
	// overloadJoinCount joins per processor keep it busy in an overload, and are served long before they expire.
	overloadJoinCount = 32
	// costWeight is that of one refusal in the moving average.
	costWeight = 1.0 / 64
	// connectionWireSize is the egress of a connection besides its data: SYN-ACK, acknowledgements, and FIN or RST.
	connectionWireSize = 4 * budget.AckCost
)

// task is work for a client that is not admitted. Exactly one of its methods is called.
type task interface {
	getClass() intake.Class
	// run returns when the work that needs the CPU is done.
	run()
	drop(reason closeReason)
}

// Cost is what an exchange with a client costs the relay.
type Cost struct {
	CPUTime  time.Duration
	WireSize float64
}

// dispatcher runs tasks as far as an intake.Budget allows, each on one of a fixed number of goroutines.
type dispatcher struct {
	limiter  *budget.Limiter
	start    time.Time
	arrivals chan struct{}
	// joinStarts is signalled when a task of intake.Join leaves the queue to run.
	joinStarts chan struct{}

	mutex       sync.Mutex
	queue       intake.Queue[task]
	budget      *intake.Budget
	observedAt  time.Duration
	maxCount    int // of queue; 0 once stopped
	isStopped   bool
	busyTime    time.Duration
	refusalCost Cost
}

func newDispatcher(limiter *budget.Limiter, headroom intake.Headroom) *dispatcher {
	return &dispatcher{
		limiter: limiter, start: time.Now(), arrivals: make(chan struct{}, 1), joinStarts: make(chan struct{}, 1),
		budget: intake.NewBudget(0, getProcessCPUTime(), headroom),
	}
}

func getProcessCPUTime() time.Duration {
	var value unix.Timespec
	unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // fails only for an unknown clock
	return time.Duration(value.Nano())
}

// startWorkers starts one worker per processor, so other work waits for one task at most. They end when stopped is closed.
func (d *dispatcher) startWorkers(stopped <-chan struct{}) {
	for range runtime.GOMAXPROCS(0) {
		go d.runWorker(stopped)
	}
}

func (d *dispatcher) runWorker(stopped <-chan struct{}) {
	parker := newParker()
	defer parker.timer.Stop()
	for {
		next, delay := d.takeTask()
		if next != nil {
			if next.getClass() == intake.Join {
				alarm.Signal(d.joinStarts)
			}
			d.runTask(next)
			parker.yieldIfDue()
			continue
		}
		if delay > 0 {
			parker.timer.Reset(time.Now().Add(max(delay, time.Millisecond)))
		}
		select {
		case <-stopped:
			return
		case <-d.arrivals:
		case <-parker.expired:
		}
		parker.wokeAt = time.Now()
	}
}

// takeTask drops the expired tasks, and returns the next runnable one, or else the time to wait; 0 if none is queued.
func (d *dispatcher) takeTask() (next task, delay time.Duration) {
	for {
		d.mutex.Lock()
		now := d.observeLocked()
		expired, isExpired := d.queue.PopExpired(now)
		if !isExpired {
			defer d.mutex.Unlock()
			if next, _, delay = d.queue.PopRunnable(now, d.budget); next != nil && d.queue.CountTasks() > 0 {
				alarm.Signal(d.arrivals)
			}
			return next, delay
		}
		d.mutex.Unlock()
		expired.drop(closeExpired)
	}
}

func (d *dispatcher) observeLocked() (now time.Duration) {
	if now = time.Since(d.start); now-d.observedAt >= observeInterval {
		d.observedAt = now
		d.budget.Observe(now, getProcessCPUTime())
	}
	return now
}

func (d *dispatcher) runTask(next task) {
	startedAt := time.Since(d.start)
	next.run()
	now := time.Since(d.start)
	duration := min(now-startedAt, maxTaskTime)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.budget.RecordTask(now, next.getClass(), duration)
}

// isIdle reports whether a task of any class would run at once.
func (d *dispatcher) isIdle() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.observeLocked()
	return d.queue.CountTasks() == 0 && d.budget.GetDelay(intake.Join) == 0
}

// hasExcessJoins returns intake.Queue.HasExcessJoins.
func (d *dispatcher) hasExcessJoins() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.queue.HasExcessJoins(time.Since(d.start), overloadJoinCount*runtime.GOMAXPROCS(0))
}

// waitForJoinStart returns when a join has started since the previous call, or after timeout.
func (d *dispatcher) waitForJoinStart(timeout time.Duration) {
	select {
	case <-d.joinStarts:
	case <-time.After(timeout):
	}
}

func (d *dispatcher) submit(next task) {
	d.mutex.Lock()
	evicted, hasEvicted := d.queue.Push(time.Since(d.start), next.getClass(), next, d.maxCount)
	d.mutex.Unlock()
	alarm.Signal(d.arrivals)
	if hasEvicted {
		evicted.drop(closeQueueFull)
	}
}

func (d *dispatcher) setHeadroom(headroom intake.Headroom, maxCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.budget.SetHeadroom(headroom)
	if !d.isStopped {
		d.maxCount = maxCount
	}
}

// stop drops every queued task, and every later one.
func (d *dispatcher) stop() {
	for {
		d.mutex.Lock()
		d.isStopped, d.maxCount = true, 0
		queued, isFound := d.queue.PopExpired(math.MaxInt64)
		d.mutex.Unlock()
		if !isFound {
			return
		}
		queued.drop(closeExpired)
	}
}

// chargeTask accounts for a handshake's or a refusal's cost. Whoever writes its bytes charges the link's limiter.
func (d *dispatcher) chargeTask(cost Cost) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.budget.ChargeTask(int(cost.WireSize))
	d.busyTime += cost.CPUTime
}

func (d *dispatcher) chargePage(wireSize int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.budget.ChargePage(wireSize)
}

// chargeConnection accounts for an accepted connection, and returns intake.Budget.GetAcceptDelay.
func (d *dispatcher) chargeConnection() (acceptDelay time.Duration) {
	d.limiter.Charge(time.Now(), connectionWireSize)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.observeLocked()
	d.budget.ChargeConnection(connectionWireSize)
	return d.budget.GetAcceptDelay()
}

// recordRefusal adds the whole cost of one refusal, with its handshake if it had one, to the moving average.
func (d *dispatcher) recordRefusal(cost Cost) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.refusalCost == (Cost{}) {
		d.refusalCost = cost
	}
	d.refusalCost.CPUTime += time.Duration(costWeight * float64(cost.CPUTime-d.refusalCost.CPUTime))
	d.refusalCost.WireSize += costWeight * (cost.WireSize - d.refusalCost.WireSize)
}

// getCPUTimeSince estimates the CPU time of a goroutine that has not blocked since startedAt.
func getCPUTimeSince(startedAt time.Time) time.Duration {
	return min(time.Since(startedAt), maxTaskTime)
}

// turn is a task whose work is done by the goroutine that waits for it.
type turn struct {
	class intake.Class
	// outcome receives "" if the turn is granted. The grantee must then close released.
	outcome  chan closeReason
	released chan struct{}
}

func (t *turn) getClass() intake.Class  { return t.class }
func (t *turn) drop(reason closeReason) { t.outcome <- reason }

func (t *turn) run() {
	t.outcome <- ""
	<-t.released
}

// awaitTurn blocks until the caller may work, and returns a channel to close afterwards, or else why it may not.
func (d *dispatcher) awaitTurn(class intake.Class) (released chan struct{}, reason closeReason) {
	t := &turn{class: class, outcome: make(chan closeReason, 1), released: make(chan struct{})}
	d.submit(t)
	if reason = <-t.outcome; reason != "" {
		return nil, reason
	}
	return t.released, ""
}

// parker parks a busy goroutine until the runtime has run every runnable goroutine and polled the network.
type parker struct {
	timer   *alarm.Timer
	expired chan struct{}
	wokeAt  time.Time
}

func newParker() *parker {
	p := &parker{expired: make(chan struct{}, 1), wokeAt: time.Now()}
	p.timer = alarm.NewTimer(func() { alarm.Signal(p.expired) })
	return p
}

func (p *parker) yieldIfDue() {
	if now := time.Now(); now.Sub(p.wokeAt) >= maxRunTime {
		p.timer.Reset(now)
		<-p.expired
		p.wokeAt = time.Now()
	}
}
