package history

import (
	"context"
	"math"
	"sync"
	"time"
)

// Reads for replay and repair cost CPU and disk time, which are counted in bytes.
const (
	// byteCost is the CPU time to read, verify, encrypt and send one byte, or to receive and store it.
	byteCost = 3e-9 // seconds
	// operationSize is what a request, a random read or a listed broadcast costs besides its bytes.
	operationSize = 32 << 10
	// entrySize is what reading one entry of the index costs.
	entrySize = 64
)

const (
	// spareCPUShare of the CPU that live work leaves goes to paced work. The rest absorbs the error in byteCost.
	spareCPUShare = 0.4
	// minPacedRate, in bytes per second, keeps repair and connections alive on a saturated origin.
	minPacedRate = 2 << 20
	// rateRecoveryTime is the time in which the rate doubles after the disk was behind.
	rateRecoveryTime = time.Second
	// burstTime is how much unused time a class may make up for.
	burstTime = 20 * time.Millisecond
	// maxConcurrentReads bounds how many paced reads can be ahead of a commit in the disk's queue.
	maxConcurrentReads = 8
)

// Class is a kind of paced work. Those that are active get equal shares of the rate.
type Class uint8

// ClassReplay includes exports and the scrubber.
const (
	ClassRepair Class = iota
	ClassReplay
	ClassArchive
	classCount
)

// Utilization is the share of each resource that live work takes, where 1 leaves nothing.
type Utilization struct {
	CPU, Disk float64
	Cores     float64 // that the process can count on; 0 if unknown
}

type pacedClass struct {
	turn chan struct{} // held while a caller waits, so that callers are served in order

	// Guarded by Pacer.mutex.
	balance              float64 // bytes; negative after a charge
	refilledAt, activeAt time.Time
}

// Pacer keeps replay, repair and uploads within the CPU and disk time that live work leaves. It sets no limit
// before the first Update.
type Pacer struct {
	classes   [classCount]pacedClass
	readSlots chan struct{}

	mutex           sync.Mutex
	rate            float64 // bytes per second of all classes
	total, previous float64 // bytes charged so far, and until updatedAt
	updatedAt       time.Time
}

// NewPacer returns a pacer without a limit.
func NewPacer() *Pacer {
	p := &Pacer{rate: math.MaxInt64, readSlots: make(chan struct{}, maxConcurrentReads)}
	for class := range p.classes {
		p.classes[class].turn = make(chan struct{}, 1)
	}
	return p
}

// Update sets the rate from the latest measurements. It must be called several times a second.
func (p *Pacer) Update(now time.Time, live Utilization) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	elapsed := min(now.Sub(p.updatedAt), rateRecoveryTime)
	if elapsed <= 0 {
		return
	}
	limit := float64(math.MaxInt64)
	if live.Cores > 0 {
		limit = spareCPUShare * live.Cores * (1 - live.CPU) / byteCost
	}
	if live.Disk >= 1 {
		p.rate = min(p.rate, (p.total-p.previous)/elapsed.Seconds()) / 2
	} else {
		p.rate *= math.Exp2(elapsed.Seconds() / rateRecoveryTime.Seconds())
	}
	p.rate, p.previous, p.updatedAt = max(min(p.rate, limit), minPacedRate), p.total, now
}

// GetRate returns the bytes per second that class may use.
func (p *Pacer) GetRate(now time.Time, class Class) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getRateLocked(now, class)
}

func (p *Pacer) getRateLocked(now time.Time, class Class) float64 {
	activeCount := 1.0
	for other := range classCount {
		if other != class && now.Sub(p.classes[other].activeAt) < rateRecoveryTime {
			activeCount++
		}
	}
	return p.rate / activeCount
}

// GetCPUTime estimates the CPU time of all paced work so far.
func (p *Pacer) GetCPUTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(p.total * byteCost * float64(time.Second))
}

// Charge accounts for work of size bytes. Later calls of Wait make up for it.
func (p *Pacer) Charge(now time.Time, class Class, size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refillLocked(now, class)
	p.classes[class].balance -= float64(size)
	p.classes[class].activeAt, p.total = now, p.total+float64(size)
}

// refillLocked returns how long class must wait at the present rate.
func (p *Pacer) refillLocked(now time.Time, class Class) time.Duration {
	c, rate := &p.classes[class], p.getRateLocked(now, class)
	c.balance, c.refilledAt = min(c.balance+rate*max(now.Sub(c.refilledAt), 0).Seconds(), rate*burstTime.Seconds()), now
	return time.Duration(-c.balance / rate * float64(time.Second))
}

// Wait blocks until class has made up for its earlier work, and then charges size bytes.
func (p *Pacer) Wait(ctx context.Context, class Class, size int) error {
	select {
	case p.classes[class].turn <- struct{}{}:
		defer func() { <-p.classes[class].turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for ctx.Err() == nil {
		p.mutex.Lock()
		delay := p.refillLocked(time.Now(), class)
		p.mutex.Unlock()
		if delay <= 0 {
			p.Charge(time.Now(), class, size)
			break
		}
		time.Sleep(min(delay, burstTime)) // the rate may rise meanwhile
	}
	return ctx.Err()
}
