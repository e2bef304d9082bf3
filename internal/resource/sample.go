// Package resource measures a process's CPU, memory and descriptors, learns what each class of load costs, and computes
// the headroom. Only Meter does I/O; Sample, Model and ClassifyInterval are pure.
package resource

import "time"

// Sample is one reading of a process's resources. Durations are cumulative. A limit of 0 means that there is none.
type Sample struct {
	At time.Time

	CPUTime       time.Duration // user and system
	WaitTime      time.Duration // runnable without a core, or on a stolen one; summed over threads
	ThrottledTime time.Duration // total length of the cgroup periods in which the quota ran out
	// ElasticTime is the part of CPUTime that only uses what admitted clients leave, such as the handshakes of
	// newcomers. Meter leaves it 0; the caller sets it.
	ElasticTime time.Duration
	CoreLimit   float64 // the lower of this process's part of the cgroup's quota and the cores that the process may run on
	// Other processes and the hypervisor have taken ForeignTime of the CoreCount cores that the process may run on.
	// CoreCount is 0 if that is not known.
	CoreCount   float64
	ForeignTime time.Duration
	// StolenTime is the hypervisor's part of ForeignTime.
	StolenTime time.Duration
	// LowPriorityTime is the part of ForeignTime that is known to have had a lower scheduling priority than the process.
	LowPriorityTime time.Duration
	// Siblings have a part of ForeignTime. Meter leaves them 0; the caller sets them.
	Siblings Siblings
	// CoreLimitWithChildren is CoreLimit for the process and its children together, which GOMAXPROCS does not bound.
	CoreLimitWithChildren float64

	Memory          float64 // bytes of live heap and stacks
	MemoryLimit     float64 // bytes; the lower of the cgroup's limit and the machine's memory
	HeapLimit       float64 // bytes that RLIMIT_DATA leaves the Go runtime; 0 without that limit
	DescriptorLimit float64
}

// Condition says how the process ran between two samples.
type Condition uint8

// Timeouts that expire during a Paused or Starved interval are no evidence about peers or links.
const (
	Running Condition = iota
	Paused            // it was not runnable: SIGSTOP, a frozen cgroup or a suspended machine
	Starved           // it was runnable, and waited for a core or for its quota
)

func (c Condition) String() string { return [...]string{"running", "paused", "starved"}[c] }

const (
	// pauseDelay beyond the expected interval is more than a process with spare CPU is ever late.
	pauseDelay = 500 * time.Millisecond
	// starvedWaitShare of an interval must have been spent waiting for a core. Wake-up latency on an idle machine is
	// far below it.
	starvedWaitShare = 0.35
	// saturatedShare of Sample.CoreLimit in use means that more was needed.
	saturatedShare = 0.9
)

// ClassifyInterval returns the condition between two samples that were meant to be expectedInterval apart.
func ClassifyInterval(previous, current Sample, expectedInterval time.Duration) Condition {
	elapsed := current.At.Sub(previous.At)
	used, waited := current.CPUTime-previous.CPUTime, current.WaitTime-previous.WaitTime
	throttled := current.ThrottledTime - previous.ThrottledTime
	switch delay := elapsed - expectedInterval; {
	case isQuotaSaturated(previous, current):
		return Starved
	case delay > pauseDelay && used+waited+throttled < delay/2:
		return Paused
	case delay > pauseDelay, waited.Seconds() > starvedWaitShare*elapsed.Seconds() && waited > used/2:
		return Starved
	}
	return Running
}

// isQuotaSaturated reports whether the process used saturatedShare of its CoreLimit between two samples.
func isQuotaSaturated(previous, current Sample) bool {
	used, elapsed := current.CPUTime-previous.CPUTime, current.At.Sub(previous.At)
	return current.CoreLimit > 0 && used.Seconds() >= saturatedShare*current.CoreLimit*elapsed.Seconds()
}
