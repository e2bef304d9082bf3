package hls

import (
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/alarm"
	"github.com/vokalo-live/vokalo/internal/pace"
)

// pacer lets writers use the node's limiter in order of arrival. Blocking reload releases all the
// viewers of a stream at once, so without it their segments would overflow the link's queue.
type pacer struct {
	limiter *pace.Limiter
	timer   *alarm.Timer

	mutex   sync.Mutex
	waiters []waiter // at most one for each connection
	lag     time.Duration
}

type waiter struct {
	wireSize int
	since    time.Time
	turn     chan<- struct{}
}

func newPacer(limiter *pace.Limiter) *pacer {
	p := &pacer{limiter: limiter}
	p.timer = alarm.NewTimer(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.releaseWaiters(time.Now())
	})
	return p
}

// awaitTurn returns once wireSize bytes are charged to the limiter. turn is the caller's own channel, of capacity 1.
func (p *pacer) awaitTurn(wireSize int, turn chan struct{}) {
	now := time.Now()
	p.mutex.Lock()
	if p.waiters = append(p.waiters, waiter{wireSize, now, turn}); len(p.waiters) == 1 {
		p.releaseWaiters(now)
	}
	p.mutex.Unlock()
	<-turn
}

func (p *pacer) releaseWaiters(now time.Time) {
	for len(p.waiters) > 0 {
		if allowance, delay := p.limiter.GetAllowance(now); allowance <= 0 {
			p.timer.Reset(now.Add(delay))
			return
		}
		first := p.waiters[0]
		if len(p.waiters) == 1 {
			p.waiters = p.waiters[:0] // keeps the capacity, so an uncontended write allocates nothing
		} else {
			p.waiters = p.waiters[1:]
		}
		p.limiter.Charge(now, first.wireSize)
		p.lag = max(p.lag, now.Sub(first.since))
		first.turn <- struct{}{}
	}
}

func (p *pacer) takeLag() (lag time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lag, p.lag = p.lag, 0
	return lag
}
