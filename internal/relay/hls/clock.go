package hls

import "time"

// instant is a time on a Server's clock that fits an atomic integer. It is never 0.
type instant = time.Duration

// clock converts between times and instants.
type clock struct {
	now    func() time.Time
	origin time.Time
}

// startInstant is that at which a clock is made.
const startInstant = time.Hour

func newClock(now func() time.Time) clock { return clock{now: now, origin: now().Add(-startInstant)} }

func (c clock) getInstant() instant              { return c.convertTime(c.now()) }
func (c clock) convertTime(at time.Time) instant { return at.Sub(c.origin) }
