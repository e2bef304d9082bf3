package load

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// ticker suspends a loop between its polls.
type ticker interface {
	// waitUntil lets the process's other goroutines run, even if instant has passed. It may return early.
	waitUntil(instant time.Time) error
}

func newTicker(hasBroadcasters bool) (ticker, error) {
	if hasBroadcasters {
		return newBatchingTicker()
	}
	return newIdleTicker(), nil
}

// idleTicker leaves the process idle, so that the runtime's monitor thread sleeps too.
type idleTicker struct {
	timer *alarm.Timer
	wake  chan struct{}
}

func newIdleTicker() ticker {
	wake := make(chan struct{}, 1)
	return &idleTicker{alarm.NewTimer(func() { alarm.Signal(wake) }), wake}
}

func (t *idleTicker) waitUntil(instant time.Time) error {
	t.timer.Reset(instant)
	<-t.wake
	return nil
}
