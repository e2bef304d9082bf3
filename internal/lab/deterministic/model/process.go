package model

import "time"

// Process is one run of a program on a Host. Its timers and input wait while it is paused or its CPU is
// busy, in the order in which they became due, and are dropped once it is killed.
type Process struct {
	Host *Host
	// Accept sets the Receiver of an incoming connection.
	Accept func(*Socket)
	// AfterEvent, if set, follows every timer and input.
	AfterEvent func()

	isKilled   bool
	pauseCount int
	resumedAt  time.Duration
	sockets    []*Socket

	backlog         queue[event] // at is when each became due
	isWakeScheduled bool
	busyUntil       time.Duration
	cpuTime         time.Duration
	waitTime        time.Duration
	maxBusyTime     time.Duration
}

// Start runs a new process on h, which must have none running.
func (h *Host) Start() *Process {
	h.process, h.isPoweredOff = &Process{Host: h, busyUntil: h.world.now}, false
	return h.process
}

// StartGuest runs a further process on h, which accepts no connection.
func (h *Host) StartGuest() *Process { return &Process{Host: h, busyUntil: h.world.now} }

// Now returns the time by the host's clock. It has no monotonic reading.
func (p *Process) Now() time.Time {
	h := p.Host
	return Epoch.Add(h.ClockOffset + h.world.now + time.Duration(float64(h.world.now)*h.ClockDrift))
}

// ConvertTime returns the instant at which the host's clock has reached local.
func (p *Process) ConvertTime(local time.Time) time.Duration {
	h := p.Host
	if h.ClockDrift == 0 {
		return local.Sub(Epoch) - h.ClockOffset
	}
	const roundingMargin = 2
	return time.Duration(float64(local.Sub(Epoch)-h.ClockOffset)/(1+h.ClockDrift)) + roundingMargin
}

// IsRunning reports whether p exists and has not been killed.
func (p *Process) IsRunning() bool { return p != nil && !p.isKilled }

// IsPaused reports whether a Pause is in effect.
func (p *Process) IsPaused() bool { return p.pauseCount > 0 }

// Kill ends the process. The kernel closes its connections, unless isPowerLoss: the host is then silent until its next Start.
func (p *Process) Kill(isPowerLoss bool) {
	if p.isKilled {
		return
	}
	p.isKilled, p.backlog, p.Host.isPoweredOff = true, queue[event]{}, isPowerLoss
	for len(p.sockets) > 0 {
		if socket := p.sockets[len(p.sockets)-1]; isPowerLoss {
			socket.discard()
		} else {
			socket.Close()
		}
	}
}

// Pause stops the process until each Pause has been matched by a Resume.
func (p *Process) Pause() { p.pauseCount++ }

// Resume undoes one Pause.
func (p *Process) Resume() {
	p.pauseCount, p.resumedAt = p.pauseCount-1, p.Host.world.now
	p.scheduleWake()
}

// Charge accounts for work that takes cost on one core. Later events wait until the host's quota has paid for it.
func (p *Process) Charge(cost time.Duration) {
	p.cpuTime += cost
	if cores := p.Host.CPUCores; cores > 0 {
		duration := time.Duration(float64(cost) / cores)
		p.waitTime += max(duration-cost, 0)
		p.busyUntil = max(p.busyUntil, p.Host.world.now) + duration
	}
}

// GetCPUTimes returns the total of Charge, and the total time for which the quota kept the process from running.
func (p *Process) GetCPUTimes() (used, throttled time.Duration) { return p.cpuTime, p.waitTime }

// TakeMaxBusyTime returns the longest wait of an event for the CPU since the last call.
func (p *Process) TakeMaxBusyTime() (wait time.Duration) {
	wait, p.maxBusyTime = p.maxBusyTime, 0
	return wait
}

func (p *Process) dispatch(work task) {
	switch {
	case p.isKilled:
	case p.pauseCount > 0 || p.backlog.getLength() > 0 || p.busyUntil > p.Host.world.now:
		p.backlog.push(event{at: p.Host.world.now, task: work})
		p.scheduleWake()
	default:
		p.execute(work)
	}
}

func (p *Process) execute(work task) {
	work.run()
	if p.AfterEvent != nil && !p.isKilled {
		p.AfterEvent()
	}
}

// processWake is the task that continues a process's backlog.
type processWake Process

func (p *Process) scheduleWake() {
	if !p.isWakeScheduled && p.pauseCount == 0 && p.backlog.getLength() > 0 {
		p.isWakeScheduled = true
		p.Host.world.push(p.busyUntil, (*processWake)(p))
	}
}

func (w *processWake) run() {
	p := (*Process)(w)
	for p.pauseCount == 0 && p.backlog.getLength() > 0 && p.busyUntil <= p.Host.world.now {
		next := p.backlog.pop()
		p.maxBusyTime = max(p.maxBusyTime, p.Host.world.now-max(next.at, p.resumedAt))
		p.execute(next.task)
	}
	p.isWakeScheduled = false
	p.scheduleWake()
}

// After calls call in the process after delay.
func (p *Process) After(delay time.Duration, call func()) {
	p.Host.world.Schedule(p.Host.world.now+delay, func() { p.dispatch(function(call)) })
}

// Every calls call in the process at each multiple of interval from a random phase. Missed calls are dropped.
// Set the result to Never to stop it.
func (p *Process) Every(interval time.Duration, call func()) *Timer {
	world := p.Host.world
	next := world.now + world.DrawDuration(1, interval)
	var timer *Timer
	timer = p.NewTimer(func() {
		next += (world.now-next)/interval*interval + interval
		timer.Set(next)
		call()
	})
	timer.Set(next)
	return timer
}

// Timer calls a function in a process at a deadline. Moving the deadline later schedules no event.
type Timer struct {
	process *Process
	call    func()
	// eventAt is the instant of the event that stands for the timer, or Never. It is not after deadline.
	deadline, eventAt time.Duration
}

// NewTimer returns a timer whose deadline is Never.
func (p *Process) NewTimer(call func()) *Timer {
	return &Timer{process: p, call: call, deadline: Never, eventAt: Never}
}

// Set replaces the deadline.
func (t *Timer) Set(deadline time.Duration) {
	world := t.process.Host.world
	t.deadline = deadline
	if max(deadline, world.now) < t.eventAt {
		t.eventAt = max(deadline, world.now)
		world.push(deadline, (*timerEvent)(t))
	}
}

// SetLocal is Set for a time by the host's clock. The zero time means Never.
func (t *Timer) SetLocal(deadline time.Time) {
	if deadline.IsZero() {
		t.Set(Never)
	} else {
		t.Set(t.process.ConvertTime(deadline))
	}
}

// SetEarlier is Set, unless the deadline is earlier already.
func (t *Timer) SetEarlier(deadline time.Duration) { t.Set(min(t.deadline, deadline)) }

type (
	timerEvent Timer
	timerCall  Timer
)

func (e *timerEvent) run() {
	t := (*Timer)(e)
	now := t.process.Host.world.now
	if t.eventAt != now || t.process.isKilled {
		return // an earlier deadline has replaced this event
	}
	t.eventAt = Never
	if t.deadline > now {
		t.Set(t.deadline)
	} else {
		t.process.dispatch((*timerCall)(t))
	}
}

func (c *timerCall) run() {
	if c.deadline <= c.process.Host.world.now {
		c.deadline = Never
		c.call()
	}
}
