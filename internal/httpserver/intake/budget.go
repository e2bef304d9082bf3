// Package intake decides when a relay works on a connection that it has not admitted, and on which. It is pure: callers
// pass the time and the measurements. Instants are durations since any fixed point of a monotonic clock. Its types are
// not safe for concurrent use. See journal/https-overload.md.
package intake

import "time"

// Class is the priority of a task. A lower value runs first.
type Class uint8

const (
	// Resume is a connection of a client that the cluster has admitted.
	Resume Class = iota
	// Retry is a request on a connection that was refused before. It needs no handshake.
	Retry
	// Join is a new connection that is not of another class.
	Join
	// Invalid is a connection without TLS that has sent no request line, or one whose answer is known to be an error.
	Invalid
	classCount
)

const (
	// maxCPUShare of Headroom.CoreCount is the use by the whole process above which no task starts.
	maxCPUShare = 0.95
	// The CPU credit is bounded by these times, per core. maxCPUCredit is short against the fan-out's lead of 40 ms on
	// the link, so that a burst of tasks cannot make a cgroup throttle the process for that long.
	maxCPUCredit = 10 * time.Millisecond
	maxCPUDebt   = 20 * time.Millisecond
	// linkBurst of Headroom.LinkRate may be sent at once. Resume may run that far into debt.
	linkBurst = 2 * time.Second
)

// minCPUShares of Headroom.CoreCount go to each class even if admitted work uses all of it, so that a saturated relay
// still redirects some clients.
var minCPUShares = [classCount]float64{Resume: 0.1, Retry: 0.01, Join: 0.02, Invalid: 0.01}

// Headroom is what a relay has for clients that it has not admitted. Every field must be positive.
type Headroom struct {
	// CoreCount is the CPU time per second that the process can get, admitted work included.
	CoreCount float64
	// LinkRate is the wire bytes per second that reservations leave.
	LinkRate float64
	// ConnectionCount is the number of connections for which descriptors and memory are left.
	ConnectionCount int
}

// Budget is a token bucket for the CPU and one for the link. All CPU time of the process is charged, but only tasks
// wait for credit, so they get what the other work leaves without an estimate of either's cost.
type Budget struct {
	headroom   Headroom
	observedAt time.Duration
	cpuTime    time.Duration // of the process, at observedAt
	cpuCredit  float64       // seconds
	linkCredit float64       // wire bytes
	// minShareAt is when each class has earned its next task from minCPUShares.
	minShareAt [classCount]time.Duration
}

// NewBudget returns a budget with full credit. cpuTime is the process's total at now.
func NewBudget(now, cpuTime time.Duration, headroom Headroom) *Budget {
	return &Budget{
		headroom: headroom, observedAt: now, cpuTime: cpuTime,
		cpuCredit: maxCPUCredit.Seconds() * headroom.CoreCount, linkCredit: linkBurst.Seconds() * headroom.LinkRate,
	}
}

// SetHeadroom applies from the previous call of Observe.
func (b *Budget) SetHeadroom(headroom Headroom) { b.headroom = headroom }

// Observe adds the credit earned until now, and charges the growth of the process's total cpuTime.
func (b *Budget) Observe(now, cpuTime time.Duration) {
	elapsed, coreCount := max(now-b.observedAt, 0).Seconds(), b.headroom.CoreCount
	b.cpuCredit += maxCPUShare*coreCount*elapsed - (cpuTime - b.cpuTime).Seconds()
	// The debt may always hold one slow task: on a small quota, forgiving it would exceed the quota.
	b.cpuCredit = min(max(b.cpuCredit, -maxCPUDebt.Seconds()*max(coreCount, 1)), maxCPUCredit.Seconds()*coreCount)
	b.linkCredit = min(max(b.linkCredit+b.headroom.LinkRate*elapsed, -2*b.getLinkBurstSize()), b.getLinkBurstSize())
	b.observedAt, b.cpuTime = max(now, b.observedAt), cpuTime
}

func (b *Budget) getLinkBurstSize() float64 { return linkBurst.Seconds() * b.headroom.LinkRate }

// GetDelay returns the least time after the last Observe at which a task of class may start.
func (b *Budget) GetDelay(class Class) time.Duration {
	linkCredit := b.linkCredit
	if class == Resume {
		linkCredit += b.getLinkBurstSize()
	}
	cpuDelay := min(convertSeconds(-b.cpuCredit/(maxCPUShare*b.headroom.CoreCount)), b.minShareAt[class]-b.observedAt)
	return max(cpuDelay, convertSeconds(-linkCredit/b.headroom.LinkRate), 0)
}

// RecordTask notes that a task of class ran for duration until now.
func (b *Budget) RecordTask(now time.Duration, class Class, duration time.Duration) {
	b.minShareAt[class] = now + convertSeconds(duration.Seconds()/(minCPUShares[class]*b.headroom.CoreCount))
}

// ChargeTask charges wireSize bytes that a task sent.
func (b *Budget) ChargeTask(wireSize int) { b.linkCredit -= float64(wireSize) }

// ChargePage charges a response of wireSize bytes that is known only after its task. Many tasks may have started by
// then, so it leaves Resume a quarter of its debt.
func (b *Budget) ChargePage(wireSize int) { b.chargeUpTo(wireSize, b.getLinkBurstSize()*3/4) }

// ChargeConnection charges the wireSize bytes that the kernel sends for a connection, answered or not. They take at
// most half of the debt that Resume may use.
func (b *Budget) ChargeConnection(wireSize int) { b.chargeUpTo(wireSize, b.getLinkBurstSize()/2) }

func (b *Budget) chargeUpTo(wireSize int, maxDebt float64) {
	b.linkCredit = max(b.linkCredit-float64(wireSize), min(b.linkCredit, -maxDebt))
}

// GetAcceptDelay returns for how long after the last Observe newcomers' connections should stay unaccepted. It is
// positive when they exceed the link budget even though none is answered.
func (b *Budget) GetAcceptDelay() time.Duration {
	return max(convertSeconds(-b.linkCredit/b.headroom.LinkRate)-linkBurst/4, 0)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
